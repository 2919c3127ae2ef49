package wal

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// A commit rests on things that lapse with time: the node's copy of the accounts, names and read-only modes, and the session's
// locks. A frozen machine does not see that time pass, so a witness must be asked. To ask before the append would keep the
// commit's rows locked for the round trip. So the record is appended at once, and waits in the queue instead.
//
// Invariant: a record with a Condition is sent only after a witness has answered a question that was put after the record was
// appended, and the condition has been found to hold. Later records wait behind it, since they may build on it.
//
// If the condition does not hold, the record cannot be taken back, because it is in the memtable. The writer stops without sending
// it, and the database is opened again from the store. See model/frozen/commits, and journal/no-wait-for-a-witness-under-a-lock.md.

// Condition is what a commit rests on.
type Condition interface {
	// Holds judges by a question that has been answered. It may wait for the store. After an error it is asked again.
	Holds(context.Context, *clock.Question) (bool, error)
}

type conditionKey struct{}

// WithCondition returns the context for Writer.Admit of a commit that has one.
func WithCondition(ctx context.Context, c Condition) context.Context {
	return context.WithValue(ctx, conditionKey{}, c)
}

var errLapsed = fmt.Errorf("%w: a commit rested on accounts, names or locks that had lapsed unseen, as when a machine is frozen", base.ErrClosed)

// enqueueLocked puts an entry at the end of the queue, where the sender may take it as soon as it is cleared.
func (w *Writer) enqueueLocked(e *Entry) {
	if e.condition != nil {
		panel := clock.PanelOf(w.cfg.Clock)
		e.question = panel.Arrival()
		panel.Ask(e.question)
	}
	w.queue = append(w.queue, e)
	switch {
	case w.clearing:
	case e.question == nil:
		w.clearLocked(1)
	default:
		w.clearing = true
		go w.clearQueue()
	}
}

func (w *Writer) clearLocked(entries int) {
	if w.cleared == 0 && entries > 0 {
		w.stay.Load().route.wake()
	}
	w.cleared += entries
	w.passOnHurryLocked()
}

// clearQueue runs until every entry in the queue is cleared, or the writer stops.
func (w *Writer) clearQueue() {
	for entries := w.uncleared(0); len(entries) > 0; {
		passed := 0
		for ; passed < len(entries) && (passed == 0 || entries[passed].question.Answered()); passed++ {
			if !w.mayBeSent(entries[passed]) {
				w.refuse(errLapsed)
				signal(w.fenced) // which learns the outcome of the segments in flight
				return
			}
		}
		entries = w.uncleared(passed)
	}
}

// uncleared clears so many entries, and returns the rest of the queue. If there is none, clearQueue must end.
func (w *Writer) uncleared(passed int) []*Entry {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clearLocked(passed)
	w.clearing = w.cleared < len(w.queue)
	return w.queue[w.cleared:]
}

// mayBeSent waits for an entry's question, and judges its condition. It is false too if the writer has stopped.
func (w *Writer) mayBeSent(e *Entry) bool {
	if e.question == nil {
		return true
	}
	for err := clock.PanelOf(w.cfg.Clock).Await(w.ctx, e.question); err == nil; err = clock.Sleep(w.ctx, maxBackoff) {
		if holds, err := e.condition.Holds(w.ctx, e.question); err == nil {
			return holds
		}
	}
	return false
}
