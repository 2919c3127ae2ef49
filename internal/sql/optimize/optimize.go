// Package optimize rewrites a bound statement into one that gives the same answers for less work.
//
// It is an ordered table of named passes. The first ones rewrite the tree by rule. Then one
// top-down, cost-based search (search.go) carries conditions, a wanted order and a limit
// towards the tables, and picks access paths, a join order and join methods. The last
// ones annotate the tree that the search built. Cost is trips to the store, then rows (cost.go).
//
// Invariants:
//   - Every pass is optional, and the tree runs after any of them. The binder's own tree is
//     the reference against which each is tested.
//   - A Param's Sample guides estimates only. A pass whose result is right for just one value pins it.
//   - A Volatile expression is never copied, dropped, used as a bound or moved to another node's rows.
//   - A range only narrows what is read. Its conditions are still checked, unless it is provably exact.
//   - The search does a bounded amount of work. When that is spent it takes joins as they are written.
package optimize

import (
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// Pass is one optional improvement.
type Pass struct {
	Name string
	// run is nil for a pass that only widens what another one, usually the search, may choose from.
	run func(*optimizer)
}

// These name the passes that others ask about.
const (
	unusedJoins       = "unused-joins"
	pushdown          = "pushdown"
	impliedConditions = "implied-conditions"
	accessPaths       = "access-paths"
	indexUnions       = "index-unions"
	indexOrder        = "index-order"
	joinOrder         = "join-order"
	hashJoins         = "hash-joins"
	leadingSemiJoins  = "leading-semi-joins"
	subqueryProbes    = "subquery-probes"
	streamingGroups   = "streaming-groups"
	minMax            = "min-max"
	looseScans        = "loose-scans"
	skipScans         = "skip-scans"
	realStatistics    = "statistics"
)

// Passes lists the passes in the order in which they run.
var Passes = []Pass{
	{"inline-ctes", (*optimizer).inlineCTEs},
	{"merge-renames", (*optimizer).mergeRenames},
	{"indexed-expressions", (*optimizer).matchIndexedExpressions},
	{"merge-renames", (*optimizer).mergeRenames}, // again, for the expressions that have become columns
	{"normalize", (*optimizer).normalizeConditions},
	{"semi-joins", (*optimizer).unnestSubqueries},
	{"inner-joins", (*optimizer).simplifyOuterJoins},
	{unusedJoins, nil},
	{"prune", (*optimizer).prune},
	{"defer-projections", (*optimizer).deferProjections},

	{pushdown, nil},
	{impliedConditions, nil},
	{accessPaths, nil},
	{indexUnions, nil},
	{indexOrder, nil},
	{joinOrder, nil},
	{hashJoins, nil},
	{leadingSemiJoins, nil},
	{subqueryProbes, nil},
	{streamingGroups, nil},
	{minMax, nil},
	{looseScans, nil},
	{skipScans, nil},
	{realStatistics, nil}, // without it they are made up, so that tests on small tables meet the plans for large ones
	{"search", (*optimizer).searchStatement},

	{"index-ranking", (*optimizer).rankInIndex},
	{"prune", (*optimizer).prune}, // again, for the columns that only an exact range reads
	{"top-n", (*optimizer).boundSorts},
	{"cache-subqueries", (*optimizer).cacheSubqueries},
	{"prefetch", (*optimizer).addPrefetches},
	{"constants", (*optimizer).evaluateConstantsOnce},
}

// optimizer is the state of one statement's optimisation.
type optimizer struct {
	env     *expr.Env
	st      *plan.Statement
	skipped []string

	// rolledUp has the keys of groups WITH ROLLUP. A total makes those NULL, but not their copies.
	rolledUp plan.ColumnSet
	// nullIsFalse has the subqueries that stand where only TRUE counts, as at the top of a WHERE.
	nullIsFalse map[*plan.Subquery]bool
	// aggregatesOnly has the groups whose input's columns are not read above them.
	aggregatesOnly map[*plan.Group]bool
	// copied counts the nodes of the conditions that have been copied into unions.
	copied int

	estimator
	memo
}

// Statement optimises a statement in place, without the passes that skip names. env.Params holds
// the values that estimates are made for.
func Statement(env *expr.Env, st *plan.Statement, skip ...string) error {
	for _, name := range skip {
		if !slices.ContainsFunc(Passes, func(p Pass) bool { return p.Name == name }) {
			return fmt.Errorf("the optimiser has no pass called %q", name)
		}
	}
	o := &optimizer{
		env: scratch(env), st: st, skipped: skip,
		nullIsFalse:    map[*plan.Subquery]bool{},
		aggregatesOnly: map[*plan.Group]bool{},
	}
	st.Estimates = map[plan.Node]float64{}
	plan.Walk(st.Root, func(n plan.Node) {
		if group, ok := n.(*plan.Group); ok && group.Rollup != 0 {
			o.rolledUp = o.rolledUp.Union(idsOf(group.Keys))
		}
	})
	for _, pass := range Passes {
		if err := env.Ctx.Err(); err != nil {
			return err
		}
		if pass.run != nil && o.may(pass.Name) {
			pass.run(o)
		}
	}
	return nil
}

func (o *optimizer) may(pass string) bool { return !slices.Contains(o.skipped, pass) }

// IsPlainWrite reports whether an optimised statement inserts the values that it lists, or changes
// one row that it finds by a unique key, and whether it reads nothing else and returns no rows.
func IsPlainWrite(st *plan.Statement) bool {
	write, ok := st.Root.(*plan.Write)
	if !ok || len(st.Results) > 0 || write.File != nil {
		return false
	}
	scans := 0
	plan.Walk(write, func(n plan.Node) {
		if _, ok := n.(*plan.Scan); ok {
			scans++
		}
	})
	if write.Kind == plan.Update || write.Kind == plan.Delete {
		return scans == 1 && yieldsOneRow(write.Input)
	}
	return scans == 0 && write.Input == nil && write.Kind != plan.Truncate
}

// IsLookup reports whether all that an optimised statement reads is one row, which it finds by a unique key.
func IsLookup(st *plan.Statement) bool {
	scans, single := 0, true
	plan.Walk(st.Root, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok {
			scans, single = scans+1, single && yieldsOneRow(scan)
		}
	})
	return scans == 1 && single
}

// UsesKey reports whether every table that an optimised write changes is read through ranges of an index.
func UsesKey(st *plan.Statement) bool {
	uses := true
	plan.Walk(st.Root, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && scan.RowKey != 0 && !scan.Constrained() {
			uses = false
		}
	})
	return uses
}
