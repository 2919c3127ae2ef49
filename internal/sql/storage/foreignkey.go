package storage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// Foreign keys are enforced row by row, as in InnoDB. The search for a parent or for children
// is an ordinary read of the transaction, gaps included, so validation keeps a parent from
// being deleted while another transaction adds a child. As a rule it takes no lock: a parent that many
// rows refer to would otherwise make them all queue. But a transaction that cannot be replayed takes a shared lock, as
// InnoDB does, or any change to the parent would be its end.

// maxCascadeDepth is InnoDB's limit. It counts the statement's own row.
const maxCascadeDepth = 15

// foreignKeys are those of one table that its writer enforces.
type foreignKeys struct {
	parents, children []*reference
	onVirtual         bool // one has a virtual column of this table, as release 0.1.0 allowed, so every row that is fetched needs those
}

// reference is a foreign key, seen from one of its two tables.
type reference struct {
	*catalog.ForeignKey
	own []int // the ordinals of its columns in this table

	// The other table is looked up on first use, and is nil if it does not exist.
	resolved bool
	other    *Table
	theirs   []int
	index    *index       // of the other table, which begins with those columns
	order    []int        // for each of the index's first parts, its position in own and theirs
	writer   *tableWriter // of the other table, once a cascade has changed it

	neglected bool // the index may lack the repairs of a stale table, so the rows are searched instead
}

// cascade is a change that is being passed on to its children.
type cascade struct {
	table   *Table
	updates bool
	depth   int
	cause   *cascade
}

func checksForeignKeys(ctx *sql.Context) bool {
	checks, _ := ctx.GetSessionVariable(ctx, "foreign_key_checks")
	return checks != int8(0)
}

func (w *tableWriter) findForeignKeys() {
	if len(w.def.ForeignKeys) == 0 && len(w.table.Children) == 0 || !checksForeignKeys(w.ctx) {
		return
	}
	for i, fk := range w.def.ForeignKeys {
		w.parents = append(w.parents, &reference{ForeignKey: &w.def.ForeignKeys[i], own: w.ordinalsOf(fk.Columns)})
	}
	for i, fk := range w.table.Children {
		if own := w.ordinalsOf(fk.ParentColumns); own != nil { // the key may be older than this table
			w.children = append(w.children, &reference{ForeignKey: &w.table.Children[i], own: own})
		}
	}
	for _, ref := range slices.Concat(w.parents, w.children) {
		w.onVirtual = w.onVirtual || slices.ContainsFunc(ref.own, func(i int) bool { return w.schema[i].Virtual })
	}
}

// ordinalsOf returns nil unless the table has all the columns.
func (l *layout) ordinalsOf(names []string) []int {
	ordinals := make([]int, len(names))
	for i, name := range names {
		if ordinals[i] = l.def.ColumnNamed(name); ordinals[i] < 0 {
			return nil
		}
	}
	return ordinals
}

func (ref *reference) isSelfReference() bool { return catalog.SameName(ref.Table, ref.Parent) }

// resolve finds the other table, and an index of it to search.
func (w *tableWriter) resolve(ref *reference, toParent bool) error {
	if ref.resolved {
		return nil
	}
	name, columns := ref.Table, ref.Columns
	if toParent {
		name, columns = ref.Parent, ref.ParentColumns
	}
	if err := session(w.ctx).UseTable(w.ctx, w.db, tablelock.Claim{Table: catalog.Fold(name)}); err != nil {
		return err
	}
	other, err := w.db.Table(w.ctx, name)
	if err != nil {
		return err
	}
	if other != nil {
		ref.theirs = other.layout.ordinalsOf(columns)
	}
	if ref.theirs != nil {
		ref.other = other
		searched, err := other.layout.withoutForeignIndexes()
		if err != nil {
			return err
		}
		if ref.index, ref.order = searched.indexOn(ref.theirs); ref.index == nil {
			ref.index, ref.order = other.layout.indexOn(ref.theirs)
			ref.neglected = true
		}
		if ref.index == nil {
			return sqlerr.MissingIndex.New("Missing index for constraint '%s' in table '%s'", ref.Name, name)
		} else if ref.neglected && slices.ContainsFunc(ref.theirs, func(i int) bool { return searched.schema[i].Virtual }) {
			return errStale(other.Table)
		}
	}
	ref.resolved = true
	return nil
}

// indexOn returns an index whose first parts are some columns, in any order.
func (l *layout) indexOn(ordinals []int) (_ *index, order []int) {
	for _, planned := range l.planned.Indexes {
		ix := l.indexOf(planned)
		order = order[:0]
		missing := len(ordinals)
		for _, p := range ix.keyParts {
			at := slices.Index(ordinals, p.ordinal)
			if at < 0 || planned.Kind != plan.Ordinary {
				break
			} else if !slices.Contains(order, at) { // the primary key that follows an index's own parts may repeat one
				missing--
			}
			order = append(order, at)
			if missing == 0 {
				return ix, order
			}
		}
	}
	return nil, nil
}

// applies reports whether r has a whole key, which the row that it replaces or becomes, if any, has not.
// A change from 'a' to 'A' counts, though the two may be equal in their collation.
func (ref *reference) applies(ctx *sql.Context, r, other value.Row) bool {
	if r == nil || slices.ContainsFunc(ref.own, func(i int) bool { return r[i].IsNull() }) {
		return false
	}
	return other == nil || slices.ContainsFunc(ref.own, func(i int) bool { return !row.Same(ctx, r[i], other[i]) })
}

// searchValues returns the key that r has, as the other table's index holds it.
func (w *tableWriter) searchValues(ref *reference, r value.Row) []any {
	values := make([]any, len(ref.order))
	for i, at := range ref.order {
		values[i] = w.sought(w.ctx, ref.own[at], r[ref.own[at]])
		t, isTime := values[i].(time.Time)
		if isTime && t.Year() > 0 && types.IsTimestampType(w.schema[ref.own[at]].Type) {
			values[i] = w.zone.Instant(t)
		}
	}
	return values
}

// eachMatch visits the other table's rows that have r's key. It returns visit's error, unless that is errStop.
func (w *tableWriter) eachMatch(ref *reference, r value.Row, access txn.Access, visit func(rowKey []byte, stored kv.Value) error) error {
	values := w.searchValues(ref, r)
	if !ref.neglected {
		return ref.index.eachMatch(w.ctx, w.tx, values, access, visit)
	}
	l, view := ref.other.layout, w.tx.Freeze()
	return each(view.Scan(w.ctx, l.primary.span(), kv.Ascending, access), func(key []byte, stored kv.Value) error {
		other, err := l.decode(w.ctx, l.whole, stored, w.tx)
		if err != nil {
			return err
		}
		if equal, err := ref.index.beginsWith(w.ctx, other, values); err != nil || !equal {
			return cmp.Or(err, w.ctx.Err())
		}
		return visit(slices.Clone(key), stored)
	})
}

// hasMatch reports whether the other table has a row with r's key.
func (w *tableWriter) hasMatch(ref *reference, r value.Row) (found bool, err error) {
	if ref.other == nil {
		return false, nil
	}
	access := txn.Access{Unused: txn.AllParts}
	if w.tx.Final() {
		access.Mode = txn.Share
	}
	for _, ordinal := range ref.theirs {
		access.Unused &^= txn.Part(ordinal)
	}
	err = w.eachMatch(ref, r, access, func([]byte, kv.Value) error {
		found = true
		return errStop
	})
	return found, err
}

// checkParents is for a row that has been written in place of before, which is nil if it is new.
func (w *tableWriter) checkParents(before, r value.Row) error {
	for _, ref := range w.parents {
		if !ref.applies(w.ctx, r, before) && !w.hidesNewKey(ref, r, before) {
			continue
		}
		if err := w.resolve(ref, true); err != nil {
			return err
		}
		if w.generatesBothEnds(ref) && ref.other.isStale() { // r has the new values, even in a stale child
			return errStaleKey(ref.other.Table)
		}
		w.useCopiesInParent(ref)
		found, err := w.hasMatch(ref, r)
		if err != nil {
			return err
		} else if !found && w.db.shadow == nil { // a shadow goes on, to find the other parents in the same pass
			return sqlerr.NoParent.New("Cannot add or update a child row: a foreign key constraint fails (%s)", ref.describe(w.database))
		}
	}
	return nil
}

// consequences selects foreign keys by what they do to the children of a row that changes.
type consequences uint8

const (
	restrictions consequences = 1 << iota // RESTRICT and NO ACTION
	actions                               // CASCADE and SET NULL
)

const (
	cascadeAction = string(sql.ForeignKeyReferentialAction_Cascade)
	setNullAction = string(sql.ForeignKeyReferentialAction_SetNull)
)

// action returns "" for a restriction. As in InnoDB, that is also what becomes of an action that would
// update a table which an update further up has changed, so no cascade of updates goes in a circle.
func (ref *reference) action(change *cascade) string {
	action := ref.OnDelete
	if change.updates {
		action = ref.OnUpdate
	}
	if action != cascadeAction && action != setNullAction {
		return ""
	}
	for c := change; c != nil && (change.updates || action == setNullAction); c = c.cause {
		if c.updates && catalog.SameName(c.table.Table.Name, ref.Table) {
			return ""
		}
	}
	return action
}

// followChildren deals with the rows that refer to old, which is to become r or, if that is nil, to be deleted.
func (w *tableWriter) followChildren(old, r value.Row, cause *cascade, wanted consequences) error {
	if len(w.children) == 0 {
		return nil
	}
	change := &cascade{table: w.table, updates: r != nil, depth: 1, cause: cause}
	if cause != nil {
		change.depth = cause.depth + 1
	}
	for _, ref := range w.children {
		action, is := ref.action(change), actions
		if action == "" {
			is = restrictions
		}
		applies := wanted&is != 0 && ref.applies(w.ctx, old, r)
		if !applies && (wanted&is == 0 || !w.hidesNewKey(ref, old, r)) {
			continue
		}
		err := w.resolve(ref, false)
		if err == nil {
			err = w.checkComputedAlike(ref)
		}
		if err == nil && !applies {
			continue
		} else if err == nil && action == "" {
			err = w.restrict(ref, old)
		} else if err == nil && ref.other != nil {
			err = w.eachMatch(ref, old, txn.Access{}, func(key []byte, _ kv.Value) error {
				if err := w.refuseEqualParent(ref, old, r); err != nil {
					return err
				}
				return w.changeChild(ref, action, key, old, r, change)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *tableWriter) restrict(ref *reference, old value.Row) error {
	found, err := w.hasMatch(ref, old)
	if err == nil && found {
		return ref.errHasChildren(w.database)
	}
	return err
}

// refuseOwnChild comes before a row is deleted. InnoDB finds one that refers to itself among its children.
func (w *tableWriter) refuseOwnChild(old value.Row) error {
	for _, ref := range w.children {
		if !ref.isSelfReference() || ref.action(&cascade{}) != "" || !ref.applies(w.ctx, old, nil) {
			continue
		}
		if err := w.resolve(ref, false); err != nil {
			return err
		}
		if err := w.restrict(ref, old); err != nil {
			return err
		}
	}
	return nil
}

// fetchChild returns a row without Values if an earlier child's own cascade has come to it.
func (w *tableWriter) fetchChild(ref *reference, key []byte) (child plan.StoredRow, err error) {
	if ref.writer == nil {
		if ref.writer, err = ref.other.newWriter(w.env); err != nil {
			return child, err
		}
	}
	child, err = ref.writer.Fetch(key, false, 0)
	if child.Values != nil && slices.ContainsFunc(ref.theirs, func(i int) bool { return child.Values[i].IsNull() }) {
		child.Values = nil
	}
	return child, err
}

// changeChild fires no trigger, and leaves ON UPDATE CURRENT_TIMESTAMP alone, as in MySQL.
func (w *tableWriter) changeChild(ref *reference, action string, key []byte, old, r value.Row, change *cascade) error {
	child, err := w.fetchChild(ref, key)
	if err != nil || child.Values == nil {
		return err
	}
	if change.depth >= maxCascadeDepth {
		return sqlerr.CascadeTooDeep.New("Foreign key cascade delete/update exceeds max depth of %d.", maxCascadeDepth)
	}
	if r == nil && action == cascadeAction {
		return ref.writer.remove(child, change)
	}
	values, err := w.changedChild(ref, action, child.Values, r)
	if err != nil {
		return err
	}
	return ref.writer.update(child, values, change)
}

// changedChild returns what an action makes of a child whose parent becomes r.
func (w *tableWriter) changedChild(ref *reference, action string, child, r value.Row) (_ value.Row, err error) {
	values := slices.Clone(child)
	for at, i := range ref.theirs {
		var misfit error
		values[i] = value.Null
		if action == cascadeAction {
			values[i], misfit, err = ref.writer.Convert(i, r[ref.own[at]], w.schema[ref.own[at]].Type, 1)
		}
		if err != nil {
			return nil, err
		} else if misfit != nil || values[i].IsNull() && !ref.writer.schema[i].Nullable {
			return nil, ref.errHasChildren(w.database)
		}
	}
	if action == cascadeAction {
		if err := w.keepChild(ref, r, values); err != nil {
			return nil, err
		}
	}
	if misfit, err := ref.writer.generateAfter(values, ref.theirs); err != nil || misfit != nil {
		return nil, cmp.Or(err, misfit)
	}
	// Release 0.1.0 allowed these actions on a generated column, whose expression has now undone them.
	if ref.writer.generatesAny(ref.theirs) && !slices.ContainsFunc(ref.theirs, func(i int) bool { return values[i].IsNull() }) {
		if action == setNullAction {
			return nil, ref.errHasChildren(w.database)
		} else if err := w.keepChild(ref, r, values); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// generateAfter is Generate for a cascade to some columns. It keeps the stored values that do not
// depend on those, as InnoDB does, since they may have been computed in another time zone.
func (w *tableWriter) generateAfter(r value.Row, changed []int) (misfit, err error) {
	if len(w.generatedColumns) == 0 {
		return nil, nil
	}
	bound, err := w.rules(w.ctx)
	if err != nil {
		return nil, err
	} else if err := w.requireKeysAsSeen(w.ctx, r); err != nil {
		return nil, err
	}
	var ordinals []int
	isChanged := func(i int) bool { return slices.Contains(changed, i) }
	for _, i := range w.generatedColumns {
		if slices.ContainsFunc(ordinalsReadBy(bound.generated[i]), isChanged) {
			changed = append(slices.Clip(changed), i)
		}
		if w.schema[i].Virtual || isChanged(i) {
			ordinals = append(ordinals, i)
		}
	}
	if misfit, err = w.generateIn(w.env, r, ordinals, 1); misfit != nil || err != nil {
		return misfit, err
	}
	return nil, w.refuseKeptValues(r)
}

// keepChild fails unless a search for the children of parent would find child. The conversion
// to the child's types may have rounded, padded or trimmed the key, and none of those is a misfit.
func (w *tableWriter) keepChild(ref *reference, parent, child value.Row) error {
	stored, err := ref.writer.conform(w.ctx, child)
	if err != nil {
		return err
	}
	found, err := ref.index.beginsWith(w.ctx, stored, w.searchValues(ref, parent))
	if err == nil && !found {
		return ref.errHasChildren(w.database)
	}
	return err
}

// appendForeignKeys adds where the searches for some changes' parents and children will begin.
func (w *tableWriter) appendForeignKeys(keys [][]byte, changes []plan.Change) ([][]byte, error) {
	for i, ref := range slices.Concat(w.parents, w.children) {
		toParent := i < len(w.parents)
		for _, change := range changes {
			r, other := change.Old, change.New
			if toParent {
				r, other = other, r
			}
			if !ref.applies(w.ctx, r, other) {
				continue
			}
			err := w.resolve(ref, toParent)
			if sqlerr.MissingIndex.Is(err) || err == nil && ref.other == nil {
				break
			} else if err != nil {
				return nil, err
			}
			keys = append(keys, ref.index.startOf(w.ctx, w.searchValues(ref, r)))
		}
	}
	return keys, nil
}

// startOf returns a key near the first entry whose first parts have some values.
func (ix *index) startOf(ctx *sql.Context, values []any) []byte {
	key := slices.Clone(ix.prefix)
	for i, v := range values {
		p := &ix.keyParts[i]
		if p.stored.Outdated() { // most matches are spelled as v is
			if longer, err := p.stored.Append(ctx, key, v, p.prefix); err == nil {
				key = longer
			}
			continue
		}
		below, _, _ := p.stored.Locate(ctx, v, p.prefix)
		key = append(key, below...)
	}
	return key
}

func (ref *reference) errHasChildren(database string) error {
	return sqlerr.HasChildren.New("Cannot delete or update a parent row: a foreign key constraint fails (%s)", ref.describe(database))
}

// describe words the key as MySQL's errors do. ORMs take its name and columns from there.
func (ref *reference) describe(database string) string {
	text := fmt.Sprintf("`%s`.`%s`, CONSTRAINT `%s` FOREIGN KEY (`%s`) REFERENCES `%s` (`%s`)",
		database, ref.Table, ref.Name, strings.Join(ref.Columns, "`, `"), ref.Parent, strings.Join(ref.ParentColumns, "`, `"))
	for _, on := range [][2]string{{"DELETE", ref.OnDelete}, {"UPDATE", ref.OnUpdate}} {
		if on[1] == cascadeAction || on[1] == setNullAction {
			text += " ON " + on[0] + " " + on[1]
		}
	}
	return text
}
