package conn

import (
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// An application sees one call where its driver sends several statements: the rest of a packet, or a SET autocommit = 1 or a
// SHOW WARNINGS behind a commit. It takes an error of any of them for the call's, and retries if that says "not committed".
//
// Invariants:
//   - No statement that trails a commit says that it is safe to retry.
//   - A packet is admitted once, so an overloaded node never refuses the rest of one that has had an effect.

type call struct {
	samePacket  bool // the next command came with the last
	packetActed bool // the last command's packet may have had an effect
	committed   bool // the last command committed, or trailed one that did
	trails      bool // the present command trails a commit
}

// joinCall takes note of a command, and reports whether an earlier part of its packet may have had an effect.
func (s *State) joinCall(e Received) (midPacket bool) {
	c := &s.call
	c.trails, midPacket = s.TrailsCommit(e.Statement, e.InTransaction), c.samePacket && c.packetActed
	c.samePacket, c.packetActed = false, midPacket || !e.Statement.Is(parse.Begins) || s.Mode.Open()
	return midPacket
}

// TrailsCommit reports whether the next statement may be part of a call that has committed.
func (s *State) TrailsCommit(st *parse.Statement, inTransaction bool) bool {
	return s.call.committed && (s.call.samePacket || !inTransaction && s.OnlyTidies(st))
}

// OnlyTidies reports whether a statement that is outside any transaction neither uses rows nor begins any work, as GET_LOCK does.
func (s *State) OnlyTidies(st *parse.Statement) bool {
	if st.Is(parse.Ends) {
		return !st.Is(parse.Chains)
	}
	return st.Is(parse.SetsConstants) || !st.Is(parse.UsesRows|parse.Administers|parse.TakesNamedLock) && !st.CallsStoredFunction(s.IsBuiltIn)
}

// finished leaves a conflict as MySQL would give it.
func (s *State) finished(e Finished) Effects {
	s.call.committed = s.call.trails || e.Committed
	if s.call.trails && sqlerr.EndsTransaction(e.Err) && !sqlerr.Conflict.Is(e.Err) && !sqlerr.UnknownOutcome.Is(e.Err) {
		return Effects{Err: sqlerr.PartlyCommitted("was", e.Err)}
	}
	return Effects{}
}
