package txn

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/histogram"
)

// Cause is something that a transaction waits for on its way to a commit.
type Cause int

const (
	ForLocks        Cause = iota // or to be admitted; in any statement, or in Commit
	ForUploads                   // of its large values
	ForBackpressure              // room in memory and in the log, and the upload of a large record
	ForLog                       // its place in the log, and then the store

	Causes // how many there are
)

func (c Cause) String() string { return [Causes]string{"locks", "uploads", "backpressure", "log"}[c] }

// Waits says how long acknowledged commits waited, over all their attempts, and for what.
type Waits struct {
	Commits histogram.Counts      `json:"commits,omitempty"` // by the sum of their causes
	Causes  [Causes]time.Duration `json:"causes,omitzero"`
	// These count the commits that failed, other than by a conflict.
	NotCommitted uint64 `json:"notCommitted,omitzero"`
	Unknown      uint64 `json:"unknown,omitzero"`
}

// Plus returns the waits of both.
func (w Waits) Plus(other Waits) Waits {
	for cause, wait := range other.Causes {
		w.Causes[cause] += wait
	}
	return Waits{w.Commits.Plus(other.Commits), w.Causes, w.NotCommitted + other.NotCommitted, w.Unknown + other.Unknown}
}

// Since returns what one Manager counted after the earlier Waits.
func (w Waits) Since(earlier Waits) Waits {
	for cause, wait := range earlier.Causes {
		w.Causes[cause] -= wait
	}
	return Waits{w.Commits.Since(earlier.Commits), w.Causes, w.NotCommitted - earlier.NotCommitted, w.Unknown - earlier.Unknown}
}

// Waits returns the counts so far. It takes no lock.
func (m *Manager) Waits() Waits {
	w := Waits{Commits: m.waits.commits.Counts(), NotCommitted: m.waits.notCommitted.Load(), Unknown: m.waits.unknown.Load()}
	for cause := range Causes {
		w.Causes[cause] = time.Duration(m.waits.causes[cause].Load())
	}
	return w
}

type waitCounters struct {
	commits               histogram.Histogram
	causes                [Causes]atomic.Int64
	notCommitted, unknown atomic.Uint64
}

// stopwatch divides the time that one transaction spends in Commit between causes.
type stopwatch struct {
	since  time.Time
	causes [Causes]time.Duration
}

func (s *stopwatch) start() { s.since = time.Now() }

// lap blames the time since the last lap, or the start, on a cause.
func (s *stopwatch) lap(cause Cause) {
	elapsed := time.Since(s.since)
	s.causes[cause] += elapsed
	s.since = s.since.Add(elapsed)
}

// countCommit records how Commit ended for a transaction that wrote.
func (t *Txn) countCommit(err error) {
	counters := &t.m.waits
	switch {
	case errors.Is(err, base.ErrUnknownOutcome):
		counters.unknown.Add(1)
	case err != nil:
		counters.notCommitted.Add(1)
	default:
		t.stopwatch.lap(ForLog)
		t.stopwatch.causes[ForLocks] += t.scheduler.Waited()
		var total time.Duration
		for cause, wait := range t.stopwatch.causes {
			total += wait
			if wait > 0 {
				counters.causes[cause].Add(int64(wait))
			}
		}
		counters.commits.Observe(total)
	}
}
