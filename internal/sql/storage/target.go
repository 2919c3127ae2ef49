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
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

// target is a table that a Write changes.
type target struct {
	table     *table
	keys      *plan.ForeignKeyHandler // nil if it has none to follow
	triggers  []*Trigger
	checks    sql.CheckConstraints // as planned, if the planner has seen them and they read its row alone
	generates bool

	at          int // where its columns begin in a row of the source
	assignments []assignment
	optional    bool // an outer join may give NULLs for it
	repeats     bool // a join may give one of its rows many times
}

type assignment struct {
	column int
	value  sql.Expression
}

// newTarget returns nil if t, or the table behind its foreign keys, is none of ours.
func newTarget(ctx *sql.Context, t sql.Table) (_ *target, err error) {
	keys, _ := t.(*plan.ForeignKeyHandler)
	if keys != nil {
		t = keys.Table
		compareExactly(keys.Editor)
	}
	ours, ok := sql.GetUnderlyingTable(t).(*table)
	if !ok {
		return nil, nil
	}
	made := &target{table: ours, keys: keys, generates: slices.ContainsFunc(ours.layout.schema, isGenerated)}
	made.triggers, err = ours.triggers(ctx)
	return made, err
}

// compareExactly has a change from 'a' to 'A' cascade, though the two are equal in their collation.
func compareExactly(keys *plan.ForeignKeyEditor) {
	keys.Schema = slices.Clone(keys.Schema)
	changed := false
	for i, c := range keys.Schema {
		_, done := c.Type.(exactString) // keys may form a circle
		if text, ok := c.Type.(sql.StringType); ok && !done {
			keys.Schema[i], changed = new(*c), true
			keys.Schema[i].Type = exactString{text}
		}
	}
	if changed {
		for _, action := range keys.RefActions {
			compareExactly(action.Editor)
		}
	}
}

type exactString struct{ sql.StringType }

func (exactString) Compare(ctx context.Context, a, b any) (int, error) {
	if row.Same(ctx, a, b) {
		return 0, nil
	}
	return 1, nil
}

func isGenerated(c *sql.Column) bool { return c.Generated != nil }

func (t *target) schema() sql.Schema { return t.table.layout.schema }

// rowOf returns the target's part of a row of the source.
func (t *target) rowOf(r sql.Row) sql.Row { return r[t.at : t.at+len(t.schema())] }

// takeAssignments keeps those that are to the target's columns.
func (t *target) takeAssignments(all *plan.UpdateExprs) {
	for _, e := range all.ExplicitUpdateExprs() {
		set := e.(*expression.SetField)
		if i := set.LeftChild.(*expression.GetField).Index() - t.at; 0 <= i && i < len(t.schema()) && !isGenerated(t.schema()[i]) {
			t.assignments = append(t.assignments, assignment{i, set.RightChild})
		}
	}
}

// locate finds the target in a join, where it is called name.
func (t *target) locate(ctx *sql.Context, join sql.Node, name string) error {
	joined, derived := join.Schema(ctx), false
	t.at = slices.IndexFunc(joined, func(c *sql.Column) bool { return strings.EqualFold(c.Source, name) })
	var visit func(n sql.Node, optional bool)
	visit = func(n sql.Node, optional bool) {
		if named, ok := n.(sql.Nameable); ok {
			if strings.EqualFold(named.Name(), name) {
				t.optional, derived = t.optional || optional, derived || isDerived(n)
			}
			return
		}
		outer, _ := n.(*plan.JoinNode)
		for i, child := range n.Children() {
			visit(child, optional || i == 1 && outer != nil && outer.Op.IsLeftOuter())
		}
	}
	visit(join, false)
	sameName := func(a, b *sql.Column) bool { return strings.EqualFold(a.Name, b.Name) }
	if end := t.at + len(t.schema()); derived || t.at < 0 || end > len(joined) || !slices.EqualFunc(joined[t.at:end], t.schema(), sameName) {
		return errUnsupported("writing to %s through a view, or in this join", name)
	}
	return nil
}

func isDerived(n sql.Node) bool {
	if alias, ok := n.(*plan.TableAlias); ok {
		n = alias.Child
	}
	_, derived := n.(*plan.SubqueryAlias)
	return derived
}

// rowEditor is an editor, or the foreign keys in front of one.
type rowEditor interface {
	sql.RowReplacer
	sql.RowUpdater
}

// edit is a target during one run.
type edit struct {
	*target
	run  *writing
	rows rowEditor
	bare *editor         // past the foreign keys
	seen map[string]bool // the keys of the rows that have had their turn, if they may repeat
}

func (t *target) begin(run *writing) edit {
	e := edit{target: t, run: run, bare: &editor{table: t.table}}
	if e.rows = e.bare; t.keys != nil {
		e.rows = t.keys
	}
	return e
}

// current returns r as it is now, and its key. An earlier step may have changed it, or deleted it: then it is nil.
func (e *edit) current(ctx *sql.Context, r sql.Row) (sql.Row, string, error) {
	if e.optional && !slices.ContainsFunc(r, func(v any) bool { return v != nil }) {
		return nil, "", e.refuseRowOfNulls(ctx, r)
	}
	w, stored, err := e.bare.find(ctx, r)
	if err != nil || !stored.value.Exists() {
		return nil, "", err
	}
	r, err = w.decodeWhole(ctx, w.zone(ctx), stored.value, w.tx)
	return r, string(stored.key), err
}

// refuseRowOfNulls is for a row that an outer join may have made up. Without a key, it may also be real.
func (e *edit) refuseRowOfNulls(ctx *sql.Context, r sql.Row) error {
	if !e.table.layout.keyless() || e.table.layout.checkNulls(r, false) != nil {
		return nil
	}
	if _, stored, err := e.bare.find(ctx, r); err != nil || !stored.value.Exists() {
		return err
	}
	return errUnsupported("an outer join that writes to %s, which has no primary key and a row of NULLs", e.table.Name())
}

// assign returns old with the assignments made. Each is evaluated on scope, and sees those before it.
func (e *edit) assign(ctx *sql.Context, old, scope sql.Row) (r sql.Row, err error) {
	r = old.Copy()
	if len(e.assignments) > 1 {
		scope = scope.Copy()
	}
	for _, a := range e.assignments {
		v, err := a.value.Eval(ctx, scope)
		if err == nil {
			r[a.column], err = e.fit(ctx, a.column, v, a.value)
		}
		if err != nil {
			return nil, err
		}
		if len(e.assignments) > 1 {
			scope[e.at+a.column] = r[a.column]
		}
	}
	return r, nil
}

// update replaces old with r, which it completes. It reports whether that was a change, and was made.
func (e *edit) update(ctx *sql.Context, old, r sql.Row) (changed bool, err error) {
	if err := e.fire(ctx, sqlparser.BeforeStr, sqlparser.UpdateStr, old, r); err != nil {
		return false, err
	}
	if err := e.fillNulls(ctx, r); err != nil {
		return false, err
	}
	for i, c := range e.schema() {
		changed = changed || !isGenerated(c) && !row.Same(ctx, old[i], r[i])
	}
	if !changed {
		copy(r, old)
	} else {
		e.stamp(ctx, old, r)
		if stored, err := e.store(ctx, r, func() error { return e.rows.Update(ctx, old, r) }); !stored {
			return false, err
		}
	}
	return changed, e.fire(ctx, sqlparser.AfterStr, sqlparser.UpdateStr, old, r)
}

// stamp is ON UPDATE CURRENT_TIMESTAMP.
func (e *edit) stamp(ctx *sql.Context, old, r sql.Row) {
	for i, c := range e.schema() {
		if c.OnUpdate == nil || !row.Same(ctx, old[i], r[i]) || slices.ContainsFunc(e.assignments, func(a assignment) bool { return a.column == i }) {
			continue
		}
		now := ctx.QueryTime().UTC().Truncate(timespan.Of(c.Type.(sql.DatetimeType).Precision()).Unit())
		if z := zone.Of(ctx); z != nil {
			now = z.Show(now)
		}
		r[i] = now
	}
}

func (e *edit) delete(ctx *sql.Context, r sql.Row) error {
	if err := e.fire(ctx, sqlparser.BeforeStr, sqlparser.DeleteStr, r, nil); err != nil {
		return err
	}
	if err := e.rows.Delete(ctx, r); err != nil {
		return err
	}
	return e.fire(ctx, sqlparser.AfterStr, sqlparser.DeleteStr, r, nil)
}

// fillNulls refuses a NULL where none may be, or with IGNORE puts a zero there.
func (e *edit) fillNulls(ctx *sql.Context, r sql.Row) error {
	for i, c := range e.schema() {
		if r[i] != nil || c.Nullable || isGenerated(c) {
			continue
		}
		err := sql.ErrInsertIntoNonNullableProvidedNull.New(c.Name)
		if !e.run.ignore {
			return err
		}
		warn(ctx, err)
		r[i] = zeroOf(ctx, c.Type)
	}
	return nil
}

func zeroOf(ctx *sql.Context, t sql.Type) any {
	switch {
	case types.IsEnum(t):
		return uint16(0)
	case types.IsTime(t):
		return types.ZeroTime
	}
	v, _, _ := t.Convert(ctx, t.Zero())
	return v
}

func (e *edit) generate(ctx *sql.Context, r sql.Row) error {
	if !e.generates {
		return nil
	}
	return e.table.layout.generate(ctx, r, isGenerated)
}

// store completes r and checks it, and then calls write. With IGNORE, a row that breaks a constraint is not stored, and is no error.
func (e *edit) store(ctx *sql.Context, r sql.Row, write func() error) (stored bool, err error) {
	if err = e.complete(ctx, r); err == nil {
		err = e.atomically(ctx, write)
	}
	return err == nil, e.excuse(ctx, err)
}

func (e *edit) complete(ctx *sql.Context, r sql.Row) error {
	if err := e.generate(ctx, r); err != nil {
		return err
	} else if l := e.table.layout; len(e.checks) < len(l.def.Checks) {
		return l.evalChecks(ctx, r)
	}
	for _, check := range e.checks {
		if check.Enforced {
			if err := evalCheck(ctx, check.Name, check.Expr, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// atomically undoes the cascades of a write that fails, if the statement may go on.
func (e *edit) atomically(ctx *sql.Context, write func() error) error {
	if !e.run.ignore || e.keys == nil {
		return write()
	}
	tx, err := e.table.db.txn(ctx)
	if err != nil {
		return err
	}
	start := tx.Savepoint()
	if err = write(); isIgnorable(err) {
		tx.RollbackTo(start)
	}
	return err
}

func isIgnorable(err error) bool {
	return err != nil && slices.ContainsFunc(plan.IgnorableErrors, func(kind *errors.Kind) bool { return kind.Is(err) })
}

func (e *edit) excuse(ctx *sql.Context, err error) error {
	if e.run.ignore && isIgnorable(err) {
		warn(ctx, err)
		return nil
	}
	return err
}

func warn(ctx *sql.Context, err error) { ctx.Warn(sql.CastSQLError(err).Num, "%v", err) }
