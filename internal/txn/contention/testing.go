package contention

import (
	"context"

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
	FirstTickets                 = firstTickets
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

// StartAdmissionControl reports enough trouble to start admission control in an idle database.
func StartAdmissionControl(c *Controller) { c.admission.note(troubleToStart) }

// TakeTicket waits for a ticket, and never gives it back.
func TakeTicket(ctx context.Context, c *Controller) { c.admission.enter(ctx, false) }

// AdmissionState describes admission control at one moment.
type AdmissionState struct {
	Active          bool
	Tickets, Queued int
}

// AdmissionOf returns the state of a database's admission control.
func AdmissionOf(c *Controller) AdmissionState {
	a := &c.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	return AdmissionState{Active: a.active.Load(), Tickets: a.tickets, Queued: a.queuedLocked()}
}
