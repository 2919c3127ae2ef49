package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// over parses the window of a call, if it has one.
func (g *grammar) over() *sqlparser.Over {
	if !g.take("over") {
		return nil
	} else if g.sees("(") {
		return (*sqlparser.Over)(g.window())
	}
	return &sqlparser.Over{NameRef: g.columnIdent()}
}

func (g *grammar) namedWindow() *sqlparser.WindowDef {
	name := g.columnIdent()
	g.expect("as")
	w := g.window()
	w.Name = name
	return w
}

func (g *grammar) window() *sqlparser.WindowDef {
	g.expect("(")
	w := &sqlparser.WindowDef{}
	if g.atIdentifier() {
		w.NameRef = g.columnIdent()
	}
	if g.take("partition") {
		g.expect("by")
		w.PartitionBy = separated(g, g.expr)
	}
	w.OrderBy = g.orderBy()
	if g.take("rows") {
		w.Frame = &sqlparser.Frame{Unit: sqlparser.RowsUnit, Extent: g.frameExtent()}
	} else if g.take("range") {
		w.Frame = &sqlparser.Frame{Unit: sqlparser.RangeUnit, Extent: g.frameExtent()}
	}
	g.expect(")")
	return w
}

func (g *grammar) frameExtent() *sqlparser.FrameExtent {
	between := g.take("between")
	extent, end := &sqlparser.FrameExtent{Start: g.frameBound()}, sqlparser.CurrentRow
	if between {
		g.expect("and", "&&")
		extent.End = g.frameBound()
		end = extent.End.Type
	}
	switch start := extent.Start.Type; {
	case start == sqlparser.UnboundedFollowing:
		g.failWith("A frame cannot start at UNBOUNDED FOLLOWING")
	case end == sqlparser.UnboundedPreceding:
		g.failWith("A frame cannot end at UNBOUNDED PRECEDING")
	case start == sqlparser.CurrentRow && end == sqlparser.ExprPreceding,
		start == sqlparser.ExprFollowing && (end == sqlparser.ExprPreceding || end == sqlparser.CurrentRow):
		g.failWith("A frame cannot end before it starts")
	}
	return extent
}

var (
	fixedBounds = []phrase[sqlparser.BoundType]{
		{"unbounded preceding", sqlparser.UnboundedPreceding}, {"unbounded following", sqlparser.UnboundedFollowing}, {"current row", sqlparser.CurrentRow},
	}
	measuredBounds = []phrase[sqlparser.BoundType]{{"preceding", sqlparser.ExprPreceding}, {"following", sqlparser.ExprFollowing}}
)

func (g *grammar) frameBound() *sqlparser.FrameBound {
	if fixed, ok := takePhrase(g, fixedBounds); ok {
		return &sqlparser.FrameBound{Type: fixed}
	}
	var distance sqlparser.Expr
	if g.take("interval") {
		distance = &sqlparser.IntervalExpr{Expr: g.nullOrLiteral(), Unit: g.spelling(simpleUnits...)}
	} else {
		g.require(g.peek().Kind == Number || g.sees("?"))
		distance = g.literal()
	}
	return &sqlparser.FrameBound{Expr: distance, Type: expectPhrase(g, measuredBounds)}
}
