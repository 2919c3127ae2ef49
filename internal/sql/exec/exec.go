// Package exec runs plans, by pushing rows from the leaves to the root.
//
// An operator yields a row by writing its columns into the one array that the whole statement
// shares, expr.Env.Columns, and calling a function. Only an operator that must look back copies
// anything, and then only the columns that something above it reads. What does not fit an
// operator's share of memory spills to local disk: by an external merge sort, or page by page.
//
// Invariants:
//   - A Program is immutable. What an execution needs is on its stack, or in its slots.
//   - No operator runs twice at once in an execution. So one that wants no more rows can end its
//     input with an error of its own, which no other operator mistakes for its own.
//   - An operator that overwrites its input's columns puts them back before that input goes on.
//   - Spilling never changes which rows come, nor any order that package plan promises.
//   - Whatever grows is first charged to the session's memory account.
package exec

import (
	"fmt"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// Options changes how a statement is compiled. A nil *Options changes nothing.
type Options struct {
	// Measured, unless it is nil, gets an entry for each node, which Run adds to.
	// Such a Program must not be shared.
	Measured map[plan.Node]*plan.Measurement
}

// Program is a statement that is ready to run. Sessions share it.
type Program struct {
	root       operator
	columns    int
	slots      int
	subqueries map[*plan.Subquery]subquery
}

// operator yields a node's rows. It returns yield's error as it is.
type operator func(x *execution, yield func() error) error

// Compile returns the program of a statement, which must not change afterwards.
func Compile(st *plan.Statement, options *Options) (*Program, error) {
	c := &compiler{statement: st, program: &Program{columns: st.Columns}, ctes: map[*plan.CTE]*cte{}}
	if options != nil {
		c.options = *options
	}
	c.allowDoubtsInWrite(st.Root)
	var results plan.ColumnSet
	var shown []*expr.Expr
	for _, result := range st.Results {
		results.Add(result.Value.ID)
		shown = append(shown, new(expr.Expr(result.Value)))
	}
	if len(st.Results) == 0 {
		results = plan.SetOf(st.Root.Outputs()...)
	}
	c.program.root = c.compileFor(shown, st.Root, results)
	return c.program, c.err
}

// Run yields the statement's rows, each with its Results in env.Columns, which is gone when Run returns.
// It returns yield's error as it is.
func (p *Program) Run(env *expr.Env, yield func() error) error {
	x := executions.Get().(*execution)
	defer x.recycle()
	x.Env, x.program, x.values = env, p, slices.Grow(x.values, p.columns)[:p.columns]
	x.session, _ = env.Ctx.Session.(Session)
	env.Columns, env.Executor = x.values, x
	if p.slots > 0 {
		x.slots = make([]closer, p.slots)
		defer x.close()
	}
	return p.root(x, yield)
}

// execution is one run of a Program.
type execution struct {
	*expr.Env
	program *Program
	session Session // nil if there is no limit to memory
	slots   []closer
	steps   uint
	values  []value.Value // Env.Columns
}

// executions are reused, since the last statement's memory is still in the processor's cache.
var executions = sync.Pool{New: func() any { return new(execution) }}

func (x *execution) recycle() {
	x.Columns, x.Executor = nil, nil
	clear(x.values)
	*x = execution{values: x.values[:0]}
	executions.Put(x)
}

// closer is state that lasts from one run of an operator to the next.
type closer interface{ close() }

// slotOf returns the state in a slot. It is zero at first.
func slotOf[T any, P interface {
	*T
	closer
}](x *execution, slot int) P {
	if x.slots[slot] == nil {
		x.slots[slot] = P(new(T))
	}
	return x.slots[slot].(P)
}

func (x *execution) close() {
	for _, state := range x.slots {
		if state != nil {
			state.close()
		}
	}
}

// step is called in every loop that can run long without reading a table.
func (x *execution) step() error {
	const stepsBetweenChecks = 64
	x.steps++
	if x.steps%stepsBetweenChecks != 0 {
		return nil
	}
	return expr.Proceed(x.Ctx)
}

// stop is how one operator ends its input early.
type stop struct{ by string }

func (s *stop) Error() string { return fmt.Sprintf("exec: %s wants no more rows", s.by) }

// caught returns err, unless it is s.
func (s *stop) caught(err error) error {
	if err == error(s) {
		return nil
	}
	return err
}

// columns lists the columns that an operator copies.
type columns []expr.ColumnID

func (c columns) save(x *execution, dst []value.Value) []value.Value {
	for _, id := range c {
		dst = append(dst, x.Columns[id])
	}
	return dst
}

// restore takes the values from the start of a row.
func (c columns) restore(x *execution, row []value.Value) {
	for i, id := range c {
		x.Columns[id] = row[i]
	}
}

func (c columns) setNull(x *execution) {
	for _, id := range c {
		x.Columns[id] = value.Null
	}
}

func evalAll(x *execution, exprs []expr.Expr, dst []value.Value) ([]value.Value, error) {
	for _, e := range exprs {
		v, err := e.Eval(x.Env)
		if err != nil {
			return dst, err
		}
		dst = append(dst, v)
	}
	return dst, nil
}

func allHold(x *execution, conditions []expr.Expr) (bool, error) {
	for _, condition := range conditions {
		if holds, err := expr.Holds(x.Env, condition); err != nil || !holds {
			return false, err
		}
	}
	return true, nil
}
