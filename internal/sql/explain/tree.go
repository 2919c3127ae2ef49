// Package explain describes plans, in MySQL's two forms: a table with a row for each table that is
// read, which tools parse, and a tree of operators, which says what really runs.
//
// It only reads plans, so it is safe on those that sessions share.
package explain

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// Tree returns the text of EXPLAIN FORMAT=TREE. With the measurements of a run it is that of EXPLAIN ANALYZE.
func Tree(st *plan.Statement, measured map[plan.Node]*plan.Measurement) string {
	t := &tree{estimates: st.Estimates, measured: measured}
	t.node(st.Root, 0)
	return t.String()
}

type tree struct {
	strings.Builder
	estimates map[plan.Node]float64
	measured  map[plan.Node]*plan.Measurement
}

// maxIndent keeps the text of a very deep plan from growing as the square of its depth.
const maxIndent = 100

func (t *tree) line(depth int, text string) {
	fmt.Fprintf(t, "%s-> %s\n", strings.Repeat("    ", min(depth, maxIndent)), text)
}

func (t *tree) node(n plan.Node, depth int) {
	t.line(depth, describe(n)+t.figures(n))
	if with, ok := n.(*plan.With); ok {
		t.node(with.Input, depth+1)
		for _, cte := range with.CTEs {
			t.line(depth+1, either(len(cte.Steps) > 0, "Materialize recursive CTE ", "Materialize CTE ")+cte.Name)
			for _, branch := range cte.Branches() {
				t.node(branch.Input, depth+2)
			}
		}
	} else {
		for _, input := range n.Inputs() {
			t.node(*input, depth+1)
		}
	}
	for _, s := range subqueriesOf(n) {
		t.line(depth+1, either(s.Cached, "Subquery (run once)", "Subquery (dependent)"))
		t.node(s.Plan, depth+2)
	}
}

// figures gives times and rows for one run, as MySQL does, but the trips of all runs together.
func (t *tree) figures(n plan.Node) (text string) {
	if rows, ok := t.estimates[n]; ok {
		text = fmt.Sprintf("  (rows=%.0f)", wholeRows(rows))
	}
	if t.measured == nil {
		return text
	}
	m := t.measured[n]
	if m == nil || m.Runs == 0 {
		return text + " (never executed)"
	}
	each := func(d time.Duration) float64 { return d.Seconds() * 1000 / float64(m.Runs) }
	rows := math.Round(float64(m.Rows)/float64(m.Runs)*100) / 100
	return text + fmt.Sprintf(" (actual time=%.3f..%.3f rows=%.15g loops=%d trips=%d)", each(m.First), each(m.Total), rows, m.Runs, m.Trips)
}

func wholeRows(estimate float64) float64 { return min(max(math.Round(estimate), 1), 1e18) }

func subqueriesOf(n plan.Node) (all []*plan.Subquery) {
	for _, e := range n.Exprs() {
		plan.EachSubquery(*e, func(s *plan.Subquery) { all = append(all, s) })
	}
	return all
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

var (
	joinNames = [...]string{plan.InnerJoin: "inner join", plan.LeftJoin: "left join", plan.FullJoin: "full join", plan.SemiJoin: "semijoin", plan.AntiJoin: "antijoin"}
	setNames  = [...]string{plan.UnionAll: "Append", plan.Intersect: "Intersect", plan.IntersectAll: "Intersect all", plan.Except: "Except", plan.ExceptAll: "Except all"}
)

func describe(n plan.Node) string {
	switch n := n.(type) {
	case *plan.Scan:
		return describeScan(n)
	case *plan.Values:
		return "Rows fetched before execution"
	case *plan.Filter:
		return "Filter: " + list(n.Conditions, " and ", spell)
	case *plan.Project:
		return "Compute: " + list(n.Computed, ", ", func(a plan.Assignment) string { return spell(a.Value) })
	case *plan.Join:
		return describeJoin(n)
	case *plan.Group:
		return describeGroup(n)
	case *plan.Distinct:
		return "Remove duplicates: " + list(n.Keys, ", ", (*expr.Column).String)
	case *plan.Sort:
		return "Sort: " + list(n.Keys, ", ", spellKey) + either(n.Top != nil, ", keeping only the first rows", "")
	case *plan.Limit:
		if n.Offset != nil {
			return fmt.Sprintf("Limit/Offset: %s/%s row(s)", spell(n.Count), spell(n.Offset))
		}
		return fmt.Sprintf("Limit: %s row(s)", spell(n.Count))
	case *plan.Window:
		return "Window aggregate: " + list(n.Calls, ", ", func(call plan.WindowCall) string { return call.Name + "()" })
	case *plan.SetOp:
		return setNames[n.Kind]
	case *plan.With:
		return "With"
	case *plan.CTEScan:
		return either(n.LastRound, "Scan new records on ", "Scan of CTE on ") + n.Alias
	case *plan.Materialize:
		return "Materialize"
	case *plan.Prefetch:
		return "Batch keys for " + list(n.Scans, ", ", func(s *plan.Scan) string { return s.Alias })
	case *plan.JSONTable:
		return "JSON_TABLE " + n.Alias
	case *plan.Write:
		return n.Kind.String() + " " + list(n.Targets, ", ", func(t *plan.Target) string { return t.Alias })
	}
	return fmt.Sprintf("%T", n)
}

func describeJoin(n *plan.Join) string {
	text := "Nested loop " + joinNames[n.Kind]
	if n.Keys != nil {
		text = "Hash " + joinNames[n.Kind] + " (" + list(n.Keys, ", ", func(key plan.JoinKey) string {
			return spell(key.Left) + either(key.MatchesNull, " <=> ", " = ") + spell(key.Right)
		}) + ")"
	}
	if len(n.On) > 0 {
		text += ", if " + list(n.On, " and ", spell)
	}
	return text
}

func describeGroup(n *plan.Group) string {
	text := "Aggregate"
	if len(n.Keys) > 0 {
		text = either(n.Streaming, "Group in order by ", "Group by hashing ") + list(n.Keys, ", ", (*expr.Column).String)
	}
	text += either(n.Rollup != 0, " with rollup", "") + either(len(n.Aggregates) > 0, ": ", "")
	return text + list(n.Aggregates, ", ", func(call plan.AggregateCall) string {
		return call.Name + "(" + either(call.Distinct, "distinct ", "") + either(len(call.Args) == 0, "*", list(call.Args, ", ", spell)) + ")"
	})
}

func describeScan(n *plan.Scan) string {
	if len(n.Paths) == 0 {
		return "Table scan on " + n.Alias
	}
	text := map[string]string{
		"const": "single-row index lookup", "eq_ref": "single-row index lookup", "ref": "index lookup",
		"range": "index range scan", "index": "index scan", "index_merge": "union of index ranges", "fulltext": "full-text index search",
	}[accessType(n)]
	if isCovered(n) {
		text = strings.Replace(text, "index", "covering index", 1)
	}
	return strings.ToUpper(text[:1]) + text[1:] + " on " + n.Alias + " using " + list(n.Paths, " and ", func(path plan.Path) string {
		text := path.Index.Name
		if n.Constrained() {
			text += " " + list(path.Ranges, " or ", func(r plan.Range) string { return spellRange(n.Table.Schema(), path.Index, r) })
		}
		return text + either(path.Descending, " (reverse)", "") + either(path.Loose > 0, " (leaping from group to group)", "")
	})
}

func spellRange(schema *plan.Schema, index *plan.Index, r plan.Range) string {
	var terms []string
	name := func(part int) string { return schema.Columns[index.Parts[r.Skip+part]].Name }
	for part := range r.Skip {
		terms = append(terms, "each "+schema.Columns[index.Parts[part]].Name)
	}
	for i, points := range r.Equal {
		values := list(points, ", ", func(p plan.Point) string { return spell(p.Value) })
		if len(points) > 1 {
			terms = append(terms, name(i)+" in ("+values+")")
		} else {
			terms = append(terms, name(i)+either(points[0].MatchesNull, " <=> ", " = ")+values)
		}
	}
	for _, b := range r.Low {
		terms = append(terms, name(len(r.Equal))+either(b.Inclusive, " >= ", " > ")+spell(b.Value))
	}
	for _, b := range r.High {
		terms = append(terms, name(len(r.Equal))+either(b.Inclusive, " <= ", " < ")+spell(b.Value))
	}
	if r.NotNull {
		terms = append(terms, name(len(r.Equal))+" is not null")
	}
	return "(" + strings.Join(terms, ", ") + ")"
}

// maxListed is how many elements of a list are spelled out.
const maxListed = 10

func list[T any](all []T, separator string, text func(T) string) string {
	var texts []string
	for _, x := range all[:min(len(all), maxListed)] {
		texts = append(texts, text(x))
	}
	if len(all) > maxListed {
		texts = append(texts, fmt.Sprintf("%d more", len(all)-maxListed))
	}
	return strings.Join(texts, separator)
}

// spell prints an expression with the values that the plan was made for in place of its parameters.
func spell(e expr.Expr) string {
	return expr.Replace(e, func(e expr.Expr) expr.Expr {
		if p, ok := e.(*expr.Param); ok {
			return &expr.Literal{Value: p.Sample, T: p.T}
		}
		return nil
	}).String()
}

func spellKey(key plan.SortKey) string { return spell(key.Value) + either(key.Descending, " DESC", "") }
