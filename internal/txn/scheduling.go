package txn

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/contention"
	"github.com/varvedb/varve/internal/txn/lock"
)

// This file is the boundary with package contention. The scheduler is called from the rest of the
// package too, but view is its only way back.

// view is all that the scheduler can see of its transaction. None of its methods changes the snapshot,
// the keys that have been read or the writes. It is a type of its own so that no type assertion leads to the Txn.
type view struct{ t *Txn }

func (v view) Valid() bool                         { return v.t.valid() || v.t.onlyShares }
func (v view) Conflict() (kv.Span, bool)           { return v.t.reads.conflict() }
func (v view) Wrote() bool                         { return v.t.Wrote() }
func (v view) Written(key []byte) (kv.Value, bool) { return v.t.writes.get(key) }
func (v view) ReadsAreCoarse() bool                { return v.t.reads.coarse() }
func (v view) OutlineReads(spans int) []kv.Span    { return v.t.reads.outline(spans) }

func (v view) OutlineWrites(spans int) []kv.Span {
	if v.t.writes.empty() {
		return nil
	}
	var written spanSet
	batch, _ := v.t.writes.batch()
	for _, span := range batch.Clears {
		written.add(span)
	}
	for _, w := range batch.Writes {
		written.add(kv.Point(w.Key))
	}
	return written.outline(spans)
}

func (v view) HasRead(span kv.Span) bool {
	return v.t.reads.overlaps(span)
}

func (v view) Undurable(key kv.Span, unused Parts) (changing, shown bool) {
	recent, visible := &v.t.m.recent, v.t.m.db.Visible()
	last := recent.load().last
	changing = recent.lastChange(shownRead{span: key, anyWrite: true}, visible, last) != 0
	return changing, changing && recent.lastChange(shownRead{span: key, unused: unused}, visible, last) != 0
}

func (v view) Schema() (_ contention.SchemaID, current bool) {
	schema := v.t.m.schema.Load()
	return schema, schema == nil || v.t.seen >= schema.since
}

// These types are part of a transaction's interface, but mean something only to the scheduler.
type (
	// Access says how a read is to be scheduled. Every kind is serializable, apart from the keys that SkipLocked leaves out.
	Access = contention.Access
	// Mode is the lock that a read takes.
	Mode = contention.Mode
	// Wait says what a locking read does about another's lock.
	Wait = contention.Wait
	// Client is one connection's recent past, for load shedding.
	Client = contention.Client
	// ContendedKey is a key, and the waits for it that have lately ended.
	ContendedKey = contention.ContendedKey
	// Extrapolator predicts what a transaction will write to a key.
	Extrapolator = contention.Extrapolator
	// HotRow is a key whose queue is standing.
	HotRow = contention.HotRow
	// Refusal is an ErrShed that tells of its row.
	Refusal = contention.Refusal
	// Statement is what is known of the statement that a transaction is running.
	Statement = contention.Statement
	// LockWaits counts waits for locks, and for admission.
	LockWaits = contention.LockWaits
)

// The values of Access.Mode.
const (
	Plain  = contention.Plain
	Share  = contention.Share
	Update = contention.Update
)

// The values of Access.Wait.
const (
	Block      = contention.Block
	NoWait     = contention.NoWait
	SkipLocked = contention.SkipLocked
)

func (o *Options) scheduling() contention.Options {
	return contention.Options{
		ReadOnly: o.ReadOnly, OneShot: o.OneShot, Wary: o.Wary, GivesWay: o.GivesWay, KeepsLocks: o.KeepsLocks,
		Pipelined: o.Pipelined, LockedReads: o.LockedReads, Extrapolate: o.Extrapolate, Client: o.Client,
		Bearer: o.Bearer, LockTimeout: o.LockTimeout, Queues: o.Queues, LockWaits: o.LockWaits, Label: o.Label,
		ImplicitLockBytes: o.ImplicitLockBytes, Restarts: o.Restarts,
	}
}

// Lock waits for those who have locked any of span, and holds off others. It reads nothing.
func (t *Txn) Lock(ctx context.Context, span kv.Span, access Access) error {
	if t.ended {
		return ErrEnded
	}
	if t.opts.ReadOnly || t.private != nil || access.Mode == Plain {
		return nil
	}
	if err := t.afford(ctx); err != nil {
		return err
	}
	if err := t.scheduler.Lock(ctx, span.Clone(), access); err != nil || t.snap == nil {
		return err
	}
	return t.advanceOrFail(ctx, span)
}

func (t *Txn) lockToRead(ctx context.Context, span kv.Span, access Access) error {
	if err := t.scheduler.Lock(ctx, span, access); err != nil {
		return err
	}
	return t.advanceOrFail(ctx, span)
}

// advanceOrFail follows a request for a lock.
func (t *Txn) advanceOrFail(ctx context.Context, locked kv.Span) error {
	if err := t.advance(); err != nil || t.scheduler.Optimistic() || !t.stale() {
		return err
	} else if t.onlyShares {
		return t.checkShared(ctx, locked)
	}
	return ErrConflict
}

func (t *Txn) lockToWrite(ctx context.Context, span kv.Span) error {
	switch {
	case t.ended:
		return ErrEnded
	case t.opts.ReadOnly, t.onlyShares:
		return ErrReadOnly
	case t.opts.Neutral:
		return nil
	}
	if err := t.scheduler.Lock(ctx, span, Access{Mode: Update}); err != nil {
		return err
	}
	t.claim(span)
	if !t.scheduler.Optimistic() && !t.valid() {
		return ErrConflict
	}
	return nil
}

// awaitPlainRead lets the scheduler queue for a key that the transaction is likely to write next.
func (t *Txn) awaitPlainRead(ctx context.Context, span kv.Span, access Access) error {
	if t.opts.Neutral {
		return nil
	}
	if err := t.awaitGate(ctx, span); err != nil {
		return err
	}
	advance, err := t.scheduler.AnticipateWrite(ctx, span, access)
	if err != nil || !advance {
		return err
	}
	return t.advance()
}

// awaitGate comes before a plain read, which may have to wait if reads that begin there have been failing.
func (t *Txn) awaitGate(ctx context.Context, span kv.Span) error {
	waited, err := t.scheduler.AwaitGateToRead(ctx, span)
	if err != nil || !waited {
		return err
	}
	return t.advance()
}

// EndStatement follows each statement that succeeds, and settles what others
// must wait for while the client thinks.
func (t *Txn) EndStatement(ctx context.Context) error {
	if err := t.scheduler.EndBulkInsert(ctx); err != nil || !t.Pipelined() {
		return err
	}
	following, err := t.scheduler.HasLeaders()
	if err != nil {
		return err
	}
	if !following && !t.scheduler.Optimistic() {
		// It needs no wait now, and if it writes nothing it no longer needs the key to stay as it is.
		if err := t.settle(ctx); err != nil {
			return err
		}
	}
	t.scheduler.HandOn()
	return nil
}

// Advise describes the running statement. It bears only on scheduling.
func (t *Txn) Advise(statement Statement) { t.scheduler.Advise(statement) }

// Final reports whether the transaction has been advised that it cannot be run again.
func (t *Txn) Final() bool { return t.scheduler.Final() }

// CountsOnReplay reports whether the transaction has written, and skipped the queue for a crowded row.
func (t *Txn) CountsOnReplay() bool { return t.scheduler.Optimistic() && t.Wrote() }

// Idle says that the transaction is about to wait for its client. Writers may then take the locks that a restart took for plain reads.
func (t *Txn) Idle() { t.scheduler.Idle() }

// Overruled reports whether a writer has taken the lock of one of the transaction's plain reads, so as not to time out.
func (t *Txn) Overruled() bool { return t.scheduler.Overruled() }

// Pipelined reports whether Amend differs from Put.
func (t *Txn) Pipelined() bool { return t.scheduler.Pipelined() }

// NoteIndexEntry says that a key was read only to find another, as with the entry of a unique
// index. Its lock is then handed on with the other's, or nobody could get that far.
func (t *Txn) NoteIndexEntry(key, target []byte, access Access) {
	t.scheduler.NoteIndexEntry(key, target, access)
}

// AwaitMemory calls wait, which gets memory for the transaction's next statement
// and reports any waiting with base.Stall. It may end that with ErrHoldingUp.
func (t *Txn) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	if t.ended {
		return wait(ctx)
	}
	return t.scheduler.AwaitMemory(ctx, wait)
}

// HotRows returns the keys that have standing queues, the longest first.
func (m *Manager) HotRows() []HotRow { return m.contention.HotRows() }

// ContendedKeys returns up to limit of the keys that have lately been waited for longest, the worst first.
func (m *Manager) ContendedKeys(limit int) []ContendedKey { return m.contention.ContendedKeys(limit) }

// Blocked returns up to limit of the present waits for locks, the oldest first. Their labels are Options.Label.
func (m *Manager) Blocked(limit int) []lock.Wait { return m.contention.Blocked(limit) }

// Blockers returns the labels of the transactions that one with the given label waits for.
func (m *Manager) Blockers(label lock.Label) []lock.Label { return m.contention.Blockers(label) }
