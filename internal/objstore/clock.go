package objstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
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

// SettleClock asks the store for the time for as long as the clock is on trial.
func (c *Client) SettleClock(ctx context.Context) error {
	if !c.clock.OnTrial() {
		return nil
	}
	select {
	case c.syncTurn <- struct{}{}:
		defer func() { <-c.syncTurn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return c.askTimeWhile(ctx, c.clock.OnTrial)
}

// SoundClock has the store's dates show any error that the clock had at a time which has passed. Unless
// other replies have done that, it takes a few requests and about a second: see clock.Sounding.
func (c *Client) SoundClock(ctx context.Context, at time.Time) error {
	var written []string
	defer func() { _ = c.Delete(AsHint(ctx), written) }() // what this leaves, the next node to start will delete
	for sounding := c.clock.Sound(at); ; {
		wait, wanted := sounding.Next()
		if !wanted {
			return nil
		}
		err := clock.Sleep(ctx, wait)
		if err == nil && c.clock.BestDated() == clock.Write {
			written = append(written, ProbeName())
			err = unlessAnswered(c.Create(AsHint(WithPriority(ctx, PriorityLog)), written[len(written)-1], []byte("clock"), nil))
		} else if err == nil {
			err = c.askTime(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// ReviewClock asks the store for the time, if that may settle a doubt and has not been tried lately.
func (c *Client) ReviewClock(ctx context.Context) {
	if c.clock.TakeTurnToAsk() {
		_ = c.RecheckClock(ctx) // later replies make up for a failure
	}
}

// RecheckClock asks the store for the time, and goes on while its dates contradict the
// clock, for long enough that the clock will accept them if they agree with each other.
func (c *Client) RecheckClock(ctx context.Context) error {
	tries := 0
	return c.askTimeWhile(ctx, func() bool {
		tries++
		_, unconfirmed := c.clock.Unconfirmed() // which a date that may be old can leave unsettled
		return tries == 1 || tries == 2 && unconfirmed || tries <= 2*syncTries && c.clock.Contested()
	})
}

func (c *Client) askTimeWhile(ctx context.Context, wanted func() bool) error {
	for wait := time.Duration(0); wanted(); wait = trialPause {
		if err := clock.Sleep(ctx, wait); err != nil {
			return err
		}
		if err := c.askTime(ctx); err != nil {
			return err
		}
	}
	return nil
}

// askTime sends the cheapest read whose reply has the store's most exact kind of date.
func (c *Client) askTime(ctx context.Context) error {
	if c.clock.BestDated() != clock.SuccessfulRead {
		return c.askTimeByReading(ctx, clockName, Range{})
	}
	_, err := c.List(AsHint(WithPriority(ctx, PriorityLog)), clockName, "", 1)
	return unlessAnswered(err)
}

// askTimeByReading sends the cheapest kind of request.
func (c *Client) askTimeByReading(ctx context.Context, name string, part Range) error {
	_, err := c.Peek(AsHint(WithPriority(ctx, PriorityLog)), name, part, nil)
	return unlessAnswered(err)
}

func unlessAnswered(err error) error {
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
// store's time of day, to the second.
func ReportDate(ctx context.Context, date clock.Date) {
	if s, ok := ctx.Value(sentKey{}).(sent); ok {
		s.by.overhearDate(ctx, s.by.clock.ObserveDate(date, s.at), s.at)
	}
}

type modifiedKey struct{}

// AwaitingModified returns a context for reading one object, and a function that afterwards tells when the store received it, rounded down, or zero.
func AwaitingModified(ctx context.Context) (context.Context, func() base.Timestamp) {
	at := new(atomic.Int64)
	return context.WithValue(ctx, modifiedKey{}, at), func() base.Timestamp { return base.Timestamp(at.Load()) }
}

// ReportModified is for a Bucket to call, like ReportDate, when a reply tells when its object was written.
func ReportModified(ctx context.Context, modified time.Time) {
	if at, ok := ctx.Value(modifiedKey{}).(*atomic.Int64); ok {
		if s, ok := ctx.Value(sentKey{}).(sent); ok && s.by.clock.RoundsUp() {
			modified = modified.Add(-time.Second)
		}
		at.Store(int64(base.TimestampOf(modified)))
	}
}
