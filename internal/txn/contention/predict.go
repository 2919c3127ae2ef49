package contention

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Pipelining still holds a row for the round trip from its locking read to its write, so from
// 5 ms away the row can take only 200 commits a second. But many hot rows are counters, to which
// every transaction adds the same amount. If such a row has a queue, its holder hands it on
// straight after the read, with the value that it is predicted to write. This is value
// prediction, as in a processor: the chain then runs at the server's speed, at any distance.
//
// To a follower a prediction is like any write that has yet to commit, and if it is wrong
// the follower is ousted as if that write had been rolled back. No answer depends on it: see txn/follow.go.

const (
	// A write is predicted from trustedScore up. Each that follows its key's trend scores one,
	// and each that does not loses missCost, so about one miss in fifty is put up with.
	trustedScore, missCost, maxTrendScore = 50, 50, 200
	// A trend's example is replaced after maxVotes misses in a row, or fewer if it has had fewer hits.
	maxVotes = 4
	// predictionQueue is how many must be waiting for a prediction to be worth its risk.
	predictionQueue = 2
	// maxTrendBytes bounds the values that are kept as examples.
	maxTrendBytes = 16 << 10
)

// An Extrapolator returns what current becomes if it is changed in the way that made after
// from before, or nil if it cannot tell. The result must be fit for Amend if after was.
type Extrapolator func(before, after, current kv.Value) kv.Value

// trend is how the transactions that lock one key have lately changed it. It is immutable.
type trend struct {
	hash          uint64
	before, after kv.Value // one example
	score, votes  int
	risk          risk
	// schema identifies the schema that the trend was learned under. After a change, the
	// same write may also need to change an index, and so must not be handed on.
	schema SchemaID
}

// trends holds those of the hottest keys. Updates race, and a lost one does no harm.
type trends [1 << 8]atomic.Pointer[trend]

func (ts *trends) slot(hash uint64) *atomic.Pointer[trend] { return &ts[hash%uint64(len(ts))] }

// learn takes in how one transaction left a key that it had locked. The score, votes and risk of seen are ignored.
func (ts *trends) learn(seen trend, extrapolate Extrapolator) {
	slot := ts.slot(seen.hash)
	known := slot.Load()
	if known == nil || known.schema != seen.schema {
		known = &trend{}
	}
	next := *known
	switch {
	case known.hash != seen.hash && known.score > 0:
		next.score-- // the hotter of the two keeps the slot
	case known.hash != seen.hash:
		next.votes--
	case seen.after != nil && bytes.Equal(known.apply(seen.before, extrapolate), seen.after):
		next.score, next.votes, next.risk = min(next.score+1, maxTrendScore), min(next.votes+1, maxVotes), next.risk.after(false)
	default:
		next.score, next.votes, next.risk = max(next.score-missCost, 0), next.votes-1, next.risk.after(true)
	}
	if next.votes <= 0 {
		seen.score, seen.votes, seen.risk = 1, 1, 2*hopelessRisk
		if known.hash == seen.hash {
			seen.risk = next.risk
		}
		next = seen
	}
	slot.Store(&next)
}

func (tr *trend) apply(current kv.Value, extrapolate Extrapolator) kv.Value {
	if tr.after == nil {
		return nil
	}
	return extrapolate(tr.before, tr.after, current)
}

// lockedRead is a hot key that the client has locked in order to change it, and what it was shown.
type lockedRead struct {
	span  kv.Span
	hash  uint64
	value kv.Value
}

// NoteLockedRead hears of each read of one key that has succeeded.
func (s *Scheduler) NoteLockedRead(key []byte, value kv.Value, access Access) {
	p := s.pipeline
	if p == nil || s.opts.Extrapolate == nil || !access.Explicit || access.Mode != Update || access.Wait != Block {
		return
	}
	if !value.Exists() || len(value) > maxTrendBytes || len(p.lockedReads) == maxAmendments || !s.isPiped(kv.Span{Start: key}) {
		return
	}
	_, written := s.txn.Written(key)
	if !written && !slices.ContainsFunc(p.lockedReads, func(r lockedRead) bool { return bytes.Equal(r.span.Start, key) }) {
		p.lockedReads = append(p.lockedReads, lockedRead{kv.Point(key), xxh3.Hash(key), bytes.Clone(value)})
	}
}

// offerPredictions hands on the keys that have been locked but not yet written, where that is worth the risk.
func (s *Scheduler) offerPredictions() {
	p := s.pipeline
	for _, r := range p.lockedReads {
		a := p.amendmentOf(r.span.Start)
		_, written := s.txn.Written(r.span.Start)
		if written || a != nil && (a.offered != nil || a.final != nil) || a == nil && len(p.amendments) == maxAmendments {
			continue
		}
		predicted := s.predict(r)
		if predicted == nil {
			continue
		}
		if a == nil {
			p.amendments = append(p.amendments, amendment{span: r.span, hash: r.hash})
			a = &p.amendments[len(p.amendments)-1]
		}
		s.shared.predictions.Add(1)
		s.retireLock(a, predicted)
	}
}

// predict returns nil unless the key has a queue, and a trend that is reliable enough for a queue of that length.
func (s *Scheduler) predict(r lockedRead) kv.Value {
	heat := &s.shared.heat
	known := heat.trends.slot(r.hash).Load()
	if known == nil || known.hash != r.hash {
		return nil
	}
	if schema, current := s.txn.Schema(); !current || schema != known.schema {
		return nil
	}
	waiters, setbacks := s.shared.locks.Waiters(r.span), heat.setbacks.of(r.hash)
	safe := known.score >= trustedScore && !setbacks.tooMany()
	if waiters < predictionQueue || !safe && !(known.risk+setbacks.risk).worthTaking(waiters) {
		return nil
	}
	return known.apply(r.value, s.opts.Extrapolate)
}

// learnTrends is for a transaction that has ended of its own accord. One that wrote a key and rolled
// back still counts as having followed the trend, since it would have ousted its followers in any case.
func (s *Scheduler) learnTrends() {
	schema, current := s.txn.Schema()
	if !current {
		return
	}
	for _, r := range s.pipeline.lockedReads {
		seen := trend{hash: r.hash, before: r.value, schema: schema}
		if a := s.pipeline.amendmentOf(r.span.Start); a != nil && s.holdsAmended(a) && len(a.value) <= maxTrendBytes {
			seen.after = a.value
		}
		s.shared.heat.trends.learn(seen, s.opts.Extrapolate)
	}
}
