package btree

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/pack"
)

const (
	// A scan reads ahead this many times what it has consumed, which bounds
	// both the waste when it stops early and the round trips to reach full speed.
	readAheadGrowth = 16
	// 500 MB/s for the 200 ms that a slow request takes.
	maxReadAheadBytes = 96 << 20
	// A batch spans several interior nodes, whose delta pages from one checkpoint
	// lie together. A node at a time, they take three times the requests.
	maxBatchBytes = 16 << 20
	// What a scan may read when other scans have taken the whole budget.
	freeBatchBytes = 1 << 20
)

// readAhead reads a cursor's leaves in the background, in batches.
type readAhead struct {
	ctx        context.Context // the caller's, which hears of stalls
	background context.Context
	cancel     context.CancelFunc
	cursor     *cursor
	reader     *pack.Reader

	upcoming stretch // the first that is in no batch
	err      error   // why the cursor stopped, to report when the scan gets there
	batches  []*batch

	consumedBytes, aheadBytes int64
}

type batch struct {
	stretches []stretch
	bytes     int64
	borrowed  bool // whether bytes came from the database's read-ahead budget

	stalled chan struct{} // gets a token if the batch needs the store, not just the disk
	done    chan struct{} // guards the rest
	views   []view
	err     error
}

// StallBegan implements base.StallObserver.
func (b *batch) StallBegan() {
	select {
	case b.stalled <- struct{}{}:
	default:
	}
}

// StallEnded implements base.StallObserver.
func (b *batch) StallEnded() {}

// wait passes a stall on to ctx only while the scan is really held up by it.
func (b *batch) wait(ctx context.Context) {
	select {
	case <-b.done:
		return
	default:
	}
	select {
	case <-b.done:
	case <-b.stalled:
		defer base.Stall(ctx)()
		<-b.done
	}
}

func newReadAhead(ctx context.Context, c *cursor, first stretch) *readAhead {
	r := &readAhead{ctx: ctx, cursor: c, reader: c.tree.pages.NewReader(nil), upcoming: first, consumedBytes: first.leaf.Bytes}
	r.background, r.cancel = context.WithCancel(ctx)
	return r
}

// next returns the next view, which has no leaf after the last.
func (r *readAhead) next() (view, error) {
	r.fill()
	if len(r.batches) == 0 {
		return view{}, r.err
	}
	b := r.batches[0]
	b.wait(r.ctx)
	if b.err != nil {
		return view{}, b.err
	}
	v := b.views[0]
	if b.views = b.views[1:]; len(b.views) == 0 {
		r.pop()
	}
	return v, v.corruption
}

// fill starts batches until the window is full. A scan always gets one batch,
// and more only if other scans have left room.
func (r *readAhead) fill() {
	window := min(readAheadGrowth*r.consumedBytes, maxReadAheadBytes)
	size := min(window/2+1, maxBatchBytes)
	for !r.upcoming.leaf.IsZero() && (len(r.batches) == 0 || r.aheadBytes+size <= window) {
		b := &batch{bytes: max(size, r.upcoming.leaf.Bytes)}
		if b.borrowed = r.cursor.tree.pages.ReadAhead().TryAcquire(b.bytes); !b.borrowed {
			if len(r.batches) > 0 {
				return
			}
			b.bytes = max(min(size, freeBatchBytes), r.upcoming.leaf.Bytes)
		}
		for room := b.bytes; !r.upcoming.leaf.IsZero() && r.upcoming.leaf.Bytes <= room; {
			b.stretches, room = append(b.stretches, r.upcoming), room-r.upcoming.leaf.Bytes
			r.upcoming, r.err = r.cursor.next(r.ctx)
		}
		r.batches, r.aheadBytes = append(r.batches, b), r.aheadBytes+b.bytes
		r.start(b)
	}
}

func (r *readAhead) start(b *batch) {
	b.stalled, b.done = make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(b.done)
		b.err = contain.Run(func() (err error) {
			b.views, err = r.cursor.tree.readViews(base.WithStallObserver(r.background, b), r.reader, b.stretches, pack.ForScan)
			return err
		})
	}()
}

func (r *readAhead) pop() {
	b := r.batches[0]
	r.batches[0], r.batches = nil, r.batches[1:]
	r.aheadBytes -= b.bytes
	r.consumedBytes += b.bytes
	if b.borrowed {
		r.cursor.tree.pages.ReadAhead().Release(b.bytes)
	}
}

func (r *readAhead) close() {
	r.cancel()
	for len(r.batches) > 0 {
		<-r.batches[0].done
		r.pop()
	}
}
