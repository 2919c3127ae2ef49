package storage

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"gopkg.in/src-d/go-errors.v1"

	"github.com/varvedb/varve/internal/sql/row"
)

// insertion says how an INSERT makes a row of its table from one of its source.
type insertion struct {
	given    []sql.Expression   // by column, on the source's row; nil for one that is not named
	defaults []assignment       // for those, on the new row
	tuples   [][]sql.Expression // if the source is VALUES
	sources  []sql.Expression   // if it is not

	replaces, upserts bool
}

// planInsert is told whether n has been analysed, which projects its source onto the table's columns.
func planInsert(ctx *sql.Context, n *plan.InsertInto, analysed bool) (*Write, error) {
	insertable, err := plan.GetInsertable(n.Destination)
	if err != nil {
		return nil, nil
	}
	t, err := newTarget(ctx, insertable)
	if t == nil || err != nil {
		return nil, err
	}
	t.checks = n.Checks()
	in := &insertion{replaces: n.IsReplace, upserts: n.OnDupExprs.HasUpdates()}
	w := &Write{Node: n, source: n.Source, targets: []*target{t}, step: in.step, ignore: n.Ignore, returning: n.Returning}
	if project, ok := n.Source.(*plan.Project); ok && analysed && len(project.Projections) == len(t.schema()) {
		w.source = project.Child
		in.project(t.schema(), n.ColumnNames, project.Projections)
	} else if in.given = fieldsOf(n.Source.Schema(ctx)); len(in.given) != len(t.schema()) {
		return nil, sql.ErrInsertIntoMismatchValueCount.New()
	}
	if in.upserts {
		t.takeAssignments(n.OnDupExprs)
		w.setsID = callsLastInsertID(ctx, n.OnDupExprs)
	}
	w.source = in.pace(ctx, t, w.source, n.ColumnNames)
	return w, nil
}

// pace has source read first if the writes might change it, or else ahead if that may be of use.
func (in *insertion) pace(ctx *sql.Context, t *target, source sql.Node, columns []string) sql.Node {
	writesElsewhere := len(t.triggers) > 0 || t.keys != nil && (in.replaces || in.upserts)
	switch given := source.(type) {
	case literals:
	case *plan.Values: // which are all evaluated at the start
		if in.tuples = given.ExpressionTuples; len(in.tuples) <= 2 {
			return source
		}
	case *plan.LoadData:
		if writesElsewhere {
			return source
		}
	default:
		if in.sources = fieldsOf(source.Schema(ctx)); writesElsewhere || reads(ctx, source, t.table.Name()) {
			source = buffered{source}
		}
	}
	return lookAhead{source, t.table, columns}
}

func fieldsOf(schema sql.Schema) (fields []sql.Expression) {
	for i, c := range schema {
		fields = append(fields, expression.NewGetField(i, c.Type, c.Name, c.Nullable))
	}
	return fields
}

func (in *insertion) project(schema sql.Schema, named []string, projections []sql.Expression) {
	in.given = make([]sql.Expression, len(schema))
	for i, e := range projections {
		if auto, ok := e.(*expression.AutoIncrement); ok {
			e = auto.Child
		}
		if slices.ContainsFunc(named, func(name string) bool { return strings.EqualFold(name, schema[i].Name) }) {
			in.given[i] = e
		} else if d, ok := e.(*sql.ColumnDefaultValue); ok && d != nil && d.IsLiteral() { // which a computed one may read
			in.defaults = slices.Insert(in.defaults, 0, assignment{i, e})
		} else if schema[i].Default != nil {
			in.defaults = append(in.defaults, assignment{i, e})
		}
	}
}

// origin returns what says the type of a given value. The planner labels it with its column's.
func (in *insertion) origin(column, number int) sql.Expression {
	field, ok := in.given[column].(*expression.GetField)
	switch {
	case ok && in.tuples != nil && field.Index() < len(in.tuples[number-1]):
		return in.tuples[number-1][field.Index()]
	case ok && field.Index() < len(in.sources):
		return in.sources[field.Index()]
	case ok:
		return nil // a literal, or a field of a file
	}
	return in.given[column]
}

func (in *insertion) step(w *writing, ctx *sql.Context, source sql.Row) (sql.Row, error) {
	e := &w.edits[0]
	r, raw, omitted, err := in.newRow(ctx, e, source)
	if err != nil {
		return nil, err
	}
	if auto := e.table.layout.auto; auto >= 0 && r[auto] == nil && e.fires(sqlparser.BeforeStr, sqlparser.InsertStr) {
		r[auto] = e.schema()[auto].Type.Zero() // as the triggers are to see it
		omitted = append(omitted, auto)
	}
	if err := e.fire(ctx, sqlparser.BeforeStr, sqlparser.InsertStr, nil, r); err != nil {
		return nil, err
	}
	if err := e.fillOmitted(ctx, r, omitted); err != nil {
		return nil, err
	}
	drawn, err := e.number(ctx, r)
	if err == nil {
		err = e.fillNulls(ctx, r)
	}
	if err == nil {
		err = e.complete(ctx, r)
	}
	if err != nil {
		return nil, e.excuse(ctx, err)
	}
	return in.write(ctx, e, r, raw, drawn)
}

// newRow also returns the values as they were given, for an upsert, and the columns that need one and have none.
func (in *insertion) newRow(ctx *sql.Context, e *edit, source sql.Row) (r, raw sql.Row, omitted []int, err error) {
	schema := e.schema()
	if r = make(sql.Row, len(schema)); in.upserts {
		raw = make(sql.Row, len(schema))
	}
	for i, given := range in.given {
		var v any
		var origin sql.Expression
		if given != nil && !isGenerated(schema[i]) {
			if v, err = given.Eval(ctx, source); err != nil {
				return nil, nil, nil, err
			}
			origin = in.origin(i, e.run.number)
		}
		_, byDefault := origin.(*expression.Wrapper)
		if c := schema[i]; (given == nil || byDefault) && !c.Nullable && c.Default == nil && !isGenerated(c) && !c.AutoIncrement {
			omitted = append(omitted, i)
		}
		if r[i], err = e.fit(ctx, i, v, origin); err != nil {
			return nil, nil, nil, err
		} else if raw != nil {
			raw[i] = v
		}
	}
	for _, d := range in.defaults {
		v, err := d.value.Eval(ctx, r)
		if err == nil {
			r[d.column], err = e.fit(ctx, d.column, v, nil)
		}
		if err != nil {
			return nil, nil, nil, err
		}
	}
	return r, raw, omitted, nil
}

// fillOmitted deals with the columns that have no default, unless a trigger has given them a value.
func (e *edit) fillOmitted(ctx *sql.Context, r sql.Row, omitted []int) error {
	for _, i := range omitted {
		switch c := e.schema()[i]; {
		case c.AutoIncrement && r[i] == c.Type.Zero():
			r[i] = nil
		case r[i] != nil || c.AutoIncrement:
		case types.IsEnum(c.Type):
			r[i] = uint16(1)
		case e.run.ignore || !sql.LoadSqlMode(ctx).Strict():
			warn(ctx, sql.ErrInsertIntoNonNullableDefaultNullColumn.New(c.Name))
			r[i] = zeroOf(ctx, c.Type)
		default:
			return sql.ErrInsertIntoNonNullableDefaultNullColumn.New(c.Name)
		}
	}
	return nil
}

// number gives r its AUTO_INCREMENT value, if it asks for one.
func (e *edit) number(ctx *sql.Context, r sql.Row) (drawn bool, err error) {
	auto := e.table.layout.auto
	if auto < 0 {
		return false, nil
	}
	if r[auto] == e.schema()[auto].Type.Zero() && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero) {
		r[auto] = nil
	}
	next, err := e.table.GetNextAutoIncrementValue(ctx, r[auto])
	if drawn = r[auto] == nil; drawn && err == nil {
		r[auto], err = e.fit(ctx, auto, next, nil)
	}
	return drawn, err
}

func (in *insertion) write(ctx *sql.Context, e *edit, r, raw sql.Row, drawn bool) (sql.Row, error) {
	for {
		err := e.rows.Insert(ctx, r)
		if in.upserts && sql.ErrForeignKeyChildViolation.Is(err) {
			err = e.preferDuplicate(ctx, r, err)
		}
		switch existing := existingRow(err); {
		case err == nil:
			e.run.affected++
			e.noteID(r, drawn)
			return r, e.fire(ctx, sqlparser.AfterStr, sqlparser.InsertStr, nil, r)
		case existing != nil && in.upserts:
			return e.upsert(ctx, existing, slices.Concat(existing, r, raw))
		case existing != nil && in.replaces:
			if !e.overwrites(ctx, existing, r) {
				e.run.affected++
			}
			if err := e.delete(ctx, existing); err != nil {
				return nil, err
			}
		default:
			return nil, e.excuse(ctx, err)
		}
	}
}

// overwrites reports whether MySQL would replace a row in place with its like, which it counts once.
func (e *edit) overwrites(ctx *sql.Context, existing, r sql.Row) bool {
	seen := e.fires(sqlparser.BeforeStr, sqlparser.DeleteStr) || e.fires(sqlparser.AfterStr, sqlparser.DeleteStr) || len(e.table.Children) > 0
	return !seen && !slices.ContainsFunc(e.table.layout.secondaries, (*index).IsUnique) &&
		slices.EqualFunc(existing, r, func(a, b any) bool { return row.Same(ctx, a, b) })
}

// existingRow returns the row whose key was refused to another, or nil if that is not what err says.
func existingRow(err error) sql.Row {
	if wrapped, ok := err.(*errors.Error); ok {
		if duplicate, ok := wrapped.Cause().(sql.UniqueKeyError); ok {
			return duplicate.Existing
		}
	}
	return nil
}

// preferDuplicate is for a row with no parent, which does not matter if it is not going to be inserted.
func (e *edit) preferDuplicate(ctx *sql.Context, r sql.Row, orphaned error) error {
	tx, err := e.table.db.txn(ctx)
	if err != nil {
		return err
	}
	start := tx.Savepoint()
	if err := e.bare.Insert(ctx, r); err != nil {
		return err
	}
	tx.RollbackTo(start)
	return orphaned
}

// upsert is given the row that was there, the one that was refused, and its values as they were given, end to end.
func (e *edit) upsert(ctx *sql.Context, old, scope sql.Row) (sql.Row, error) {
	r, err := e.assign(ctx, old, scope)
	if err != nil {
		return nil, err
	}
	e.run.matched++
	changed, err := e.update(ctx, old, r)
	if changed {
		e.run.affected += 2
		e.noteID(r, false)
	} else if countsFoundRows(ctx) {
		e.run.affected++
	}
	return r, err
}

// noteID keeps for the client the first number that was drawn, or else the last that was stored.
func (e *edit) noteID(r sql.Row, drawn bool) {
	if auto := e.table.layout.auto; auto >= 0 && !e.run.generated {
		if e.run.insertID, e.run.generated = counterValue(r[auto]), drawn; e.run.insertID == 0 {
			signed, _, _ := types.Int64.Convert(context.Background(), r[auto])
			e.run.insertID = uint64(signed.(int64))
		}
	}
}
