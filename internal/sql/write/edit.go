package write

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// edit is a target during one run.
type edit struct {
	*target
	run  *run
	rows plan.Writer
	seen map[string]bool // the keys that a join has found so far

	defaultless []int // the columns that have been warned of for having no default
	rounded     bool  // some increment has owed much of its effect to rounding
}

// show lets expressions read a row.
func (e *edit) show(first expr.ColumnID, values value.Row) { copy(e.run.env.Columns[first:], values) }

// assign evaluates an expression into a column, where later expressions see it.
func (e *edit) assign(values value.Row, ordinal int, assigned expr.Expr, number int) error {
	v, err := assigned.Eval(e.run.env)
	if err == nil {
		err = e.run.badValue()
	}
	if err != nil {
		return err
	}
	v, from := expr.AssignedPadding(assigned).Assigned(v, assigned.Type(), e.columns[ordinal].Type)
	return e.put(values, ordinal, v, from, number)
}

func (e *edit) put(values value.Row, ordinal int, v value.Value, from sql.Type, number int) error {
	exact := v
	v, misfit, err := e.rows.Convert(ordinal, v, from, number)
	if v.IsNull() && err == nil && !e.columns[ordinal].Nullable && ordinal != e.auto && !e.fires(false, plan.Insert) && !e.fires(false, plan.Update) {
		v, err = e.insteadOfNull(ordinal)
	}
	if err != nil {
		return err
	}
	if misfit == nil && e.notesRounding(ordinal, from) {
		expr.NoteRounding(e.run.env, exact, from, v, e.columns[ordinal].Name, number)
	}
	e.noteRounding(ordinal, values[ordinal], v, exact, from)
	values[ordinal], e.run.env.Columns[int(e.Row)+ordinal] = v, v
	return e.run.tolerate(misfit)
}

// notesRounding is false for an increment in doubles by an amount that the column has places for. Whether
// that sum comes out exact depends on the counter's value, which the reply must not reveal: see exposure.
func (e *edit) notesRounding(ordinal int, sum sql.Type) bool {
	if !slices.Contains(e.counters, ordinal) || !types.IsFloat(sum) || !types.IsDecimal(e.columns[ordinal].Type) {
		return true
	}
	set := e.Set[slices.IndexFunc(e.Set, func(set plan.Set) bool { return set.Ordinal == ordinal })]
	amount, _ := expr.Increment(cmp.Or(set.Value, e.Defaults[ordinal]), e.Row+expr.ColumnID(ordinal))
	if expr.Volatile(amount) { // it cannot be asked again
		e.rounded = true
		return true
	}
	return expr.HasMorePlaces(e.run.env, amount, e.columns[ordinal].Type)
}

// fillWithoutDefault is for a column that is to have its default, and has none.
func (e *edit) fillWithoutDefault(values value.Row, ordinal int) error {
	c := e.columns[ordinal]
	switch {
	case c.Nullable:
		values[ordinal] = value.Null
	case types.IsEnum(c.Type):
		values[ordinal] = value.Uint(1)
	default:
		values[ordinal] = e.zero(ordinal)
	}
	if types.IsEnum(c.Type) || slices.Contains(e.defaultless, ordinal) {
		return nil
	}
	e.defaultless = append(e.defaultless, ordinal)
	err := sqlerr.NoDefault.New("Field '%s' doesn't have a default value", c.Name)
	if types.IsGeometry(c.Type) { // which has no zero
		return err
	}
	return e.run.tolerate(err)
}

// fillNulls deals with the NULLs that were left for a trigger to repair.
func (e *edit) fillNulls(values value.Row, except int) (err error) {
	for i := range e.columns {
		if c := &e.columns[i]; !values[i].IsNull() || c.Nullable || c.Generated != "" || i == except {
			continue
		}
		if values[i], err = e.insteadOfNull(i); err != nil {
			return err
		}
	}
	return nil
}

// insteadOfNull refuses a NULL where none may be, or returns the type's zero. Outside strict mode MySQL
// still refuses it in an INSERT of one row.
func (e *edit) insteadOfNull(ordinal int) (value.Value, error) {
	c := e.columns[ordinal]
	err := sqlerr.NotNull.New("Column '%s' cannot be null", c.Name)
	if !e.run.lenient() || e.run.singleRow && !e.run.Ignore || types.IsGeometry(c.Type) {
		return value.Null, err
	}
	e.run.warn(err)
	return e.zero(ordinal), nil
}

// zero returns a column's implicit default.
func (e *edit) zero(ordinal int) value.Value {
	return row.Unbox(expr.ImplicitDefault(e.run.ctx, e.columns[ordinal].Type))
}

// generate completes a row.
func (e *edit) generate(values value.Row, notes bool) error {
	misfit, err := e.rows.Generate(values, e.run.applying, notes)
	if err != nil {
		return err
	}
	return cmp.Or(e.run.judgeWarnings(), e.run.tolerate(misfit))
}

func (e *edit) fires(after bool, event plan.WriteKind) bool {
	return e.Triggers != nil && e.Triggers.Has(plan.Moment{After: after, Event: event})
}

// fireBefore lets triggers see the generated columns of a row, and change the others.
func (e *edit) fireBefore(event plan.WriteKind, old, values value.Row) error {
	if !e.fires(false, event) {
		return nil
	} else if values == nil {
		return e.fire(plan.Moment{Event: event}, old, nil)
	}
	if err := e.run.judgeWarnings(); err != nil {
		return err
	}
	// A trigger may yet repair a row whose columns cannot be generated. If it does not, this fails again later.
	if _, err := e.rows.Generate(values, e.run.applying, false); err != nil && !isOfRow(err) {
		return err
	}
	e.run.takeJudged()
	given := slices.Clone(values)
	if err := e.fire(plan.Moment{Event: event}, old, values); err != nil {
		return err
	}
	for i, v := range values {
		if !row.Same(e.run.ctx, given[i], v) {
			if err := e.put(values, i, v, e.columns[i].Type, e.run.applying); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *edit) fireAfter(event plan.WriteKind, old, values value.Row) error {
	if !e.fires(true, event) {
		return nil
	}
	return e.fire(plan.Moment{After: true, Event: event}, old, values)
}

// fire first fails a write that has met a bad value. The triggers' own warnings are no reason to fail,
// and are not the statement's, so no handler of its caller sees them.
func (e *edit) fire(at plan.Moment, old, values value.Row) error {
	r := e.run
	if err := r.judgeWarnings(); err != nil {
		return err
	}
	if r.firing == nil {
		r.firing = r.ctx
		for _, t := range r.Targets {
			r.firing = Using(r.firing, t.Table)
		}
	}
	err := e.Triggers.Fire(r.firing, at, old, values)
	left := r.takeWarnings()
	if err != nil && !r.Ignore { // as in MySQL, a trigger that fails the statement leaves its conditions
		r.keepWarnings(left)
	} else {
		r.noteFirst(left)
	}
	return err
}

type inUseKey struct{}

// Using returns a context for a statement's triggers or functions, in which none of its tables can be written.
func Using(ctx *sql.Context, tables ...plan.Table) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, inUseKey{}, slices.Concat(tablesInUse(ctx), tables)))
}

func tablesInUse(ctx *sql.Context) []plan.Table {
	tables, _ := ctx.Value(inUseKey{}).([]plan.Table)
	return tables
}

func refuseReentry(ctx *sql.Context, table plan.Table) error {
	if slices.ContainsFunc(tablesInUse(ctx), func(t plan.Table) bool { return sameTable(t, table) }) {
		return sqlerr.TableInUse.New("Can't update table '%s' in stored function/trigger because it is already used "+
			"by statement which invoked this stored function/trigger.", table.Schema().Name)
	}
	return nil
}
