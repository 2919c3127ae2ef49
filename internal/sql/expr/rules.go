package expr

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlmode"
)

// Rules says by which rules an expression is built and evaluated.
//
// A table keeps the results of its own expressions, in stored columns and in index keys, and must be able to compute each of them
// again. So every such expression is stamped with its rules when it is declared, and a correction never changes the answers of
// rules that a release has already stamped. Nodes of two releases then compute the same keys during a rolling upgrade, and after a rollback.
type Rules uint8

const (
	// QueryRules are those of a statement.
	QueryRules Rules = iota
	// TableRules are those of a default, a generated column, a CHECK or an index's expression. They give a query's answers, as a session
	// with the default sql_mode and character set gets them, so that what a table keeps does not depend on who writes it.
	TableRules
	// OldTableRules are those of such an expression that was declared before version.Release050. They lack the corrections that
	// queries have had since release 0.3.0, and they must go on giving exactly the answers of release 0.4.0.
	OldTableRules
)

// DiffersFromQuery reports whether a table's expression may give some row another value than the same expression gives in a
// session's query. It leaves out what MayMixNarrowText and ExceedsQuery find.
func DiffersFromQuery(ctx *sql.Context, e Expr, rules Rules) bool {
	readsDocumentAsTime := func(operand Expr, _ bool) bool { return kindOf(operand.Type()) == kindJSON }
	if rules == OldTableRules && (convertsAny(e, types.Null, readsDocumentAsTime) || slices.ContainsFunc(e.Children(), hasWholeCast) || Contains(e, isPaddedJSONValue)) {
		return true
	}
	mayMakeOddDate := func(operand Expr, toDate bool) bool { return toDate && !kindOf(operand.Type()).isTemporal() }
	mode := sql.LoadSqlMode(ctx) // which decides whether text can become the zero date, or a partial one
	return (mode.ModeEnabled(sqlmode.NoZeroDate) || !mode.ModeEnabled(sql.NoZeroInDate)) && convertsAny(e, types.Null, mayMakeOddDate)
}

// ExceedsQuery reports whether a table's expression casts what may be a DOUBLE to UNSIGNED by the old rules.
// It then has the whole of a number for which a query has only the largest signed BIGINT. See IsBelowLargestSigned.
func ExceedsQuery(e Expr, rules Rules) bool { return rules == OldTableRules && isWholeCast(e) }

// IsBelowLargestSigned reports whether e is a constant which compares alike with both of those values. It pins the plan to that constant.
func IsBelowLargestSigned(e Expr) bool {
	if !kindOf(e.Type()).isInteger() {
		return false
	}
	v, _ := Constant(e)
	n, ok := toInteger(v)
	return ok && (n.negative || n.abs < math.MaxInt64)
}

// isPaddedJSONValue reports whether e is a JSON_VALUE whose text the old rules compare without its trailing spaces.
func isPaddedJSONValue(e Expr) bool {
	c, ok := e.(*call)
	return ok && c.f.Name == "json_value" && kindOf(c.t).isString()
}

func hasWholeCast(e Expr) bool { return Contains(e, isWholeCast) }

func isWholeCast(e Expr) bool {
	c, ok := e.(*call)
	return ok && c.f == castToUnsigned && (some(c.args, kindFloat.is) || some(c.args, kindJSON.is))
}
