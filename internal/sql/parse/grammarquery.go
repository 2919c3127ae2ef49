package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// startsQuery reports whether a query begins at a token, after any number of parentheses.
func (g *grammar) startsQuery(i int) bool {
	for g.at(i).Is("(") {
		i++
	}
	return g.at(i).Is("select", "with", "table", "values")
}

// opensQuery reports whether a token is a parenthesis that can only be around a query. In ((SELECT 1)) that is the second.
func (g *grammar) opensQuery(open int) bool {
	switch first, second := g.at(open+1), g.at(open+2); {
	case !g.at(open).Is("("):
		return false
	case first.Is("("):
		return first.partner > 0 && g.at(int(first.partner)+1).Is("union", "intersect", "except", "order", "limit", "for", "lock")
	default:
		return first.Is("select", "with", "table") && !second.Is(".") || first.Is("values") && second.Is("row")
	}
}

func (g *grammar) subquery() *sqlparser.Subquery {
	return &sqlparser.Subquery{Select: g.enclosedQuery()}
}

func (g *grammar) enclosedQuery() sqlparser.SelectStatement {
	g.queries++
	if g.queries >= maxQueryDepth {
		sqlerr.Abort(errTooDeep)
	}
	g.expect("(")
	q := g.query()
	g.expect(")")
	g.queries--
	return q
}

// query parses a query that is part of something else, and so has no INTO.
func (g *grammar) query() sqlparser.SelectStatement {
	q := g.queryAfter(g.with())
	g.refuseInto(q)
	return q
}

func (g *grammar) refuseInto(q sqlparser.SelectStatement) {
	if q.GetInto() != nil {
		g.failWith("INTO clause is not allowed")
	}
}

// with parses a WITH clause, if there is one.
func (g *grammar) with() *sqlparser.With {
	if !g.take("with") {
		return nil
	}
	return &sqlparser.With{Recursive: g.take("recursive"), Ctes: separated(g, func() *sqlparser.CommonTableExpr {
		name, columns := g.tableIdent(), g.optionalColumns(g.targetColumn)
		g.expect("as")
		return &sqlparser.CommonTableExpr{AliasedTableExpr: &sqlparser.AliasedTableExpr{Expr: g.derivedRows(), As: name}, Columns: columns}
	})}
}

// queryAfter parses the query that follows a WITH clause, which may be nil.
func (g *grammar) queryAfter(with *sqlparser.With) sqlparser.SelectStatement {
	doubled := g.closing(g.next+1) == g.closing(g.next)-1
	q := g.setOperation(g.intersection, "union", "except")
	if alone, ok := q.(*sqlparser.ParenSelect); ok { // which has no room for the clauses outside it
		if q = alone.Select; g.staysApart(q, with != nil, doubled) {
			q = selectAll(&sqlparser.Subquery{Select: q})
		}
	}
	if with != nil {
		q.SetWith(with)
	}
	if order := g.orderBy(); order != nil {
		q.SetOrderBy(order)
	}
	if limit := g.limit(); limit != nil {
		q.SetLimit(limit)
	}
	into, lock := lastClauses(q)
	g.into(into)
	if *lock == nil || (*lock).Type == "" {
		*lock = g.lock()
	}
	if inner := lastLock(q); inner != lock && (*lock).Type != "" {
		g.require(*inner == nil || (*inner).Type == "")
		*inner, *lock = *lock, &sqlparser.Lock{}
	}
	g.into(into)
	return q
}

// staysApart reports whether a query in parentheses becomes a derived table, rather than take the clauses outside them.
// In doubled parentheses it does so only if those clash with its own.
func (g *grammar) staysApart(q sqlparser.SelectStatement, afterWith, doubled bool) bool {
	own, isBlock := q.(*sqlparser.Select)
	if !isBlock {
		op := q.(*sqlparser.SetOp)
		own = &sqlparser.Select{With: op.With, OrderBy: op.OrderBy, Limit: op.Limit}
	}
	if afterWith && own.With != nil {
		return true
	} else if !g.peek().Is("order", "limit") {
		return false
	}
	rollsUp := slices.ContainsFunc(own.GroupBy, func(key sqlparser.Expr) bool {
		_, is := key.(Rollup)
		return is
	})
	return own.Limit != nil || own.OrderBy != nil && g.sees("order") || !doubled && (own.OrderBy != nil || own.With != nil || rollsUp)
}

// lastLock returns where a locking clause after a query belongs. As in MySQL that is its last block, even in parentheses.
func lastLock(q sqlparser.SelectStatement) **sqlparser.Lock {
	switch q := q.(type) {
	case *sqlparser.ParenSelect:
		return lastLock(q.Select)
	case *sqlparser.Select:
		if inner := impliedQuery(q); inner != nil {
			return lastLock(inner)
		}
	case *sqlparser.SetOp:
		if _, isBlock := q.Right.(*sqlparser.Select); !isBlock {
			return lastLock(q.Right)
		}
	}
	_, lock := lastClauses(q)
	return lock
}

func lastClauses(q sqlparser.SelectStatement) (**sqlparser.Into, **sqlparser.Lock) {
	if op, ok := q.(*sqlparser.SetOp); ok {
		return &op.Into, &op.Lock
	}
	block := q.(*sqlparser.Select)
	return &block.Into, &block.Lock
}

// ImpliedAlias is that of a derived table which a statement's text does not have.
const ImpliedAlias = "varve:query"

// selectAll returns SELECT * FROM (rows).
func selectAll(rows sqlparser.SimpleTableExpr) *sqlparser.Select {
	return &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From:        sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: rows, As: sqlparser.NewTableIdent(ImpliedAlias)}},
	}
}

// impliedQuery returns the query that selectAll has made a block of, or nil.
func impliedQuery(block *sqlparser.Select) sqlparser.SelectStatement {
	if len(block.From) != 1 {
		return nil
	}
	if from, ok := block.From[0].(*sqlparser.AliasedTableExpr); ok && from.As.String() == ImpliedAlias {
		if rows, ok := from.Expr.(*sqlparser.Subquery); ok {
			return rows.Select
		}
	}
	return nil
}

func (g *grammar) intersection() sqlparser.SelectStatement {
	return g.setOperation(g.queryTerm, "intersect")
}

func (g *grammar) setOperation(operand func() sqlparser.SelectStatement, operators ...string) sqlparser.SelectStatement {
	outer := g.descend(0)
	left := operand()
	for g.peek().Is(operators...) {
		g.refuseInto(left)
		g.sink(1)
		op := &sqlparser.SetOp{Left: left, Type: g.takeOne(operators...)}
		if g.take("all") {
			op.Type += " all"
		} else if g.takeDistinct() {
			op.Type += " distinct"
		}
		if op.Right = operand(); op.Right.GetInto() != nil { // it is that of the whole
			into, _ := lastClauses(op.Right)
			op.Into, *into = *into, nil
		}
		left = op
	}
	g.ascend(outer)
	return left
}

func (g *grammar) queryTerm() sqlparser.SelectStatement {
	if g.sees("(") {
		return &sqlparser.ParenSelect{Select: g.enclosedQuery()}
	} else if g.sees("values") {
		return selectAll(g.valuesStatement())
	}
	outer, block := g.descend(1), &sqlparser.Select{}
	if g.expect("select", "table") == "table" {
		star := &sqlparser.StarExpr{}
		g.place(star, g.since(g.next-1))
		block.SelectExprs, block.From = sqlparser.SelectExprs{star}, g.from()
	} else {
		block.QueryOpts, block.SelectExprs = g.selectOptions(), separated(g, g.selectItem)
		g.into(&block.Into)
		if g.take("from") {
			block.From = g.from()
		}
	}
	block.Where, block.GroupBy, block.Having = g.condition(sqlparser.WhereStr), g.groupBy(), g.condition(sqlparser.HavingStr)
	if g.take("window") {
		block.Window = separated(g, g.namedWindow)
	}
	g.ascend(outer)
	return block
}

func (g *grammar) valuesStatement() *sqlparser.ValuesStatement {
	g.expect("values")
	return &sqlparser.ValuesStatement{Rows: separated(g, func() sqlparser.ValTuple {
		g.take("row")
		return enclosed(g, g.expr)
	})}
}

func (g *grammar) selectOptions() (o sqlparser.QueryOpts) {
	for {
		switch g.takeOne("all", "distinct", "distinctrow", "straight_join", "sql_calc_found_rows", "sql_cache", "sql_no_cache",
			"high_priority", "sql_big_result", "sql_small_result", "sql_buffer_result") { // the last four only advise
		case "":
			return o
		case "all":
			o.All = true
		case "distinct", "distinctrow":
			o.Distinct = true
		case "straight_join":
			o.StraightJoinHint = true
		case "sql_calc_found_rows":
			o.SQLCalcFoundRows = true
		case "sql_cache":
			o.SQLCache = true
		case "sql_no_cache":
			o.SQLNoCache = true
		}
		if o.All && o.Distinct || o.SQLCache && o.SQLNoCache {
			g.failWith("The options of SELECT contradict each other")
		}
	}
}

// selectItem keeps the text of an expression, which may name its column.
func (g *grammar) selectItem() sqlparser.SelectExpr {
	first, concats := g.next, len(g.concats)
	if star := g.star(); star != nil {
		g.place(star, g.since(first))
		return star
	}
	item := &sqlparser.AliasedExpr{Expr: g.expr()}
	g.place(&item.As, g.since(first))
	if g.take("as") || g.atText() || g.atIdentifier() && !g.startsClause("returning") {
		item.As = sqlparser.NewColIdent(g.identifierOrText())
	}
	item.InputExpression = g.textSince(first)
	g.place(item, g.since(first))
	if len(g.concats) > concats && item.As.IsEmpty() {
		g.keepName(item.InputExpression)
	}
	return item
}

// star parses *, table.* or database.table.*, if one comes next.
func (g *grammar) star() *sqlparser.StarExpr {
	if g.take("*") {
		return &sqlparser.StarExpr{}
	} else if !g.ahead(1).Is(".") || !g.ahead(2).Is("*") && !(g.ahead(3).Is(".") && g.ahead(4).Is("*")) {
		return nil
	}
	star := &sqlparser.StarExpr{TableName: g.tableName()}
	g.expect(". *")
	return star
}

// condition parses WHERE or HAVING, if it comes next.
func (g *grammar) condition(word string) *sqlparser.Where {
	if !g.take(word) {
		return nil
	}
	return &sqlparser.Where{Type: word, Expr: g.expr()}
}

func (g *grammar) groupBy() sqlparser.GroupBy {
	if !g.take("group") {
		return nil
	}
	g.expect("by")
	keys := separated(g, g.expr)
	if g.take("with rollup") {
		keys = append(keys, Rollup{&sqlparser.NullVal{}})
	}
	return keys
}

func (g *grammar) orderBy() sqlparser.OrderBy {
	if !g.take("order") {
		return nil
	}
	g.expect("by")
	return separated(g, func() *sqlparser.Order {
		key := &sqlparser.Order{Expr: g.expr(), Direction: sqlparser.AscScr}
		if g.takeOne("asc", "desc") == "desc" {
			key.Direction = sqlparser.DescScr
		}
		return key
	})
}

func (g *grammar) limit() *sqlparser.Limit {
	if !g.take("limit") {
		return nil
	}
	limit := &sqlparser.Limit{Rowcount: g.rowCount()}
	if g.take(",") {
		limit.Offset = limit.Rowcount
		limit.Rowcount = g.rowCount()
	} else if g.take("offset") {
		limit.Offset = g.rowCount()
	}
	return limit
}

func (g *grammar) rowCount() sqlparser.Expr {
	if g.sees("?") {
		return g.literal()
	} else if g.peek().Kind == Number {
		return g.wholeNumber()
	}
	return g.columnName()
}

// into parses an INTO clause, if one comes next and the query has had none.
func (g *grammar) into(into **sqlparser.Into) {
	switch {
	case *into != nil || !g.take("into"):
	case g.take("outfile"):
		*into = &sqlparser.Into{Outfile: g.quoted(), Charset: g.optionalCharset(), Fields: g.fieldFormat(), Lines: g.lineFormat()}
	case g.ahead(1).Kind == String && g.take("dumpfile"):
		*into = &sqlparser.Into{Dumpfile: g.quoted()}
	default:
		*into = &sqlparser.Into{Variables: separated(g, g.columnIdent)}
	}
}

var lockModes = []phrase[string]{{"update", sqlparser.ForUpdateStr}, {"share", ForShare}}

// lock parses a locking clause. If there is none, its Type is empty.
func (g *grammar) lock() *sqlparser.Lock {
	if !g.peek().Is("for", "lock") {
		return &sqlparser.Lock{}
	}
	g.statement.Kind = Write
	if g.expect("for", "lock in share mode") != "for" {
		return &sqlparser.Lock{Type: sqlparser.ShareModeStr}
	}
	lock := &sqlparser.Lock{Type: expectPhrase(g, lockModes)}
	if g.take("of") {
		lock.Tables = separated(g, g.tableName)
		names := make([]string, len(lock.Tables))
		for i, table := range lock.Tables {
			names[i] = table.String()
		}
		lock.Type += " of " + strings.Join(names, ", ")
	}
	if wait := g.takeOne("nowait", "skip locked"); wait != "" {
		lock.Type += " " + wait
	}
	return lock
}
