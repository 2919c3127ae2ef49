package statement

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The parser accepts some clauses that the planner then passes over in silence.

// refusePartitions is for a statement on one partition, which would act on the whole table.
func refusePartitions(node sqlparser.SQLNode) error {
	named := 0
	switch node := node.(type) {
	case *sqlparser.AliasedTableExpr:
		named = len(node.Partitions)
	case *sqlparser.Insert:
		named = len(node.Partitions)
	case *sqlparser.Delete:
		named = len(node.Partitions)
	case *sqlparser.Load:
		named = len(node.Partition)
	case *sqlparser.AlterTable:
		named = len(node.PartitionSpecs)
	}
	if named > 0 {
		return sqlerr.Unsupported.New("Tables have no partitions; use WHERE instead")
	}
	return nil
}

// HidesColumn reports whether a statement declares a column INVISIBLE, of which its tree keeps no trace.
func (s *Statement) HidesColumn(options sqlparser.ParserOptions) bool {
	outermost := 0 // the depth of the list of columns
	switch ast := s.AST.(type) {
	case *sqlparser.AlterTable:
	case *sqlparser.DDL:
		if outermost = 1; ast.TableSpec == nil {
			return false
		}
	default:
		return false
	}
	beforeName := []int{'(', ',', '.', sqlparser.TABLE, sqlparser.ADD, sqlparser.COLUMN, sqlparser.MODIFY, sqlparser.CHANGE, sqlparser.DROP, sqlparser.AFTER, sqlparser.TO, sqlparser.ALTER}
	ofIndex := []int{sqlparser.KEY, sqlparser.INDEX, sqlparser.UNIQUE, sqlparser.CONSTRAINT, sqlparser.PRIMARY}
	depth, previous, inIndex := 0, 0, false
	for token := range tokens(s.Text, options) {
		switch named := slices.Contains(beforeName, previous); {
		case token.kind == '(':
			depth++
		case token.kind == ')':
			depth--
		case depth != outermost:
		case token.kind == ',':
			inIndex = false
		case token.kind == sqlparser.INDEX, named && slices.Contains(ofIndex, token.kind):
			inIndex = true
		case token.kind == sqlparser.INVISIBLE && !named && !inIndex:
			return true
		}
		previous = token.kind
	}
	return false
}
