package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// client does one random operation after another on an instance.
type client struct {
	*instance
	dice dice
	// onlyReads also makes it impatient, so that an instance whose commits are
	// all stuck is still being asked for reads.
	onlyReads bool
	large     float64 // the share of its values that are
}

func (in *instance) newClient(d dice) *client {
	return &client{instance: in, dice: d, large: in.world.plan.large}
}

func (c *client) run(serving context.Context) {
	think := oneOf(c.dice, 50*ms, 400*ms, 2*time.Second)
	if c.world.plan.counting {
		think = 50 * ms // so that the counter has a queue
	}
	for sleep(serving, c.dice.between(ms, think)) {
		c.world.mu.Lock()
		lull := time.Until(c.world.lullUntil)
		c.world.mu.Unlock()
		if lull > 0 && !sleep(serving, lull) {
			return
		}
		c.awake()
		patience := oneOf(c.dice, 150*ms, 2*time.Second, 30*time.Second, 30*time.Second)
		if c.onlyReads {
			patience = 500 * ms
		} else if c.world.plan.counting && c.dice.chance(0.95) {
			patience = 30 * time.Second // a client that gives up breaks the counter's trend
		}
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		c.expect(c.operate(ctx))
		cancel()
	}
}

func (c *client) operate(ctx context.Context) error {
	writes := !c.onlyReads && c.dice.chance(0.75)
	switch {
	case c.world.plan.transactional:
		return c.transact(ctx, writes)
	case writes:
		return c.commit(ctx, 1+c.dice.IntN(4))
	default:
		return c.read(ctx, oneOf(c.dice, c.db.Snapshot, c.db.Latest), []step{c.drawRead(), c.drawRead()})
	}
}

// excuses are the errors that faults and contention can explain.
var excuses = []error{
	context.Canceled, context.DeadlineExceeded, base.ErrFenced, base.ErrClosed, base.ErrSnapshotExpired, db.ErrClockOverdue,
	txn.ErrConflict, txn.ErrDeadlock, txn.ErrLockTimeout, txn.ErrLocked,
}

func (c *client) expect(err error) {
	var corruption *base.CorruptionError
	if err != nil && (errors.As(err, &corruption) || !slices.ContainsFunc(excuses, func(e error) bool { return errors.Is(err, e) })) {
		c.world.fail("unexpected error: on %s: %v", c.name, err)
	}
}

// drawKey favours the first few.
func (c *client) drawKey() int { return c.dice.IntN(oneOf(c.dice, 4, c.world.plan.keys)) }

func (c *client) drawRange(kind stepKind) step {
	key, keys := c.drawKey(), c.world.plan.keys
	return step{kind: kind, key: key, end: min(keys, key+1+c.dice.IntN(oneOf(c.dice, 4, 4, keys)))}
}

func (c *client) drawRead() step {
	if c.dice.chance(0.6) {
		return step{kind: get, key: c.drawKey()}
	}
	s := c.drawRange(scan)
	s.descending, s.limit = c.dice.chance(0.3), oneOf(c.dice, 1, 3, 20)
	return s
}

func (c *client) begin() *op { return c.tenant.history.begin(c.name, c.epoch) }

// endRead records the answer to a request to confirm what has been read.
func (c *client) endRead(o *op, err error) {
	if err == nil {
		c.end(o, confirmed)
	} else {
		c.end(o, unconfirmed)
	}
}

// endCommit records the answer to a request to commit.
func (c *client) endCommit(o *op, commit base.Commit, err error) {
	o.commit = commit
	c.world.checkCommitTime(o)
	no, maybe := errors.Is(err, base.ErrNotCommitted) || txn.Restartable(err), errors.Is(err, base.ErrUnknownOutcome)
	switch {
	case err == nil:
		c.end(o, acknowledged)
	case no && !maybe:
		c.end(o, refused)
	default:
		c.end(o, unknown)
		if no == maybe {
			c.world.fail("unexpected error: %v is not told whether it may retry: %v", o, err)
		}
	}
}

// end also checks the promises that need no model, since they forbid any answer,
// even one that happens to be right.
func (c *client) end(o *op, result outcome) {
	c.tenant.history.end(o, result)
	c.world.count("ops: "+string(result), 1)
	if o.superseded {
		c.world.count("ops: sent to a zombie", 1)
	}
	if result != acknowledged && result != confirmed {
		return
	}
	if o.superseded {
		c.world.fail("two writers: %v began when a successor was serving", o)
	}
	if silence := c.silence(o.at); silence > c.lease() {
		c.world.fail("no lease: %v began %v after the store last answered, with a lease of %v", o, silence, c.lease())
	}
}

// read does the steps on one snapshot, and has them confirmed.
func (c *client) read(ctx context.Context, take func() (*db.Snapshot, error), steps []step) (err error) {
	o := c.begin()
	defer func() { c.endRead(o, err) }()
	snap, err := take()
	if err != nil {
		return err
	}
	defer snap.Close()
	for _, s := range steps {
		if s, err = (source{snap.Get, snap.Scan, c.db.ReadBlob}).answer(ctx, s); err != nil {
			return err
		}
		o.steps = append(o.steps, s)
		c.awake()
	}
	return c.db.Confirm(ctx, snap.Seq())
}

// commit sends a batch of blind writes straight to the database.
func (c *client) commit(ctx context.Context, writes int) error {
	o := c.begin()
	var batch kv.Batch
	if writes > 0 && c.dice.chance(0.05) {
		s := c.drawRange(clearRange)
		o.steps, batch.Clears = append(o.steps, s), []kv.Span{spanOf(s)}
	}
	keys := make([]int, writes)
	for i := range keys {
		keys[i] = c.drawKey()
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		s, write := step{kind: put, key: key}, kv.Write{Key: keyOf(key)}
		if c.dice.chance(0.85) {
			data, blob := c.drawValue(o)
			s.value, write.Value = digest(data, blob), kv.NewValue(data)
			if blob != nil {
				upload, err := c.db.Upload(ctx, blob)
				if err == nil {
					defer upload.Release()
					err = upload.Wait(ctx)
				}
				if err != nil {
					c.end(o, refused)
					return err
				}
				write.Value = kv.NewValue(data, upload.Ref)
			}
		}
		o.steps, batch.Writes = append(o.steps, s), append(batch.Writes, write)
	}
	batch.Writes = append(batch.Writes, markOf(o))
	c.awake()
	commit, err := c.db.Commit(ctx, batch)
	c.endCommit(o, commit, err)
	return err
}

// markOnly makes a commit that conflicts with no other.
func (c *client) markOnly(ctx context.Context) error {
	if !c.world.plan.transactional {
		return c.commit(ctx, 0)
	}
	t := c.txns.Begin(txn.Options{})
	defer t.Abort()
	return (&attempt{client: c, txn: t, op: c.begin()}).commit(ctx)
}
