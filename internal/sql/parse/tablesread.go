package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// TablesRead returns every name in a query's FROM clauses, without its database. Some may be those of common table expressions.
func TablesRead(query any) (names []string) {
	Inspect(query, func(node any) {
		if from, ok := node.(sqlparser.AliasedTableExpr); ok {
			if table, ok := from.Expr.(sqlparser.TableName); ok {
				names = append(names, table.Name.String())
			}
		}
	})
	return names
}
