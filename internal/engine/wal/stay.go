package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// spillPoll is how often a move looks again whether the old log's spills are uploaded.
const spillPoll = 50 * time.Millisecond

// stay is a Writer's use of one log.
type stay struct {
	Stay
	route   route
	sender  *sender       // whose lease counts during the stay
	left    chan struct{} // closed when the writer has moved on
	through base.Seq      // once left: the last record that this log may have been given
}

// route is how a Writer's groups reach a sender: an ownLog or a Seat.
type route interface {
	// These three are called with Writer.mu held.
	begin()
	wake() // the queue is no longer empty
	archived(base.Seq)

	// uploading reports whether a group that has been cut lacks its spill.
	uploading() bool
	// leave ends a stay that is no longer the current one.
	leave()
	// settle ends the last stay. It waits a little for the segments in flight, unless the
	// writer was aborted, and returns the last record that has landed in this log or still can.
	settle() base.Seq
}

// Stay returns the stay that the writer is in.
func (w *Writer) Stay() Stay { return w.stay.Load().Stay }

// Quick reports whether the log that the writer is in is kept in log stores.
func (w *Writer) Quick() bool { return w.stay.Load().sender.log.Quick() }

// OwnEpoch returns what a manifest must list before the writer can return to its own
// log. The slots up to its floor belong to finished stays, once the manifest lists none.
func (w *Writer) OwnEpoch() Epoch {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.cfg.Epoch
	e.Floor = w.lastOwnSlot
	return e
}

// MoveToOwn has the writer go on in its own log. The caller must have won a manifest
// that lists OwnEpoch. Only one move may be under way at a time.
func (w *Writer) MoveToOwn() error {
	return w.move(func() *stay {
		w.won = w.lastOwnSlot
		return w.ownStayLocked()
	})
}

// MoveTo has the writer go on in a shared log. The caller must have won a manifest
// that lists the seat's stay. After an error the seat is still the caller's to leave.
func (w *Writer) MoveTo(seat *Seat) error {
	return w.move(func() *stay { return seat.take(w) })
}

func (w *Writer) move(nextLocked func() *stay) error {
	old := w.stay.Load()
	for !w.trySwitch(nextLocked) {
		if clock.Sleep(w.ctx, spillPoll) != nil {
			return context.Cause(w.ctx)
		}
	}
	close(old.left)
	old.route.leave()

	w.mu.Lock()
	defer w.mu.Unlock()
	w.left = append(w.left, old)
	signal(w.grown)
	return nil
}

// trySwitch changes the stay, unless the writer is stopping or the new log would be
// given a group whose spill is not yet in the store.
func (w *Writer) trySwitch(nextLocked func() *stay) bool {
	w.cutting.Lock()
	defer w.cutting.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	old := w.stay.Load()
	if w.ending || errors.Is(w.err, base.ErrFenced) || old.route.uploading() {
		return false
	} else if !old.Shared() && slices.ContainsFunc(w.queue, func(e *Entry) bool { return e.chained }) {
		return false // only its own log can spill a record that has its place
	}
	old.through = w.lastCutLocked()
	w.inDoubt = old.through
	w.beginLocked(nextLocked())
	return true
}

func (w *Writer) beginLocked(s *stay) {
	w.stay.Store(s)
	s.route.begin()
}

// run stops the writer when it is fenced or aborted, and decides which records are in doubt.
func (w *Writer) run() {
	select {
	case <-w.fenced:
	case <-w.ctx.Done():
	}
	w.cutting.Lock()
	w.ending = true
	w.cutting.Unlock()

	w.inDoubt = max(w.inDoubt, w.stay.Load().route.settle())
	w.cancel(w.Err())
	close(w.stopped)
}
