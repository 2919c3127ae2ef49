package objstore

import (
	"context"
	"time"
)

// A Client that is new knows nothing of how slow its store is. On a saturated store, each of its tries would be given up just
// before its turn came, and be sent again behind its own abandoned copy. So a node that is starting first waits
// for one answer, which shows that the store is not down, and then gives each try as long as a store may take.

type patienceKey struct{}

// Patiently returns a context under which no try is given up until the store would count as down.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, true)
}

func isPatient(ctx context.Context) bool { return ctx.Value(patienceKey{}) != nil }

// learnFromPatience does what a sounding would have done if the try had been given up: later tries of every kind get as much more time.
func (c *Client) learnFromPatience(took time.Duration) {
	if took <= baseDeadline {
		return
	}
	for kind := range kinds {
		if lag := &c.scheduler.lags[kind]; int64(took) > lag.took.Load() {
			lag.took.Store(int64(min(took, soundingLimit)))
		}
	}
}

// AwaitAnswer returns once the store has answered a listing, or after half a minute. One request gets all of that
// time, as the store may only be very slow. Beside it, short tries get past a bad connection, or the end of an outage.
func (c *Client) AwaitAnswer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(AsHint(ctx), soundingLimit)
	defer cancel()
	patient := make(chan error, 1)
	timer := time.AfterFunc(baseDeadline/8, func() { // so a store that is well gets just one request
		_, err := c.List(Patiently(ctx), "", "", 1)
		if err == nil {
			cancel()
		}
		patient <- err
	})
	_, err := c.List(ctx, "", "", 1)
	cancel()
	if !timer.Stop() && <-patient == nil {
		return nil
	}
	return err
}
