package objstore

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const (
	// clockName is never created. Its 404 is the cheapest reply that bears a date.
	clockName = probePrefix + "clock"
	// syncTries is how many replies SyncClock waits for. If none of them renews the
	// estimate, the old one must do for syncGrace: a slow store must not stop commits.
	// It waits for twice as many while they are being set aside, which outvotes one wrong date.
	syncTries = 3
	syncGrace = 30 * time.Second
	// trialPause is the time between requests while the clock is on trial.
	trialPause = 300 * time.Millisecond
	// resolveLimit bounds ResolveClock, behind which a doubt may be waiting to be recorded.
	resolveLimit = 5 * time.Second
)

// Clock returns this node's clock, which every dated reply of the store helps to check.
func (c *Client) Clock() *clock.Checked { return c.clock }

// SyncClock makes sure that the estimate of the store's time stays fresh for d more, which
// must be under ten seconds. It asks the store only if no recent reply has seen to that.
func (c *Client) SyncClock(ctx context.Context, d time.Duration) error {
	if c.clock.FreshFor() > d {
		return nil
	}
	select {
	case c.syncTurn <- struct{}{}:
		defer func() { <-c.syncTurn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for try := 0; c.clock.FreshFor() <= d; try++ {
		if try >= syncTries && !c.clock.Contested() || try == 2*syncTries {
			c.clock.Extend(syncGrace)
			return nil
		}
		if err := c.askTime(ctx); err != nil {
			return err
		}
	}
	return nil
}

// SettleClock asks the store for the time until the clock is no longer in doubt, or a reply has confirmed that it is disputed.
func (c *Client) SettleClock(ctx context.Context) error {
	for asked := false; c.ClockUnsettled(); asked = true {
		if err := c.askDuringTrial(ctx, asked || c.clock.OnTrial()); err != nil {
			return err
		}
		if c.clock.Status().State == clock.Disputed && !c.clock.Contested() {
			break
		}
	}
	return nil
}

// RecheckClock asks the store for the time, and goes on while its dates contradict the
// clock, for long enough that the clock will accept them if they agree with each other.
func (c *Client) RecheckClock(ctx context.Context) error {
	for try := 0; ; try++ {
		if err := c.askTime(ctx); err != nil || !c.clock.Contested() || try == 2*syncTries {
			return err
		}
		if err := clock.Sleep(ctx, trialPause); err != nil {
			return err
		}
	}
}

// ResolveClock is RecheckClock, if the dates that the clock goes by have been contradicted, and nobody else is asking.
func (c *Client) ResolveClock(ctx context.Context) {
	if c.clock.Status().State != clock.Corrected || !c.clock.Contested() {
		return
	}
	select {
	case c.syncTurn <- struct{}{}:
		defer func() { <-c.syncTurn }()
		ctx, cancel := context.WithTimeout(ctx, resolveLimit)
		defer cancel()
		_ = c.RecheckClock(ctx) // later replies make up for a failure
	default:
	}
}

// ClockUnsettled reports whether SettleClock would ask the store.
func (c *Client) ClockUnsettled() bool { return c.clock.MayHaveThawed() || c.clock.OnTrial() }

// askDuringTrial need not pause after a single wrong date, which the next reply is likely to outvote.
func (c *Client) askDuringTrial(ctx context.Context, pause bool) error {
	select {
	case c.syncTurn <- struct{}{}:
		defer func() { <-c.syncTurn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !c.ClockUnsettled() {
		return nil
	}
	if pause {
		if err := clock.Sleep(ctx, trialPause); err != nil {
			return err
		}
	}
	return c.askTime(ctx)
}

func (c *Client) askTime(ctx context.Context) error {
	_, err := c.Peek(AsHint(WithPriority(ctx, PriorityLog)), clockName, Range{}, nil)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrRejected) { // a rejection, too, is a reply with a date
		return nil
	}
	return err
}

type sentKey struct{}

// sent is when a request was handed to the Bucket, and by which Client.
type sent struct {
	by *Client
	at clock.Instant
}

func (c *Client) awaitingDate(ctx context.Context) context.Context {
	return context.WithValue(ctx, sentKey{}, sent{c, c.clock.Now()})
}

// ReportDate is for a Bucket to call, with a request's context, when the reply tells the
// store's time of day. The date may have been rounded down to a second.
func ReportDate(ctx context.Context, date time.Time) {
	if s, ok := ctx.Value(sentKey{}).(sent); ok {
		s.by.clock.Observe(date, s.at)
		s.by.overhearDate(ctx, date, s.at)
	}
}
