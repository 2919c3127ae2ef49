package objstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// outageLapse is longer than any pause between a request's attempts.
const outageLapse = 15 * time.Second

// outage is a silence that ends when nobody is asking any more, so that it can be acted on without a probe.
type outage struct {
	mu          sync.Mutex
	since       time.Time // the first request that was sent since the last answer, or zero
	inFlight    int
	lastMoved   time.Time
	lastFailure time.Time
	// givenUp means that no retry need follow the last failure. It was its sender's wish,
	// as with the slower of two hedged requests, or another request was answered meanwhile.
	givenUp bool
}

// outages are those of all requests, and of one kind alone.
type outages struct{ all, creates, gets outage }

// of returns the outage of one kind of request, or nil if none is kept.
func (o *outages) of(kind requestKind) *outage {
	return [kinds]*outage{kindCreate: &o.creates, kindGet: &o.gets}[kind]
}

// moved hides, for a moment, the outages that a long transfer would seem to be. If it fails after all, they count in full.
func (o *outages) moved(kind requestKind) {
	if o == nil {
		return
	}
	for _, each := range []*outage{&o.all, o.of(kind)} {
		if each != nil {
			each.mu.Lock()
			each.lastMoved = time.Now()
			each.mu.Unlock()
		}
	}
}

// Outage returns for how long requests have kept being sent with none answered, or with no create
// or no read served. Unlike Silence, it does not go on growing after a request has been given up,
// and it is zero while a slow transfer is moving.
func (c *Client) Outage() time.Duration { return c.outages.length() }

// outagePatience is how long a command waits for a store that has stopped answering.
const outagePatience = time.Minute

// WhileAnswering ends work, with an error that says so, if the store stays out. It is for a command: a node outlasts any outage.
// The requests that work makes through other clients count too, such as those for a backup.
func (c *Client) WhileAnswering(ctx context.Context, work func(context.Context) error) error {
	silent := fmt.Errorf("the store has stopped answering, for %v: %w", outagePatience, context.DeadlineExceeded)
	ctx, ofWork := WatchOutage(ctx)
	ctx, stop := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop(nil)
	watcher.Go(func() {
		// It counts its own turns too, so that a pause of this process is not held against the store.
		for seen := time.Duration(0); clock.Sleep(ctx, time.Second) == nil; {
			if seen = min(seen+time.Second, max(c.Outage(), ofWork())); seen >= outagePatience {
				stop(silent)
			}
		}
	})
	err := work(ctx)
	if context.Cause(ctx) == silent {
		return silent
	}
	return err
}

type outagesKey struct{}

// WatchOutage returns a context, and a function that is like Client.Outage but counts only the requests
// that are made under that context. Those may keep failing while the store answers others.
func WatchOutage(ctx context.Context) (_ context.Context, outage func() time.Duration) {
	o := new(outages)
	return context.WithValue(ctx, outagesKey{}, o), o.length
}

// watchedOutages returns those of WatchOutage, or nil.
func watchedOutages(ctx context.Context) *outages {
	o, _ := ctx.Value(outagesKey{}).(*outages)
	return o
}

func (o *outages) length() time.Duration {
	return max(o.all.length(), o.creates.length(), o.gets.length())
}

// asked notes that a try has been sent. Like ended and moved, it does nothing if o is nil.
func (o *outages) asked(kind requestKind) {
	if o == nil {
		return
	}
	o.all.asked()
	if ofKind := o.of(kind); ofKind != nil {
		ofKind.asked()
	}
}

func (o *outages) ended(kind requestKind, sent time.Time, got reply, givenUp bool) {
	if o == nil {
		return
	}
	o.all.ended(sent, got.answered(), givenUp)
	if ofKind := o.of(kind); ofKind != nil {
		ofKind.ended(sent, got.answered() && !got.rejected(), givenUp)
	}
}

func (o *outage) asked() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.isOverLocked() {
		o.since = time.Now()
	} else if o.inFlight == 0 && o.givenUp { // nobody has been waiting meanwhile
		o.since = o.since.Add(time.Since(o.lastFailure))
	}
	o.inFlight++
}

func (o *outage) ended(sent time.Time, answered, givenUp bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.inFlight--
	switch {
	case !answered:
		o.lastFailure, o.givenUp = time.Now(), givenUp || sent.Before(o.since)
	case o.inFlight > 0:
		o.since = time.Now()
	default:
		o.since = time.Time{}
	}
}

func (o *outage) isOverLocked() bool {
	return o.since.IsZero() || o.inFlight == 0 && time.Since(o.lastFailure) > outageLapse
}

func (o *outage) length() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.isOverLocked(), time.Since(o.lastMoved) < baseDeadline:
		return 0
	case o.inFlight == 0:
		return o.lastFailure.Sub(o.since)
	}
	return time.Since(o.since)
}
