package wal

import (
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

const (
	// savingsHorizon is how long the unspent part of a pace's base rate may be kept.
	savingsHorizon = time.Hour
	// Savings may be spent at the rate that would use them up in spendDown. That rate falls
	// as they do, so a client that outlasts them slows to the base rate by degrees.
	spendDown = 30 * time.Second
)

// savings is the log requests that a pace has allowed, and that were not sent. They make the pace a
// budget over an hour, so that an installer or a migration runs as fast as the store answers.
//
// They belong to a database, whichever log it writes to. The nil *savings is always empty.
type savings struct {
	mu       sync.Mutex
	segments float64
	at       clock.Instant // of the last deposit
}

// recoverSavings returns the least that a database can have saved, given its last commit. Savings are
// not stored, and this is what keeps a restart or a move from filling them up again. A new database
// starts with a whole hour's, and each commit may have cost a segment. An old one has at least what
// has come in since its last commit.
func recoverSavings(pace Pace, last base.Commit, c clock.Clock) *savings {
	segments := pace.mostSaved() - float64(last.Seq)
	if last.Seq > 0 {
		segments = max(segments, pace.baseRate()*c.Wall().Sub(last.Time.Time()).Seconds())
	}
	return &savings{segments: min(max(segments, 0), pace.mostSaved()), at: c.Now()}
}

// balance returns how many requests have been saved.
func (s *savings) balance() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments
}

// deposit adds unspent credit, but no more than the base rate has brought in since the last deposit.
func (s *savings) deposit(now clock.Instant, pace Pace, segments float64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	earned := pace.baseRate() * max(now.Sub(s.at), 0).Seconds()
	s.segments = min(s.segments+min(segments, earned), pace.mostSaved())
	s.at = max(s.at, now)
}

// withdraw returns as much of what is wanted as there was.
func (s *savings) withdraw(segments float64) float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	segments = min(segments, s.segments)
	s.segments -= segments
	return segments
}
