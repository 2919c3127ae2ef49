package session

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// export returns what another node needs in order to carry on the session.
func (s *Session) export() forward.State {
	tx, info := s.tx, s.GetLastQueryInfo()
	state := forward.State{
		Flags: (modeFlags[tx.mode]|flagOf(tx.next.readOnly, forward.NextReadOnly, forward.NextReadWrite)|
			flagOf(tx.next.readCommitted, forward.NextReadCommitted, forward.NextSerializable)).
			With(forward.Bound, tx.main != nil).With(forward.Wrote, tx.wrote()).With(forward.Provisional, tx.showedProvisional).
			With(forward.Locking, s.locks.KeepsOthers()).With(forward.KeepsGlobalLocks, s.locks.KeepsGlobal()).
			With(forward.SparedTemporary, !tx.temporary.Wrote()).With(forward.Withheld, tx.withheld).With(forward.Released, s.released) | dumpFlags[s.dumpTool],
		Moment:   tx.snapshotMoment(),
		Database: s.GetCurrentDatabase(), LastCommit: s.tx.lastCommit, Variables: s.vars.Export(),
		RowCount: info.RowCount.Load(), FoundRows: info.FoundRows.Load(), InsertID: info.LastInsertId.Load(),
	}
	if s.sendsAge() {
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

// adopt makes this session the same as one on another node. Its own transaction has not used a database.
func (s *Session) adopt(state *forward.State) error {
	moment, asked := state.Moment, txn.Backdating{}
	if state.Flags.Has(forward.MomentIsAge) {
		moment, asked = 0, s.backdatingFor(state.Moment)
	}
	s.tx.abort()
	s.locks.KeepOnly(state.GlobalLocks)
	has := state.Flags.Has
	s.locks.Borrowed = s.process.Forwarded && has(forward.LendsLocks) // a full node echoes the state to the lender
	bare := bareTransaction{mode: modeOf(state.Flags), schemas: state.Schemas, showedProvisional: has(forward.Provisional), moment: moment, asked: asked}
	for _, name := range state.Savepoints {
		bare.savepoints = append(bare.savepoints, &savepoint{name: name})
	}
	bare.next.readOnly = choiceOf(state.Flags, forward.NextReadOnly, forward.NextReadWrite)
	bare.next.readCommitted = choiceOf(state.Flags, forward.NextReadCommitted, forward.NextSerializable)
	s.tx.resume(bare)
	s.dumpTool = max(s.dumpTool, dumpToolIn(state.Flags)) // a node of release 0.2.0 does not echo it
	s.tx.lastCommit, s.released = state.LastCommit, has(forward.Released)
	(&surroundings{database: state.Database, previous: previous{state.RowCount, state.FoundRows, state.InsertID}}).restore(s.BaseSession)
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
