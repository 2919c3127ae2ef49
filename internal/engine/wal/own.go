package wal

import (
	"math"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/blob"
)

// ownLog joins a Writer to a sender that serves nobody else. It is the writer's
// route and the sender's feed.
type ownLog struct {
	writer  *Writer
	stay    *stay
	sender  *sender
	uploads atomic.Int64 // spills under way; rises only under Writer.cutting
}

// ownStayLocked returns a stay that will begin with the groups that are not yet durable.
func (w *Writer) ownStayLocked() *stay {
	own, epoch := &ownLog{writer: w}, w.cfg.Epoch
	epoch.Floor = w.lastOwnSlot
	own.sender = newSender(w.ctx, senderConfig{log: w.log, epoch: epoch, feed: own, clock: w.cfg.Clock, logger: w.cfg.Logger}, w.pace, w.Durable())
	own.sender.pipe.pacer.spare = w.savings
	for _, g := range w.carried {
		own.sender.pipe.add(g, false)
	}
	own.stay = &stay{route: own, sender: own.sender, left: make(chan struct{})}
	return own.stay
}

func (o *ownLog) begin() { go o.sender.run() }

func (o *ownLog) wake() { signal(o.sender.wake) }

func (o *ownLog) archived(base.Seq) {} // the database's manifest has the floor

func (o *ownLog) uploading() bool { return o.uploads.Load() > 0 }

func (o *ownLog) leave() {
	o.sender.abort()
	o.writer.mu.Lock()
	defer o.writer.mu.Unlock()
	o.writer.lastOwnSlot = o.sender.pipe.nextSlot - 1
}

func (o *ownLog) settle() base.Seq {
	o.sender.fence()
	<-o.sender.stopped
	return o.sender.inDoubt
}

func (o *ownLog) queued() bool { return o.writer.stay.Load() == o.stay && o.writer.queued() }

func (o *ownLog) payer() *savings { return o.writer.savings }

// cut takes the whole queue. Groups that segments have no room for are spilled.
func (o *ownLog) cut() {
	w, pipe := o.writer, o.sender.pipe
	w.cutting.Lock()
	defer w.cutting.Unlock()
	if w.stay.Load() != o.stay {
		return
	}
	groups := groupsOf(w.dequeue(math.MaxInt64))
	for i, g := range groups {
		if g.Spilled() || pipe.fits(g) {
			pipe.add(g, false)
			continue
		}
		body := g.Body
		g.Body, g.Spill = nil, blob.Describe(w.cfg.NewID(), body)
		groups[i] = g
		pipe.add(g, true)
		o.uploads.Add(1)
		o.sender.requests.Go(func() { o.spill(g, body) })
	}
	w.carry(groups)
}

// spill uploads a backlog. Its records have their place in the log, so it may
// not give up while the sender lives.
func (o *ownLog) spill(g Group, body []byte) {
	s := o.sender
	for s.log.Blobs.Write(s.ctx, g.Spill, body) != nil {
		if clock.Sleep(s.ctx, maxBackoff) != nil {
			return
		}
	}
	o.uploads.Add(-1)
	select {
	case s.spilled <- g.First:
	case <-s.ctx.Done():
	}
}

func (o *ownLog) won(slot base.Slot, last base.Seq) { o.writer.publish(last, slot) }

func (o *ownLog) sealed() { o.writer.Fence() }
