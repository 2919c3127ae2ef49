package contention

import (
	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// This file is only for the tests of package txn, which run the heuristics under real transactions.
// Its oracle also forces them into states that they would seldom reach, to show that no answer depends on them.

// These are the thresholds that the tests size their workloads by.
const (
	CalmTime                     = calmTime
	CrowdPoll                    = crowdPoll
	FirstPermits                 = firstPermits
	MaxDrain                     = maxDrain
	MinBoundedQueue              = minBoundedQueue
	ForgetTime                   = forgetTime
	HotScore                     = hotScore
	LocksPerBatch                = locksPerBatch
	MaxExpendableLocks           = maxExpendableLocks
	MaxLocks                     = maxLocks
	MaxOverdue                   = maxOverdue
	MaxScore                     = maxScore
	MaxSequels                   = maxSequels
	MinCrowd                     = minCrowd
	MinGrace                     = minGrace
	OverdueAfter                 = overdueAfter
	RestartsBeforeNonPreemptible = restartsBeforeNonPreemptible
	GiveWayTimeout               = giveWayTimeout
	RoundTime                    = roundTime
	ShedInterval                 = shedInterval
	BulkInsertThreshold          = bulkInsertThreshold
)

// ForceOptimism makes a transaction put off its implicit locks, whether or not any row is crowded.
func ForceOptimism(s *Scheduler) { s.optimistic = true }

// TrustTrend makes key look like a hot row whose next value can be predicted from the example after.
func TrustTrend(s *Scheduler, key []byte, after kv.Value) {
	hash, heat := xxh3.Hash(key), &s.shared.heat
	schema, _ := s.txn.Schema()
	heat.piped.note(kv.Point(key), pipedMemory)
	heat.trends.slot(hash).Store(&trend{hash: hash, after: after, score: maxTrendScore, votes: maxVotes, schema: schema})
}

// ForgetSetbacks lets key be handed on however often its writers have rolled back.
func ForgetSetbacks(c *Controller, key []byte) {
	c.heat.setbacks[xxh3.Hash(key)%uint64(len(c.heat.setbacks))].Store(0)
}

// LocksOf returns the owner of a transaction's locks.
func LocksOf(s *Scheduler) *lock.Owner { return s.locks }

// CloseGate reports enough failed reads of key for it to get a closed gate, all of whose permits are out.
func CloseGate(c *Controller, key []byte) {
	c.gates.note(nil, troubleToClose, true, kv.Point(key))
	c.gates.mu.Lock()
	defer c.gates.mu.Unlock()
	c.gates.find(kv.Point(key)).root().out[0] = firstPermits
}

// GateState describes a database's closed gates at one moment.
type GateState struct{ Closed, Permits, Queued int }

// GatesOf returns the sums over a database's closed gates.
func GatesOf(c *Controller) (state GateState) {
	c.gates.mu.Lock()
	defer c.gates.mu.Unlock()
	for _, g := range c.gates.closed {
		state = GateState{state.Closed + 1, state.Permits + g.permits, state.Queued + g.queue.Len()}
	}
	return state
}
