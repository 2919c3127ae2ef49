package db

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// A replica's snapshot stays right whatever becomes of the owner. But cached reads are promised to go on only under a lease,
// so each read index says how much of the owner's is left. A transaction that outlasts that asks again, of whoever is the owner by then.

// A LeaseAsker returns LeaseLeft of a database's owner, after that has passed Confirm.
type LeaseAsker func(context.Context, base.DatabaseID) (time.Duration, error)

// LeaseLeft returns for how long the lease is sure to hold, by any node's clock.
func (d *DB) LeaseLeft() time.Duration {
	left := d.writer.LeaseLeft()
	return left - left/driftMarginDivisor
}

// AskLeaseWith lets transactions outlast the lease that they began under. Call it before any Snapshot.
func (r *Replica) AskLeaseWith(ask LeaseAsker) { r.askLease = ask }

// lentLease is how much of the owner's lease was left at some moment after the replica asked.
type lentLease struct {
	asked clock.Instant
	left  time.Duration
}

func (r *Replica) noteLease(asked clock.Instant, left time.Duration) {
	r.lease.Store(&lentLease{asked, left})
}

// Confirm is DB.Confirm. All that a replica has is durable, so it waits only for the lease.
func (r *Replica) Confirm(ctx context.Context, _ base.Seq) error {
	panel := clock.PanelOf(r.env.Clock)
	if err := panel.Check(ctx); err != nil {
		return fmt.Errorf("%w: %w", base.ErrNoLease, err)
	}
	now, l := r.env.Clock.Now(), r.lease.Load()
	if l != nil && now <= l.asked.Add(l.left) && l.asked >= panel.Horizon(l.left) {
		return nil
	} else if r.askLease == nil || ctx.Err() != nil {
		return base.ErrNoLease
	}
	left, err := r.askLease(ctx, r.ID())
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", base.ErrNoLease, context.Cause(ctx))
	} else if err != nil {
		return fmt.Errorf("%w: %v", base.ErrNoLease, err)
	}
	r.noteLease(now, left)
	return nil
}
