package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// Moment is a time that is to be restored, between the times of the commits on either side.
type Moment struct {
	At   base.Timestamp
	Last base.Timestamp // at or before At
	Next base.Timestamp // after At, or zero if that is unknown
}

// Narrow takes in the times of more commits.
func (m *Moment) Narrow(times []base.Timestamp) {
	for _, t := range times {
		if t <= m.At {
			m.Last = max(m.Last, t)
		} else if m.Next == 0 || t < m.Next {
			m.Next = t
		}
	}
}

// Check returns a *DoubtError if a commit may have been made on the other side of the moment from its date.
// A commit's own time passes. It names that commit, whenever it was made, so no doubt puts any state out of reach.
func (m Moment) Check(doubts []manifest.Doubt) error {
	if m.At == m.Last || !slices.ContainsFunc(doubts, m.blurredBy) {
		return nil
	}
	// Doubts may overlap, and the times that are offered must be clear of them all.
	var span manifest.Doubt
	for i, d := range slices.SortedFunc(slices.Values(doubts), func(a, b manifest.Doubt) int { return cmp.Compare(a.From, b.From) }) {
		switch apart := i == 0 || span.EndsBy(d.From-1); {
		case apart && d.From <= m.At:
			span = d
		case !apart && !span.Open() && !d.EndsBy(span.Until):
			span.Until = d.Until
		}
	}
	return &DoubtError{Moment: m, From: span.From, Until: span.Until}
}

func (m Moment) blurredBy(d manifest.Doubt) bool {
	near := func(gap time.Duration) bool { return d.Within == 0 || gap <= d.Within }
	mayBeEarly := m.Last >= d.From && near(m.At.Time().Sub(m.Last.Time()))
	mayBeLate := d.Late && (m.Next == 0 || d.Covers(m.Next) && near(m.Next.Time().Sub(m.At.Time())))
	return d.Covers(m.At) && (mayBeEarly || mayBeLate)
}

// DoubtError is a request for a moment at which it is unknown whether some commits had been made.
type DoubtError struct {
	Moment
	// From and Until are those of the whole period that is in doubt. Until is zero if that has no end yet.
	From, Until base.Timestamp
}

func (e *DoubtError) Error() string {
	sure := fmt.Sprintf("a time up to %v", e.From-1)
	if e.Until != 0 {
		sure += fmt.Sprintf(", or from %v on", e.Until)
	}
	if e.Last != 0 {
		sure += fmt.Sprintf(", or exactly %v for the last commit that is dated earlier", e.Last)
	}
	if e.Next != 0 {
		sure += fmt.Sprintf(", or exactly %v for the next", e.Next)
	}
	return fmt.Sprintf("commit times around %v are in doubt, because the store's clock did not bear out a node's: use %s", e.At, sure)
}
