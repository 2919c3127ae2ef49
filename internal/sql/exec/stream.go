package exec

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file has the operators that keep no rows.

// scan is also given the Filter directly above it, or nil.
func (c *compiler) scan(n *plan.Scan, above *plan.Filter) operator {
	if table, ok := n.Table.(plan.Preparer); ok {
		return c.sifted(table, n, test{})
	}
	read := func(env *expr.Env, yield func() error) error { return n.Table.Read(env, n, yield) }
	if table, ok := n.Table.(plan.Screener); ok && above != nil {
		read = table.Screen(n, above.Conditions)
	}
	return func(x *execution, yield func() error) error {
		return read(x.Env, func() error {
			if err := x.examine(); err != nil {
				return err
			}
			return yield()
		})
	}
}

// sifted is a scan together with the filter above it, which the table applies before it has decoded the whole row.
func (c *compiler) sifted(table plan.Preparer, n *plan.Scan, t test) operator {
	passes := func(env *expr.Env) (bool, error) {
		x := env.Executor.(*execution)
		if err := x.examine(); err != nil {
			return false, err
		}
		return t.passes(x)
	}
	read := table.Prepare(n, plan.Sieve{Reads: readsOf(t.conditions), Passes: passes, Exhaustive: !c.limited && !c.repeated})
	return func(x *execution, yield func() error) error { return read(x.Env, yield) }
}

func (x *execution) examine() error {
	x.Examined++
	return x.step()
}

func assign(x *execution, ids columns, values []expr.Expr) (err error) {
	for i := 0; i < len(ids) && err == nil; i++ {
		x.Columns[ids[i]], err = values[i].Eval(x.Env)
	}
	return err
}

func values(n *plan.Values) operator {
	return func(x *execution, yield func() error) error {
		for _, row := range n.Rows {
			if err := x.step(); err != nil {
				return err
			}
			if err := assign(x, n.Columns, row); err != nil {
				return err
			}
			if err := yield(); err != nil {
				return err
			}
		}
		return nil
	}
}

func filter(t test, input operator) operator {
	if len(t.conditions)+len(t.settled) == 0 {
		return input
	}
	return func(x *execution, yield func() error) error {
		return input(x, func() error {
			if holds, err := t.passes(x); err != nil || !holds {
				return err
			}
			return yield()
		})
	}
}

func project(n *plan.Project, d doubting, input operator) operator {
	return func(x *execution, yield func() error) error {
		return input(x, func() error {
			if err := d.compute(x, n.Computed); err != nil {
				return err
			}
			return yield()
		})
	}
}

// maxCount is more rows than there can be, and leaves room to add a few such counts.
const maxCount = math.MaxInt64 >> 3

// countOf returns the argument of a clause or a function, which must be a number of rows.
func countOf(x *execution, v value.Value, of string) (int64, error) {
	if v.Form() == value.FormInt && v.Int() >= 0 {
		return min(v.Int(), maxCount), nil
	}
	boxed, _ := row.Box(x.Ctx, types.LongText, v)
	n, inRange, err := types.Uint64.Convert(x.Ctx, boxed)
	if err != nil || n == nil || inRange != sql.InRange {
		return 0, sqlerr.WrongArguments.New("Incorrect arguments to %s", of)
	}
	return int64(min(n.(uint64), maxCount)), nil
}

func evalCount(x *execution, e expr.Expr, of string) (int64, error) {
	if e == nil {
		return 0, nil
	}
	v, err := e.Eval(x.Env)
	if err != nil {
		return 0, err
	}
	return countOf(x, v, of)
}

// limitOf returns the position of the first row that a Limit passes, and of the one after its last.
func limitOf(x *execution, n *plan.Limit) (start, end int64, err error) {
	start, err = evalCount(x, n.Offset, "LIMIT")
	if err != nil {
		return 0, 0, err
	}
	count, err := evalCount(x, n.Count, "LIMIT")
	return start, start + count, err
}

func (c *compiler) limit(n *plan.Limit, below plan.ColumnSet) operator {
	counts, enough := n == c.statement.CountsFoundRows, &stop{"LIMIT"}
	outermost := n == c.statement.Limit
	c.limited = !counts
	input := c.compile(n.Input, below)
	if n.Advisory {
		return input
	}
	return func(x *execution, yield func() error) error {
		start, end, err := limitOf(x, n)
		if err != nil || start == end && !counts {
			return err
		}
		var seen int64
		err = input(x, func() error {
			seen++
			if start < seen && seen <= end {
				if err := yield(); err != nil {
					return err
				}
			}
			if seen == end && !counts {
				return enough
			}
			return nil
		})
		if counts || outermost {
			x.FoundRows = seen
		}
		return enough.caught(err)
	}
}
