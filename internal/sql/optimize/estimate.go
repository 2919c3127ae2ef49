package optimize

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// estimator guesses numbers of rows, and remembers the facts that its guesses rest on.
type estimator struct {
	tables  map[plan.Table]*tableFacts
	origins map[expr.ColumnID]origin

	facts []fact
	// contested says that other facts could have led to another plan.
	contested bool
	random    *rand.Rand // for made-up statistics
}

// origin is the column of a table that a column of the statement is read from.
type origin struct {
	table   *tableFacts
	ordinal int
}

func (o origin) isIndexed() bool {
	return o.table != nil && slices.ContainsFunc(o.table.table.Schema().Indexes, func(index *plan.Index) bool { return slices.Contains(index.Parts, o.ordinal) })
}

// fact is a number that the plan was chosen for, and the way to measure it again.
type fact struct {
	was     float64
	measure remeasure
}

// remeasure never waits for the store. It is kept with the plan, so it must not hold on to the optimizer.
type remeasure func(*expr.Env) (now float64, known bool)

// tableFacts asks a table's statistics each question once, and only when the answer is needed.
type tableFacts struct {
	o       *optimizer
	table   plan.Table
	answers map[question]float64
}

type question struct {
	about       string
	index       *plan.Index
	count       int
	first, last expr.Expr
}

func (o *optimizer) noteTables() {
	o.tables, o.origins = map[plan.Table]*tableFacts{}, map[expr.ColumnID]origin{}
	plan.Walk(o.st.Root, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok {
			for _, c := range scan.Columns {
				o.origins[c.ID] = origin{o.factsOf(scan.Table), c.Ordinal}
			}
		}
	})
}

func (o *optimizer) factsOf(table plan.Table) *tableFacts {
	if o.tables[table] == nil {
		o.tables[table] = &tableFacts{o: o, table: table, answers: map[question]float64{}}
	}
	return o.tables[table]
}

// invent returns a number of rows from 1 to 10 million. The same statement gets the same ones each time.
func (o *optimizer) invent(*expr.Env) float64 {
	if o.random == nil {
		o.random = rand.New(rand.NewPCG(uint64(len(o.origins)), uint64(o.st.NewColumn())))
	}
	return math.Pow(10, 7*o.random.Float64())
}

// ask returns at least 1. With a way to measure again, the answer is a fact whose change outdates the plan.
func (t *tableFacts) ask(q question, measure func(*expr.Env) float64, again remeasure) float64 {
	if !t.o.may(realStatistics) {
		measure, again = t.o.invent, nil
	}
	answer, known := t.answers[q]
	if !known {
		quietly(t.o.env, func() { answer = max(measure(t.o.env), 1) })
		t.answers[q] = answer
		if again != nil {
			t.o.facts = append(t.o.facts, fact{answer, again})
		}
	}
	return answer
}

func (t *tableFacts) rows() float64 {
	statistics := t.table.Statistics()
	return t.ask(question{about: "rows"}, statistics.Rows, func(env *expr.Env) (float64, bool) { return statistics.Rows(env), true })
}

func (t *tableFacts) rowsPerPage(index *plan.Index) float64 {
	return t.ask(question{about: "page", index: index}, func(env *expr.Env) float64 {
		return t.table.Statistics().RowsPerPage(env, index)
	}, nil)
}

func (t *tableFacts) rowsPerKey(index *plan.Index, parts int) float64 {
	if parts == 0 {
		return t.rows()
	}
	if index.Unique && parts >= index.Declared {
		return 1
	}
	return t.ask(question{about: "key", index: index, count: parts}, func(env *expr.Env) float64 {
		return t.table.Statistics().RowsPerKey(env, index, parts)
	}, nil)
}

// keysIn counts the places in an index at which the reading of some ranges starts.
func keysIn(ranges ...plan.Range) (keys float64) {
	for _, r := range ranges {
		combinations := 1.0
		for _, points := range r.Equal {
			combinations *= float64(len(points))
		}
		keys += combinations
	}
	return keys
}

// sampledKeys bounds the ranges, and the values of one list, that the statistics are asked about.
const sampledKeys = 16

func sample[T any](all []T) []T {
	some := make([]T, min(len(all), sampledKeys))
	for i := range some {
		some[i] = all[i*len(all)/len(some)]
	}
	return some
}

// rowsIn estimates the rows in some ranges. If their values are not known yet, it takes those to be typical.
func (t *tableFacts) rowsIn(index *plan.Index, ranges []plan.Range) float64 {
	if every(ranges, index.FindsOneForEachKey) {
		return keysIn(ranges...)
	}
	some := sample(ranges)
	for i, r := range some {
		some[i].Equal = nil
		for _, points := range r.Equal {
			some[i].Equal = append(some[i].Equal, sample(points))
		}
	}
	scale := keysIn(ranges...) / keysIn(some...)

	values := (&plan.Scan{Paths: []plan.Path{{Ranges: some}}}).Exprs()
	if !every(values, func(e *expr.Expr) bool { return isConstant(*e) && !expr.Contains(*e, expr.IsRoutine) }) {
		var rows float64
		for _, r := range some {
			rows += keysIn(r) * max(t.rowsPerKey(index, len(r.Equal))*boundsSelectivity(r), 1)
		}
		return min(rows*scale, t.rows())
	}
	q := question{about: "range", index: index, count: len(values)}
	if len(values) > 0 {
		q.first, q.last = *values[0], *values[len(values)-1]
	}
	statistics := t.table.Statistics()
	var again remeasure
	if warm, ok := statistics.(plan.WarmStatistics); ok {
		again = func(env *expr.Env) (float64, bool) { return warm.RowsInIfWarm(env, index, some) }
	}
	rows := t.ask(q, func(env *expr.Env) float64 { return statistics.RowsIn(env, index, some) }, again)
	return min(rows*scale, t.rows())
}

// sampleOf returns the value of a LIMIT's count or offset in the execution that is being planned.
func (o *optimizer) sampleOf(e expr.Expr) float64 {
	if e == nil || !isConstant(e) {
		return 0
	}
	measure := func(env *expr.Env) (float64, bool) {
		v, err := e.Eval(env) // an error is for the execution to report
		return asNumber(v), err == nil
	}
	value, _ := measure(o.env)
	if !is[*expr.Literal](e) && !o.limits[e] {
		o.limits[e] = true
		o.facts = append(o.facts, fact{value, measure})
	}
	return value
}

func asNumber(v value.Value) float64 {
	switch v.Form() {
	case value.FormInt:
		return float64(v.Int())
	case value.FormUint:
		return float64(v.Uint())
	}
	return 0
}

// scratch returns an Env in which to evaluate for the planner, so that the execution's own remembers nothing of that.
func scratch(env *expr.Env) *expr.Env { return &expr.Env{Ctx: env.Ctx, Params: env.Params} }

// quietly evaluates something for the planner's own sake, and takes back the warnings that it raises. It reports whether there were any.
func quietly(env *expr.Env, evaluate func()) (warned bool) {
	session := env.Ctx.Session
	if session.WarningCount() >= expr.MaxWarnings { // a full list would not grow
		defer restoreWarnings(session, session.Warnings())
		session.ClearWarnings()
	}
	before := int(session.WarningCount())
	evaluate()
	if int(session.WarningCount()) == before {
		return false
	}
	newestFirst := session.Warnings()
	restoreWarnings(session, newestFirst[len(newestFirst)-min(before, len(newestFirst)):])
	return true
}

func restoreWarnings(session sql.Session, newestFirst []*sql.Warning) {
	session.ClearWarnings()
	for _, warning := range slices.Backward(newestFirst) {
		session.Warn(warning)
	}
}

// A plan is outdated when one of its facts has changed by outdatingFactor. Numbers below
// negligibleRows count as that, since no plan is slow for so few.
const (
	outdatingFactor = 8
	negligibleRows  = 25
	maxFactsWatched = 24
)

// outdated returns the statement's Outdated. It is nil for a plan that had no alternative, as that of a point read has not.
func (o *optimizer) outdated() func(*expr.Env) bool {
	if o.contested && plan.Guessed(o.env) {
		return func(*expr.Env) bool { return true }
	} else if !o.contested || len(o.facts) == 0 {
		return nil
	}
	facts := slices.Clone(o.facts[:min(len(o.facts), maxFactsWatched)])
	return func(env *expr.Env) (outdated bool) {
		env = scratch(env)
		quietly(env, func() {
			outdated = slices.ContainsFunc(facts, func(f fact) bool {
				now, known := f.measure(env)
				change := max(now, negligibleRows) / max(f.was, negligibleRows)
				return known && max(change, 1/change) > outdatingFactor
			})
		})
		return outdated
	}
}
