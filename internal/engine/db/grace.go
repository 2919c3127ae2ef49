package db

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// Grace is how long a lock that an owner has granted to a client outlasts the owner's lease. A client relies on
// its lock between statements, so it cannot wait for a renewal as a read does, and without a grace period one
// slow request to the store would cost it the lock. In return, a successor that has fenced its predecessor
// grants no lock for as long.
const Grace = 5 * time.Second

// renewalInterval is how often KeepLease asks for a renewal, if one is due.
const renewalInterval = 250 * time.Millisecond

// hangUpLimit is how long Close waits for the holders of locks to be disconnected.
const hangUpLimit = time.Second

// AddHolder follows the grant of a lock. RemoveHolder must follow once the client knows that it has none here.
func (d *DB) AddHolder() { d.holders.Add(1) }

// RemoveHolder undoes AddHolder.
func (d *DB) RemoveHolder() { d.holders.Add(-1) }

// HasHolders reports whether a client has a lock here.
func (d *DB) HasHolders() bool { return d.holders.Load() > 0 }

// awaitHolders is for a database whose log has stopped, which ends every KeepLease. It reports whether
// all locks have ended, both those that this owner has granted and those of earlier owners.
func (d *DB) awaitHolders(ctx context.Context) bool {
	const pause = 2 * time.Millisecond
	for limit := d.env.Clock.Now().Add(hangUpLimit); d.holders.Load() > 0; {
		if d.env.Clock.Now() >= limit || clock.Sleep(ctx, pause) != nil {
			return false
		}
	}
	return d.graceEnd == 0 || d.env.Clock.Now() >= d.graceEnd
}

// AwaitGrace returns once every lock that an earlier owner granted has ended.
func (d *DB) AwaitGrace(ctx context.Context) error {
	if left := d.graceEnd.Sub(d.env.Clock.Now()); d.graceEnd != 0 && left > 0 {
		return clock.Sleep(ctx, left)
	}
	return nil
}

// CheckGrace returns nil if no successor can have granted a lock yet. It never waits.
func (d *DB) CheckGrace() error {
	if err := d.Err(); err != nil {
		return err
	}
	if d.env.Clock.Now() >= clock.Instant(d.leasedUntil.Load()).Add(Grace) {
		return fmt.Errorf("%w: it has not been renewed for %v", base.ErrNoLease, Grace)
	}
	return nil
}

// ConfirmGrant is Confirm for the grant of a lock, and starts that lock's grace period. It waits for
// every commit so far, since the lock's last holder may have been killed in the middle of one.
func (d *DB) ConfirmGrant(ctx context.Context) error {
	for {
		asked := d.env.Clock.Now()
		if err := d.Confirm(ctx, d.Last().Seq); err != nil {
			return err
		}
		d.noteLease(asked)
		if err := d.CheckGrace(); err == nil || ctx.Err() != nil { // or else the proof came too late to be of use
			return err
		}
	}
}

// KeepLease renews the lease, which an idle database lets lapse, until ctx ends. It returns an error as soon as
// CheckGrace does, and then the caller must give up its locks.
func (d *DB) KeepLease(ctx context.Context) error {
	ticker := time.NewTicker(renewalInterval)
	defer ticker.Stop()
	for {
		d.noteLease(d.writer.RenewLease())
		if err := d.CheckGrace(); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-d.writer.Stopped():
		case <-ctx.Done():
			return nil
		}
	}
}

// noteLease takes in a moment until which no successor served.
func (d *DB) noteLease(until clock.Instant) {
	for known := d.leasedUntil.Load(); int64(until) > known && !d.leasedUntil.CompareAndSwap(known, int64(until)); {
		known = d.leasedUntil.Load()
	}
}
