package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// In a JOIN b JOIN c ON x, the first join's right side is b. With a further ON y, it is b JOIN c ON x. That is not known
// until the end. So joins and conditions are first read as a flat list, then paired like brackets, and then made a tree.

// joinStep is a join or a comma, with the table that follows it, or else a condition.
type joinStep struct {
	kind      string
	table     sqlparser.TableExpr
	condition sqlparser.JoinCondition
	at        Extent

	span  int // of a join: how many steps later its condition comes, or zero if it has none
	spare int // of a condition: how many, from this one on, are left for the joins before it
}

var (
	joinKinds = []phrase[string]{
		{",", ","}, {"join", sqlparser.JoinStr}, {"inner", sqlparser.JoinStr}, {"cross", sqlparser.JoinStr}, {"straight_join", sqlparser.StraightJoinStr},
		{"left", sqlparser.LeftJoinStr}, {"right", sqlparser.RightJoinStr}, {"full", sqlparser.FullOuterJoinStr},
		{"natural left", sqlparser.NaturalLeftJoinStr}, {"natural right", sqlparser.NaturalRightJoinStr}, {"natural full", sqlparser.NaturalFullJoinStr},
		{"natural inner", sqlparser.NaturalJoinStr}, {"natural", sqlparser.NaturalJoinStr},
	}
	innerJoins = []string{sqlparser.JoinStr, sqlparser.StraightJoinStr}
	outerJoins = []string{sqlparser.LeftJoinStr, sqlparser.RightJoinStr, sqlparser.FullOuterJoinStr}
)

func (s *joinStep) needsCondition() bool { return slices.Contains(outerJoins, s.kind) }

func (s *joinStep) takesCondition() bool {
	return s.needsCondition() || slices.Contains(innerJoins, s.kind)
}

// tables parses a list of tables, each with all that is joined to it.
func (g *grammar) tables() sqlparser.TableExprs {
	outer := g.descend(1)
	first, steps := g.table(), g.joinSteps()
	g.ascend(outer)
	g.require(pairConditions(steps))
	return g.joinTrees(first, steps)
}

func (g *grammar) joinSteps() (steps []joinStep) {
	for open := 0; ; {
		first := g.next
		step := joinStep{kind: g.joinKind()}
		switch {
		case step.kind != "":
			g.sink(1) // a list too becomes a chain of joins
			step.table = g.table()
		case open > 0 && !g.sees("on duplicate key") && g.take("on"):
			step.condition.On, open = g.expr(), open-1
		case open > 0 && g.take("using"):
			step.condition.Using, open = enclosed(g, g.columnIdent), open-1
		default:
			return steps
		}
		if step.takesCondition() {
			open++
		}
		step.at = g.since(first)
		steps = append(steps, step)
	}
}

// joinKind parses the words of a join, or returns "".
func (g *grammar) joinKind() string {
	kind, ok := takePhrase(g, joinKinds)
	if last := g.ahead(-1); ok && !last.Is(",", "join", "straight_join") {
		if last.Is("left", "right", "full") {
			g.take("outer")
		}
		g.expect("join")
	}
	return kind
}

// pairConditions gives each condition to the nearest join before it that has none. But it passes over an inner join,
// unless it comes straight after it, if an outer join would otherwise go without. It reports whether all are paired that must be.
func pairConditions(steps []joinStep) bool {
	countSpare(steps)
	var open, outer []int // the joins that have no condition yet, and those of them that need one
	for i := range steps {
		if steps[i].needsCondition() {
			outer = append(outer, len(open))
		}
		if steps[i].takesCondition() {
			open = append(open, i)
		}
		if steps[i].kind == "" && len(open) == 0 || steps[i].kind == "," && len(outer) > 0 {
			return false
		} else if steps[i].kind != "" {
			continue
		}
		chosen := len(open) - 1
		isOwn := open[chosen] == i-1 && (steps[i-1].kind != sqlparser.StraightJoinStr || steps[i].condition.On != nil)
		if last := len(outer) - 1; last >= 0 && (outer[last] == chosen || !isOwn && steps[i].spare <= len(outer)) {
			chosen, outer = outer[last], outer[:last]
		}
		steps[open[chosen]].span, open = i-open[chosen], open[:chosen]
	}
	return len(outer) == 0
}

func countSpare(steps []joinStep) {
	spare := 0
	for i := len(steps) - 1; i >= 0; i-- {
		if steps[i].kind == "" {
			spare++
			steps[i].spare = spare
		} else if steps[i].takesCondition() {
			spare = max(0, spare-1)
		}
	}
}

func (g *grammar) joinTrees(first sqlparser.TableExpr, steps []joinStep) sqlparser.TableExprs {
	trees := sqlparser.TableExprs{first}
	for ; len(steps) > 0; steps = steps[steps[0].span+1:] {
		step, left := steps[0], &trees[len(trees)-1]
		if step.kind == "," {
			trees = append(trees, step.table)
			continue
		}
		join := &sqlparser.JoinTableExpr{LeftExpr: *left, Join: step.kind, RightExpr: step.table, Condition: steps[step.span].condition}
		if step.span > 1 && step.needsCondition() {
			join.RightExpr = g.joinTrees(step.table, steps[1:step.span])[0]
		} else if step.span > 1 { // even a JOIN b, c ON x, which MySQL refuses
			join.RightExpr = &sqlparser.ParenTableExpr{Exprs: g.joinTrees(step.table, steps[1:step.span])}
		}
		if step.kind == sqlparser.StraightJoinStr && (step.span > 1 || join.Condition.Using != nil) {
			join.Join = sqlparser.JoinStr // no answer depends on the order of the tables
		}
		if strings.HasPrefix(step.kind, "natural") {
			g.place(join, Extent{step.at.Start, step.at.Start + len("natural")})
			g.place(&join.Condition, Extent{step.at.End, step.at.End})
		} else if step.span > 0 {
			g.place(&join.Condition, steps[step.span].at)
		}
		*left = join
	}
	return trees
}
