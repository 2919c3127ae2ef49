package optimize

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// indexedExpression is a generated column that an index has, as a scan reads it.
type indexedExpression struct {
	column *expr.Column
	value  expr.Expr
	// exceeds says that the column can stand for the value only beside small constants: see expr.ExceedsQuery.
	exceeds bool
}

// matchIndexedExpressions makes a condition or a sort key read an indexed generated column, if it spells out that column's expression.
func (o *optimizer) matchIndexedExpressions() {
	of := map[*plan.Scan][]indexedExpression{}
	plan.Walk(o.st.Root, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok {
			if found := o.indexedExpressionsOf(scan); found != nil {
				of[scan] = found
			}
		}
	})
	if len(of) == 0 {
		return
	}
	plan.Walk(o.st.Root, func(n plan.Node) {
		var known []indexedExpression
		for _, input := range n.Inputs() {
			eachPreservedScan(*input, func(scan *plan.Scan) { known = append(known, of[scan]...) })
		}
		for _, e := range n.Exprs() {
			switch n.(type) {
			case *plan.Filter, *plan.Join:
				*e = expr.Replace(*e, func(e expr.Expr) expr.Expr { return compareColumnInstead(e, known) })
			case *plan.Project, *plan.Sort:
				if column := columnFor(*e, known, nil); column != nil && column.T.Equals((*e).Type()) {
					*e = column
				}
			}
		}
	})
}

// eachPreservedScan visits the scans whose columns reach the top of n as they were read. Where an outer
// join makes a row of NULLs, a generated column is NULL even if its expression would not be.
func eachPreservedScan(n plan.Node, visit func(*plan.Scan)) {
	switch n := n.(type) {
	case *plan.Scan:
		visit(n)
	case *plan.Filter, *plan.Project:
		eachPreservedScan(*n.Inputs()[0], visit)
	case *plan.Join:
		if n.Kind != plan.FullJoin {
			eachPreservedScan(n.Left, visit)
		}
		if n.Kind == plan.InnerJoin {
			eachPreservedScan(n.Right, visit)
		}
	}
}

func (o *optimizer) indexedExpressionsOf(scan *plan.Scan) (found []indexedExpression) {
	table, ok := scan.Table.(plan.Generator)
	schema := scan.Table.Schema()
	if !ok || len(scan.Columns) != len(schema.Columns) {
		return nil
	}
	asRead := func(c *expr.Column) expr.Expr {
		read := *c
		read.ID = scan.Columns[c.ID-1].ID
		return &read
	}
	for ordinal, c := range schema.Columns {
		if c.Generated == "" || !slices.ContainsFunc(schema.Indexes, func(index *plan.Index) bool { return slices.Contains(index.Parts, ordinal) }) {
			continue
		}
		// What a TIMESTAMP reads as depends on the session's zone, and the stored value does not.
		value := table.Generated(o.env.Ctx, ordinal)
		if value == nil || len(value.Children()) == 0 || !holdsAll(c.Type, value.Type()) || expr.MayOutgrowItsType(value) || !expr.Deterministic(value) ||
			expr.Contains(value, func(e expr.Expr) bool { return types.IsTimestampType(e.Type()) }) {
			continue
		}
		column := &expr.Column{ID: scan.Columns[ordinal].ID, Name: scan.Alias + "." + c.Name, T: c.Type, Null: c.Nullable, Of: value}
		found = append(found, indexedExpression{column, substitute(value, asRead), expr.ExceedsQuery(value, table.RulesOf(ordinal))})
	}
	return found
}

// holdsAll reports whether a column keeps every value of a type as it is. One that is
// too narrow has whatever INSERT IGNORE cut the value down to, a CHAR drops trailing spaces, and a DECIMAL
// rounds away the hidden places of a quotient.
func holdsAll(column, value sql.Type) bool {
	switch {
	case !interchangeable(column, value):
		return false
	case isInteger(column):
		return column.Type() == sqltypes.Int64 || column.Type() == sqltypes.Uint64 || column.Type() == value.Type()
	case types.IsTextOnly(column):
		return column.Type() != sqltypes.Char && column.(sql.StringType).MaxCharacterLength() >= value.(sql.StringType).MaxCharacterLength()
	}
	return expr.SameType(column, value)
}

// columnFor returns the column that can stand for e, or nil. operands has e and what it is compared with, and is nil if e's value is wanted.
func columnFor(e expr.Expr, known []indexedExpression, operands []expr.Expr) *expr.Column {
	tellsApart := func(other expr.Expr) bool { return other != e && !expr.IsBelowLargestSigned(other) }
	for _, candidate := range known {
		if interchangeable(candidate.column.T, e.Type()) && expr.Same(candidate.value, e) &&
			(!candidate.exceeds || operands != nil && !slices.ContainsFunc(operands, tellsApart)) {
			return candidate.column
		}
	}
	return nil
}

// compareColumnInstead returns a comparison with generated columns for its operands, or nil. A bare column promises
// that its index agrees with the comparison, so that must be in the column's own order.
func compareColumnInstead(e expr.Expr, known []indexedExpression) expr.Expr {
	var order expr.Order
	switch e := e.(type) {
	case *expr.Comparison:
		order = e.Order
	case *expr.InList:
		order = e.Order
	case *expr.Between:
		order = e.Order
	case *expr.IsNull:
	default:
		return nil
	}
	operands := slices.Clone(e.Children())
	replaced := false
	for i, operand := range operands {
		if column := columnFor(operand, known, e.Children()); column != nil && (order == nil || order == expr.OrderOf(column.T)) {
			operands[i], replaced = column, true
		}
	}
	if !replaced {
		return nil
	}
	return e.WithChildren(operands)
}
