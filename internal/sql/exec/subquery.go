package exec

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// subquery returns the value of a plan.Subquery for the current outer row.
type subquery func(x *execution) (value.Value, error)

var isFalse, isTrue = value.Bool(false), value.Bool(true)

// Subquery implements plan.Executor.
func (x *execution) Subquery(_ *expr.Env, s *plan.Subquery) (value.Value, error) {
	defer func(was bool) { x.Doubting = was }(x.Doubting)
	x.Doubting = false // its rows may be kept for the next run
	return x.program.subqueries[s](x)
}

func (c *compiler) subquery(s *plan.Subquery) {
	if c.program.subqueries[s] != nil {
		return
	}
	defer func(repeated, limited bool) { c.repeated, c.limited = repeated, limited }(c.repeated, c.limited)
	c.repeated, c.limited = true, s.Kind == plan.Exists
	if c.program.subqueries == nil {
		c.program.subqueries = map[*plan.Subquery]subquery{}
	}
	var reads plan.ColumnSet
	if s.Value != nil {
		reads = plan.Reads(s.Value)
	}
	rows := func(most int) operator {
		if s.Cached {
			return c.materialize(s.Plan, reads, most)
		}
		return c.compile(s.Plan, reads)
	}
	var compiled subquery
	switch outer, inner := equalities(s); {
	case s.Kind == plan.Scalar:
		compiled = scalar(rows(2), c.outputsIn(s.Plan, reads), s.Value)
	case s.Kind == plan.Exists:
		compiled = anyRow(rows(1), nil)
	case s.Cached && outer != nil:
		compiled = c.hashedIn(s, reads, outer, inner)
	default:
		compiled = anyRow(rows(0), s.Value)
	}
	c.program.subqueries[s] = compiled
}

func scalar(rows operator, outputs columns, result expr.Expr) subquery {
	return func(x *execution) (v value.Value, err error) {
		found := false
		err = rows(x, func() (err error) {
			if found {
				return sql.ErrExpectedSingleRow.New()
			}
			found = true
			v, err = result.Eval(x.Env)
			return err
		})
		if err != nil || found {
			return v, err
		}
		outputs.setNull(x)
		return result.Eval(x.Env)
	}
}

// anyRow is the OR of a condition over some rows, in three-valued logic. A nil condition is true.
func anyRow(rows operator, condition expr.Expr) subquery {
	decided := &stop{"a subquery"}
	return func(x *execution) (value.Value, error) {
		result := isFalse
		err := rows(x, func() error {
			v, err := isTrue, error(nil)
			if condition != nil {
				v, err = condition.Eval(x.Env)
			}
			if v.IsNull() || err != nil {
				result = value.Null
				return err
			}
			if !expr.IsTrue(v) {
				return nil
			}
			result = isTrue
			return decided
		})
		return result, decided.caught(err)
	}
}

// equalities returns the sides of an IN: a conjunction of equalities, each
// between the outer row and the subquery's. For anything else it returns nil.
func equalities(s *plan.Subquery) (outer, inner keyMaker) {
	if s.Kind != plan.Any || expr.Volatile(s.Value) {
		return nil, nil
	}
	conjuncts, outputs := []expr.Expr{s.Value}, plan.SetOf(s.Plan.Outputs()...)
	if and, ok := s.Value.(*expr.And); ok {
		conjuncts = and.Operands
	}
	for _, conjunct := range conjuncts {
		equal, ok := conjunct.(*expr.Comparison)
		if !ok || equal.Op != expr.Equal {
			return nil, nil
		}
		left, right := equal.Left, equal.Right
		if plan.Reads(left).Meets(outputs) {
			left, right = right, left
		}
		if plan.Reads(left).Meets(outputs) || !plan.Reads(right).Within(outputs) {
			return nil, nil
		}
		outer = append(outer, keyPart{value: left, order: equal.Order, rejectsNull: true})
		inner = append(inner, keyPart{value: right, order: equal.Order, rejectsNull: true})
	}
	return outer, inner
}

// hashedIn finds a match by its key. Without one, the answer is NULL if the comparison is so for
// any row, and FALSE otherwise. That takes a NULL, on one side or the other.
type hashedIn struct {
	input        operator
	value        expr.Expr
	outer, inner keyMaker
	kept         columns
	sources      *sources
	slot         int
	unknown      *stop
}

type inTable struct {
	keys *keyedRows
	// For an IN of one column, any one row answers for all, so no more are kept.
	all, withNull *Rows
	stamp         stamp
	key           []byte
}

func (t *inTable) close() {
	t.keys.close()
	t.all.Close()
	t.withNull.Close()
	*t = inTable{}
}

func (c *compiler) hashedIn(s *plan.Subquery, reads plan.ColumnSet, outer, inner keyMaker) subquery {
	in := &hashedIn{
		input: c.compileWhole(s.Plan, reads), value: s.Value, outer: outer, inner: inner, kept: c.outputsIn(s.Plan, reads),
		sources: c.sourcesOf(inner.over(s.Plan)), slot: c.newSlot(), unknown: &stop{"IN"},
	}
	return in.eval
}

func (in *hashedIn) fill(x *execution, t *inTable) error {
	t.close()
	t.keys, t.all, t.withNull = newKeyedRows(x, 0), newRows(x, len(in.kept)), newRows(x, len(in.kept))
	var row []value.Value
	keep := func(rows *Rows) error {
		if rows.count > 0 && len(in.inner) == 1 {
			return nil
		}
		row = in.kept.save(x, row[:0])
		return rows.Add(row)
	}
	var runs keyRuns
	err := in.input(x, func() (err error) {
		var ok bool
		t.key, ok, err = in.inner.appendIfComparable(x, t.key[:0])
		switch {
		case err != nil:
		case !ok:
			err = keep(t.withNull)
		case runs.begins(t.key):
			err = t.keys.add(t.key, nil)
		}
		if err != nil {
			return err
		}
		return keep(t.all)
	})
	if err == nil {
		err = t.keys.seal()
	}
	if err == nil {
		in.sources.record(x, &t.stamp)
	}
	return err
}

func (in *hashedIn) eval(x *execution) (_ value.Value, err error) {
	t := slotOf[inTable](x, in.slot)
	if !in.sources.unchanged(x, &t.stamp) {
		err = in.fill(x, t)
	}
	if err != nil || t.all.count == 0 {
		return isFalse, err
	}
	var ok bool
	t.key, ok, err = in.outer.appendIfComparable(x, t.key[:0])
	if err != nil {
		return value.Null, err
	}
	suspects := t.all
	if ok {
		if i, err := t.keys.first(t.key); err != nil || i >= 0 {
			return isTrue, err
		}
		suspects = t.withNull
	}
	err = suspects.Each(func(row []value.Value) error {
		in.kept.restore(x, row)
		if v, err := in.value.Eval(x.Env); err != nil || !v.IsNull() {
			return err
		}
		return in.unknown
	})
	if err != nil {
		return value.Null, in.unknown.caught(err)
	}
	return isFalse, nil
}
