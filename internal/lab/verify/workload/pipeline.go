package workload

import (
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// With Config.Pipelined most sessions have varve_pipeline_hot_rows on, and a share of all
// transactions are sales. The judge needs no new rule: it already holds each transaction whose
// COMMIT or ROLLBACK succeeded to have read only what was committed.
const pipelinedSessions, salesShare = 0.9, 0.3

// lockedReads reports whether the database's level makes locked reads provisional, and no others.
func (w *Workload) lockedReads() bool { return w.HotRows.Policy().Provisional == hotrows.LockedReads }

// plainReadIsFirm reports whether such a level promises that a plain read of a list is durable, however the transaction ends.
func (c *client) plainReadIsFirm(key record.Key) bool {
	if c.w.HotRows != hotrows.Pipelined {
		return c.w.lockedReads()
	}
	lockedIt := func(r record.Read) bool { return r.Key == key && !r.Firm }
	return !slices.Contains(c.op.Appends, key) && !slices.ContainsFunc(c.op.Reads, lockedIt)
}

// sell locks a hot list, appends to it, and goes on for a while. Some sales stall, and some roll back.
func (c *client) sell() {
	frame := readWrite
	if c.random.IntN(20) == 0 {
		frame = abandoned
	}
	c.transact("sale", frame, func() error {
		key := rowOf(c.op.ID) + record.Key(c.random.IntN(hotKeys))
		if err := c.read(key, " FOR UPDATE"); err != nil {
			return err
		}
		if c.random.IntN(10) == 0 {
			return nil // a follower that writes nothing
		}
		if err := c.amend(key); err != nil {
			return err
		}
		time.Sleep(time.Duration(c.random.IntN(20)) * time.Millisecond)
		if c.random.IntN(100) == 0 {
			time.Sleep(400 * time.Millisecond) // long enough to be evicted
		}
		if c.random.IntN(10) == 0 {
			return c.scan(key, key+1)
		}
		return c.append(c.warmKey())
	})
}

// amend is append, but leaves the tail as it is: that is indexed, and would keep the row from being handed on.
func (c *client) amend(key record.Key) error {
	c.op.Appends = append(c.op.Appends, key)
	_, err := c.exec("INSERT INTO lists VALUES (?, ?, ?) ON DUPLICATE KEY UPDATE items = CONCAT(items, ?)", key, c.item(), c.op.ID, c.item())
	return err
}
