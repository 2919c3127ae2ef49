package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/statement"
)

// lazyStatus gives a new session no status variables. There are hundreds, which were
// most of its memory, and it only ever counts in three.
type lazyStatus struct{ sql.StatusVariableRegistry }

func (lazyStatus) NewSessionMap() map[string]sql.StatusVarValue { return nil }

// rowsRead counts the rows and index entries that a session's scans have yielded. The name is MariaDB's.
var rowsRead = &sql.MySQLStatusVariable{Name: "Rows_read", Scope: sql.StatusVariableScope_Session, Type: types.Uint64, Default: uint64(0)}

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
	all[rowsRead.Name] = &sql.ImmutableStatusVarValue{Var: rowsRead, Val: s.rowsRead}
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
	case *sqlparser.Load, *sqlparser.DDL, *statement.Show:
		return
	}
	if !s.run.replaying {
		s.IncrementStatusVariable(ctx, name, 1)
		sql.StatusVariables.IncrementGlobal(name, 1)
	}
}
