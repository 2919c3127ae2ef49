package txn

import (
	"sync"
	"sync/atomic"
	"time"
)

// Dating commits ahead (wal/dates.go) spares the readers of busy rows a wait for the store, but makes nearly every commit as
// slow as a slow one. This file decides when that is worth it. No answer depends on it.

const (
	// The lead is reviewed each time that so many read-only transactions have met a commit that is not yet visible.
	meetingsPerReview = 32
	// It is kept if they came within this time, so that a few clients who poll do not slow every writer,
	maxReviewGap = 640 * time.Millisecond
	// and if they were at least one in so many of all transactions.
	transactionsPerMeeting = 200
	// It then lasts this long, unless the next review renews it.
	leadPeriod = 2 * time.Second
	// Under a lead nobody waits, so one client who polls quickly looks like a crowd. After each leadTerm there is therefore
	// a leadPause, in which only reads that really wait can earn another. It outlasts the longest lead and a review.
	leadTerm, leadPause = 5 * time.Minute, time.Second
	// So many objections within a leadPeriod end the lead. A row that is bound by the store makes at least
	// eight. One alone is chance, and costs far less than a leadPeriod in which all the readers wait.
	objectionsToEnd = 6
)

// leadDemand is what a Manager knows of who would gain by a lead, and who would lose.
type leadDemand struct {
	meetings atomic.Uint64

	mu       sync.Mutex
	reviewed time.Time
	begun    uint64    // Manager.begun at that review
	ended    time.Time // when there were last objectionsToEnd
	renewed  time.Time
	term     time.Time // when the present one began, or the next may

	objections [objectionsToEnd]time.Time // the latest, oldest first
}

// noteMeeting hears that a read has waited for a commit, or would have but for the lead.
func (m *Manager) noteMeeting() {
	l := &m.lead
	if l.meetings.Add(1)%meetingsPerReview != 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now, begun := time.Now(), m.begun.Load()
	wanted := now.Sub(l.reviewed) <= maxReviewGap && begun-l.begun <= meetingsPerReview*transactionsPerMeeting
	if wanted && now.Sub(l.ended) > leadPeriod {
		m.db.DateAhead(l.renewLocked(now))
	}
	l.reviewed, l.begun = now, begun
}

// renewLocked returns for how long a lead that is wanted may last.
func (l *leadDemand) renewLocked(now time.Time) time.Duration {
	if now.Sub(l.renewed) > leadPeriod {
		l.term = now
	} else if now.Sub(l.term) > leadTerm {
		l.term = now.Add(leadPause)
	}
	l.renewed = now
	if now.Before(l.term) {
		return 0
	}
	return leadPeriod
}

// objectToLead hears of a wait that a lead makes longer. While those are frequent, and for a leadPeriod after, there is none.
func (m *Manager) objectToLead(now time.Time) {
	l := &m.lead
	l.mu.Lock()
	defer l.mu.Unlock()
	copy(l.objections[:], l.objections[1:])
	l.objections[objectionsToEnd-1] = now
	if now.Sub(l.objections[0]) > leadPeriod {
		return
	}
	if now.Sub(l.ended) > leadPeriod {
		m.db.DateAhead(0)
	}
	l.ended = now
}
