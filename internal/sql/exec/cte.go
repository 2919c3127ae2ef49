package exec

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var errRecursionTooDeep = sqlerr.Code{Number: 3636, State: "HY000"}

// cte computes a common table expression when it is first read. Each of its scans has a cursor of its own.
type cte struct {
	*plan.CTE
	branches []operator // the seed, and then the steps
	orders   []expr.Order
	slot     int
	enough   *stop
}

type cteState struct {
	rows      *Rows // nil until it is read
	lastRound struct{ start, end int }
	// These count the runs of its With, and the rounds over all of those.
	scopes, rounds int64
}

func (t *cte) state(x *execution) *cteState { return slotOf[cteState](x, t.slot) }

// version changes whenever the rows that a scan yields may have.
func (s *cteState) version(scan *plan.CTEScan) int64 {
	if scan.LastRound {
		return s.rounds
	}
	return s.scopes
}

func (s *cteState) close() {
	s.rows.Close()
	s.rows = nil
}

// declare must precede the compiling of anything that may read the CTEs.
func (c *compiler) declare(n *plan.With) {
	for _, def := range n.CTEs {
		c.ctes[def] = &cte{CTE: def, slot: c.newSlot(), enough: &stop{"a recursive CTE"}}
	}
}

func (c *compiler) with(n *plan.With, above plan.ColumnSet) operator {
	input := c.compile(n.Input, above)
	var ctes []*cte
	for _, def := range n.CTEs {
		t := c.ctes[def]
		c.repeated = c.repeated || len(def.Steps) > 0
		for _, branch := range def.Branches() {
			t.branches = append(t.branches, c.compileWhole(branch.Input, readsOf(branch.Values)))
		}
		for i := 0; def.Distinct && i < len(def.Types); i++ {
			t.orders = append(t.orders, expr.OrderOf(def.Types[i]))
		}
		ctes = append(ctes, t)
	}
	return func(x *execution, yield func() error) error {
		for _, t := range ctes {
			state := t.state(x)
			state.scopes++
			defer state.close()
		}
		return input(x, yield)
	}
}

func (c *compiler) cteScan(n *plan.CTEScan) operator {
	t := c.ctes[n.CTE]
	if t == nil {
		c.fail(fmt.Errorf("exec: %s is read outside its WITH", n.CTE.Name))
	}
	return func(x *execution, yield func() error) error {
		state := t.state(x)
		if state.rows == nil {
			if err := t.compute(x, state); err != nil {
				state.close()
				return err
			}
		}
		start, end := state.lastRound.start, state.lastRound.end
		if !n.LastRound {
			var err error
			start, end, err = t.bounds(x)
			if err != nil {
				return err
			}
		}
		return state.rows.between(start, min(end, state.rows.count), func(row []value.Value) error {
			columns(n.Columns).restore(x, row)
			return yield()
		})
	}
}

// bounds returns the positions of the rows that its LIMIT leaves.
func (t *cte) bounds(x *execution) (start, end int, err error) {
	if t.Limit == nil {
		return 0, maxCount, nil
	}
	first, last, err := limitOf(x, t.Limit)
	return int(first), int(last), err
}

// recursion is one computing of a CTE.
type recursion struct {
	*cte
	x       *execution
	rows    *Rows
	most    int
	seen    *keySet
	decided int // the rows before this position have their keys in memory
	key     []byte
	row     []value.Value
}

func (t *cte) compute(x *execution, state *cteState) (err error) {
	state.rows = newRows(x, len(t.Types))
	r := &recursion{cte: t, x: x, rows: state.rows, seen: newKeySet(x)}
	defer r.seen.close()
	_, r.most, err = t.bounds(x)
	if err != nil || r.most == 0 {
		return err
	}
	err = r.round(0, 1)
	for depth, start := int64(1), 0; err == nil && len(t.Steps) > 0 && start < r.rows.count; depth++ {
		if depth > maxRecursionDepth(x.Ctx) {
			return errRecursionTooDeep.New("Recursive query aborted after %d iterations. Try increasing @@cte_max_recursion_depth to a larger value.", depth)
		}
		state.lastRound.start, state.lastRound.end, start = start, r.rows.count, r.rows.count
		state.rounds++
		err = r.round(1, len(t.branches))
	}
	return t.enough.caught(err)
}

func maxRecursionDepth(ctx *sql.Context) int64 {
	const byDefault = 1000
	v, _ := ctx.GetSessionVariable(ctx, "cte_max_recursion_depth")
	if depth, ok := v.(int64); ok {
		return depth
	}
	return byDefault
}

// round runs some of the branches.
func (r *recursion) round(from, to int) error {
	if r.seen.postponed != nil { // which has forgotten the keys that it could not hold
		err := r.rows.between(r.decided, r.rows.count, func(row []value.Value) error {
			if err := r.makeKey(row); err != nil {
				return err
			}
			return r.seen.exclude(r.key)
		})
		if err != nil {
			return err
		}
	}
	for i, branch := range r.Branches()[from:to] {
		if err := r.branches[from+i](r.x, func() error { return r.offer(branch.Values) }); err != nil {
			return err
		}
	}
	return r.seen.finish(true, func(_ []byte, row []value.Value) error { return r.add(row) })
}

func (r *recursion) offer(values []expr.Expr) (err error) {
	r.row, err = evalAll(r.x, values, r.row[:0])
	if err != nil {
		return err
	}
	if r.Distinct {
		if err := r.makeKey(r.row); err != nil {
			return err
		}
		if first, err := r.seen.admit(r.key, r.row); err != nil || !first {
			return err
		}
		r.decided++
	}
	return r.add(r.row)
}

func (r *recursion) makeKey(row []value.Value) (err error) {
	r.key, err = appendKeys(r.x, r.key[:0], r.orders, row)
	return err
}

func (r *recursion) add(row []value.Value) error {
	if err := r.rows.Add(row); err != nil || r.rows.count < r.most {
		return err
	}
	return r.enough
}
