package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/lock"
)

// A statement that inserts many rows would visit the lock table for each, and a
// few dozen such statements would do little but queue for its mutex. Others seldom
// want a key that does not exist, so these locks are taken late, in batches.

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
	if t.vacancies++; value.Exists() {
		t.vacancies = 0
	}
}

func (t *Txn) lockInBatch(ctx context.Context, r lock.Request) error {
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

// EndStatement takes the locks that a load has put off, so that others wait for
// its rows while the client thinks.
func (t *Txn) EndStatement(ctx context.Context) error {
	if t.vacancies = 0; t.optimistic || len(t.deferred) == 0 {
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

// forgetLoad drops the locks that a load which failed had yet to take.
func (t *Txn) forgetLoad() {
	if t.vacancies = 0; !t.optimistic {
		t.deferred = nil
	}
}
