package contention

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
// Even that would keep the mutex busy. So a bulk insert that commits as soon as it ends
// takes none, unless at the last moment it finds that it would overrun another's.

const (
	// bulkInsertThreshold is how many new keys in a row show that a statement is a bulk insert.
	bulkInsertThreshold = 16
	locksPerBatch       = 128
)

func (s *Scheduler) bulkInserting() bool {
	return s.newKeys >= bulkInsertThreshold && s.restarts == 0 && !s.optimistic && !s.atLockLimit()
}

// NoteFound hears what a locking read has found, before it takes its lock.
func (s *Scheduler) NoteFound(value kv.Value) {
	s.newKeys++
	if value.Exists() {
		s.newKeys = 0
	}
}

func (s *Scheduler) lockInBatch(ctx context.Context, r lock.Request) error {
	if s.opts.OneShot {
		s.unlocked = true
		return nil
	}
	if s.justDeferred(r) {
		return nil
	}
	if len(s.deferred) >= locksPerBatch {
		if err := s.lockDeferred(ctx, s.acquire); err != nil {
			return err
		}
	}
	s.deferred = append(slices.Grow(s.deferred, locksPerBatch-len(s.deferred)), r)
	return nil
}

// EndBulkInsert takes the locks that a bulk insert has put off, so that others wait for its rows.
func (s *Scheduler) EndBulkInsert(ctx context.Context) error {
	s.newKeys = 0
	if s.optimistic || len(s.deferred) == 0 {
		return nil
	}
	if err := s.lockDeferred(ctx, s.acquire); err != nil {
		return err
	}
	if !s.txn.Valid() {
		return ErrConflict
	}
	return nil
}

// Overruns reports whether a bulk insert has written, without a lock, what another has locked.
func (s *Scheduler) Overruns(keys [][]byte, clears []kv.Span) bool {
	if !s.unlocked {
		return false
	}
	var end []byte
	return slices.ContainsFunc(clears, s.obstructed) || slices.ContainsFunc(keys, func(key []byte) bool {
		end = append(append(end[:0], key...), 0)
		return s.obstructed(kv.Span{Start: key, End: end})
	})
}

func (s *Scheduler) obstructed(span kv.Span) bool { return s.locks.Obstructed(span, lock.Exclusive) }

// LockBulkInsert takes the locks that a bulk insert has done without.
func (s *Scheduler) LockBulkInsert(ctx context.Context, keys [][]byte, clears []kv.Span) error {
	s.unlocked, s.newKeys = false, 0
	spans := slices.Clone(clears)
	for _, key := range keys {
		spans = append(spans, kv.Point(key))
	}
	for _, span := range spans {
		if err := s.Lock(ctx, span, Access{Mode: Update}); err != nil {
			return err
		}
	}
	return nil
}

// ForgetBulkInsert drops the locks that a bulk insert which failed had yet to take.
func (s *Scheduler) ForgetBulkInsert() {
	s.newKeys = 0
	if !s.optimistic {
		s.deferred = nil
	}
}
