// Package contention schedules transactions so that their validation seldom fails.
//
// Package txn decides whether a transaction may commit, by optimistic concurrency control. That
// alone would be correct, but on a hot row nearly every attempt would fail. So a Scheduler adds
// two-phase locking, and departs from it wherever holding a lock would cost more than it saves:
//
//	acquire.go    takes the lock for each access, now or at commit
//	escalate.go   locks more after each restart, up to strict two-phase locking
//	heat.go       queues at a plain read of a key that is usually written next
//	turnstile.go  lets one such reader at a time into the queue, if it must wait for the store and others need not
//	optimism.go   skips a queue that does not drain, and relies on a replay
//	bulk.go       takes the locks of a bulk insert in batches, or not at all
//	pipeline.go   releases a lock early, at the end of the statement that wrote the row
//	predict.go    releases it earlier still, with a predicted value
//	risk.go       does both in doubtful cases too, while a queue is long
//	gate.go       admission control, which bounds the open transactions on rows where they thrash, with troubled.go
//	shed.go       load shedding at a hot row, with hotrow.go, storebound.go and client.go
//	giveway.go    releases locks rather than hold them through an upload or a wait for memory
//
// Invariants:
//   - A Scheduler may take and release locks, make its transaction wait, advise it, or return an error.
//     It cannot move the snapshot or change the read set or the write set, since it sees them only through
//     Transaction, and cannot import txn. So a mistake here may cost time or fail a transaction, but
//     cannot break serializability, and the code is free to guess.
//   - The keys and values that it is shown belong to the transaction, and it never changes their bytes.
//     The compiler cannot check this one.
//   - The one value that it gives to a transaction, LeadersValue, is compared with what was committed
//     before anything relies on it: see txn/follow.go.
//
// What a client asks of locks themselves does rest on this package: that an Explicit lock holds
// others off, and which keys NoWait and SkipLocked find locked.
package contention

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// ErrConflict means that the attempt cannot commit, or is not worth going on with. The transaction may restart.
var ErrConflict = errors.New("conflict with a concurrent transaction")

// Transaction is all that a Scheduler knows of the transaction that it schedules. It has only questions.
type Transaction interface {
	// Valid validates the read set, and reports whether all that has been read is still true, or need not be.
	Valid() bool
	// Conflict returns a read that is already known to have changed, if there is one.
	Conflict() (kv.Span, bool)
	// HasRead reports whether the read set overlaps span.
	HasRead(span kv.Span) bool
	// ReadsAreCoarse reports whether the read set has grown too large to be kept key by key.
	ReadsAreCoarse() bool
	// OutlineReads returns at most so many spans that cover the read set.
	OutlineReads(spans int) []kv.Span
	// OutlineWrites does the same for the write set. Both return the spans in order.
	OutlineWrites(spans int) []kv.Span
	// Wrote reports whether the write set has anything in it.
	Wrote() bool
	// Written returns the value of key, if the write set decides it.
	Written(key []byte) (kv.Value, bool)
	// Undurable reports whether a commit that is not yet visible has changed a key, and whether a read that leaves some parts unused would show that.
	Undurable(key kv.Span, unused uint64) (changing, shown bool)
	// Schema identifies the latest schema, and reports whether the transaction's snapshot has it.
	Schema() (_ SchemaID, current bool)
}

// A SchemaID can only be compared with another. The two differ if the schema has changed in between.
type SchemaID any

// Options are those of txn.Options that bear on scheduling. They are described there.
// For those that are off by default, see txn.Options.
type Options struct {
	ReadOnly, OneShot, Wary, GivesWay, KeepsLocks, Pipelined, LockedReads bool

	Restarts    int
	Extrapolate Extrapolator
	Client      *Client
	Bearer      *ticket.Bearer
	LockTimeout time.Duration
	Queues      base.StallObserver
	LockWaits   *LockWaits
	Label       lock.Label

	ImplicitLockBytes int64
}

// Scheduler decides when one transaction waits, and which locks it holds. It is for one goroutine
// at a time, apart from Stall, Resume and its use as a parent.
type Scheduler struct {
	shared *Controller
	txn    Transaction
	opts   Options

	locks           *lock.Owner // nil if the transaction is read-only
	requests        int         // in this attempt
	deadlocked      bool
	parent          *Scheduler  // if it is a child
	childDeadlocked atomic.Bool // one of its children has lost a deadlock on its behalf
	nonPreemptible  atomic.Bool // keeps its locks through a stall
	guesses         []guess
	askedForLocks   bool      // in any attempt
	explicit        []kv.Span // what the client has asked to lock in this attempt, until it is non-preemptible

	turnstile *lock.Owner // nil until it first comes to one

	pipeline *pipeline // nil unless it may lead and follow

	admission admission

	shedAtWrite rejection // it has read this row without queueing, and may not write it

	// An optimistic transaction puts off its implicit locks until Commit.
	optimistic bool
	optimism   *optimism // that allowed it, if it has ever been optimistic
	rebased    bool      // its commit has done a replay's work
	deferred   []lock.Request

	newKeys  int  // how many of the statement's latest locking reads, in a row, found no value
	unlocked bool // it has done without some of a bulk insert's locks

	statement Statement
	final     atomic.Bool // statement.Final, for Stall

	retrying bool // it has restarted since its client was last answered
	restarts int
	wanted   kv.Span        // what it last asked to write
	blamed   []blame        // reads that failed earlier attempts
	outline  []lock.Request // to lock before this attempt's first read
}

// Begin initialises the scheduler in place, so that a transaction and its scheduler are one allocation.
func (s *Scheduler) Begin(shared *Controller, txn Transaction, opts Options) {
	s.shared, s.txn, s.opts = shared, txn, opts
	s.restarts, s.retrying = opts.Restarts, opts.Restarts > 0
	opts.Client.begin()
	if opts.ReadOnly {
		return
	}
	s.locks = shared.locks.NewOwner(opts.Bearer.Ticket())
	s.locks.SetLabel(opts.Label)
	if opts.Pipelined && !opts.OneShot {
		s.pipeline = new(pipeline)
	}
}

// SetParent tells the deadlock detector that parent will wait for this transaction, which has only just begun.
func (s *Scheduler) SetParent(parent *Scheduler) {
	if parent.locks != nil && s.locks != nil {
		s.parent, s.locks = parent, parent.locks.NewChild()
	}
}

// ParentMustYield reports whether the transaction is a child whose parent has to release its locks, so that restarting it alone is no use.
func (s *Scheduler) ParentMustYield() bool { return s.parent != nil && s.parent.childDeadlocked.Load() }

// AwaitStart comes before an attempt takes its first snapshot.
func (s *Scheduler) AwaitStart(ctx context.Context) error {
	for _, r := range s.outline {
		if err := s.acquire(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// Optimistic reports whether the transaction is putting off its locks. It should then run on to
// its commit even if a read is stale, so that the replay is the only one.
func (s *Scheduler) Optimistic() bool { return s.optimistic }

// Advise describes the running statement.
func (s *Scheduler) Advise(statement Statement) {
	s.statement = statement
	s.final.Store(statement.Final)
	if s.locks != nil {
		s.locks.SetUrgency(statement.Holding)
	}
}

// Final returns the last Statement.Final.
func (s *Scheduler) Final() bool { return s.statement.Final }

// OnlyReads returns the last Statement.OnlyReads.
func (s *Scheduler) OnlyReads() bool { return s.statement.OnlyReads }

// AskedToLock reports whether one of this attempt's first Explicit accesses covered key.
func (s *Scheduler) AskedToLock(key []byte) bool {
	return slices.ContainsFunc(s.explicit, func(span kv.Span) bool { return span.Contains(key) })
}

// Stall lets others take the transaction's implicit locks while it waits for the store, unless it
// is non-preemptible. One that cannot be run again would fail for that, so it does so only
// for an upload, which may take far longer than a read. If Stall returns true, Resume must follow.
func (s *Scheduler) Stall(upload bool) bool {
	if s.locks == nil || s.nonPreemptible.Load() || s.final.Load() && (!upload || s.opts.KeepsLocks) {
		return false
	}
	s.locks.Stall()
	return true
}

// Resume ends a Stall.
func (s *Scheduler) Resume() { s.locks.Resume() }

// Waited returns the time that the transaction has spent waiting for locks and for admission.
func (s *Scheduler) Waited() time.Duration { return s.admission.waited + s.locks.Waited() }

// ReleaseLocks gives up all locks, even those kept from earlier attempts.
func (s *Scheduler) ReleaseLocks() {
	s.locks.Release(lock.Firm)
	s.explicit = nil
}

// Precious is lock.Owner.Precious.
func (s *Scheduler) Precious() { s.locks.Precious() }

// Unlock gives up the locks that overlap span.
func (s *Scheduler) Unlock(span kv.Span) { s.locks.Drop(span) }

// End releases the locks, and learns from how the transaction ended.
func (s *Scheduler) End(appended bool) {
	s.opts.Client.reportSequel()
	if s.locks == nil {
		return
	}
	s.leaveTurnstile()
	s.leavePipeline(appended)
	s.ReleaseLocks()
	failed := !appended && (s.restarts > 0 || s.stale() && (s.txn.Wrote() || s.requests > 0))
	if failed {
		s.noteFailure()
	}
	s.shared.gates.leave(&s.admission, appended)
	if s.optimism != nil {
		// One that was rolled back before its replay has shown nothing.
		s.optimism.learn(appended && (s.restarts > 0 || s.rebased), !appended && s.restarts > 0)
	} else if failed && !s.opts.OneShot {
		s.shared.heat.readers.doubt()
	}
	if !failed {
		for _, g := range s.guesses {
			s.shared.heat.cool(g)
		}
	}
}

// stale reports whether something that was read is already known to have changed.
func (s *Scheduler) stale() bool {
	_, stale := s.txn.Conflict()
	return stale
}
