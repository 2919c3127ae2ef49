package contention

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base/spinlock"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A lock that is held through a client's round trips caps its row at one commit
// for each transaction's length: a few hundred a second across a network. So when
// a row's queue does not drain, transactions skip it, put off their locks until
// Commit, and hold them for one replay instead.
//
// That works only if the replay shows the client what it has already seen, which
// depends on the columns that it asked for. We cannot see those from here, so we
// assume the best for as long as failed replays are rare. Otherwise one transaction
// tries it first, and if all goes well the rest follow.

const (
	// A failed replay cancels failureCost good ones. A few must be put up with: a
	// row that needs optimism cannot keep up without it, even for a moment.
	failureCost, maxBalance = 20, 50 * failureCost
	// optimismPause is how long nobody skips a queue once failures outweigh the rest.
	optimismPause = 10 * time.Second
	// trialEvery is when to give up waiting for a trial that has shown nothing.
	trialEvery = time.Second
	// crowdMemory is how long a row counts as crowded after its queue, or a conflict over it, last showed that.
	crowdMemory = 100 * time.Millisecond
)

// optimism is what has been learned about skipping queues.
type optimism struct {
	mu         spinlock.Mutex
	balance    int // good replays less the cost of failed ones
	nextTrial  time.Time
	pauseUntil time.Time
}

func (o *optimism) allows() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if o.balance >= 0 || now.Before(o.nextTrial) || now.Before(o.pauseUntil) {
		return o.balance >= 0
	}
	o.nextTrial = now.Add(trialEvery)
	return true
}

// failing reports whether failed replays outweigh the good ones.
func (o *optimism) failing() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.balance < 0
}

// doubt hears that a replay has failed for some other reason than optimism. That
// counts only while nothing better is known.
func (o *optimism) doubt() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.balance == 0 {
		o.balance = -1
	}
}

// learn hears how an optimistic transaction ended.
func (o *optimism) learn(replayed, failed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch now := time.Now(); {
	case failed:
		if o.balance = max(o.balance-failureCost, -5*failureCost); o.balance < 0 {
			o.pauseUntil = now.Add(optimismPause)
		}
	case replayed:
		if !now.Before(o.pauseUntil) {
			o.balance = max(o.balance, 0)
		}
		o.balance = min(o.balance+1, maxBalance)
	default:
		o.nextTrial = now
	}
}

// crowds remembers the keys whose queues were lately a bottleneck. Optimists
// empty a queue, and if that ended their optimism it would form again at once.
// Updates race, and a lost one does no harm.
type crowds [1 << 10]atomic.Pointer[crowd]

type crowd struct {
	hash  uint64
	until time.Time
}

func (c *crowds) slot(span kv.Span) (*atomic.Pointer[crowd], uint64) {
	hash := xxh3.Hash(span.Start)
	return &c[hash%uint64(len(c))], hash
}

func (c *crowds) note(span kv.Span, memory time.Duration) {
	slot, hash := c.slot(span)
	slot.Store(&crowd{hash, time.Now().Add(memory)})
}

func (c *crowds) has(span kv.Span) bool {
	slot, hash := c.slot(span)
	last := slot.Load()
	return last != nil && last.hash == hash && time.Now().Before(last.until)
}

// tryOptimism skips the queue for span if that is a bottleneck. Those that read
// the row plainly are judged apart, since they are the likelier to fail.
func (s *Scheduler) tryOptimism(span kv.Span, reads bool) bool {
	if s.opts.OneShot || s.opts.Wary || s.statement.Final || s.restarts > 0 || s.nonPreemptible.Load() {
		return false
	}
	if !reads && s.isPiped(span) {
		return false // its client may be about to read what it writes
	}
	if crowds := &s.shared.heat.crowds; !crowds.has(span) {
		if !s.shared.locks.Crowded(span) {
			return false
		}
		crowds.note(span, crowdMemory)
	}
	kind := &s.shared.heat.writers
	if reads {
		kind = &s.shared.heat.readers
	}
	if kind.allows() {
		s.optimistic, s.optimism = true, kind
	}
	return s.optimistic
}

// NoteRebase hears that the commit has added an increment to a newer value of a key, which has saved it a replay.
func (s *Scheduler) NoteRebase(span kv.Span) {
	s.rebased = true
	s.noteStillCrowded(span)
}

// noteStillCrowded hears that another has changed what the transaction read.
func (s *Scheduler) noteStillCrowded(span kv.Span) {
	if crowds := &s.shared.heat.crowds; s.optimism != nil && crowds.has(span) {
		crowds.note(span, crowdMemory)
	}
}

// passIfCrowded turns to optimism at the head of a queue that became a crowd
// during the wait. Otherwise each who had joined by then would still hold the row
// through its round trips, with the optimists' replays waiting behind them all.
func (s *Scheduler) passIfCrowded(span kv.Span, reads bool) bool {
	if !s.tryOptimism(span, reads) {
		return false
	}
	s.locks.Pass(span)
	return true
}
