package contention

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A client that reads a hot row and writes it must have it from the read to the write, or fail.
// But it need not have it from the write to its COMMIT, which may be several round trips later.
// So a pipelined transaction retires its lock at the end of the statement that wrote the row, and
// the next in the queue follows it: see lock/chain.go. Followers commit in the order of their chain.
//
// This file and predict.go decide which keys are handed on, and when. No answer depends on it: see txn/follow.go.

// maxAmendments bounds the keys that one transaction considers handing on.
const maxAmendments = 32

// pipedMemory is how long a key counts as piped after it was last handed on. That must outlast a holder's wait for the store.
const pipedMemory = time.Second

// pipeline is a pipelined transaction's state.
type pipeline struct {
	amendments   []amendment
	indexEntries []indexEntry
	lockedReads  []lockedRead // in this attempt
	shown        [8]uint64    // a Bloom filter of the keys that its client has read
	holding      kv.Span      // the running statement's first key that is being handed from client to client
	stopped      bool         // it takes no new leaders
	renounced    bool         // it is rolling back, and takes no new followers
}

// amendment is a key that the transaction has written only with Amend, or is predicted to. It outlasts
// a restart, as does the lock, since the replay will most likely write the same bytes.
type amendment struct {
	span      kv.Span
	hash      uint64
	value     kv.Value // the latest in this attempt, or nil
	offered   kv.Value // what followers are shown, or nil
	final     kv.Value // the value at the end of an earlier statement of this attempt, or nil
	contended bool
	changed   bool // after final was first set
}

// indexEntry is a key that was locked only on the way to another.
type indexEntry struct {
	span   kv.Span
	target []byte
}

// NoteIndexEntry says that a key was read only to find another, as with the entry of a unique
// index. Its lock is then handed on with the other's, or nobody could get that far.
func (s *Scheduler) NoteIndexEntry(key, target []byte, access Access) {
	p := s.pipeline
	if p == nil || access.Mode != Update || len(p.indexEntries) == maxAmendments {
		return
	}
	if !slices.ContainsFunc(p.indexEntries, func(e indexEntry) bool { return bytes.Equal(e.span.Start, key) }) {
		p.indexEntries = append(p.indexEntries, indexEntry{kv.Point(key), target})
	}
}

// NoteAmendment hears that a pipelined transaction has written a key in a way that may be handed on.
// If it had already written that key, earlier is the value that it has replaced.
func (s *Scheduler) NoteAmendment(key []byte, value, earlier kv.Value, written bool) {
	p := s.pipeline
	switch a := p.amendmentOf(key); {
	case a != nil && (!written || a.is(earlier)):
		a.value = value
	case a == nil && !written && len(p.amendments) < maxAmendments:
		p.amendments = append(p.amendments, amendment{span: kv.Point(key), hash: xxh3.Hash(key), value: value})
	}
}

func (p *pipeline) amendmentOf(key []byte) *amendment {
	for i := range p.amendments {
		if bytes.Equal(p.amendments[i].span.Start, key) {
			return &p.amendments[i]
		}
	}
	return nil
}

// is reports whether the amendment accounts for a write of its key.
func (a *amendment) is(write kv.Value) bool { return a.value != nil && bytes.Equal(a.value, write) }

// Pipelined reports whether the transaction may lead and follow.
func (s *Scheduler) Pipelined() bool { return s.pipeline != nil }

// StopPipeline takes back all that has been handed on. From then on the transaction neither follows nor leads.
func (s *Scheduler) StopPipeline() {
	p := s.pipeline
	for i := range p.amendments {
		s.reclaim(&p.amendments[i])
	}
	p.amendments, p.stopped, p.renounced = nil, true, true
}

func (s *Scheduler) mayFollow(r lock.Request) bool {
	return s.pipeline != nil && !s.pipeline.stopped && r.Mode == lock.Exclusive && !r.NoWait && r.Span.IsPoint()
}

// NoteShown hears of each read of one key. Those that only precede a write are not the client's.
func (s *Scheduler) NoteShown(key []byte, access Access) {
	if s.pipeline != nil && (access.Mode == Plain || access.Explicit) {
		word, bit := s.pipeline.shownBit(xxh3.Hash(key))
		*word |= bit
	}
}

func (p *pipeline) shownBit(hash uint64) (word *uint64, bit uint64) {
	return &p.shown[hash/64%uint64(len(p.shown))], 1 << (hash % 64)
}

func (p *pipeline) hasShown(hash uint64) bool {
	word, bit := p.shownBit(hash)
	return *word&bit != 0
}

// isPiped reports whether span is a key that has lately been handed from client to client.
func (s *Scheduler) isPiped(span kv.Span) bool {
	return s.pipeline != nil && s.shared.heat.piped.has(span)
}

// holdsUpChain hears that a statement wants a key, and reports whether it has already asked for another that is piped. That one
// stands still until the statement ends. If an update of ten such rows waited its turn at each, their queues would feed one another.
func (s *Scheduler) holdsUpChain(r lock.Request) bool {
	p, span := s.pipeline, r.Span
	if p == nil || r.NoWait {
		return false
	}
	if p.holding.Start == nil && s.isPiped(span) {
		p.holding = span
	}
	return p.holding.Start != nil && !p.holding.Covers(span)
}

// HandOn retires the locks on what a pipelined transaction has amended, at the end of a statement that has succeeded.
func (s *Scheduler) HandOn() {
	p := s.pipeline
	p.holding = kv.Span{}
	s.ReclaimChanged()
	for i := range p.amendments {
		if a := &p.amendments[i]; !p.renounced && s.holdsAmended(a) {
			s.offer(a)
		}
	}
	if !p.renounced && !s.retrying { // a replay needs no round trip to reach its write, and if it fails it never will
		s.offerPredictions()
	}
}

func (s *Scheduler) holdsAmended(a *amendment) bool {
	write, _ := s.txn.Written(a.span.Start)
	return a.is(write)
}

// offer retires the lock on one key, if that is worth the risk.
func (s *Scheduler) offer(a *amendment) {
	a.final = a.value
	heat := &s.shared.heat
	shown := s.pipeline.hasShown(a.hash)
	switch setbacks := heat.setbacks.of(a.hash); {
	case a.offered != nil:
	case setbacks.tooMany() && !setbacks.risk.worthTaking(s.shared.locks.Waiters(a.span)):
		a.contended = true // so that the key can earn its way back
	case shown || heat.piped.has(a.span) || heat.writers.failing():
		// Other keys are left to optimism, under which one rollback costs the rest nothing.
		s.retireLock(a, a.value)
	}
	if shown && a.contended && a.offered != nil {
		heat.piped.note(a.span, pipedMemory)
	}
}

// retireLock lets followers have a key, and the index entries that lead to it, and shows them value.
func (s *Scheduler) retireLock(a *amendment, value kv.Value) {
	evictable := !s.opts.Wary // a client that has just been sent back is spared, or a slow one would never commit
	a.offered, a.contended = value, s.locks.Retire(a.span, value, evictable)
	for _, e := range s.pipeline.indexEntries {
		if _, written := s.txn.Written(e.span.Start); !written && a.span.Contains(e.target) && s.locks.Retire(e.span, nil, evictable) {
			a.contended = true
		}
	}
}

// leaveChains comes before a reply waits for the store, which would stop each of the transaction's chains for as long. It gives up the piped
// rows that its client has not been shown, since a replay can write those again unnoticed. A reader that is having its turn keeps them.
func (s *Scheduler) leaveChains() {
	if s.pipeline == nil || s.hasTurn() || s.statement.Final || s.restarts >= restartsBeforeLockingAll {
		return
	}
	for i := range s.pipeline.amendments {
		a := &s.pipeline.amendments[i]
		if s.pipeline.hasShown(a.hash) || !s.isPiped(a.span) {
			continue
		}
		s.reclaim(a)
		s.locks.Yield(a.span)
		for _, e := range s.pipeline.indexEntries {
			if a.span.Contains(e.target) {
				s.locks.Yield(e.span)
			}
		}
	}
}

// ReclaimChanged takes back each key whose write is no longer the one that was offered.
func (s *Scheduler) ReclaimChanged() {
	if s.pipeline == nil {
		return
	}
	for i := range s.pipeline.amendments {
		a := &s.pipeline.amendments[i]
		write, written := s.txn.Written(a.span.Start)
		if a.final == nil && !written {
			continue // it is predicted, or a replay has yet to reach it
		}
		if a.final != nil && !bytes.Equal(write, a.final) {
			a.changed = true
		}
		if a.offered != nil && !bytes.Equal(write, a.offered) {
			s.reclaim(a)
		}
	}
}

func (s *Scheduler) reclaim(a *amendment) {
	if a.offered == nil {
		return
	}
	a.offered = nil
	if s.locks.Reclaim(a.span) {
		a.contended = true
	}
	for _, e := range s.pipeline.indexEntries {
		if a.span.Contains(e.target) {
			s.locks.Reclaim(e.span)
		}
	}
}

// checkLeaders returns the keys on which the transaction has leaders, unless it is bound to fail.
func (s *Scheduler) checkLeaders() ([]lock.Inheritance, error) {
	inheritances := s.locks.Inheritances()
	for _, in := range inheritances {
		if s.txn.HasRead(in.Span) && in.Value != nil {
			return nil, ErrConflict // it read the key before it had the lock, and a replay will inherit instead
		}
	}
	if s.locks.Ousted() {
		return nil, ErrConflict
	}
	return inheritances, nil
}

// HasLeaders reports whether the transaction still follows another. It returns ErrConflict if the transaction is bound to fail.
func (s *Scheduler) HasLeaders() (bool, error) {
	inheritances, err := s.checkLeaders()
	return len(inheritances) > 0, err
}

// HasFollowed reports whether the transaction has ever been granted a lock behind a leader.
func (s *Scheduler) HasFollowed() bool { return s.locks.HasFollowed() }

// Ousted reports whether a leader has withdrawn a write that the transaction may have read.
func (s *Scheduler) Ousted() bool { return s.locks.Ousted() }

// LeadersValue returns what the transaction's leaders have written to a key, or nil.
// The value is only a guess at what will be committed, and the caller must verify it.
func (s *Scheduler) LeadersValue(span kv.Span) kv.Value {
	for _, in := range s.locks.Inheritances() {
		if in.Span.Covers(span) {
			return in.Value
		}
	}
	return nil
}

// HasLeaderIn reports whether the transaction follows another on any key of span.
func (s *Scheduler) HasLeaderIn(span kv.Span) bool {
	return s.pipeline != nil && slices.ContainsFunc(s.locks.Inheritances(), func(in lock.Inheritance) bool { return in.Span.Overlaps(span) })
}

// AwaitLeaders waits until each of the transaction's leaders has its place in the log, or has ended.
func (s *Scheduler) AwaitLeaders(ctx context.Context) error {
	inheritances, err := s.checkLeaders()
	if err != nil || len(inheritances) == 0 {
		return err
	}
	for _, in := range inheritances {
		end := s.beginWait(in.Span)
		err := s.locks.AwaitLeaders(ctx, in.Span, s.lockTimeout())
		end()
		if errors.Is(err, lock.ErrYield) {
			s.deadlocked = true
			return ErrConflict
		} else if err != nil {
			return err
		} else if s.locks.Ousted() {
			return ErrConflict
		}
	}
	return nil
}

// takeTurnToCommit waits for leaders, having first handed on the keys that it has not written.
func (s *Scheduler) takeTurnToCommit(ctx context.Context) error {
	if s.pipeline == nil {
		return nil
	}
	for i := range s.pipeline.amendments {
		if a := &s.pipeline.amendments[i]; !s.holdsAmended(a) {
			s.reclaim(a)
		}
	}
	s.ReclaimChanged()
	for _, in := range s.locks.Inheritances() {
		if _, written := s.txn.Written(in.Span.Start); !written {
			s.locks.Retire(in.Span, nil, true)
		}
	}
	return s.AwaitLeaders(ctx)
}

// RenounceWrites comes before a rollback's wait for its leaders, so that its followers need not share the wait.
func (s *Scheduler) RenounceWrites() {
	p := s.pipeline
	if p == nil {
		return
	}
	p.renounced = true
	for i := range p.amendments {
		s.reclaim(&p.amendments[i])
	}
	for _, in := range s.locks.Inheritances() {
		s.locks.Retire(in.Span, nil, true)
	}
}

// restartPipeline prepares for a replay, which keeps its places in chains unless it has failed too often.
func (s *Scheduler) restartPipeline() {
	p := s.pipeline
	if p == nil {
		return
	}
	if s.restarts >= restartsBeforeLockingAll && !p.stopped {
		s.StopPipeline()
		s.deadlocked = s.deadlocked || s.locks.HasFollowed() // which makes it release its locks
	}
	s.locks.ForgetOusting()
	p.lockedReads, p.holding = nil, kv.Span{}
	for i := range p.amendments {
		a := &p.amendments[i]
		a.value, a.final = nil, nil
		if s.deadlocked || !s.locks.Retired(a.span) {
			a.offered = nil
		}
	}
}

// leavePipeline comes before the transaction's locks are released, and learns from how it ended.
func (s *Scheduler) leavePipeline(appended bool) {
	if s.pipeline == nil {
		return
	}
	if appended {
		s.locks.Committed()
	} else if s.restarts > 0 || s.locks.Ousted() {
		return // the fault was another's
	}
	s.learnTrends()
	for i := range s.pipeline.amendments {
		a := &s.pipeline.amendments[i]
		if !appended {
			s.reclaim(a)
		}
		if a.contended {
			s.shared.heat.setbacks.learn(a.hash, a.changed || !appended)
		}
	}
}

// setbacks scores keys by how often their writers roll back, or write them again in a later
// statement. Either ousts every follower, so a key whose writers do it often is handed on only if its queue is long.
// Updates race, and a lost one does no harm.
type setbacks [1 << 10]atomic.Uint64

// setbackRecord is one slot of setbacks.
type setbackRecord struct {
	score int32
	risk  risk
}

// One setback cancels setbackCost good commits.
const setbackCost, setbackLimit = 10, 10 * 10

func (r setbackRecord) tooMany() bool { return r.score >= setbackLimit }

func (s *setbacks) of(hash uint64) setbackRecord {
	word := s[hash%uint64(len(s))].Load()
	return setbackRecord{int32(word >> 32), risk(math.Float32frombits(uint32(word)))}
}

func (s *setbacks) learn(hash uint64, setback bool) {
	r := s.of(hash)
	if setback {
		r.score = min(r.score+setbackCost, 2*setbackLimit)
	} else {
		r.score = max(r.score-1, 0)
	}
	s[hash%uint64(len(s))].Store(uint64(r.score)<<32 | uint64(math.Float32bits(float32(r.risk.after(setback)))))
}
