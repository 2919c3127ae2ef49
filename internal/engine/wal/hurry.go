package wal

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// A row that is locked, read and written takes one commit for each wait, since every reader waits for the writer before it. On a quick log
// the pace's gap between segments is as long as that wait, and a commit that just missed a segment would halve the row's rate.
// So such a commit is sent at once, on credit, and the other commits' next segment comes that much later. The budget is the same.

const (
	// hurryDebt is how many segments a log may already owe when it sends one in a hurry.
	hurryDebt = 1
	// hurryMemory is for how long after that the next hurry is expected.
	hurryMemory = 50 * time.Millisecond
)

// Hurry says that a transaction is holding a lock while it waits for an appended record.
func (w *Writer) Hurry(seq base.Seq) {
	if !w.Quick() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hurried = max(w.hurried, seq)
	w.passOnHurryLocked()
}

// passOnHurryLocked tells the sender once the record that is wanted has been cleared, unless it has been sent.
func (w *Writer) passOnHurryLocked() {
	if cut := w.lastCutLocked(); w.hurried > cut && w.hurried <= cut+base.Seq(w.cleared) {
		s := w.stay.Load().sender
		w.hurried = 0
		s.hurried.Store(true)
		signal(s.wake)
	}
}

// hurryFrom returns when a segment may be sent on credit, if one is wanted.
func (p *pipeline) hurryFrom() clock.Instant {
	if !p.hurried {
		return never
	}
	owed := max(-hurryDebt-p.pacer.credit, 0)
	return p.pacer.at.Add(time.Duration(owed / p.pacer.rate() * float64(time.Second)))
}

// maySpendSavings reports whether a segment is worth them. While hurries follow one another, the other commits can go with those.
func (p *pipeline) maySpendSavings() bool {
	return p.idle() && (p.hurried || p.pacer.at >= p.owingUntil)
}
