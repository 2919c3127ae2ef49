package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// operand is one side of a comparison: a value, or a row of operands.
type operand struct {
	value  expr.Expr
	fields []operand
	// open, in place of both, binds a value that takes its type from what it is compared with. It is given nil if that has none.
	open func(beside sql.Type) expr.Expr
}

// beside returns the operand with its value bound. The other may be nil.
func (o operand) beside(other expr.Expr) operand {
	if o.open == nil {
		return o
	} else if other == nil {
		return operand{value: o.open(nil)}
	}
	return operand{value: o.open(other.Type())}
}

func operandColumns(n int) error {
	return errOperandColumns.New("Operand should contain %d column(s)", n)
}

var comparisons = map[string]expr.Op{
	sqlparser.EqualStr: expr.Equal, sqlparser.NotEqualStr: expr.NotEqual, sqlparser.NullSafeEqualStr: expr.NullSafeEqual,
	sqlparser.LessThanStr: expr.Less, sqlparser.LessEqualStr: expr.LessOrEqual,
	sqlparser.GreaterThanStr: expr.Greater, sqlparser.GreaterEqualStr: expr.GreaterOrEqual,
}

// rowComparison binds a comparison or an IN that has a row or a subquery on either side.
// For any other it returns nil.
func (b *binder) rowComparison(s *scope, ast *sqlparser.ComparisonExpr) expr.Expr {
	op, compares := comparisons[ast.Operator]
	in := ast.Operator == sqlparser.InStr || ast.Operator == sqlparser.NotInStr
	if !in && !compares || !mayBeRow(ast.Left) && !mayBeRow(ast.Right) || in && !mayBeRow(ast.Left) && listedSubquery(ast.Right) == nil {
		return nil
	}
	// The other operand may end up inside the subquery, where every later step looks at it once for each level.
	if _, quantified := ast.Right.(parse.Quantified); quantified || listedSubquery(unwrap(ast.Right)) != nil || listedSubquery(unwrap(ast.Left)) != nil {
		b.tests++
		defer func() { b.tests-- }()
		if b.tests > maxNesting {
			fail(errTooNested.New("Too high level of nesting for select"))
		}
	}
	var rows []*plan.Subquery // those that are rows, inside which the comparison must be made
	var result expr.Expr
	left := b.operand(s, ast.Left, &rows)
	switch right, quantified := ast.Right.(parse.Quantified); {
	case in && listedSubquery(ast.Right) != nil:
		result = b.quantify(s, expr.Equal, b.settled(left, &rows), listedSubquery(ast.Right), false)
	case in:
		result = b.inList(s, left, ast.Right.(sqlparser.ValTuple), &rows)
	case quantified:
		result = b.quantify(s, op, b.settled(left, &rows), right.Subquery, right.All)
	default:
		if left.value != nil {
			b.contexts.expect(ast.Right, left.value.Type(), expr.InComparison)
		}
		result = b.compare(op, left, b.operand(s, ast.Right, &rows))
	}
	for _, row := range rows {
		row.Value, result = result, row
	}
	if ast.Operator == sqlparser.NotInStr {
		return expr.Negate(must(expr.Condition(result)))
	}
	return result
}

func mayBeRow(ast sqlparser.Expr) bool {
	switch unwrap(ast).(type) {
	case sqlparser.ValTuple, *sqlparser.Subquery, parse.Quantified:
		return true
	}
	return false
}

// listedSubquery returns the subquery after IN, however many parentheses are around it, or nil.
func listedSubquery(ast sqlparser.Expr) *sqlparser.Subquery {
	if list, ok := ast.(sqlparser.ValTuple); ok && len(list) == 1 {
		ast = unwrap(list[0])
	}
	subquery, _ := ast.(*sqlparser.Subquery)
	return subquery
}

func (b *binder) operand(s *scope, ast sqlparser.Expr, rows *[]*plan.Subquery) (o operand) {
	switch ast := unwrap(ast).(type) {
	case sqlparser.ValTuple:
		b.enter()
		for _, field := range ast {
			o.fields = append(o.fields, b.operand(s, field, rows))
		}
		b.depth--
		return o
	case *sqlparser.Subquery:
		rel := b.subquery(s, ast)
		if row, ok := givenRow(rel); ok {
			return row
		} else if len(rel.columns) == 1 {
			return operand{value: scalarOf(rel)}
		}
		for _, c := range rel.columns {
			c.Column = nullable(c.Column)
		}
		*rows = append(*rows, &plan.Subquery{Kind: plan.Scalar, Plan: rel.node})
		return rowOf(rel)
	}
	if b.contexts.paramOf(ast) != nil {
		return operand{open: func(beside sql.Type) expr.Expr { return b.translator(s).operandAs(ast, beside, expr.InComparison) }}
	}
	return operand{value: b.scalar(s, ast)}
}

// settled has each volatile value of an operand computed once, and not again for each row that it is compared with.
func (b *binder) settled(o operand, rows *[]*plan.Subquery) operand {
	var computed []plan.Assignment
	var settle func(*operand)
	settle = func(o *operand) {
		*o = o.beside(nil) // as in MySQL, the subquery gives no placeholder its type
		if o.value != nil && expr.Volatile(o.value) {
			o.value = b.define(&computed, "it", o.value)
		}
		for i := range o.fields {
			settle(&o.fields[i])
		}
	}
	settle(&o)
	if computed != nil {
		*rows = append(*rows, &plan.Subquery{Kind: plan.Scalar, Plan: project(&plan.Values{Rows: [][]expr.Expr{nil}}, computed)})
	}
	return o
}

func rowOf(rel relation) (o operand) {
	if len(rel.columns) == 1 {
		return operand{value: rel.columns[0].Column}
	}
	for _, c := range rel.columns {
		o.fields = append(o.fields, operand{value: expr.AsComputed(c.Column)})
	}
	return o
}

// givenRow returns the values of a subquery such as (SELECT 99), which stands for its constants. That matters
// beyond speed, as a constant is converted for the column beside it: a YEAR takes 99 for 1999.
func givenRow(rel relation) (row operand, ok bool) {
	selected, ok := rel.node.(*plan.Project)
	if !ok || rel.from == nil || len(rel.from.block.ast.From) > 0 || len(selected.Computed) != len(rel.columns) {
		return operand{}, false
	} else if _, ok := selected.Input.(*plan.Values); !ok {
		return operand{}, false
	}
	for _, assignment := range selected.Computed {
		if !expr.IsGiven(assignment.Value) {
			return operand{}, false
		}
		row.fields = append(row.fields, operand{value: assignment.Value})
	}
	if len(row.fields) == 1 {
		return row.fields[0], true
	}
	return row, true
}

// quantify binds left op ANY (subquery), or ALL, which holds unless some row fails it.
func (b *binder) quantify(s *scope, op expr.Op, left operand, ast *sqlparser.Subquery, all bool) expr.Expr {
	rel := b.subquery(s, ast) // its quotients keep their hidden places, as those on the left do
	if row, ok := givenRow(rel); ok {
		return b.compare(op, left, row)
	}
	for _, c := range rel.columns { // MySQL compares with their expressions
		c.Column = new(*c.Column)
		c.Merged = !c.Materialized
	}
	if !all {
		return anyRow(rel, b.compare(op, left, rowOf(rel)))
	}
	var fails expr.Expr
	if op == expr.NotEqual { // so that it is NOT IN, which the optimiser knows
		fails = b.compare(expr.Equal, left, rowOf(rel))
	} else {
		fails = expr.Negate(b.compare(op, left, rowOf(rel)))
	}
	return expr.Negate(anyRow(rel, fails))
}

// anyRow returns whether a test holds of some row. As in MySQL, a test that reads text in another collation sees the duplicates
// too, since it may tell them apart. The column is then not bare: see expr.Comparison.
func anyRow(rel relation, test expr.Expr) expr.Expr {
	isOwnText := func(e expr.Expr) bool {
		c, ok := e.(*expr.Column)
		return ok && types.IsTextOnly(c.T) && slices.ContainsFunc(rel.columns, func(own *column) bool { return own.ID == c.ID })
	}
	convertsText := func(e expr.Expr) bool {
		_, compares := e.(*expr.Comparison)
		return !compares && slices.ContainsFunc(e.Children(), isOwnText)
	}
	if len(rel.merges) > 0 && expr.Contains(test, convertsText) {
		keepDuplicates(&rel.node, rel.merges)
	}
	return &plan.Subquery{Kind: plan.Any, Plan: rel.node, Value: test}
}

func keepDuplicates(slot *plan.Node, merges []plan.Node) {
	for slices.Contains(merges, *slot) {
		*slot = *(*slot).Inputs()[0]
	}
	for _, input := range (*slot).Inputs() {
		keepDuplicates(input, merges)
	}
}

func (b *binder) inList(s *scope, left operand, list sqlparser.ValTuple, rows *[]*plan.Subquery) expr.Expr {
	each := make([]expr.Expr, len(list))
	for i, ast := range list {
		if left.value != nil {
			each[i] = b.translator(s).operandAs(ast, left.value.Type(), expr.InComparison)
		} else {
			right := b.operand(s, ast, rows)
			if len(list) > 1 {
				right = b.listedBeside(left, right)
			}
			each[i] = b.compare(expr.Equal, left, right)
			if i == 1 {
				b.again(left)
			}
		}
	}
	if left.value != nil {
		return must(b.build.In(left.value, each))
	}
	return expr.AnyOf(each...)
}

// listedBeside returns one of a list of several rows as it is compared with the row before IN.
func (b *binder) listedBeside(left, right operand) operand {
	if len(left.fields) != len(right.fields) {
		return right
	}
	for i := range right.fields {
		right.fields[i] = b.listedBeside(left.fields[i], right.fields[i])
	}
	if left.value != nil {
		return operand{value: b.build.ListedInRow(right.beside(left.value).value, left.value.Type())}
	}
	return right
}

// compare writes a comparison of rows out as comparisons of their fields.
func (b *binder) compare(op expr.Op, left, right operand) expr.Expr {
	if len(left.fields) != len(right.fields) {
		fail(operandColumns(max(len(left.fields), 1)))
	}
	if left.fields == nil {
		return must(b.build.Compare(op, left.beside(right.value).value, right.beside(left.value).value))
	}
	switch op {
	case expr.Equal, expr.NullSafeEqual, expr.NotEqual:
		each := make([]expr.Expr, len(left.fields))
		for i := range each {
			each[i] = b.compare(op, left.fields[i], right.fields[i])
		}
		if op == expr.NotEqual {
			return expr.AnyOf(each...)
		}
		return expr.AllOf(each...)
	}
	// (a, b) < (x, y) is a < x OR a = x AND b < y.
	strict := expr.Less
	if op == expr.Greater || op == expr.GreaterOrEqual {
		strict = expr.Greater
	}
	pairs := flatten(left, right, nil)
	if len(pairs) > maxOrderedFields {
		refuse("Rows of more than %d values can be compared only for equality", maxOrderedFields)
	}
	result := b.compare(op, pairs[len(pairs)-1][0], pairs[len(pairs)-1][1])
	for i := len(pairs) - 2; i >= 0; i-- {
		l, r := pairs[i][0], pairs[i][1]
		tied := b.compare(expr.Equal, b.again(l), b.again(r))
		result = expr.AnyOf(b.compare(strict, l, r), expr.AllOf(tied, result))
	}
	return result
}

const (
	maxOrderedFields = 1000
	maxRepeated      = 1 << 18 // nodes that stand twice in the plan, which nesting doubles
)

func flatten(left, right operand, pairs [][2]operand) [][2]operand {
	if len(left.fields) != len(right.fields) {
		fail(operandColumns(max(len(left.fields), 1)))
	}
	if left.fields == nil {
		return append(pairs, [2]operand{left, right})
	}
	for i := range left.fields {
		pairs = flatten(left.fields[i], right.fields[i], pairs)
	}
	return pairs
}

// again returns a field of a row for a second use. The optimiser rewrites a subquery in
// place, so one may stand only once in a plan.
func (b *binder) again(o operand) operand {
	if o.value != nil && (expr.Contains(o.value, isSubquery) || expr.Volatile(o.value)) {
		refuse("A subquery, or a function such as RAND(), is not supported in a row that is compared for order or with a list; compare the values one by one")
	}
	if o.value != nil {
		expr.Walk(o.value, func(expr.Expr) bool {
			b.repeated++
			if b.repeated > maxRepeated {
				fail(sqlerr.TooDeep.New("The statement is too complex: its comparisons of rows are nested too deeply"))
			}
			return true
		})
	}
	for _, field := range o.fields {
		b.again(field)
	}
	return o
}
