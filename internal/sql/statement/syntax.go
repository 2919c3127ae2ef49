package statement

import "github.com/dolthub/vitess/go/vt/sqlparser"

// These nodes stand in a syntax tree for what the library's parser has no node for. Each
// embeds one of the parser's, which makes it a sqlparser.Expr and lets sqlparser.Walk into it.

// Quantified is ANY (subquery) or ALL (subquery), as the right side of a ComparisonExpr.
type Quantified struct {
	*sqlparser.Subquery
	All bool
}

// Rollup is WITH ROLLUP, as the last element of a GroupBy.
type Rollup struct{ *sqlparser.NullVal }

// Variable is @name, or @@name if it has a System scope: "session", "global" or "default".
type Variable struct {
	*sqlparser.NullVal
	Name, System string
}

// Assign is @Name := (value).
type Assign struct {
	*sqlparser.ParenExpr
	Name string
}
