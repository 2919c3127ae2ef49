package storage

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// A rewrite gives the rows new keys, and a lock on an old one, such as that of FOR UPDATE, would then exclude
// nobody. So it locks the old keys until it commits.

// oldKeys returns the keys that the build replaces.
func (b *build) oldKeys() (spans []kv.Span) {
	if b.reshaper == nil {
		return nil
	}
	for _, ix := range append([]*index{b.from.primary}, b.from.secondaries...) {
		spans = append(spans, ix.span())
	}
	return spans
}

func (b *build) lockOldKeys(ctx context.Context, tx *txn.Txn, preempts bool) error {
	for _, span := range b.oldKeys() {
		if err := tx.Lock(ctx, span, txn.Access{Mode: txn.Update, Explicit: true, Preempts: preempts}); err != nil {
			return err
		}
	}
	return nil
}

func (b *build) unlockOldKeys(tx *txn.Txn) {
	for _, span := range b.oldKeys() {
		tx.Unlock(span)
	}
}

// tryLockOldKeys holds up other writers for only the attempt's pause. The first attempt lets brief transactions
// finish, and later ones leave those that have merely written to be replayed. If it fails, it returns when the
// transactions that asked for locks have ended. So an idle one costs the writers one pause, however long it stays.
// Each long wait doubles the next pause, since among long transactions that overlap no brief one can succeed.
func (b *build) tryLockOldKeys(ctx context.Context, tx *txn.Txn, attempt int) (locked bool, _ error) {
	briefly, cancel := context.WithTimeout(ctx, pauseLimitOf(max(attempt, briefPauses+b.longWaits)))
	defer cancel()
	if err := b.lockOldKeys(briefly, tx, attempt > 0); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err == nil, err
	}
	b.unlockOldKeys(tx)
	defer func(began time.Time) {
		if time.Since(began) > pauseLimit {
			b.longWaits++
		}
	}(time.Now())
	return false, b.whileTableLasts(ctx, tx, func(ctx context.Context) error {
		for _, span := range b.oldKeys() {
			if err := tx.Outwait(ctx, span, b.lockWait); err != nil {
				return err
			}
		}
		return nil
	})
}
