package variable

import "github.com/varvedb/varve/internal/sql/sqlmode"

// Release 0.2.0 has another default sql_mode, and gives some modes another meaning: see sqlmode.FromEarlier. In a roll
// a session's mode keeps its text on every node, and means here what it does on the client's node. Only a default is
// respelled, when SET sql_mode = DEFAULT has run on an owner of that release. Delete this once no such peer may join.

// ServePreviousRelease follows ResetToDefaults, if the client's node is of release 0.2.0.
func (s *Set) ServePreviousRelease() {
	s.ofPreviousRelease = true
	s.Put(sqlModeName, Value{v: sqlmode.EarlierDefault})
	s.changes = changes{}
}

// ExportToPreviousRelease has even the default mode sent, so that one which is made from @@sql_mode there lacks nothing.
func (s *Set) ExportToPreviousRelease() {
	if s.changes.at[sqlModeName] == 0 {
		s.noteChange(sqlModeName)
	}
}

// Shown returns a system variable as its client is to see it, or nil if that is what GetSystem returns.
func (s *Set) Shown(name string) (v any) {
	if s.ofPreviousRelease && !s.routine.inForce() && name == sqlModeName.name {
		v, _ = s.base.GetSessionVariable(s.ctx, name)
	}
	return v
}
