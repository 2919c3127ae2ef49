package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// lazyStatus gives a new session no status variables. There are hundreds, which were
// most of its memory, and it only ever counts in three.
type lazyStatus struct{ sql.StatusVariableRegistry }

func (lazyStatus) NewSessionMap() map[string]sql.StatusVarValue { return nil }

// IncrementStatusVariable implements sql.Session.
func (s *Session) IncrementStatusVariable(_ *sql.Context, name string, by int) {
	if s.counts == nil {
		s.counts = map[string]uint64{}
	}
	s.counts[name] += uint64(by)
}

// GetAllStatusVariables implements sql.Session.
func (s *Session) GetAllStatusVariables(*sql.Context) map[string]sql.StatusVarValue {
	all := sql.StatusVariables.(lazyStatus).StatusVariableRegistry.NewSessionMap()
	for name, count := range s.counts {
		if v, ok := all[name]; ok {
			v.Increment(count)
		}
	}
	return all
}

// countStatement counts a query or a write in SHOW STATUS.
func (s *Session) countStatement(ctx *sql.Context, ast sqlparser.Statement) {
	name := "Com_select"
	switch ast.(type) {
	case *sqlparser.Insert:
		name = "Com_insert"
	case *sqlparser.Update:
		name = "Com_update"
	case *sqlparser.Delete:
		name = "Com_delete"
	case *sqlparser.Load, *sqlparser.DDL:
		return
	}
	if !s.run.replaying {
		s.IncrementStatusVariable(ctx, name, 1)
		sql.StatusVariables.IncrementGlobal(name, 1)
	}
}
