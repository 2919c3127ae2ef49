package storage

import (
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

func planUpdate(ctx *sql.Context, n *plan.Update) (*Write, error) {
	child := n.Child
	if keys, ok := child.(*plan.ForeignKeyHandler); ok {
		child = keys.OriginalNode
	}
	tables := map[string]sql.Node{"": n.Child}
	join, joins := child.(*plan.UpdateJoin) // which a subquery may have become, too
	if joins {
		child, tables = join.Child, join.UpdateTargets
	}
	source, ok := child.(*plan.UpdateSource)
	if !ok {
		return nil, nil
	}
	w := &Write{Node: n, source: source.Child, step: (*writing).update, ignore: n.Ignore, updates: true, returning: n.Returning}
	w.setsID = callsLastInsertID(ctx, source.UpdateExprs)
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		updatable, err := plan.GetUpdatable(tables[name])
		if err != nil {
			return nil, nil
		}
		t, err := newTarget(ctx, updatable)
		if t != nil && err == nil && joins {
			err = t.locate(ctx, source.Child, name)
		}
		if t == nil || err != nil {
			return nil, err
		}
		if t.takeAssignments(source.UpdateExprs); !joins {
			t.checks = n.Checks()
		}
		t.repeats = joins && !t.table.layout.keyless()
		w.targets = append(w.targets, t)
	}
	slices.SortFunc(w.targets, func(a, b *target) int { return a.at - b.at })
	if !readsOnce(ctx, source) {
		w.source = buffered{w.source}
	}
	if w.postpones = assignsFromTargets(ctx, w); w.postpones && (len(w.targets) > 1 || len(w.returning) > 0) {
		return nil, errUnsupported("a subquery of a table that is being updated, with several tables or RETURNING")
	}
	return w, refuseForeignDefaults(ctx, w, source.Child)
}

func assignsFromTargets(ctx *sql.Context, w *Write) bool {
	readsTarget := func(ctx *sql.Context, e sql.Expression) bool {
		subquery, ok := e.(*plan.Subquery)
		return ok && slices.ContainsFunc(w.targets, func(t *target) bool { return reads(ctx, subquery.Query, t.table.Name()) })
	}
	return slices.ContainsFunc(w.targets, func(t *target) bool {
		return slices.ContainsFunc(t.assignments, func(a assignment) bool { return transform.InspectExpr(ctx, a.value, readsTarget) })
	})
}

// refuseForeignDefaults is for SET x = DEFAULT, where the planner takes the default of the first x in a join.
func refuseForeignDefaults(ctx *sql.Context, w *Write, rows sql.Node) error {
	if len(w.targets) == 1 && !w.targets[0].repeats {
		return nil
	}
	for _, t := range w.targets {
		for _, a := range t.assignments {
			name, namesakes := t.schema()[a.column].Name, 0
			for _, c := range rows.Schema(ctx) {
				if strings.EqualFold(c.Name, name) {
					namesakes++
				}
			}
			if _, isDefault := a.value.(*expression.Wrapper); isDefault && namesakes > 1 {
				return errUnsupported("SET %s = DEFAULT in a join that has another column of that name", name)
			}
		}
	}
	return nil
}

// update changes a row of each target, once. An assignment sees the other tables as they were.
func (w *writing) update(ctx *sql.Context, joined sql.Row) (written sql.Row, err error) {
	for i := range w.edits {
		e := &w.edits[i]
		old, err := e.turn(ctx, e.rowOf(joined))
		if err != nil {
			return nil, err
		} else if old == nil {
			continue
		}
		r, err := e.assign(ctx, old, joined)
		if err != nil {
			return nil, err
		}
		if w.matched++; w.postpones {
			w.postponed = append(w.postponed, [2]sql.Row{old, r})
		} else if err := e.updateCounting(ctx, old, r); err != nil {
			return nil, err
		}
		if len(w.returning) > 0 {
			written = joined.Copy()
			copy(e.rowOf(written), r)
		}
	}
	return written, nil
}

func (e *edit) updateCounting(ctx *sql.Context, old, r sql.Row) error {
	changed, err := e.update(ctx, old, r)
	if changed {
		e.run.affected++
	}
	return err
}

// turn returns the row to update, or nil if there is none or it has had its turn.
func (e *edit) turn(ctx *sql.Context, r sql.Row) (sql.Row, error) {
	if !e.repeats {
		return r, nil
	}
	r, key, err := e.current(ctx, r)
	if r == nil || e.seen[key] {
		return nil, err
	}
	if e.seen == nil {
		e.seen = map[string]bool{}
	}
	e.seen[key] = true
	return r, nil
}

func planDelete(ctx *sql.Context, n *plan.DeleteFrom) (*Write, error) {
	w := &Write{Node: n, source: n.Child, step: (*writing).delete, returning: n.Returning}
	if plan.IsEmptyTable(n.Child) {
		return nil, nil
	}
	for _, node := range n.GetDeleteTargets() {
		deletable, err := plan.GetDeletable(node)
		if err != nil {
			return nil, nil
		}
		t, err := newTarget(ctx, deletable)
		if t != nil && err == nil {
			err = t.locate(ctx, n.Child, nameInJoin(node, deletable.Name()))
		}
		if t == nil || err != nil {
			return nil, err
		}
		t.repeats = n.HasExplicitTargets() || t.keys != nil || len(t.triggers) > 0
		w.targets = append(w.targets, t)
	}
	if !readsOnce(ctx, n.Child) {
		w.source = buffered{w.source}
	}
	return w, nil
}

func nameInJoin(target sql.Node, table string) string {
	if keys, ok := target.(*plan.ForeignKeyHandler); ok {
		target = keys.OriginalNode
	}
	if alias, ok := target.(*plan.TableAlias); ok {
		return alias.Name()
	}
	return table
}

// delete passes over a row that has gone since it was read, by a cascade or an earlier match.
func (w *writing) delete(ctx *sql.Context, joined sql.Row) (_ sql.Row, err error) {
	for i := range w.edits {
		e := &w.edits[i]
		r := e.rowOf(joined)
		if e.repeats {
			r, _, err = e.current(ctx, r)
		}
		if r != nil && err == nil {
			w.affected++
			err = e.delete(ctx, r)
		}
		if err != nil {
			return nil, err
		}
	}
	return joined, nil
}

// planTruncate checks a TRUNCATE, and undoes one that the planner has made of a DELETE that must fire triggers.
func planTruncate(ctx *sql.Context, n *plan.Truncate) (*Write, error) {
	if isDerived(n.Child) { // the planner would empty the table beneath
		return nil, sql.ErrTableNotFound.New(n.Child.(sql.Nameable).Name())
	}
	truncatable, err := plan.GetTruncatable(n.Child)
	if err != nil || !plansWrite(ctx) {
		return nil, err
	}
	t, err := newTarget(ctx, truncatable)
	switch {
	case t == nil || err != nil:
		return nil, err
	case len(t.table.Children) > 0 && !strings.EqualFold(n.DatabaseName(), t.table.db.name): // it looked for keys in the wrong database
		return nil, errUnsupported("DELETE without WHERE from %s while the current database has a table of that name", t.table.Name())
	case len(t.triggers) == 0:
		return nil, nil
	}
	return &Write{Node: plan.NewDeleteFrom(n.Child, []sql.Node{n.Child}, false), source: n.Child, targets: []*target{t}, step: (*writing).delete}, nil
}
