package conn

import (
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Command is all that the guards know of a statement. For an EXECUTE, it describes the statement that is named.
type Command struct {
	// Role is one of Aside, Step, Begin, Commit, ImplicitCommit, Rollback and Unlock, which is as finely as a failed mode tells statements apart.
	Role txnmode.Event
	// Describes says that the statement is only being prepared.
	Describes bool

	// Ends says that it is a COMMIT or a ROLLBACK, and Chains that it also says AND CHAIN.
	Ends, Chains bool
	// SetsAutocommit says that it assigns that variable.
	SetsAutocommit bool
	// Uses says that it is a USE, and Leaves that it names another database than the current one.
	Uses, Leaves bool

	// Plain says that it names nothing which the session keeps. It reads or writes rows, or is a bound of a transaction.
	Plain bool
	// Locks says that it changes or locks rows, so that in MySQL too it could lose its transaction in a deadlock.
	Locks bool
	// MayWrite says that it is a write or a CALL.
	MayWrite bool
	// StandsAlone says that it commits the open transaction first, and is never part of one.
	StandsAlone bool
	// Noticed says that it is a query of rows, a write or a commit, whose errors no driver or framework keeps to itself.
	Noticed bool
	// ErrorIgnored says that its sender would take an error for an empty result, and notices only that the connection has ended.
	ErrorIgnored bool
}

// RoleIn returns the command's role for a transaction in the given mode. A lost transaction refuses prepares too,
// since a driver may send the execution of one that succeeds behind the application's ROLLBACK.
func (c Command) RoleIn(mode txnmode.Mode) txnmode.Event {
	if c.Describes && mode != txnmode.Lost {
		return txnmode.Aside
	}
	return c.Role
}

// Classify describes a statement for the guards. It takes the current database.
func (s *State) Classify(st *parse.Statement, database string) Command {
	callsStored := st.CallsStoredFunction(s.IsBuiltIn)
	c := Command{
		Role: txnmode.Step, Ends: st.Is(parse.Ends), Chains: st.Is(parse.Chains), SetsAutocommit: st.Is(parse.SetsAutocommit),
		Uses: st.Is(parse.ChoosesDatabase), Leaves: st.Is(parse.ChoosesDatabase) && !system.SameName(st.Object, database),
		Locks: st.Kind == parse.Write, MayWrite: st.Is(parse.Writes | parse.Calls), StandsAlone: st.Is(parse.StandsAlone),
		Noticed: st.Is(parse.Writes|parse.MayCommit) || st.Is(parse.Selects) && st.Is(parse.UsesRows),
	}
	c.Plain = st.Is(parse.Begins|parse.Ends|parse.UsesSavepoint) || st.Is(parse.Selects|parse.ChangesRows|parse.Shows) && !st.Is(parse.UsesSession) && !callsStored
	switch {
	case st.Is(parse.Begins):
		c.Role = txnmode.Begin
	case c.Ends:
		c.Role = roleOfEnd(st)
	case st.Is(parse.UnlocksTables):
		c.Role, c.Noticed = txnmode.Unlock, false
	case !st.Is(parse.UsesRows|parse.MayCommit|parse.Vouches) && !callsStored:
		c.Role = txnmode.Aside
	}
	return c
}

func roleOfEnd(st *parse.Statement) txnmode.Event {
	switch {
	case !st.Is(parse.MayCommit):
		return txnmode.Rollback
	case st.Is(parse.Chains): // its client goes on as if a transaction were open
		return txnmode.ImplicitCommit
	}
	return txnmode.Commit
}
