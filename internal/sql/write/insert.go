package write

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// insertion is what is known of an INSERT or a REPLACE before it runs.
type insertion struct {
	rowCount  int // 0 if that cannot be known
	singleRow bool

	unnamed  []int           // the columns that the statement gives no value
	computed []bool          // by ordinal, the defaults that read other columns
	readsRow bool            // one value reads another of its row
	carries  []expr.ColumnID // the input's columns that an upsert reads

	replacesInPlace bool // MySQL would overwrite a duplicate, rather than delete it
}

func newInsertion(n *plan.Write, t target) insertion {
	in := insertion{computed: make([]bool, len(t.columns))}
	if n.Literals != nil {
		in.rowCount = n.Literals.Len()
	} else if n.Input == nil && n.File == nil {
		in.rowCount, in.singleRow = len(n.Rows), len(n.Rows) == 1
	}
	for i, c := range t.columns {
		named := slices.Contains(n.Columns, i) || slices.Contains(n.Fields, plan.Field{Ordinal: i})
		if !named && c.Generated == "" {
			in.unnamed = append(in.unnamed, i)
		}
		in.computed[i] = t.Defaults[i] != nil && !plan.Reads(t.Defaults[i]).Empty()
	}
	own := plan.SetOf(n.Outputs()...)
	for _, row := range n.Rows {
		in.readsRow = in.readsRow || slices.ContainsFunc(row, func(e expr.Expr) bool { return e != nil && plan.Reads(e).Meets(own) })
	}
	var carried plan.ColumnSet
	for _, set := range t.Set {
		if set.Value != nil {
			carried = carried.Union(plan.Reads(set.Value))
		}
	}
	in.carries = carried.Minus(own).IDs()

	uniqueKeys := 0
	for _, ix := range t.Table.Schema().Indexes {
		if ix.RefusesDuplicates() {
			uniqueKeys++
		}
	}
	in.replacesInPlace = uniqueKeys == 1 && !t.Table.Referenced() &&
		(t.Triggers == nil || !t.Triggers.Has(plan.Moment{Event: plan.Delete}) && !t.Triggers.Has(plan.Moment{After: true, Event: plan.Delete}))
	return in
}

// prepareNew is the first stage for a new row. It is given values for the Fields, and expressions for the Columns.
func (r *run) prepareNew(fields []value.Value, types []sql.Type, values []expr.Expr) (err error) {
	r.records++
	e := &r.edits[0]
	p := pending{number: r.records, row: make(value.Row, len(e.columns))}
	clear(r.env.Columns[e.Row:][:len(p.row)])
	if r.readsRow {
		if err := e.showDefaults(p.number); err != nil {
			return err
		}
	}
	if err := e.takeFields(&p, fields, types); err != nil {
		return err
	}
	defaulted := slices.Clip(r.unnamed)
	for i, value := range values {
		if ordinal := r.Columns[i]; value != nil {
			err = e.assign(p.row, ordinal, value, p.number)
		} else if e.columns[ordinal].Generated == "" {
			defaulted = append(defaulted, ordinal)
		}
		if err != nil {
			return err
		}
	}
	if err := e.fillDefaults(&p, defaulted); err != nil {
		return err
	}
	if r.File != nil && r.Ignore { // MySQL shows the triggers of a LOAD DATA the zero, and those of an INSERT a NULL
		if err := e.fillMissing(&p); err != nil {
			return err
		}
	}
	for _, id := range r.carries {
		p.carried = append(p.carried, r.env.Columns[id])
	}
	return r.push(p)
}

// showDefaults gives each column the value that it has for an expression which reads it before it is assigned.
func (e *edit) showDefaults(number int) error {
	values := make(value.Row, len(e.columns))
	for i, c := range e.columns {
		if value := e.Defaults[i]; value != nil && !e.run.computed[i] && !expr.Volatile(value) {
			if err := e.assign(values, i, value, number); err != nil {
				return err
			}
		} else if !c.Nullable {
			values[i] = e.zero(i)
		}
	}
	e.show(e.Row, values)
	return nil
}

func (e *edit) takeFields(p *pending, fields []value.Value, types []sql.Type) (err error) {
	r := e.run
	for i, field := range r.Fields {
		switch {
		case i >= len(fields):
			err = e.takeMissingField(p, field)
		case field.Ordinal >= 0:
			err = e.takeField(p, field.Ordinal, fields[i], types[i])
		case field.Variable != "":
			err = r.setVariable(field.Variable, fields[i], types[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillDefaults takes the constant ones first, as a computed one may read a later column that has one.
func (e *edit) fillDefaults(p *pending, ordinals []int) error {
	if len(ordinals) > len(e.run.unnamed) {
		slices.Sort(ordinals)
	}
	for _, computed := range [...]bool{false, true} {
		for _, i := range ordinals {
			switch c := &e.columns[i]; {
			case e.run.computed[i] != computed:
			case e.Defaults[i] != nil:
				if err := e.assign(p.row, i, e.Defaults[i], p.number); err != nil {
					return err
				}
			case (!c.Nullable || c.NoDefault) && !c.AutoIncrement:
				p.missing = append(p.missing, i)
			}
		}
	}
	return nil
}

func (e *edit) fillMissing(p *pending) error {
	for _, i := range p.missing {
		if p.row[i].IsNull() { // or a trigger has given it a value
			if err := e.fillWithoutDefault(p.row, i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *edit) applyInsert(p *pending) error {
	values := p.row
	if e.fires(false, plan.Insert) {
		if err := e.fireBeforeInsert(values); err != nil {
			return err
		}
	}
	if err := e.fillMissing(p); err != nil {
		return err
	}
	if err := e.fillNulls(values, e.auto); err != nil {
		return err
	}
	lastUsed := e.run.lastUsed
	drawn, err := e.number(values)
	if err == nil {
		err = e.generate(values, true)
	}
	if err != nil {
		return err
	}
	e.noteInsertID(values, false)
	inserted, err := e.insert(p)
	if err != nil || !inserted {
		e.run.lastUsed = lastUsed // the next row can have its number
		return err
	}
	e.run.inserted++
	e.noteInsertID(values, drawn)
	return e.finish(plan.Insert, nil, values)
}

// fireBeforeInsert shows the triggers 0 for an AUTO_INCREMENT value that is yet to be drawn.
func (e *edit) fireBeforeInsert(values value.Row) error {
	if e.auto < 0 || !values[e.auto].IsNull() {
		return e.fireBefore(plan.Insert, nil, values)
	}
	zero := e.zero(e.auto)
	values[e.auto] = zero
	err := e.fireBefore(plan.Insert, nil, values)
	if value.Identical(values[e.auto], zero) {
		values[e.auto] = value.Null
	}
	return err
}

// insert writes a row, or does what the statement says about a duplicate.
func (e *edit) insert(p *pending) (inserted bool, _ error) {
	r := e.run
	for {
		err := e.rows.Insert(p.row)
		if err == nil {
			return true, nil
		}
		duplicate, ok := errors.AsType[*plan.Duplicate](err)
		if !ok || e.Proposed == 0 && r.Kind != plan.Replace {
			return false, r.skip(err)
		}
		existing, err := e.rows.Fetch(duplicate.Existing, e.readsVirtual, e.unused)
		if err != nil {
			return false, err
		} else if existing.Values == nil {
			return false, duplicate // an index points to no row
		} else if e.Proposed != 0 {
			return false, e.upsert(p, existing)
		}
		deleted := r.deleted
		if err := e.delete(existing); err != nil || r.deleted == deleted && r.Ignore {
			return false, err
		}
		if !r.replacesInPlace {
			continue
		}
		differs, err := e.differ(existing.Values, p.row)
		if err != nil {
			return false, err
		} else if !differs {
			r.deleted = deleted // MySQL counts once a row that is overwritten with its like
		}
	}
}

func (e *edit) upsert(p *pending, existing plan.StoredRow) error {
	for i, id := range e.run.carries {
		e.run.env.Columns[id] = p.carried[i]
	}
	e.show(e.Proposed, p.row)
	values, err := e.assignAll(existing.Values, p.number)
	if err != nil {
		return err
	}
	if err := e.update(existing, values); err != nil {
		return err
	}
	e.noteInsertID(values, false)
	return nil
}

// finish follows the write of a row, with its AFTER triggers and RETURNING. Either row may be nil.
func (e *edit) finish(event plan.WriteKind, old, values value.Row) (err error) {
	r := e.run
	if err := e.fireAfter(event, old, values); err != nil || len(r.Returning) == 0 {
		return err
	} else if r.Kind == plan.Delete {
		values = old
	} else if event == plan.Delete { // to make room for a REPLACE
		return nil
	}
	e.show(e.Row, values)
	for _, c := range r.Returning {
		if r.env.Columns[c.ID], err = c.Value.Eval(r.env); err != nil {
			return err
		}
	}
	return r.yield()
}
