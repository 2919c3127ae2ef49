package db

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/spinlock"
)

const (
	// A database's memtables may reach this many times CheckpointBytes. The last
	// share is the slope on which commits slow down.
	memtableShares = 4
	// On the slope, commits may use up the room that is left in this long. So
	// the rate falls smoothly to whatever checkpoints can sustain.
	// A load's slope is steeper, as room that it leaves makes its checkpoints smaller.
	slopeHorizon, largeSlopeHorizon = time.Second, time.Second / 4
	// roomPoll is how often a commit looks again when there is no room at all.
	roomPoll = 20 * time.Millisecond
	// Commits that cost more than largeBytes wait apart, and leave half a share
	// to the rest. So a load that outruns checkpoints slows only itself.
	largeBytes = 32 << 10
	// A further 1/guaranteedShare of the node's budget is divided equally between its open databases.
	// Each may use its part however much the others hold. As much again is lent, for
	// larger commits, to those that hold nothing and have shown that they can checkpoint.
	guaranteedShare = 4
)

// room is a database's share of the memory for memtables. It counts commits from
// when they are prepared until they are in a checkpoint.
type room struct {
	env       *Env
	used      atomic.Int64
	throttled atomic.Int64 // a time.Duration
	stuck     atomic.Bool  // used is left out of the node's count: see stuck.go

	mu           spinlock.Mutex
	total        *atomic.Int64 // the node's count that includes used, if any does
	closed       bool
	borrowed     int64 // of used
	small, large queue
}

// queue is the commits of one size that are waiting for room.
type queue struct {
	head     chan struct{} // held by the first
	nextTurn clock.Instant // when that may go, while on the slope; guarded by room.mu
}

// newRoom returns the room of a database that is being opened.
func newRoom(env *Env) *room {
	return &room{env: env, total: &env.openingBytes, small: queue{head: make(chan struct{}, 1)}, large: queue{head: make(chan struct{}, 1)}}
}

func (r *room) queueFor(bytes int64) *queue {
	if bytes > largeBytes {
		return &r.large
	}
	return &r.small
}

func (r *room) charge(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chargeLocked(bytes)
}

func (r *room) chargeLocked(bytes int64) {
	if r.closed {
		return
	}
	if repaid := r.borrowed - r.used.Add(bytes); r.borrowed > 0 && repaid > 0 {
		r.borrowed -= repaid
		r.env.lentBytes.Add(-repaid)
	}
	if r.total != nil {
		r.total.Add(bytes)
	}
}

// countIn moves the room's memory to another of the node's counts, or to none. Only a
// database that is open and can checkpoint is counted against the commits of others.
func (r *room) countIn(total *atomic.Int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	used := r.used.Load()
	r.chargeLocked(-used)
	r.total = total
	r.chargeLocked(used)
}

// close gives everything back to the node.
func (r *room) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chargeLocked(-r.used.Load())
	r.closed = true
}

// tryReserve charges for a commit if its turn has come, or else says how long to
// wait. A commit needs only some room, not its full size, or one larger than the
// limit could never go; those after it pay by waiting.
//
// The others may be unable to checkpoint, and so to give memory back. So a database takes
// no more than it leaves free (a dynamic threshold), and each has a guaranteed minimum.
func (r *room) tryReserve(bytes, share int64) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	used := r.used.Load()
	q, horizon, margin := r.queueFor(bytes), slopeHorizon, int64(0)
	if q == &r.large {
		horizon, margin = largeSlopeHorizon, min(share, r.env.MemtableBytes/8)/2
	}
	ofNode := r.env.MemtableBytes - r.env.used.Load() - used - margin
	reserve := r.env.MemtableBytes / guaranteedShare
	guaranteed := reserve/max(r.env.openCount.Load(), 1) - used
	if used == 0 {
		guaranteed = max(guaranteed, r.env.MemtableBytes-r.env.used.Load())
	}
	if bytes <= guaranteed {
		ofNode = max(ofNode, guaranteed)
	}
	left := min(memtableShares*share-used-margin, ofNode)
	if bytes == 0 && r.stuck.Load() {
		return 0
	}
	if left <= 0 {
		return roomPoll
	}
	if left < share {
		// Timers are coarse, so turns are taken in small bursts.
		now := r.env.Clock.Now()
		if wait := q.nextTurn.Sub(now); wait > roomPoll/4 {
			return min(wait, roomPoll)
		}
		q.nextTurn = max(q.nextTurn, now).Add(time.Duration(float64(horizon) * min(1, float64(bytes)/float64(left))))
	}
	r.chargeLocked(bytes)
	return 0
}

// tryBorrow charges for a commit from the node's reserve. One that is overdue may take more than that, if nothing else is lent.
func (r *room) tryBorrow(bytes int64, overdue bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	lent := r.env.lentBytes.Load()
	fits := lent+bytes <= r.env.MemtableBytes/guaranteedShare || overdue && lent == 0
	if r.closed || r.used.Load() > 0 || !fits || !r.env.lentBytes.CompareAndSwap(lent, lent+bytes) {
		return false
	}
	r.borrowed = bytes
	r.chargeLocked(bytes)
	return true
}

// reserve waits until checkpoints have left room for a commit.
func (d *DB) reserve(ctx context.Context, bytes int64) error {
	if err := d.refuseIfStuck(bytes); err != nil {
		return err
	}
	d.env.relieve()
	head := d.room.queueFor(bytes).head
	if len(head) == 0 && d.room.tryReserve(bytes, d.opts.CheckpointBytes) == 0 {
		return nil
	}
	select {
	case head <- struct{}{}:
		defer func() { <-head }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	proof := packProof{db: d}
	defer proof.stop()
	for began := d.env.Clock.Now(); d.Err() == nil; {
		if err := d.refuseIfStuck(bytes); err != nil {
			return err
		}
		wait := d.room.tryReserve(bytes, d.opts.CheckpointBytes)
		if wait == 0 {
			return nil
		}
		if wait == roomPoll && d.room.used.Load() == 0 && proof.holds(ctx) && d.room.tryBorrow(bytes, d.env.Clock.Now().Sub(began) > stallLimit) {
			return nil
		}
		d.room.throttled.Add(int64(wait))
		d.env.relieve()
		if wait == roomPoll && d.room.used.Load() > 0 {
			d.checkpointer.urgent.notify() // relieve may pick only databases that cannot checkpoint
		}
		if err := clock.Sleep(ctx, wait); err != nil {
			return err
		}
	}
	return d.Err()
}

// relieve starts early checkpoints when many databases, none of them full,
// together have half the node's memory. It picks those with more than the mean.
func (e *Env) relieve() {
	used := e.used.Load()
	if used < e.MemtableBytes/2 {
		return
	}
	now, last := e.Clock.Now(), e.relievedAt.Load()
	if now.Sub(clock.Instant(last)) < 10*roomPoll || !e.relievedAt.CompareAndSwap(last, int64(now)) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for d := range e.open {
		if d.room.used.Load() >= used/int64(len(e.open)) {
			d.checkpointer.urgent.notify()
		}
	}
}

// Overdrawn reports whether memtables, with those of databases that are being opened, have over twice their budget.
func (e *Env) Overdrawn() bool { return e.used.Load()+e.openingBytes.Load() > 2*e.MemtableBytes }
