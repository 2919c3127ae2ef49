// Package txnmode is the state machine of a session's transaction: the modes that it can be in, the
// events that can reach it, and one table of what follows. It does no I/O. Packages run and conn perform the actions.
//
// Invariants:
//   - From Lost, only a ROLLBACK, a BEGIN or a COMMIT leads anywhere else, and that COMMIT fails.
//   - An open transaction changes its mode only by ending, or by the Upgrade of a Snapshot.
//   - A transaction that fails becomes Lost, unless its client is sure to know that it has ended.
package txnmode

import "fmt"

// Mode is what kind of transaction a session has.
type Mode uint8

// The modes.
const (
	// Idle has no open transaction. A running statement has one of its own.
	Idle Mode = iota
	// Reading is Idle for a running statement whose transaction is read-only.
	Reading
	// Implicit is a transaction that is open because autocommit is off.
	Implicit
	ImplicitReadOnly
	// Explicit is a transaction that a statement has begun.
	Explicit
	ExplicitReadOnly
	// Snapshot is START TRANSACTION WITH CONSISTENT SNAPSHOT, which is read-only until it tries to write.
	// Dump tools say this, and not READ ONLY. It spares them a read set.
	Snapshot
	// ReadLocks is the read-only transaction that stands for LOCK TABLES ... READ LOCAL.
	ReadLocks
	// Past is a dump's Snapshot once it has left its first database. It reads each as of that snapshot's time, and belongs to none.
	Past
	// Lost is a transaction that has been rolled back, though its client may believe that it is open.
	Lost
	// Uncommitted is Idle after a COMMIT that has failed. To repeat only the COMMIT must not seem to succeed.
	Uncommitted
)

// Default returns the mode in which a statement starts if no transaction is open.
func Default(autocommit, readOnly bool) Mode {
	switch {
	case autocommit && readOnly:
		return Reading
	case autocommit:
		return Idle
	case readOnly:
		return ImplicitReadOnly
	}
	return Implicit
}

// Begun returns the mode of a transaction that a statement begins.
func Begun(readOnly, snapshot bool) Mode {
	switch {
	case readOnly:
		return ExplicitReadOnly
	case snapshot:
		return Snapshot
	}
	return Explicit
}

// Open reports whether there is a transaction that outlasts the running statement.
func (m Mode) Open() bool { return m == Implicit || m == ImplicitReadOnly || m.Explicit() }

// Explicit reports whether the transaction stays open whatever @@autocommit is.
func (m Mode) Explicit() bool {
	return m == Explicit || m == ExplicitReadOnly || m == Snapshot || m == ReadLocks || m == Past
}

// SaidReadOnly reports whether a transaction is open, and is READ ONLY.
func (m Mode) SaidReadOnly() bool { return m == ExplicitReadOnly || m == ImplicitReadOnly }

// ReadOnly reports whether a write is refused.
func (m Mode) ReadOnly() bool {
	return m == Reading || m == ImplicitReadOnly || m == ExplicitReadOnly || m == ReadLocks || m == Past
}

// OnSnapshot reports whether the transaction reads one snapshot, with no read set and no locks.
func (m Mode) OnSnapshot() bool { return m.ReadOnly() || m == Snapshot }

// Failed reports whether the session still answers with the error that ended its transaction.
func (m Mode) Failed() bool { return m == Lost || m == Uncommitted }

// Event is a statement that is about to run, or the way in which one has failed.
type Event uint8

// The statements.
const (
	// Aside uses no rows, and commits nothing.
	Aside Event = iota
	// Read is a client's query that takes no locks.
	Read
	// Step does not write or lock by itself, but is a CALL or a part of one, whose next statement may.
	Step
	// Share is a query that says FOR SHARE.
	Share
	// Write changes rows or a schema, or says FOR UPDATE.
	Write
	// Begin is BEGIN, or the AND CHAIN that stands for one.
	Begin
	Commit
	Rollback
	// ImplicitCommit commits the open transaction in passing, as DDL and SET autocommit = 1 do.
	ImplicitCommit
	// Unlock is UNLOCK TABLES.
	Unlock

	// These are errors that have ended the transaction.

	// Expected is one that ends it in MySQL too, so every client knows: 1213 from a write, a
	// locking read or a COMMIT, or any error of a ROLLBACK.
	Expected
	// FailedCommit is any other error of a COMMIT.
	FailedCommit
	// Unexpected is all the rest. In MySQL such a statement fails alone, or with its connection, so
	// an application may catch the error and carry on, and a driver may never report it.
	Unexpected

	// Ended says that the transaction has been committed or rolled back.
	Ended
	opens // see Opens
)

// Opens returns the event that gives a session with no open transaction one in the given mode: that of Default or Begun,
// or that of a transaction which has come from another node.
func Opens(m Mode) Event { return opens + Event(m) }

// Action is what a session must do for a transition.
type Action uint8

// The actions.
const (
	// Proceed needs nothing.
	Proceed Action = iota
	// CommitOpen commits the open transaction, if there is one, and RollBackOpen rolls it back.
	CommitOpen
	RollBackOpen
	// DropSavepoints is all that a commit or a rollback does to a transaction that outlasts them.
	DropSavepoints
	// Upgrade makes the transaction one that may write.
	Upgrade
	// RefuseWrite fails the statement, as the transaction is read-only.
	RefuseWrite
	// RunAside runs the statement as if the session were Idle, and then returns to the mode.
	RunAside
	// RepeatLoss fails the statement, unrun, with the error that ended the transaction.
	RepeatLoss
	// UnlockAndRepeatLoss first releases the session's tables.
	UnlockAndRepeatLoss
	// Disconnect ends the session after the reply.
	Disconnect
	// Impossible is a bug: the event cannot happen in that mode.
	Impossible
)

// Machine is the mode of a session's transaction at the owner's end, which never knows of a failed one. The zero Machine is Idle.
type Machine struct{ mode Mode }

// Mode returns the present mode.
func (m *Machine) Mode() Mode { return m.mode }

// Step is the only way in which the mode changes.
func (m *Machine) Step(e Event) {
	next, action := m.mode.On(e)
	if action == Impossible || next.Failed() {
		panic(fmt.Sprintf("txnmode: event %d in mode %d", e, m.mode))
	}
	m.mode = next
}

// On returns the mode that follows an event, and what it takes to get there.
func (m Mode) On(e Event) (Mode, Action) {
	switch {
	case e >= Ended:
		return m.onOpenOrEnd(e)
	case e >= Expected:
		return m.onFailure(e)
	case m.Failed():
		return m.afterFailure(e)
	case e >= Begin:
		return m.onBoundary(e)
	case e == Write && m.ReadOnly():
		return m, RefuseWrite
	case m == Snapshot && (e == Write || e == Share):
		return Explicit, Upgrade
	case m == Idle && e == Read: // but no Step, which must see a procedure's commits before they are durable
		return Reading, Proceed
	}
	return m, Proceed
}

func (m Mode) onOpenOrEnd(e Event) (Mode, Action) {
	switch {
	case m.Failed():
		return m, Impossible
	case e == Ended:
		return Idle, Proceed
	case m.Open() || Mode(e-opens).Failed():
		return m, Impossible
	}
	return Mode(e - opens), Proceed
}

func (m Mode) onBoundary(e Event) (Mode, Action) {
	switch {
	case m == ReadLocks && e != Begin && e != Unlock:
		return ReadLocks, DropSavepoints
	case e == Rollback:
		return Idle, RollBackOpen
	}
	return Idle, CommitOpen
}

func (m Mode) onFailure(e Event) (Mode, Action) {
	switch {
	case m == ReadLocks: // or the client would retry its statement, on tables that no longer stand still
		return Lost, Disconnect
	case m.Failed():
		return m, Proceed
	case !m.Open() || e == Expected:
		return Idle, Proceed
	case e == FailedCommit:
		return Uncommitted, Proceed
	}
	return Lost, Proceed
}

// afterFailure lets a COMMIT end the loss, though it fails. Many clients send no ROLLBACK
// after that, and would otherwise put a connection that refuses every query back in their pool.
func (m Mode) afterFailure(e Event) (Mode, Action) {
	switch {
	case e == Aside:
		return m, RunAside
	case e == Commit:
		return Uncommitted, RepeatLoss
	case m == Uncommitted, e == Begin, e == Rollback:
		return Idle, Proceed
	case e == Unlock:
		return Lost, UnlockAndRepeatLoss
	}
	return Lost, RepeatLoss
}
