package storage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// A stored generated column, or an index on a virtual one, keeps the answers of the release
// that computed them, and the table is stamped with that release's expression version. If a release before 0.2.0 gave
// other answers the table is stale: nothing that was computed is read, and no row is added, until an ALTER TABLE
// has computed it all again. That fails if a row cannot be computed, so rows can be changed or deleted meanwhile.
// The past cannot be rebuilt, and is read as it was stored.
//
// neededStamp tells the stale tables by their expressions. No later change of answers is to be found so: see confirm.go.

// keeps reports whether the values of a column are computed and then stored.
func keeps(t *catalog.Table, c catalog.Column) bool {
	return c.Generated != "" && (!c.Virtual || slices.ContainsFunc(t.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) }))
}

func keepsAny(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return keeps(t, c) })
}

// stampFor returns the stamp of a table whose computed values are all made by this build.
// The previous release refuses a table whose stamp it does not know, so that waits until the upgrade is finalised.
func stampFor(t *catalog.Table, finalised bool) int {
	switch {
	case !keepsAny(t):
		return 0
	case finalised:
		return version.LatestExpressions
	}
	if l, err := newLayout("", t); err == nil { // or else the description is about to be refused
		return l.neededStamp()
	}
	return version.OwnPlanner
}

// isFinalised reports whether the previous release is gone for good. It is false in a stand-in, which has no rows,
// and for a temporary table, which may follow its session to any node.
func (d *Database) isFinalised() bool {
	return d.private == nil && d.writesFormatsOf(version.Release040)
}

func (d *Database) writesFormatsOf(v version.Cluster) bool {
	return d.private != nil || d.m != nil && d.m.Source().Active(v)
}

// neededStamp returns the earliest expression version at which a table is not stale.
func (l *layout) neededStamp() int {
	bound := l.bound.Load()
	if bound == nil {
		bound, _ = l.rules(sql.NewEmptyContext()) // whatever uses the table reports why it cannot be bound
	}
	if bound == nil {
		return version.OwnPlanner
	}
	return max(version.OwnPlanner, bound.correctedAt)
}

func (t *Table) isStale() bool { return t.layout.isStale() }

func (l *layout) isStale() bool {
	stamp := l.def.Semantics
	return keepsAny(l.def) && stamp != version.LatestExpressions && (stamp > version.LatestExpressions || stamp < l.neededStamp())
}

// isOnVirtual reports whether an index has a virtual column.
func isOnVirtual(t *catalog.Table, ix catalog.Index) bool {
	return slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return c.Virtual && ix.Has(c.ID) })
}

// withoutForeignIndexes returns the layout without those indexes whose entries this release cannot derive from the rows.
func (l *layout) withoutForeignIndexes() (*layout, error) {
	if !l.indexVirtual || !l.isStale() {
		return l, nil
	}
	reduced := *l.def
	reduced.Indexes = slices.DeleteFunc(slices.Clone(l.def.Indexes), func(ix catalog.Index) bool { return isOnVirtual(l.def, ix) })
	without, err := newLayout(l.database, &reduced)
	if err != nil {
		return nil, err
	}
	// It is as stale as before.
	without.def = l.def
	without.bound.Store(l.bound.Load())
	return without, nil
}

// repairLayout returns the layout by which a stale table's rows are changed or deleted. It neglects the
// foreign indexes, so nothing may use those again: no query or foreign key reads them, and the rebuild replaces them.
func (t *Table) repairLayout() (*layout, error) {
	l := t.layout
	// Release 0.2.0 trusts those indexes in some tables of release 0.1.0, so until it is gone none may be neglected.
	if l.def.Semantics > version.LatestExpressions || l.def.Semantics < version.OwnPlanner && l.indexVirtual && !t.db.writesFormatsOf(version.Release030) {
		return nil, errStale(t.Table)
	}
	return l.withoutForeignIndexes()
}

// claimComputedKeys fails if a repair of old would give it, in a unique key that has a computed column,
// the values that a rebuild will give another row. No index has those yet, so it reads the table.
func (w *tableWriter) claimComputedKeys(old storedRow, r value.Row) error {
	l := w.table.layout
	if !l.isStale() {
		return nil
	}
	r, err := w.conform(w.ctx, r)
	if err != nil {
		return err
	}
	isComputed := func(p part) bool { return l.schema[p.ordinal].Generated != nil }
	isNull := func(p part) bool { return r[p.ordinal].IsNull() }
	for _, ix := range append([]*index{l.primary}, l.byRank...) {
		if !ix.planned.Unique || !slices.ContainsFunc(ix.parts, isComputed) || slices.ContainsFunc(ix.parts, isNull) {
			continue
		}
		if kept, err := w.willEqual(ix, r, old.value); err != nil {
			return err
		} else if kept {
			continue
		}
		err := each(w.tx.Scan(w.ctx, l.primary.span(), kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
			if equal, err := w.willEqual(ix, r, stored); err != nil || !equal {
				return err
			}
			return w.duplicate(w.ctx, ix, r, slices.Clone(key))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// willEqual reports whether a stored row, once it is computed again, has r's values in an index.
// One that cannot be computed equals none: it has to be repaired too, and is checked then.
func (w *tableWriter) willEqual(ix *index, r value.Row, stored kv.Value) (bool, error) {
	other, err := w.decode(w.ctx, w.whole, stored, w.tx)
	if err != nil {
		return false, err
	}
	if w.zone != nil {
		show(w.zone, w.schema, other)
	}
	if _, err := w.rules(w.ctx); err != nil {
		return false, err
	}
	g := regeneration{layout: w.layout, env: &expr.Env{Ctx: w.ctx}, row: other, stale: true, local: make([]bool, len(other))}
	for _, i := range w.generatedColumns {
		if misfit, err := g.generate(i, isStored(w.schema[i]), nil); err != nil || misfit != nil {
			return false, w.ctx.Err()
		}
	}
	if other, err = w.conform(w.ctx, other); err != nil {
		return false, err
	}
	equal, err := ix.equalIn(w.ctx, r, other)
	return equal, cmp.Or(err, w.ctx.Err())
}

func (l *layout) readsGenerated(e expr.Expr) bool { return l.generatesAny(ordinalsReadBy(e)) }

func (l *layout) generatesAny(ordinals []int) bool {
	return slices.ContainsFunc(ordinals, func(i int) bool { return l.def.Columns[i].Generated != "" })
}

// keysOnComputedValues returns the foreign keys from or to a stale table that have a generated column at either end.
// One whose other table is stale too is left to the rebuild of that, since both ends may change alike.
func (t *Table) keysOnComputedValues(ctx *sql.Context) (keys []catalog.ForeignKey, _ error) {
	for i, key := range slices.Concat(t.Table.ForeignKeys, t.Children) {
		isChilds, toItself := i >= len(t.Table.ForeignKeys), catalog.SameName(key.Table, key.Parent)
		own, name, theirs := endsOf(key, isChilds)
		other, err := t.db.Table(ctx, name)
		if err != nil {
			return nil, err
		} else if other == nil || toItself && isChilds || !toItself && other.isStale() {
			continue
		}
		if t.layout.generatesAny(t.layout.ordinalsOf(own)) || other.layout.generatesAny(other.layout.ordinalsOf(theirs)) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// endsOf returns a key's columns in one of its tables, and the other table's name and columns.
func endsOf(key catalog.ForeignKey, fromParent bool) (own []string, other string, theirs []string) {
	if fromParent {
		return key.ParentColumns, key.Table, key.Columns
	}
	return key.Columns, key.Parent, key.ParentColumns
}

// checkStaysComputed refuses to make a plain column of a key's rebuilt end while the other end has its old values,
// since checkComputedAlike could then no longer tell that the two may differ.
func (t *Table) checkStaysComputed(ctx *sql.Context, to *catalog.Table) error {
	becomesPlain := func(i int) bool {
		was := t.Table.Columns[i]
		return was.Generated != "" && slices.ContainsFunc(to.Columns, func(c catalog.Column) bool { return c.ID == was.ID && c.Generated == "" })
	}
	for i, key := range slices.Concat(t.Table.ForeignKeys, t.Children) {
		own, name, theirs := endsOf(key, i >= len(t.Table.ForeignKeys))
		if !slices.ContainsFunc(t.layout.ordinalsOf(own), becomesPlain) || t.isStale() || !checksForeignKeys(ctx) {
			continue
		}
		other, err := t.db.Table(ctx, name)
		if err != nil {
			return err
		} else if other != nil && other.isStale() && other.layout.generatesAny(other.layout.ordinalsOf(theirs)) {
			return errStale(other.Table)
		}
	}
	return nil
}

// checkComputedAlike fails if a key has generated columns at both ends, and only one of its tables is stale.
// A parent and its children may then hold different values, so a search of the other table would prove nothing.
func (w *tableWriter) checkComputedAlike(ref *reference) error {
	if !w.generatesBothEnds(ref) {
		return nil
	}
	own, other := w.table.isStale(), ref.other.isStale()
	if own && !other {
		return errStaleKey(w.table.Table)
	} else if other && !own {
		return errStaleKey(ref.other.Table)
	}
	return nil
}

func (w *tableWriter) generatesBothEnds(ref *reference) bool {
	return ref.other != nil && w.generatesAny(ref.own) && ref.other.layout.generatesAny(ref.theirs)
}

// hidesNewKey reports whether r has a whole key that a repair may be changing, though the row that it replaces or becomes
// shows the same. One of the two has the other release's values, so it is what they are computed from that tells.
func (w *tableWriter) hidesNewKey(ref *reference, r, other value.Row) bool {
	if !w.stale || other == nil || !w.generatesAny(ref.own) || !ref.applies(w.ctx, r, nil) {
		return false
	}
	bound, err := w.rules(w.ctx)
	if err != nil {
		return true
	}
	changed := make([]bool, len(r))
	hasChanged := func(i int) bool { return changed[i] || !row.Same(w.ctx, r[i], other[i]) }
	for _, i := range w.generatedColumns {
		changed[i] = slices.ContainsFunc(ordinalsReadBy(bound.generated[i]), hasChanged)
	}
	return slices.ContainsFunc(ref.own, hasChanged)
}

// rebuildStatement returns an ALTER TABLE that changes nothing but what is stale.
func rebuildStatement(t *catalog.Table) string {
	return fmt.Sprintf("ALTER TABLE %s COMMENT '%s'", quoteName(t.Name), strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(t.Comment))
}

func errStale(t *catalog.Table) error {
	return errUnsupported("the generated columns or expression indexes of table %s as another release computed them; rebuild it with %s", t.Name, rebuildStatement(t))
}

// errStaleKey also gives the way out for a write that is itself what the rebuild is waiting for.
func errStaleKey(t *catalog.Table) error {
	return errUnsupported("a foreign key on the generated columns of table %s as another release computed them; rebuild it with %s, "+
		"or if this row is why that fails, mend it with foreign_key_checks off", t.Name, rebuildStatement(t))
}

func isStored(c *sql.Column) bool { return c.Generated != nil && !c.Virtual }
