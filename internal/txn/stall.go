package txn

import (
	"context"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
)

// lazyContext is the common part of contexts that make nothing cancellable until somebody
// asks for Done. Nearly all calls are served from memory, and never do.
type lazyContext struct {
	context.Context

	mu     sync.Mutex
	inner  context.Context
	cancel context.CancelCauseFunc
}

// watch is the context of a call that may have to wait for the store. While it
// does wait, the transaction's locks may be taken and StoreTimeout runs.
type watch struct {
	lazyContext
	t        *Txn
	observed context.Context // the one to pass down
	upload   bool            // the call waits for large values to be uploaded

	// Guarded by mu.
	stalls  int
	misses  MissObserver // nil unless the call reads keys, and has not waited yet
	yielded bool         // whether the lock table was told of this stall
	timer   *time.Timer
}

// Stalls returns how often the transaction has waited for the store.
func (t *Txn) Stalls() int64 { return t.stalls.Load() }

func (t *Txn) watch(ctx context.Context) *watch {
	w := &watch{lazyContext: lazyContext{Context: ctx}, t: t}
	w.observed = base.WithStallObserver(w, w)
	return w
}

// A MissObserver hears once of each Get, Prefetch or Scan that waits for the store. The transaction's
// goroutine is inside that call meanwhile, so the observer may use whatever is that goroutine's.
type MissObserver interface{ Missed() }

// forKeys says that the call reads keys, and not a large value.
func (w *watch) forKeys() *watch {
	w.misses = w.t.opts.Misses
	return w
}

func (w *watch) innerLocked() context.Context {
	if w.inner == nil {
		w.inner, w.cancel = context.WithCancelCause(w.Context)
	}
	return w.inner
}

func (w *lazyContext) current() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inner == nil {
		return w.Context
	}
	return w.inner
}

func (w *watch) Done() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.innerLocked().Done()
}

func (w *lazyContext) Deadline() (time.Time, bool) { return w.current().Deadline() }
func (w *lazyContext) Err() error                  { return w.current().Err() }
func (w *lazyContext) Value(key any) any           { return w.current().Value(key) }

// StallBegan implements base.StallObserver.
func (w *watch) StallBegan() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stalls++
	if w.stalls > 1 {
		return
	}
	w.t.stalls.Add(1)
	if w.misses != nil {
		w.misses.Missed()
		w.misses = nil
	}
	w.yielded = w.t.scheduler.Stall(w.upload)
	if observer := w.t.opts.Stalls; observer != nil {
		observer.StallBegan()
	}
	w.startTimerLocked()
}

// StallEnded implements base.StallObserver.
func (w *watch) StallEnded() {
	last, yielded := w.endStall()
	if observer := w.t.opts.Stalls; last && observer != nil {
		observer.StallEnded() // which may wait, so the locks can still be taken
	}
	if last && yielded {
		w.t.scheduler.Resume()
	}
}

func (w *watch) endStall() (last, yielded bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
	}
	w.stalls--
	if w.stalls > 0 {
		w.startTimerLocked() // the store is answering
	}
	return w.stalls == 0, w.yielded
}

func (w *watch) startTimerLocked() {
	if timeout := w.t.opts.StoreTimeout; timeout > 0 {
		w.innerLocked()
		w.timer = time.AfterFunc(timeout, func() { w.cancel(ErrStoreTimeout) })
	}
}

// explain returns ErrStoreTimeout in place of the cancellation that it caused.
func (w *watch) explain(err error) error {
	if err != nil && context.Cause(w.current()) == ErrStoreTimeout {
		return ErrStoreTimeout
	}
	return err
}

func (w *lazyContext) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cancel != nil {
		w.cancel(nil)
	}
}

// lazyTimeout is a context.WithTimeout that is made only when somebody is about to wait.
type lazyTimeout struct {
	lazyContext
	timeout time.Duration // zero means none
}

func (l *lazyTimeout) Done() <-chan struct{} {
	if l.timeout <= 0 {
		return l.Context.Done()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inner == nil {
		inner, cancel := context.WithTimeout(l.Context, l.timeout)
		l.inner, l.cancel = inner, func(error) { cancel() }
	}
	return l.inner.Done()
}

func (t *Txn) withStoreTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if t.opts.StoreTimeout <= 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, t.opts.StoreTimeout)
}

// WhileStoreAnswers is Options.StoreTimeout for work that may rightly take hours, and waits for the store in many
// places. It ends the work with ErrStoreTimeout once the store has been silent for timeout, unless that is zero.
func WhileStoreAnswers(ctx context.Context, d *db.DB, timeout time.Duration, work func(context.Context) error) error {
	if timeout <= 0 {
		return work(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait := timeout; wait > 0; wait = timeout - d.StoreSilence() {
			if clock.Sleep(ctx, max(wait, timeout/16)) != nil { // the silence stands still between two attempts
				return
			}
		}
		cancel(ErrStoreTimeout)
	}()
	err := work(ctx)
	if err != nil && context.Cause(ctx) == ErrStoreTimeout {
		return ErrStoreTimeout
	}
	return err
}
