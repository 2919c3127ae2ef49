package db

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// Commit times never go back, so one from a clock that is ahead would spoil the times of
// all the commits after it. A commit is therefore stamped only by a clock that has lately
// been checked against the store's, if the store tells its time at all.

// appendGrace is how long the check may be overdue by the time that a prepared batch is appended.
const appendGrace = 3 * time.Second

// ErrClockSkew means that this node has no time of day that it can trust.
var ErrClockSkew = errors.New("the time of day is in doubt")

// ErrClockOverdue is the ErrClockSkew of a process that was paused on its way to a commit.
var ErrClockOverdue = fmt.Errorf("%w: a check against the store is overdue", ErrClockSkew)

// CheckClock returns ErrClockSkew if the time of day is disputed between this machine
// and the store, and otherwise whether the store has told its time.
func (e *Env) CheckClock() (vouched bool, _ error) {
	status := e.Store.Clock().Status()
	if status.State == clock.Disputed {
		return false, fmt.Errorf("%w: this machine's clock differs from the store's by %v", ErrClockSkew, status.Skew.Round(time.Second))
	}
	return status.State != clock.Unchecked, nil
}

// syncClock returns when the clock is fit to stamp a commit. Only a node that has heard
// nothing from the store for some seconds has to wait.
func (e *Env) syncClock(ctx context.Context) error {
	for {
		if err := e.Store.SyncClock(ctx, 0); err != nil {
			return fmt.Errorf("asking the store for the time: %w", err)
		}
		if err := e.Store.SettleClock(ctx); err != nil {
			return fmt.Errorf("%w: waiting for the store to confirm its time: %w", ErrClockSkew, err)
		}
		// Settling can take long enough for the check to be overdue again.
		if _, err := e.CheckClock(); err != nil || e.Store.Clock().FreshFor() > -appendGrace/2 {
			return err
		}
	}
}

// checkClockIsFresh catches a process that was paused between Prepare and Append.
func (e *Env) checkClockIsFresh() error {
	if overdue := -e.Store.Clock().SurelyFreshFor(); overdue > appendGrace {
		return fmt.Errorf("%w by %v", ErrClockOverdue, overdue.Round(time.Second))
	}
	if e.Store.Clock().OnTrial() {
		return ErrClockOverdue
	}
	return nil
}

// awaitTime waits until the clock has reached a time that is no further ahead than it may be out.
func (e *Env) awaitTime(ctx context.Context, at base.Timestamp) error {
	return clock.Sleep(ctx, min(at.Time().Sub(e.Clock.Wall()), clock.MaxError))
}
