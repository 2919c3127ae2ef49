package run

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// The client's node keeps the session's state in its own Local, wherever the requests run. This file has what the client's end does with that state.

// Export returns what another node needs in order to carry on the session.
func (s *Local) Export() forward.State {
	tx, info := s.tx, s.state.GetLastQueryInfo()
	state := forward.State{
		Flags: (modeFlags[tx.mode()]|flagOf(tx.next.readOnly, forward.NextReadOnly, forward.NextReadWrite)|
			flagOf(tx.next.readCommitted, forward.NextReadCommitted, forward.NextSerializable)).
			With(forward.Bound, tx.main != nil).With(forward.Wrote, tx.wrote()).With(forward.Provisional, tx.showedProvisional).
			With(forward.Locking, s.locks.KeepsOthers()).With(forward.KeepsGlobalLocks, s.locks.KeepsGlobal()).
			With(forward.SparedTemporary, !tx.temporary.Wrote()).With(forward.Withheld, tx.withheld).With(forward.Released, s.released) | dumpFlags[s.dumpTool],
		Moment:   tx.snapshotMoment(),
		Database: s.state.GetCurrentDatabase(), LastCommit: s.tx.lastCommit, Variables: s.vars.Export(),
		RowCount: info.RowCount.Load(), FoundRows: info.FoundRows.Load(), InsertID: info.LastInsertId.Load(),
	}
	if !tx.asked.At.IsZero() {
		state.Flags, state.Moment = state.Flags|forward.MomentIsAge, ageOf(tx.asked)
	}
	state.SetGlobalLocks(s.locks.Global())
	for i := 0; i < len(tx.savepoints) && tx.main == nil; i++ {
		state.Savepoints = append(state.Savepoints, tx.savepoints[i].name)
	}
	if tx.main == nil {
		state.Schemas = tx.schemas
	}
	return state
}

// Adopt takes the state in another node's reply.
func (s *Local) Adopt(state *forward.State) error { return s.adopt(state, s.backdatingAfter(state)) }

// adopt makes this session the same as one on another node. Its own transaction has not used a database.
func (s *Local) adopt(state *forward.State, asked txn.Backdating) error {
	moment := state.Moment
	if state.Flags.Has(forward.MomentIsAge) {
		moment = 0
	}
	s.tx.abort()
	s.locks.KeepOnly(state.GlobalLocks)
	has := state.Flags.Has
	bare := bareTransaction{mode: modeOf(state.Flags), schemas: state.Schemas, showedProvisional: has(forward.Provisional), moment: moment, asked: asked}
	for _, name := range state.Savepoints {
		bare.savepoints = append(bare.savepoints, &savepoint{name: name})
	}
	bare.next.readOnly = choiceOf(state.Flags, forward.NextReadOnly, forward.NextReadWrite)
	bare.next.readCommitted = choiceOf(state.Flags, forward.NextReadCommitted, forward.NextSerializable)
	s.tx.resume(bare)
	s.dumpTool = dumpToolIn(state.Flags)
	s.tx.lastCommit, s.released = state.LastCommit, has(forward.Released)
	(&surroundings{database: state.Database, previous: previous{state.RowCount, state.FoundRows, state.InsertID}}).restore(s.state)
	return s.vars.Import(s.process.Context(), state.Variables)
}

// modeFlags has the modes that travel. Only the client's node knows of a failed one, and it sends nothing that this would stop.
var modeFlags = [txnmode.Uncommitted + 1]forward.Flags{
	txnmode.Implicit:         forward.Open,
	txnmode.ImplicitReadOnly: forward.Open | forward.ReadOnly,
	txnmode.Explicit:         forward.Open | forward.Explicit,
	txnmode.ExplicitReadOnly: forward.Open | forward.Explicit | forward.ReadOnly,
	txnmode.Snapshot:         forward.Open | forward.Explicit | forward.ReadOnly | forward.Upgradable,
	txnmode.ReadLocks:        forward.Open | forward.Explicit | forward.ReadOnly | forward.TableLocks,
	txnmode.Past:             forward.Open | forward.Explicit | forward.ReadOnly | forward.InPast,
}

func modeOf(flags forward.Flags) txnmode.Mode {
	flags &= modeFlags[txnmode.Snapshot] | modeFlags[txnmode.ReadLocks] | modeFlags[txnmode.Past]
	return txnmode.Mode(max(0, slices.Index(modeFlags[:], flags)))
}

func flagOf(choice *bool, yes, no forward.Flags) forward.Flags {
	return forward.Flags(0).With(yes, choice != nil && *choice).With(no, choice != nil && !*choice)
}

func choiceOf(flags, yes, no forward.Flags) *bool {
	if !flags.Has(yes | no) {
		return nil
	}
	return new(flags.Has(yes))
}

// Mode returns that of the transaction. It is never a failed one, of which only the client's end knows.
func (s *Local) Mode() txnmode.Mode { return s.tx.mode() }

// ShowedProvisional reports whether a reply of the transaction has not waited for the commits that it showed.
func (s *Local) ShowedProvisional() bool { return s.tx.showedProvisional }

// Moment returns the time of a dump's snapshot, or zero if it has none.
func (s *Local) Moment() base.Timestamp { return s.tx.snapshotMoment() }

// RollBack ends the transaction at once. It is harmless if that has ended.
func (s *Local) RollBack() { s.tx.abort() }

// ReadAsOf begins a dump's transaction that reads every database as of a moment. No transaction may be open.
func (s *Local) ReadAsOf(moment base.Timestamp) {
	s.tx.machine.Step(txnmode.Opens(txnmode.Past))
	s.tx.moment = moment
}

// DoubtTemporary follows a commit whose outcome is unknown, and which may have changed temporary tables.
func (s *Local) DoubtTemporary() { s.tx.doubtTemporary() }

// Mark is the session, outside its transaction, as it was before some replies that have yet to be confirmed.
type Mark struct {
	saved  undoPoint
	forget func()
}

// Mark sets m, which from then on hears of every change to a variable, on this node or another. Unmark must follow.
func (s *Local) Mark(m *Mark) {
	m.saved = s.tx.undo.save()
	m.saved.variables, m.forget = s.vars.Mark()
}

// Rewind takes the error that replaces the replies since m. A variable or a warning could show what they would have.
func (s *Local) Rewind(m *Mark, err error) {
	tables := s.vars.Temporary
	s.tx.undo.restore(&m.saved)
	if s.vars.Temporary != tables && sqlerr.UnknownOutcome.Is(sqlerr.Translate(err)) {
		s.tx.doubtTemporary()
	}
}

// Unmark forgets m.
func (s *Local) Unmark(m *Mark) {
	m.forget()
	*m = Mark{}
}
