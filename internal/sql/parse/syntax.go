package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// These nodes stand in a syntax tree for what sqlparser has no node for. Each
// embeds one of sqlparser's, which makes it a sqlparser.Expr and lets sqlparser.Walk into it.

// Quantified is ANY (subquery) or ALL (subquery), as the right side of a ComparisonExpr.
type Quantified struct {
	*sqlparser.Subquery
	All bool
}

// Rollup is WITH ROLLUP, as the last element of a GroupBy.
type Rollup struct{ *sqlparser.NullVal }

// Assign is @Name := (value).
type Assign struct {
	*sqlparser.ParenExpr
	Name string
}

// TypedLiteral is DATE '2027-01-04', or the like with TIME or TIMESTAMP. Unlike the cast that it
// embeds, it is an error if the string is no such value.
type TypedLiteral struct{ *sqlparser.ConvertExpr }

// DefaultOf is DEFAULT(column), as an operand, or with a qualified name. Any other is a sqlparser.Default.
type DefaultOf struct{ *sqlparser.ColName }

const (
	// MemberOf is the Name of the FuncExpr for value MEMBER OF (array), which has those two arguments.
	MemberOf = "member of"
	// JSONValue is the Name of the FuncExpr for a JSON_VALUE with RETURNING, ON EMPTY or ON ERROR. Its arguments are the document, the
	// path, a NULL that is cast to the type, and for ON EMPTY and then for ON ERROR a default and a BoolVal that says to fail instead.
	JSONValue = "json_value returning"
	// CastArray is the Name of the ConvertExpr for CAST(value AS type ARRAY).
	CastArray = "cast array"
)

// ignoreComment stands for the IGNORE of a DELETE.
const ignoreComment = "/*ignore*/"

// Ignores reports whether a DELETE says IGNORE.
func Ignores(ast *sqlparser.Delete) bool {
	return len(ast.Comments) == 1 && string(ast.Comments[0]) == ignoreComment
}

// ForShare begins the Type of the sqlparser.Lock of FOR SHARE.
const ForShare = " for share"

func (q Quantified) Format(buf *sqlparser.TrackedBuffer) {
	if q.All {
		buf.Myprintf("all %v", q.Subquery)
	} else {
		buf.Myprintf("any %v", q.Subquery)
	}
}

func (d DefaultOf) Format(buf *sqlparser.TrackedBuffer) { buf.Myprintf("default(%v)", d.ColName) }

func (a Assign) Format(buf *sqlparser.TrackedBuffer) {
	buf.Myprintf("(@%s := %v)", backquote(a.Name), a.Expr)
}
