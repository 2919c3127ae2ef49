// Package txn runs strictly serializable transactions on a database, by multi-version concurrency
// control (MVCC) for reads and optimistic concurrency control for commits.
//
// A transaction reads from one snapshot, plus its own buffered writes, and records what it read in
// a read set. Commit validates the read set against the commits since the snapshot, and appends the
// writes to the log. So a transaction that writes behaves as if it ran alone at its commit, and one
// that does not, as if it ran at its snapshot.
//
// Invariants:
//   - The read set covers every key, and every gap between keys, that the transaction has read from
//     its snapshot (read.go, scan.go). Peek, Preview, Estimate and the locked keys that SkipLocked leaves out
//     are the stated exceptions.
//   - The snapshot moves forward only if no commit in between touched the read set (readset.go). A change to
//     parts of a value that were ignored (pointreads.go), or only added to (increment.go), does not touch it.
//   - Every commit that an open transaction has yet to be validated against is in recentCommits (recent.go).
//     A Neutral one is there with no keys.
//   - The last validation, the append and the record of the commit's keys are one step, under
//     Manager.commitMu (commit.go).
//   - A read of another transaction's uncommitted write is an assumption, which is checked against
//     what was committed before a client may rely on it (follow.go).
//   - Locks are released at the append, before the commit is durable (early lock release). So a
//     transaction may read a commit that is not yet visible (db.DB.Visible), and Commit, Rollback and Confirm wait until it is.
//     ConfirmShown waits for only those commits that a reply shows (shown.go).
//
// None of that mentions who holds which lock. Locks and every other heuristic are in package
// contention, which only puts transactions in an order in which validation will pass. It sees a
// transaction through the read-only view in scheduling.go. One promise does rest on locks: a client is shown
// a row that it has written only while it holds that row (claims.go).
package txn

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/txn/contention"
	"github.com/varvedb/varve/internal/txn/lock"
)

var (
	// ErrConflict means that something the transaction read has since changed,
	// so it can never commit a write. Restart it, or end it.
	ErrConflict = contention.ErrConflict

	// ErrDeadlock means that others wait for this transaction while it waits for
	// them. Restart it, or end it.
	ErrDeadlock = lock.ErrDeadlock

	// ErrLockTimeout means that a wait passed Options.LockTimeout, or the budget of Options.Bearer. The transaction may go on.
	ErrLockTimeout = lock.ErrTimeout

	// ErrLocked means that a NoWait access would have had to wait. The transaction may go on.
	ErrLocked = lock.ErrLocked

	// ErrShed means that the transaction was turned away from a hot row, by a *Refusal. End it, and run it again after a pause.
	ErrShed = contention.ErrShed

	// ErrGaveWay is an ErrConflict which means that the transaction let go of its Explicit locks during a wait
	// to upload. If its client may still be relying on them, end the transaction.
	ErrGaveWay = contention.ErrGaveWay

	// ErrHoldingUp means that a wait for memory was ended because others queued behind it. The transaction may go on.
	ErrHoldingUp = contention.ErrHoldingUp

	// ErrUploadBacklog means that large values arrive faster than the store takes them. The transaction may go on.
	ErrUploadBacklog = contention.ErrUploadBacklog

	// ErrStoreTimeout means that a read waited longer than Options.StoreTimeout
	// for the store. The transaction may go on.
	ErrStoreTimeout = fmt.Errorf("the store did not answer in time: %w", context.DeadlineExceeded)

	// ErrReadOnly means that a read-only transaction tried to write.
	ErrReadOnly = errors.New("transaction is read-only")

	// ErrEnded means that the transaction, or the attempt that opened a scan, is over.
	ErrEnded = errors.New("transaction has ended")
)

// Restartable reports whether err calls for Restart.
func Restartable(err error) bool { return errors.Is(err, ErrConflict) || errors.Is(err, ErrDeadlock) }

// Options configures a transaction. A zero timeout means none.
type Options struct {
	// ReadOnly reads the state as of the first read, and waits for it where it is not yet durable
	// (readonly.go). Until AllowLocks it takes no locks, whatever the Access, and never conflicts.
	ReadOnly bool
	// Dated has a read-only transaction note the time of its snapshot: see Txn.Moment.
	Dated bool
	// Backdating is for a read-only transaction. Any other only compares its plain reads with that state: see asked.go.
	Backdating Backdating
	// OneShot says that no client's think time falls inside the transaction, as
	// with an autocommit statement. It is a hint for scheduling.
	OneShot bool
	// Asynchronous makes Commit return once the record is appended, before it is durable. It is for
	// work that nobody is told of until a later commit is durable.
	//
	// Gain: the caller does not wait for the store. Not measured.
	// The zero value is off because a crash can undo a commit that has returned.
	// Turn it on only for such work, as SubmitChild does.
	// Journal: none, and no document covers it.
	Asynchronous bool
	// Neutral says that the writes mean nothing to any other transaction, as when a value is replaced by another
	// encoding of itself. So they take no locks, and fail nobody's validation. Its own reads are validated as ever.
	//
	// Gain: background rewrites make no client wait or retry. Not measured.
	// The zero value is off because a write that did mean something would go unseen by validation.
	// Turn it on only for such writes, as the stripping of dropped columns does.
	// Journal: journal/bugs/stripping-failed-transactions.md.
	Neutral bool
	// Wary says that this client's last replay failed, so that it had better
	// queue for a crowded row than count on another. It too is only a hint.
	Wary bool
	// Restarts is how many earlier transactions have lost a conflict over the same work. This one is scheduled as their next attempt.
	Restarts int
	// Pipelined lets the transaction hand a key on as soon as it has amended it, and take one from
	// another that does. It may then read a write that never commits, and lose an Explicit lock.
	// ReadOnly and OneShot override it.
	// Off by default: see hotrows.Pipelined.
	Pipelined bool
	// LockedReads prepares the transaction for ConfirmUnlocked. If it is Pipelined too, its plain reads follow no leader.
	// Off by default: see hotrows.Locked.
	LockedReads bool
	// Extrapolate, if it is not nil, lets a Pipelined transaction hand a key on even before it has
	// amended it, with a predicted value: see contention/predict.go.
	// Sessions always give one, so it is on just when Pipelined is. Its gain is in journal/predicted-writes.md.
	Extrapolate Extrapolator
	// GivesWay lets the transaction give up its Explicit locks while it waits for an upload: see contention/giveway.go.
	// Off by default, as another client may then have a lock before its holder hears of that. Sessions turn it on with Pipelined.
	// Its gain is in journal/full-link.md, under "Rows".
	GivesWay bool
	// KeepsLocks says that it also waits for memory, however many others queue for those locks.
	// Off by default: see keepLocksVariable in internal/sql/variable/define.go.
	KeepsLocks bool
	// Client, if it is not nil, is the connection that the transaction is for. Only
	// a transaction that has one can fail with ErrShed.
	Client *Client
	// Witnessed says that the caller has awaited a clock.Panel since the request that begins the transaction arrived. No freeze
	// can then have kept from it a commit that was acknowledged before that. Otherwise each Confirm asks a witness.
	Witnessed bool
	// Bearer, if it is not nil, has the transaction's ticket, and the budget that its running request has for all waits in queues.
	Bearer *ticket.Bearer
	// LockTimeout bounds each wait for a lock by itself.
	LockTimeout time.Duration
	// StoreTimeout bounds each wait for the store.
	StoreTimeout time.Duration
	// Stalls, if it is not nil, hears when the transaction waits for the store.
	Stalls base.StallObserver
	// Misses, if it is not nil, hears when a read of keys begins to wait for the store.
	Misses MissObserver
	// Failures, if it is not nil, hears of each read of a page or a blob that fails.
	Failures FailureObserver
	// Skips, if it is not nil, lets a replay skip what its first run did.
	Skips Skips
	// Queues, if it is not nil, hears when the transaction waits for a lock or for admission.
	Queues base.StallObserver
	// LockWaits, if it is not nil, has each of those waits added to it as it ends.
	LockWaits *LockWaits
	// Label names the transaction in Manager.Blocked.
	Label lock.Label
	// ImplicitLockBytes, unless it is zero, is the memory past which the transaction takes only Explicit locks.
	// Validation alone then protects its other keys.
	//
	// Gain: the journal reckons that a large INSERT would otherwise need four times the memory. No run of that is
	// recorded.
	// The zero value is off because this package does not know how much memory there is.
	// Turn it on for clients' transactions. Sessions always do.
	// Journal: journal/bugs/row-locks-were-not-counted.md.
	ImplicitLockBytes int64
	// Afford, if it is not nil, is told HeldBytes before each read or lock, and after each Put. Its error is
	// theirs, and the write stays until it is rolled back.
	Afford func(ctx context.Context, bytes int64) error
	// Permit, if it is not nil, is asked just before each try to append the commit. It returns nil if there is no need of one.
	Permit func(context.Context) (Permit, error)
	// Guards, if it is not nil, returns the locks under which the commit is made.
	Guards func() Guards
}

// A Permit is leave to commit that lapses, such as a lease on something that another node keeps.
type Permit interface {
	// Check is called at the moment of the append, and must not wait. Its error refuses the commit.
	Check() error
	// Close follows the append, or its failure.
	Close()
}

// A FailureObserver hears of failed reads as they happen, so that it need not trust every
// caller on the way up to pass the error on. It may be called from any goroutine.
type FailureObserver interface {
	ReadFailed(error)
}

// report returns the error of a read, having shown it to the observer unless it is only about locks.
func (t *Txn) report(err error) error {
	if err != nil && t.opts.Failures != nil && !Restartable(err) && !errors.Is(err, ErrLockTimeout) && !errors.Is(err, ErrLocked) && !errors.Is(err, ErrShed) {
		t.opts.Failures.ReadFailed(err)
	}
	return err
}

// Txn is a transaction. It and its scans are for one goroutine at a time.
//
// Unless it is read-only it may see commits that are not yet durable. What it
// has read is provisional until Commit, Rollback or Confirm succeeds, or for what a reply shows, ConfirmShown.
type Txn struct {
	m        *Manager
	opts     Options
	ended    bool
	chained  bool   // see Chain
	restarts int    // identifies the attempt
	barriers uint64 // how many the manager had made when this attempt began

	snap      *db.Snapshot   // nil before an attempt's first read
	moment    base.Timestamp // of snap, if Options.Dated
	seen      base.Seq       // of the newest snapshot that any attempt has had
	scans     []*scan        // those that have a source open
	reads     readSet
	workspace *workspace // nil if it is read-only, or has ended
	keys      []byte     // what is left of the arena of spanOf
	assumed   []assumption
	mayMeet   base.Seq // if read-only, the last commit when it began; zero once noteMeeting has counted it
	outwaited bool     // its last wait for leaders timed out, and came after the last BeginStatement
	shown     shownReads
	lag       lag
	asked     askedSnapshot
	writes    writeSet
	claims    claims
	uploads   []*upload
	private   *Changes // nil unless it is on a Private, and so has no Manager
	shadow    *Shadow  // nil unless it is a private one that reads through a Shadow

	// These stand in for the read set, if it is read-only: see keepRead.
	keepsReads bool
	kept       shownReads
	readSchema *schemaCache
	onlyShares bool // it was read-only: see AllowLocks

	stalls    atomic.Int64
	stopwatch stopwatch
	scheduler contention.Scheduler

	counted *atomic.Int64 // see readers
}

// Wrote reports whether Commit would have anything to append.
func (t *Txn) Wrote() bool {
	if t.private != nil {
		return t.private.All || len(t.private.Keys) > 0
	}
	return !t.writes.empty()
}

// AskedForLocks reports whether any attempt has made an Explicit access. The loser of a deadlock gives up those locks as it restarts.
func (t *Txn) AskedForLocks() bool { return t.scheduler.AskedForLocks() }

// Restart forgets all reads, writes, scans and savepoints, so that the same work
// can be run again after ErrConflict or ErrDeadlock. The transaction keeps its
// age, its uploads and the locks that will help. Each attempt locks more than
// the last, so that in the end one commits.
func (t *Txn) Restart() {
	if t.ended {
		return
	}
	t.restarts++
	t.m.restarts.Add(1)
	t.scheduler.Restart()
	t.forget()
	t.barriers = t.m.barriers.Load()
}

// Confirm waits until all that has been read is durable, and checks that this
// node still had the right to serve it.
func (t *Txn) Confirm(ctx context.Context) error {
	if err := t.settle(ctx); err != nil {
		return err
	}
	return t.confirm(ctx, t.seen)
}

// ConfirmLease checks that this node still had the right to serve what has been
// read, but does not wait for that to be durable.
func (t *Txn) ConfirmLease(ctx context.Context) error {
	t.shown = shownReads{all: true} // spares a transaction that asks for no more the cost of the record
	return t.confirm(ctx, 0)
}

func (t *Txn) confirm(ctx context.Context, seq base.Seq) error {
	// This ends every statement and seldom waits, so try first without setting a timer.
	if t.opts.Witnessed {
		if t.m.source.Confirm(witnessedNoWait, seq) == nil {
			return nil
		}
		ctx = clock.Witnessed(ctx)
	} else if t.m.source.Confirm(noWait, seq) == nil {
		return nil
	}
	began := time.Now()
	// A row that takes one commit for each wait would lose a tenth of its turns to a lead. With LockedReads, most of its writers do not wait.
	if !t.ended && seq > t.m.source.Visible() && t.scheduler.StoreWaitBegan(began) && !t.opts.LockedReads {
		t.m.objectToLead(began)
		t.m.db.Hurry(seq)
	}
	defer t.scheduler.StoreWaitEnded(began)
	ctx, cancel := t.withStoreTimeout(ctx)
	defer cancel()
	return t.m.source.Confirm(ctx, seq)
}

var witnessedNoWait = clock.Witnessed(noWait)

var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Rollback ends the transaction, then confirms its reads. If it has read a leader's write it first
// waits for that leader. It may then fail with a Restartable error, which leaves it open.
func (t *Txn) Rollback(ctx context.Context) error {
	read := t.snap != nil || t.restarts > 0
	if t.Follows() {
		t.scheduler.RenounceWrites()
	}
	err := t.settle(ctx)
	if Restartable(err) {
		return err
	}
	t.Abort()
	if err != nil { // it must not look like a statement's timeout, after which a client may send COMMIT again
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, err)
	}
	if !read {
		return nil
	}
	return t.Confirm(ctx)
}

// Abort ends the transaction without waiting. It does nothing if it has ended.
func (t *Txn) Abort() { t.end(false) }

func (t *Txn) end(appended bool) {
	if t.ended {
		return
	}
	t.ended = true
	t.m.ended.Add(1)
	if t.counted != nil {
		t.counted.Add(-1)
	}
	t.scheduler.End(appended)
	t.forget()
	t.returnWorkspace()
	t.m.uploads.finish(t.uploads, appended)
	t.uploads = nil
}

func (t *Txn) forget() {
	for len(t.scans) > 0 {
		t.scans[0].fail(ErrEnded)
	}
	if t.snap != nil {
		t.snap.Close()
		t.snap = nil
		if !t.opts.ReadOnly {
			t.m.recent.leave(&t.reads)
		}
	}
	t.reads.reset()
	clear(t.claims.list)
	t.claims = claims{list: t.claims.list[:0]}
	t.kept, t.readSchema, t.asked.reads = shownReads{}, nil, shownReads{}
	t.assumed, t.writes, t.shown = nil, writeSet{}, t.opts.shownReads()
}

// Wall returns the node's time of day.
func (t *Txn) Wall() time.Time { return t.m.source.Wall() }
