package storage

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// A table's guard is how a schema change stops its writers. Every writer reads it. Closing it
// fails the validation of those that are under way, and makes later ones wait: for the table's gate,
// which is locked for a bounded time, and then for the lock on the guard itself, which the
// statement takes when it is about to commit.
//
// Nothing rests on those locks. A writer that gets past them opens the guard before it writes,
// as the first after a crash does, and the statement commits only if the guard is as it left it.

func isClosed(stored kv.Value) (bool, error) {
	if !stored.Exists() {
		return false, nil
	}
	var guard catalog.Guard
	err := catalog.Decode(stored, &guard)
	return guard.Closed, err
}

// passGuard precedes a transaction's first change to the table.
func (l *layout) passGuard(ctx context.Context, tx *txn.Txn) error {
	// A transaction that has been restarted would lock what it gets, and the statement needs that lock.
	seen, err := tx.Peek(ctx, l.guardKey)
	if err != nil {
		return err
	}
	if closed, err := isClosed(seen); err != nil {
		return err
	} else if closed {
		if err := l.awaitGuard(ctx, tx, seen); err != nil {
			return err
		}
	}
	read, err := tx.Get(ctx, l.guardKey, txn.Access{})
	if err != nil {
		return err
	}
	if closed, err := isClosed(read); err != nil || !closed {
		return err
	}
	return errSchemaChanged
}

func (l *layout) awaitGuard(ctx context.Context, tx *txn.Txn, closed kv.Value) error {
	for _, key := range [][]byte{l.primary.def.ID.GateKey(), l.guardKey} {
		if err := tx.AwaitUnlocked(ctx, kv.Point(key)); err != nil {
			return err
		}
	}
	_, err := tx.SubmitChild(ctx, func(child *txn.Txn) error {
		now, err := child.Get(ctx, l.guardKey, txn.Access{})
		if err != nil || catalog.Stamp(now) != catalog.Stamp(closed) {
			return err
		}
		return child.Delete(ctx, l.guardKey)
	})
	tx.Refresh()
	return err
}

// closeGuard returns the value that it gave the guard. It does not wait for that to be durable.
func (l *layout) closeGuard(ctx context.Context, statement *txn.Txn) (kv.Value, error) {
	closed := catalog.Encode(catalog.Guard{Closed: true})
	_, err := statement.SubmitChild(ctx, func(child *txn.Txn) error { return child.Put(ctx, l.guardKey, closed) })
	return closed, err
}

// lockGuard keeps writers who find the guard closed waiting until the statement has ended.
func (l *layout) lockGuard(ctx context.Context, statement *txn.Txn) error {
	return statement.Lock(ctx, kv.Point(l.guardKey), txn.Access{Mode: txn.Update, Explicit: true})
}

// tryLockGuard is lockGuard for a job that can catch up again. It keeps no lock, and reports
// false, if that takes too long or if a writer has got past the guard since it was closed.
func (l *layout) tryLockGuard(ctx context.Context, statement *txn.Txn, closed kv.Value, limit time.Duration) (bool, error) {
	briefly, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := l.lockGuard(briefly, statement); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return false, nil // every writer has queued behind it
	} else if err != nil {
		return false, err
	}
	latest := statement.BeginChild()
	defer latest.Abort()
	now, err := latest.Peek(ctx, l.guardKey)
	if err != nil || catalog.Stamp(now) != catalog.Stamp(closed) {
		statement.Unlock(kv.Point(l.guardKey))
		return false, err
	}
	return true, nil
}

// openGuardAtCommit lets the statement commit only if no writer has got past the guard since it was closed.
func (l *layout) openGuardAtCommit(ctx context.Context, statement *txn.Txn, closed kv.Value) error {
	statement.Refresh()
	now, err := statement.Get(ctx, l.guardKey, txn.Access{})
	if err != nil {
		return err
	}
	if catalog.Stamp(now) != catalog.Stamp(closed) {
		return errSchemaChanged
	}
	return statement.Delete(ctx, l.guardKey)
}

// pause keeps writers who find the guard closed waiting, for a limited time.
type pause struct {
	timer   *time.Timer
	release func()
}

func (d *Database) beginPause(ctx context.Context, statement *txn.Txn, l *layout, limit time.Duration) (*pause, error) {
	holder := d.m.Begin(txn.Options{LockTimeout: statement.LockTimeout()})
	if err := holder.Lock(ctx, kv.Point(l.primary.def.ID.GateKey()), txn.Access{Mode: txn.Update, Explicit: true}); err != nil {
		holder.Abort()
		return nil, err
	}
	release := sync.OnceFunc(holder.Abort)
	return &pause{time.AfterFunc(limit, release), release}, nil
}

// renew gives the pause a little longer, and reports false if it has run out already.
func (p *pause) renew(limit time.Duration) bool {
	if !p.timer.Stop() {
		return false
	}
	p.timer.Reset(limit)
	return true
}

func (p *pause) end() {
	p.timer.Stop()
	p.release()
}
