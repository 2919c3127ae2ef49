package contention

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// When two transactions read a key and then both write it, one must fail, and
// since its client has seen the old value no replay can hide that. The only cure
// is to queue at the read. So a plain read of a key that is usually written next
// takes a soft lock, which costs others a few milliseconds if the guess is wrong.

const (
	heatSlots = 1 << 14

	// A key is hot from hotScore up. A read followed by a write scores one, or
	// hotScore if there was contention. A wrong guess loses hotScore.
	hotScore = 4
	maxScore = 8 * hotScore

	// A soft lock's grace follows how long clients take to go from read to write.
	minGrace, maxGrace = 10 * time.Millisecond, 100 * time.Millisecond

	// maxGuesses is how many of its latest plain reads a transaction learns from.
	maxGuesses = 16
)

// heat is what has been learned about a database's traffic. Updates race, and
// a lost one does no harm.
type heat struct {
	// A slot is a tag from the key's hash, and a score in the low byte. Other keys
	// that land on it wear the score down, so only the frequent stay.
	slots [heatSlots]atomic.Uint32

	thinkTime atomic.Int64 // a moving average, from a soft lock to the write

	readers, writers optimism
	crowds           crowds

	piped    crowds // keys that clients read, and that are being handed on
	setbacks setbacks
	trends   trends
}

// guess is a plain read that has not been followed by a write of its key.
type guess struct {
	hash     uint64
	lockedAt time.Time // zero if it took no soft lock
	hot      bool
	waited   bool
}

func (h *heat) slot(hash uint64) (slot *atomic.Uint32, tag uint32) {
	return &h.slots[hash%heatSlots], uint32(hash>>32) &^ 0xff
}

func (h *heat) hot(hash uint64) bool {
	slot, tag := h.slot(hash)
	word := slot.Load()
	return word&^0xff == tag && word&0xff >= hotScore
}

func (h *heat) warm(hash uint64, by uint32) {
	slot, tag := h.slot(hash)
	word := slot.Load()
	switch score := word & 0xff; {
	case word&^0xff == tag:
		slot.Store(tag | min(score+by, maxScore))
	case score > by:
		slot.Store(word - by)
	default:
		slot.Store(tag | by)
	}
}

func (h *heat) cool(g guess) {
	slot, tag := h.slot(g.hash)
	if word := slot.Load(); g.hot && word&^0xff == tag {
		slot.Store(word - min(word&0xff, hotScore))
	}
}

func (h *heat) observeThinkTime(d time.Duration) {
	mean := h.thinkTime.Load()
	h.thinkTime.Store(mean + (int64(min(d, maxGrace))-mean)/16)
}

func (h *heat) grace() time.Duration {
	return min(max(4*time.Duration(h.thinkTime.Load()), minGrace), maxGrace)
}

// Uncontested reports whether a plain read of a key that is seldom written can do without Escalated, AnticipateWrite and LeadersValue.
func (s *Scheduler) Uncontested(span kv.Span) bool {
	return s.restarts == 0 && !s.HasFollowed() && !s.locks.Obstructed(span, lock.Shared)
}

// AnticipateWrite comes before a plain read of one key. It queues for the key if
// that is hot, and briefly if another is about to change it. It reports whether
// the key was in demand, in which case the reader had better move to the newest snapshot.
func (s *Scheduler) AnticipateWrite(ctx context.Context, span kv.Span, access Access) (advance bool, _ error) {
	if s.txn.HasRead(span) || s.optimistic || s.stale() {
		return false, nil // no wait could change the answer
	}
	g := guess{hash: xxh3.Hash(span.Start)}
	g.hot = s.shared.heat.hot(g.hash)
	if s.opts.LockedReads && s.opts.Wary && !s.retrying && !g.hot {
		_, g.hot = s.txn.Undurable(span, access.Unused) // without the lock it would fail again
	}
	if !g.hot && !s.locks.Obstructed(span, lock.Shared) {
		s.remember(g)
		return false, nil
	}
	if s.opts.LockedReads && s.readsWithoutWaiting(span, access, g.hot) {
		return true, nil
	}
	if g.hot && s.tryOptimism(span, true) {
		return false, nil
	}
	var err error
	g.waited, err = s.lockSoftly(ctx, span, g.hot)
	switch {
	case err == nil && g.hot && g.waited && s.passIfCrowded(span, true):
		s.leaveTurnstile()
		return true, nil
	case err == nil:
		g.lockedAt = time.Now()
	default:
		s.leaveTurnstile()
		if !errors.Is(err, lock.ErrTimeout) {
			return false, err
		}
	}
	s.remember(g)
	return true, nil
}

// readsWithoutWaiting reports whether a plain read of a key that is in demand had better rely on a replay, with Options.LockedReads.
func (s *Scheduler) readsWithoutWaiting(span kv.Span, access Access, hot bool) bool {
	switch changing, shown := s.txn.Undurable(span, access.Unused); {
	case shown && s.opts.Wary && !s.retrying:
		return false
	case changing && !shown && !s.opts.Wary:
		return true // the row's writers change other parts, so a replay will give the same answer
	}
	return s.locks.Count() > 0 && (hot || s.isPiped(span)) // a long wait on a guess would hold up the rows that it has already
}

// lockSoftly queues for a key that is about to be read plainly.
func (s *Scheduler) lockSoftly(ctx context.Context, span kv.Span, hot bool) (waited bool, _ error) {
	const gracesToWait = 10 // for a hot key, whose reader would have to wait at its write anyway

	// Unless the key is hot, only wait. If each such reader held it in turn, those
	// who came later would find it locked too, and the queue would never end.
	r := lock.Request{Span: span, Mode: lock.Shared, Grip: lock.Soft, HolderTimeout: s.shared.heat.grace()}
	if hot {
		r.Mode, r.Grace, r.HolderTimeout = lock.Exclusive, r.HolderTimeout, gracesToWait*r.HolderTimeout
	}
	r.Follows = s.mayFollow(r) && !s.opts.LockedReads // the guess may be wrong, and then the read must be durable
	if hot {
		if err := s.awaitGateToLock(ctx, r); err != nil {
			return true, err
		}
	}
	if hot && s.opts.LockedReads {
		r.HolderTimeout = turnstileTimeout
		if err := s.passTurnstile(ctx, span); err != nil {
			return true, err
		}
	}
	if s.locks.TryAcquire(r) {
		return false, nil
	}
	return true, s.acquireOrShed(ctx, r)
}

func (s *Scheduler) remember(g guess) {
	switch {
	case s.guesses == nil:
		s.guesses = make([]guess, 0, 4)
	case len(s.guesses) == maxGuesses:
		s.shared.heat.cool(s.guesses[0])
		s.guesses = slices.Delete(s.guesses, 0, 1)
	}
	s.guesses = append(s.guesses, g)
}

// guessedRight learns from a write lock on span, if that was read plainly before.
func (s *Scheduler) guessedRight(span kv.Span, contended bool) {
	if len(s.guesses) == 0 {
		return
	}
	hash := xxh3.Hash(span.Start)
	i := slices.IndexFunc(s.guesses, func(g guess) bool { return g.hash == hash })
	if i < 0 {
		return
	}
	g, heat := s.guesses[i], &s.shared.heat
	s.guesses = slices.Delete(s.guesses, i, i+1)
	if g.hot {
		s.leaveTurnstile()
	}
	if contended || g.waited || !s.txn.Valid() {
		heat.warm(hash, hotScore)
	} else {
		heat.warm(hash, 1)
	}
	if !g.lockedAt.IsZero() {
		heat.observeThinkTime(time.Since(g.lockedAt))
	}
}
