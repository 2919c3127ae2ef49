package txn

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A child is a separate transaction, with its own snapshot and its own commit, that another one
// waits for while it holds locks. Any transaction that is used that way must be begun as a child,
// or the deadlock detector cannot see the wait. A child needs no admission, since its parent had that.
// Its waits for locks are its parent's too, so they have the same budget, the same timeout and the same observer.

// BeginChild starts a transaction that t will wait for. Several goroutines may call it at once.
// If the child fails with ErrDeadlock, restart t.
func (t *Txn) BeginChild() *Txn { return t.beginChild(Options{}) }

func (t *Txn) beginChild(opts Options) *Txn {
	opts.OneShot, opts.Bearer, opts.LockTimeout, opts.Queues = true, t.opts.Bearer, t.opts.LockTimeout, t.opts.Queues
	child := t.m.Begin(opts)
	child.scheduler.SetParent(&t.scheduler)
	return child
}

// RunChild is Manager.Run in a child of t. An ErrDeadlock from it is t's own.
func (t *Txn) RunChild(ctx context.Context, work func(*Txn) error) (base.Commit, error) {
	return t.BeginChild().run(ctx, work)
}

// SubmitChild is RunChild with an Asynchronous commit.
func (t *Txn) SubmitChild(ctx context.Context, work func(*Txn) error) (base.Commit, error) {
	return t.beginChild(Options{Asynchronous: true}).run(ctx, work)
}

// AwaitUnlocked waits, as a Share lock would, until no other transaction has an Update lock in span. It keeps no lock.
func (t *Txn) AwaitUnlocked(ctx context.Context, span kv.Span) error {
	child := t.BeginChild()
	defer child.Abort()
	return child.Lock(ctx, span, Access{Mode: Share, Explicit: true})
}

// Outwait returns when the transactions that are open now have no Explicit lock in span. Meanwhile others may lock it.
// It reads nothing, so Refresh may run beside it.
func (t *Txn) Outwait(ctx context.Context, span kv.Span, timeout time.Duration) error {
	return t.scheduler.Outwait(ctx, span, timeout)
}

// ReleaseLocks gives up all locks, even those kept from earlier attempts. It is for a transaction
// that is about to wait for its children for a long time. Validation still protects its reads.
func (t *Txn) ReleaseLocks() { t.scheduler.ReleaseLocks() }

// Unlock is ReleaseLocks for only the locks that overlap span.
func (t *Txn) Unlock(span kv.Span) { t.scheduler.Unlock(span) }

// OneShot returns the option of that name.
func (t *Txn) OneShot() bool { return t.opts.OneShot }

// Precious has others lose t's deadlocks from now on, since a restart would discard its children's work. None of those may be running.
func (t *Txn) Precious() { t.scheduler.Precious() }

// LockTimeout returns the option of that name.
func (t *Txn) LockTimeout() time.Duration { return t.opts.LockTimeout }

// SetLockTimeout changes it for later waits.
func (t *Txn) SetLockTimeout(timeout time.Duration) {
	t.opts.LockTimeout = timeout
	t.scheduler.SetLockTimeout(timeout)
}

// StoreTimeout returns the option of that name.
func (t *Txn) StoreTimeout() time.Duration { return t.opts.StoreTimeout }
