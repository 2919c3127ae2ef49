package write

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// prepareFound is the first stage for one row of the input of an UPDATE or a DELETE.
func (r *run) prepareFound() error {
	r.records++
	for i := range r.edits {
		e := &r.edits[i]
		key, err := e.unseenKey()
		if err != nil {
			return err
		} else if key == nil {
			continue
		}
		p := pending{target: i, number: r.records}
		if p.old, err = e.rows.Fetch(key, e.readsVirtual, e.unused); err != nil {
			return err
		} else if p.old.Values == nil {
			continue // a cascade has deleted it
		}
		if r.Kind == plan.Update {
			if p.row, err = e.assignAll(p.old.Values, p.number); err != nil {
				return err
			}
		}
		if err := r.push(p); err != nil {
			return err
		}
	}
	return nil
}

// unseenKey returns nil if an outer join has no row of the target, or if that row has had its turn.
func (e *edit) unseenKey() ([]byte, error) {
	r := e.run
	found, err := e.Key.Eval(r.env)
	var key []byte
	if !found.IsNull() {
		key = found.Bytes()
	}
	if key == nil || !r.repeatsRows {
		return key, err
	} else if e.seen[string(key)] {
		return nil, nil
	}
	const entryBytes = 48
	if err := r.memory.Hold(entryBytes + int64(len(key))); err != nil {
		return nil, err
	}
	if e.seen == nil {
		e.seen = map[string]bool{}
	}
	e.seen[string(key)], r.seenBytes = true, r.seenBytes+entryBytes+int64(len(key))
	return key, nil
}

// assignAll returns old with the assignments made from left to right. Each sees those before it.
func (e *edit) assignAll(old value.Row, number int) (values value.Row, err error) {
	values = slices.Clone(old)
	e.show(e.Row, old)
	for _, set := range e.Set {
		switch c := &e.columns[set.Ordinal]; {
		case set.Value != nil:
			err = e.assign(values, set.Ordinal, set.Value, number)
		case e.Defaults[set.Ordinal] != nil:
			err = e.assign(values, set.Ordinal, e.Defaults[set.Ordinal], number)
		case c.Nullable && !c.NoDefault:
			values[set.Ordinal] = value.Null
		case c.AutoIncrement:
			values[set.Ordinal] = e.zero(set.Ordinal)
		default:
			err = e.fillWithoutDefault(values, set.Ordinal)
		}
		if err != nil {
			return nil, err
		}
		seen := values[set.Ordinal]
		if c := &e.columns[set.Ordinal]; seen.IsNull() && !c.Nullable && !e.fires(false, plan.Update) { // as fillNulls will have it, unless that fails
			seen = e.zero(set.Ordinal)
		}
		e.run.env.Columns[int(e.Row)+set.Ordinal] = seen
	}
	return values, nil
}

// refresh reads a row again, which a trigger, a cascade or another mention of its table may have changed.
// What the statement has not changed in values, which may be nil, follows. It reports whether the row still exists.
func (e *edit) refresh(old *plan.StoredRow, values value.Row) (bool, error) {
	now, err := e.rows.Fetch(old.Key, e.readsVirtual, e.unused)
	if err != nil || now.Values == nil || bytes.Equal(now.Stored, old.Stored) {
		return now.Values != nil, err
	}
	for i := range values {
		if !e.assigns(i) && row.Same(e.run.ctx, values[i], old.Values[i]) {
			values[i] = now.Values[i]
		}
	}
	*old = now
	return true, nil
}

func (t *target) assigns(ordinal int) bool {
	return slices.ContainsFunc(t.Set, func(set plan.Set) bool { return set.Ordinal == ordinal })
}

func (e *edit) applyUpdate(p *pending) error {
	if p.queued {
		exists, err := e.refresh(&p.old, p.row)
		if !exists && err == nil && len(e.run.edits) > 1 { // another table's cascade has changed its primary key
			err = sqlerr.RowNotFound.New("Can't find record in '%s'", e.Alias)
		}
		if !exists {
			return err
		}
	}
	return e.update(p.old, p.row)
}

// regenerate completes a row that has been assigned to. To MySQL an upsert assigns to every generated column.
// One that a trigger has been shown with a new value does not go back to its old one.
func (e *edit) regenerate(old, values value.Row) error {
	if err := e.run.judgeWarnings(); err != nil || !e.generates {
		return err
	}
	assigned := func(i int) bool {
		return e.Proposed != 0 || e.assigns(i) || !row.Same(e.run.ctx, old[i], values[i])
	}
	misfit, err := e.rows.Regenerate(old, values, assigned, e.run.applying)
	return cmp.Or(err, e.run.judgeWarnings(), e.run.tolerate(misfit))
}

// update replaces old with values, which it completes.
func (e *edit) update(old plan.StoredRow, values value.Row) error {
	r := e.run
	r.matched++
	triggered := e.fires(false, plan.Update)
	if triggered {
		if differs, err := e.differ(old.Values, values); err != nil {
			return err
		} else if differs { // the triggers see the new time, and may overrule it. As in MySQL, their own changes stamp nothing.
			e.rows.Stamp(old.Values, values, e.Set)
		}
		if err := e.fireBefore(plan.Update, old.Values, values); err != nil {
			return err
		}
	}
	if triggered || r.callsRoutines {
		if exists, err := e.refresh(&old, values); !exists {
			return err
		}
	}
	if err := e.fillNulls(values, -1); err != nil {
		return err
	}
	if err := e.showUnlessCounted(old, values); err != nil {
		return err
	}
	differs, err := e.differ(old.Values, values)
	if err != nil {
		return err
	} else if differs && !triggered {
		e.rows.Stamp(old.Values, values, e.Set)
	}
	if err := e.regenerate(old.Values, values); err != nil {
		return err
	} else if !differs {
		copy(values, old.Values)
		return e.finish(plan.Update, old.Values, values)
	}
	if err := e.rows.Update(old, values); err != nil {
		return r.skip(err)
	}
	if e.commuting != 0 {
		e.rows.Incremented(old.Key, e.commuting)
	}
	r.changed++
	return e.finish(plan.Update, old.Values, values)
}

// differ compares exactly, so that a change from 'a' to 'A' is one. It fetches large values only if all else is the same.
func (e *edit) differ(a, b value.Row) (bool, error) {
	var large []int
	for i := range e.columns {
		switch {
		case e.columns[i].Generated != "" || row.Same(e.run.ctx, a[i], b[i]):
		case row.IsLarge(a[i]) || row.IsLarge(b[i]):
			large = append(large, i)
		default:
			return true, nil
		}
	}
	for _, i := range large {
		if same, err := row.SameContents(e.run.ctx, a[i], b[i]); !same {
			return true, err
		}
	}
	return false, nil
}

var (
	errLimitReached   = errors.New("write: LIMIT wants no more rows")
	errWroteMeanwhile = sqlerr.Unsupported.New("A DELETE with a LIMIT, a subquery and a function that writes cannot go on once its cascades have deleted rows that it had chosen")
)

// deleteUpToLimit reads no more rows than it has to. It applies the queue as soon as that has enough, and reads on if
// cascades took some of them. The changes so far are set aside while it reads, since the input may begin new scans.
// What a function writes meanwhile cannot be added to them. So with one scan, they stay in its sight, as without a LIMIT.
func (r *run) deleteUpToLimit() error {
	if r.left == 0 {
		return nil
	}
	rows, limit := r.edits[0].rows, r.left
	hideChanges := rows.Savepoint()
	var hidden func() bool
	showChanges := func() error {
		if hidden == nil {
			return nil
		} else if hideChanges() {
			return errWroteMeanwhile
		}
		hidden()
		hidden = nil
		return nil
	}
	err := r.input(r.env, func() error {
		err := showChanges()
		if err == nil {
			err = r.prepareFound()
		}
		if err == nil && int64(len(r.waiting)) >= r.left {
			err = r.drain()
		}
		if err != nil {
			return err
		} else if r.left == 0 {
			return errLimitReached
		} else if r.left < limit && (r.readsFirst || !r.callsRoutines) {
			hidden = rows.Savepoint()
			hideChanges()
		}
		return nil
	})
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return cmp.Or(err, showChanges())
}

func (e *edit) applyDelete(p *pending) error {
	if p.queued {
		if exists, err := e.refresh(&p.old, nil); !exists {
			return err
		}
	}
	e.run.left--
	return e.delete(p.old)
}

func (e *edit) delete(old plan.StoredRow) error {
	if e.fires(false, plan.Delete) {
		if err := e.fireBefore(plan.Delete, old.Values, nil); err != nil {
			return err
		}
		if exists, err := e.refresh(&old, nil); !exists {
			return err
		}
	}
	if err := e.rows.Delete(old); err != nil {
		return e.run.skip(err)
	}
	e.run.deleted++
	return e.finish(plan.Delete, old.Values, nil)
}
