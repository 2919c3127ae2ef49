package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A statement that inserts many rows would visit the lock table for each, and a
// few dozen such statements would do little but queue for its mutex. Others seldom
// want a key that does not exist, so these locks are taken late, in batches.
//
// Even that would keep the mutex busy. So a load that commits as soon as it ends
// takes none, unless at the last moment it finds that it would overrun another's.

const (
	// vacanciesOfALoad is how many new keys in a row show that a statement is a load.
	vacanciesOfALoad = 16
	locksPerBatch    = 128
)

func (t *Txn) loading() bool {
	return t.vacancies >= vacanciesOfALoad && t.restarts == 0 && !t.optimistic && t.locks.Count() < maxLocks
}

// noteVacancy hears what a locking read has found, before it takes its lock.
func (t *Txn) noteVacancy(value kv.Value) {
	t.vacancies++
	if value.Exists() {
		t.vacancies = 0
	}
}

func (t *Txn) lockInBatch(ctx context.Context, r lock.Request) error {
	if t.opts.OneShot {
		t.unlocked = true
		return nil
	}
	if t.justDeferred(r) {
		return nil
	}
	if len(t.deferred) >= locksPerBatch {
		if err := t.lockDeferred(ctx); err != nil {
			return err
		}
	}
	t.deferred = append(slices.Grow(t.deferred, locksPerBatch-len(t.deferred)), r)
	return nil
}

// EndStatement follows each statement that succeeds, and settles what others
// must wait for while the client thinks.
func (t *Txn) EndStatement(ctx context.Context) error {
	if err := t.endLoad(ctx); err != nil {
		return err
	}
	return t.handOn(ctx)
}

// endLoad takes the locks that a load has put off, so that others wait for its rows.
func (t *Txn) endLoad(ctx context.Context) error {
	t.vacancies = 0
	if t.optimistic || len(t.deferred) == 0 {
		return nil
	}
	if err := t.lockDeferred(ctx); err != nil {
		return err
	}
	if !t.valid() {
		return ErrConflict
	}
	return nil
}

// overruns reports whether a load has written, without a lock, what another has locked.
func (t *Txn) overruns(changes *footprint) bool {
	if !t.unlocked {
		return false
	}
	var end []byte
	return slices.ContainsFunc(changes.clears, t.obstructed) || slices.ContainsFunc(changes.keys, func(key []byte) bool {
		end = append(append(end[:0], key...), 0)
		return t.obstructed(kv.Span{Start: key, End: end})
	})
}

func (t *Txn) obstructed(span kv.Span) bool { return t.locks.Obstructed(span, lock.Exclusive) }

// lockLoad takes the locks that a load has done without.
func (t *Txn) lockLoad(ctx context.Context, changes *footprint) error {
	t.unlocked, t.vacancies = false, 0
	spans := slices.Clone(changes.clears)
	for _, key := range changes.keys {
		spans = append(spans, kv.Point(key))
	}
	for _, span := range spans {
		if err := t.lock(ctx, span, Access{Mode: Update}); err != nil {
			return err
		}
	}
	return nil
}

// forgetLoad drops the locks that a load which failed had yet to take.
func (t *Txn) forgetLoad() {
	t.vacancies = 0
	if !t.optimistic {
		t.deferred = nil
	}
}
