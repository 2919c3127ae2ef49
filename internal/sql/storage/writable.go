package storage

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

var _ plan.Writable = (*Table)(nil)

// Referenced implements plan.Writable.
func (t *Table) Referenced() bool { return len(t.Children) > 0 }

// CascadesToItself implements plan.Writable.
func (t *Table) CascadesToItself(ctx *sql.Context) (bool, error) {
	reached := []*Table{t}
	for i := 0; i < len(reached); i++ {
		for _, key := range reached[i].Children {
			known := slices.IndexFunc(reached, func(other *Table) bool { return catalog.SameName(other.Table.Name, key.Table) })
			if key.OnDelete != cascadeAction || known > 0 {
				continue
			} else if known == 0 {
				return true, nil
			}
			child, err := t.db.Table(ctx, key.Table)
			if err != nil {
				return false, err
			} else if child != nil {
				reached = append(reached, child)
			}
		}
	}
	return false, nil
}

// tableWriter is a table as one statement writes it. It adds a table's constraints to a writer's keys.
type tableWriter struct {
	writer
	table  *Table
	env    *expr.Env
	ctx    *sql.Context
	zone   *zone.Zone
	joined bool // the writer has passed the guard, and has its counter
	stale  bool // it may only repair rows: see stale.go

	foreignKeys
}

// Writer implements plan.Writable.
func (t *Table) Writer(env *expr.Env) (plan.Writer, error) {
	w, err := t.newWriter(env)
	if err != nil {
		return nil, err
	}
	return w.orChunk()
}

// orChunk returns w, unless the session's rows go to an import.
func (w *tableWriter) orChunk() (plan.Writer, error) {
	if chunk := session(w.ctx).ImportChunk(); chunk >= 0 {
		if w.stale {
			return nil, errStale(w.table.Table)
		}
		return newChunkWriter(w, chunk)
	}
	return w, nil
}

// Finish has nothing to do, since each change has been made in the transaction.
func (w *tableWriter) Finish() error { return nil }

func (t *Table) newWriter(env *expr.Env) (*tableWriter, error) {
	tx, err := t.open(env.Ctx, tablelock.Write)
	if err == nil {
		err = t.refuseWhileMovingIn(env.Ctx)
	}
	if err != nil {
		return nil, err
	}
	l, stale := t.layout, t.isStale()
	if stale {
		if l, err = t.repairLayout(); err != nil {
			return nil, err
		}
	}
	w := &tableWriter{writer: writer{db: t.db, tx: tx, layout: l}, table: t, env: env, ctx: env.Ctx, zone: t.layout.zone(env.Ctx), stale: stale}
	w.findForeignKeys()
	return w, nil
}

// join precedes the first change. A statement that changes nothing does not hold up an ALTER TABLE.
func (w *tableWriter) join() (err error) {
	if w.joined {
		return nil
	}
	err = w.passGuard(w.ctx, w.tx)
	if err == nil {
		err = w.requireNotes(w.ctx)
	}
	if err == nil && w.auto >= 0 {
		w.counter, err = w.db.counter(w.ctx, w.def.Counter)
	}
	w.joined = err == nil
	return err
}

func (w *tableWriter) Stalls() int64 { return w.tx.Stalls() }

func (w *tableWriter) Savepoint() func() bool {
	now := w.tx.Savepoint()
	return func() bool {
		defer w.tx.RollbackTo(now)
		return w.tx.WroteSince(now)
	}
}

func (w *tableWriter) Fetch(key []byte, virtual bool, unused txn.Parts) (plan.StoredRow, error) {
	if w.onVirtual {
		virtual, unused = true, 0
	}
	w.tx.UseCopies(w.place())
	stored, err := w.tx.Get(w.ctx, key, txn.Access{Mode: txn.Update, Unused: unused})
	if err != nil || !stored.Exists() {
		return plan.StoredRow{}, err
	}
	values, err := w.decode(w.ctx, w.whole, stored, w.tx)
	if err != nil {
		return plan.StoredRow{}, err
	}
	for i := range values {
		if w.format[i].Type.Kind == value.KindJSON { // so that it is parsed at most once
			values[i] = row.Searchable(values[i])
		}
	}
	if w.zone != nil {
		show(w.zone, w.schema, values)
	}
	if virtual && len(w.virtualColumns) > 0 {
		err = w.recompute(values, w.virtualColumns)
	}
	return plan.StoredRow{Key: key, Stored: stored, Values: values}, err
}

func (w *tableWriter) Convert(ordinal int, v value.Value, from sql.Type, rowNumber int) (_ value.Value, misfit, err error) {
	return w.convert(w.env, ordinal, v, from, rowNumber)
}

func (w *tableWriter) Stamp(old, r value.Row, assigned []plan.Set) {
	for i, c := range w.schema {
		if c.OnUpdate == nil || !row.Same(w.ctx, old[i], r[i]) || slices.ContainsFunc(assigned, func(s plan.Set) bool { return s.Ordinal == i }) {
			continue
		}
		now := w.ctx.QueryTime().UTC().Truncate(timespan.Of(c.Type.(sql.DatetimeType).Precision()).Unit())
		if z := zone.Of(w.ctx); z != nil {
			now = z.Show(now)
		}
		r[i] = value.Time(now)
	}
}

// check precedes the writing of a row, whose old values are nil if it is new.
func (w *tableWriter) check(old, r value.Row) error {
	if err := w.checkNulls(r, true); err != nil {
		return err
	}
	if len(w.def.Checks) > 0 {
		if err := w.evalChecks(old, r); err != nil {
			return err
		}
	}
	return w.join()
}

func (w *tableWriter) Insert(r value.Row) error {
	if w.stale {
		return errStale(w.def)
	}
	if err := w.check(nil, r); err != nil {
		return err
	}
	if len(w.parents) == 0 {
		return w.put(w.ctx, storedRow{}, r, nil, 0)
	}
	return w.atomically(func() error {
		if err := w.put(w.ctx, storedRow{}, r, nil, 0); err != nil {
			return err
		}
		return w.checkParents(nil, r) // only now, as a row may be its own parent
	})
}

func (w *tableWriter) Update(old plan.StoredRow, r value.Row) error {
	if len(w.parents) == 0 && len(w.children) == 0 {
		return w.update(old, r, nil)
	}
	return w.atomically(func() error { return w.update(old, r, nil) })
}

func (w *tableWriter) update(old plan.StoredRow, r value.Row, cause *cascade) error {
	if err := w.check(old.Values, r); err != nil {
		return err
	}
	if w.stale {
		if err := w.claimComputedKeys(storedRow{old.Key, old.Stored}, r); err != nil {
			return err
		}
	}
	if err := w.showConstrained(old.Key); err != nil {
		return err
	}
	if err := w.followChildren(old.Values, r, cause, restrictions); err != nil {
		return err
	}
	held, err := w.heldBlobs(old.Stored)
	if err != nil {
		return err
	}
	if err := w.put(w.ctx, storedRow{old.Key, old.Stored}, r, held, w.keptColumns(old.Values, r)); err != nil {
		return err
	}
	if err := w.followChildren(old.Values, r, cause, actions); err != nil {
		return err
	}
	return w.checkParents(old.Values, r)
}

// showConstrained has the reply wait for earlier commits to the columns of a row that its constraints read.
// An update that succeeds reveals that they pass the checks, and a key that stays as it was is not checked again.
func (w *tableWriter) showConstrained(key []byte) error {
	bound, err := w.rules(w.ctx)
	if err == nil && bound.constrained != 0 {
		w.tx.Use(key, bound.constrained)
	}
	return err
}

// keptColumns returns the columns that an update leaves as they were. It returns none for the changes
// that even an increment shows: a number stops being NULL, or moves away from a limit of its type.
func (w *tableWriter) keptColumns(old, r value.Row) txn.Parts {
	kept := txn.AllParts
	for i, c := range w.schema {
		switch {
		case c.Virtual, row.Same(w.ctx, old[i], r[i]):
		case types.IsNumber(c.Type) && (old[i].IsNull() || !r[i].IsNull() && leavesLimit(c.Type, old[i], r[i])):
			return 0
		default:
			kept &^= txn.Part(i)
		}
	}
	return kept
}

// leavesLimit reports whether some small increment that overflows the first value may not overflow the second.
func leavesLimit(t sql.Type, before, after value.Value) bool {
	room := expr.Headroom(t)
	if room == 0 {
		return false
	}
	from, to := expr.Approximate(before, t), expr.Approximate(after, t)
	return from > room && to <= from || from < -room && to >= from
}

func (w *tableWriter) Delete(old plan.StoredRow) error {
	if len(w.children) == 0 {
		return w.remove(old, nil)
	}
	return w.atomically(func() error { return w.remove(old, nil) })
}

func (w *tableWriter) remove(old plan.StoredRow, cause *cascade) error {
	if err := w.join(); err != nil {
		return err
	}
	if err := w.refuseOwnChild(old.Values); err != nil {
		return err
	}
	if err := w.delete(w.ctx, storedRow{old.Key, old.Stored}); err != nil {
		return err
	}
	return w.followChildren(old.Values, nil, cause, restrictions|actions)
}

// atomically undoes a change that fails, with its cascades, since IGNORE lets the statement go on.
func (w *tableWriter) atomically(change func() error) error {
	start := w.tx.Savepoint()
	err := change()
	if err != nil && !sqlerr.EndsTransaction(err) {
		w.tx.RollbackTo(start)
	}
	return err
}

// DeleteAll clears ranges of keys, so its cost to the transaction does not grow with the table, unless the feed is on.
func (w *tableWriter) DeleteAll() (removed int, err error) {
	if err := w.tx.Lock(w.ctx, w.primary.span(), forWrite); err != nil {
		return 0, err
	}
	err = each(w.tx.Scan(w.ctx, w.primary.span(), kv.Ascending, forWrite), func(_ []byte, stored kv.Value) error {
		removed++
		return cmp.Or(w.ctx.Err(), w.noteRow(w.ctx, nil, stored, nil))
	})
	if err != nil {
		return 0, err
	}
	return removed, cmp.Or(w.clear(), w.vouchFor(w.ctx, w.primary.span().Start))
}

func (w *tableWriter) clear() error {
	if err := w.join(); err != nil {
		return err
	}
	for _, id := range w.def.Keyspaces() {
		if err := w.tx.Clear(w.ctx, kv.Prefix(id.DataPrefix())); err != nil {
			return err
		}
	}
	return nil
}

// Truncate reads no row, and starts AUTO_INCREMENT again.
func (w *tableWriter) Truncate() error {
	for _, child := range w.children {
		if !child.isSelfReference() {
			return sqlerr.CannotTruncate.New("Cannot truncate a table referenced in a foreign key constraint (`%s`.`%s`, CONSTRAINT `%s`)",
				w.database, child.Table, child.Name)
		}
	}
	if err := cmp.Or(w.clear(), w.vouchFor(w.ctx, w.primary.span().Start)); err != nil {
		return err
	}
	if err := w.db.NoteDefinition(w.ctx, "TRUNCATE TABLE "+sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(w.def.Name)); err != nil || w.auto < 0 {
		return err
	}
	now := w.table.Description()
	counter, err := w.db.newCounter(w.ctx, w.tx, 0)
	now.Counter = counter
	if err != nil {
		return err
	}
	return w.db.replaceTable(w.ctx, w.def, now)
}

// Prefetch passes over a row that has no valid key. The write itself will say what is wrong with it.
func (w *tableWriter) Prefetch(changes []plan.Change) error {
	var keys [][]byte
	for _, change := range changes {
		if change.New != nil {
			keys = w.appendUniqueKeys(keys, change)
		}
	}
	keys, err := w.appendForeignKeys(keys, changes)
	if err != nil {
		return err
	}
	return w.tx.Prefetch(w.ctx, keys)
}

func (w *tableWriter) appendUniqueKeys(keys [][]byte, change plan.Change) [][]byte {
	r, err := w.conform(w.ctx, change.New)
	if err != nil {
		return keys
	}
	for _, ix := range append([]*index{w.primary}, w.secondaries...) {
		if !ix.planned.Unique || change.Old != nil && !ix.differs(w.ctx, change.Old, change.New) {
			continue
		}
		key, hasNull, err := ix.key(w.ctx, r, 0)
		if err == nil && !hasNull {
			keys = append(keys, key)
		}
	}
	return keys
}
