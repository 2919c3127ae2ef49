package statement

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// RenamesIn returns the database in which the statement renames tables, if it does.
// The planner ignores the one that it names, and would use the current one's tables.
func (s *Statement) RenamesIn(current string) (database string, err error) {
	var changes []*sqlparser.DDL
	switch ast := s.AST.(type) {
	case *sqlparser.DDL:
		changes = append(changes, ast)
	case *sqlparser.AlterTable:
		changes = ast.Statements
	}
	for _, change := range changes {
		if change.Action != sqlparser.RenameStr {
			continue
		}
		for _, table := range slices.Concat(change.FromTables, change.ToTables) {
			named := cmp.Or(table.DbQualifier.String(), current)
			if database = cmp.Or(database, named); !strings.EqualFold(named, database) {
				return "", sqlerr.TwoDatabases.New("Tables cannot be renamed from one database to another, or in two at once")
			}
		}
	}
	return database, nil
}
