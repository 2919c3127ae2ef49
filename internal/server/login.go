package server

import (
	"context"
	"sync"
	"time"
)

const (
	// loginLimit is how long a login to the status page waits for accounts that are out of date.
	loginLimit = 5 * time.Second
	// attemptLimit bounds one attempt to bring them up to date, which goes on after the login has stopped waiting.
	attemptLimit = 30 * time.Second
	// retryLimit takes the place of loginLimit just after an attempt has failed, or every poll of the page would take that long.
	retryLimit = 250 * time.Millisecond
)

// accountSync brings a node's accounts up to date for the status page, one attempt at a time.
type accountSync struct {
	mu      sync.Mutex
	attempt *syncAttempt // the latest
}

type syncAttempt struct {
	giveUp time.Time     // when logins stop waiting for it
	done   chan struct{} // closed once the rest is set
	failed time.Time     // zero if it succeeded
}

// current reports whether the accounts are up to date, or could be made so in time.
func (s *accountSync) current(sync func(context.Context) error) bool {
	a := s.begin(sync)
	select {
	case <-a.done:
	case <-time.After(time.Until(a.giveUp)):
	}
	return a.ended() && a.failed.IsZero()
}

func (a *syncAttempt) ended() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

func (s *accountSync) begin(sync func(context.Context) error) *syncAttempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit := loginLimit
	switch last := s.attempt; {
	case last == nil:
	case !last.ended():
		return last
	case time.Since(last.failed) < loginLimit:
		limit = retryLimit
	}
	a := &syncAttempt{giveUp: time.Now().Add(limit), done: make(chan struct{})}
	s.attempt = a
	go func() {
		defer close(a.done)
		ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
		defer cancel()
		if sync(ctx) != nil {
			a.failed = time.Now()
		}
	}()
	return a
}
