package wire

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// watchdogInterval is how often the server looks at every client. Watching each
	// statement, read and write would cost a goroutine or a timer.
	watchdogInterval = 250 * time.Millisecond
	// crowdedLoginLimit replaces loginLimit while clients that have not logged in outnumber MaxConnections.
	crowdedLoginLimit = 2 * time.Second
)

// watchdog ends the connections of clients that have gone, stalled or idled for too long.
func (s *Server) watchdog(ctx context.Context) {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		crowded := s.Connections()-s.places.Count() > s.cfg.MaxConnections
		s.eachClient(func(c *client) {
			if c.timedOut(crowded) {
				c.kill()
			}
		})
	}
}

func (c *client) timedOut(crowded bool) bool {
	session := c.session.Load()
	if session == nil {
		return crowded && time.Since(c.socket.accepted) > crowdedLoginLimit
	}
	timeouts := session.CheckTimeouts()
	if c.socket.reads.blockedFor() > timeouts.Idle || c.socket.writes.blockedFor() > timeouts.Write {
		return true
	}
	since, running := session.RunningSince()
	return running && time.Since(since) > watchdogInterval && c.socket.hungUp() // or it might keep its locks for long
}

// calls lets the watchdog see how long a socket's current read, or write, has taken.
type calls struct {
	count atomic.Uint64 // odd during a call

	// These are the watchdog's.
	seen   uint64
	seenAt time.Time
}

func (c *calls) blockedFor() time.Duration {
	if count := c.count.Load(); count != c.seen || count%2 == 0 {
		c.seen, c.seenAt = count, time.Now()
		return 0
	}
	return time.Since(c.seenAt)
}
