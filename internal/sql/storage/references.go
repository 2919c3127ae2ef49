package storage

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// A foreign key is recorded three times: with its table, under its parent's name so that
// the parent's writers learn of it, and under its own name, which is unique in the database.

// CheckForeignKeyName fails if a foreign key has the name.
func (d *Database) CheckForeignKeyName(ctx *sql.Context, name string) error {
	stored, err := d.get(ctx, catalog.ForeignKeyNameKey(name))
	if err == nil && stored.Exists() {
		return sqlerr.Code{Number: 1826, State: "HY000"}.New("Duplicate foreign key constraint name '%s'", name)
	}
	return err
}

// recordForeignKeys brings the other two records into line with a table's new list.
func (d *Database) recordForeignKeys(ctx *sql.Context, old, now []catalog.ForeignKey) error {
	dropped, added := map[string][]catalog.ForeignKey{}, map[string][]catalog.ForeignKey{} // by parent
	for _, key := range keysNotIn(old, now) {
		dropped[key.Parent] = append(dropped[key.Parent], key)
		if err := d.write(ctx, catalog.ForeignKeyNameKey(key.Name), nil, catalog.EntryVersionKey); err != nil {
			return err
		}
	}
	for _, key := range keysNotIn(now, old) {
		added[key.Parent] = append(added[key.Parent], key)
		if err := d.CheckForeignKeyName(ctx, key.Name); err != nil {
			return err
		} else if err := d.write(ctx, catalog.ForeignKeyNameKey(key.Name), true, catalog.EntryVersionKey); err != nil {
			return err
		}
	}
	// A parent's record holds all its children's keys, so it is not rewritten for each of them.
	for _, parent := range slices.Sorted(maps.Keys(dropped)) {
		gone := keysByName(dropped[parent])
		err := d.editParent(ctx, parent, func(e *catalog.Entry) {
			e.Children = slices.DeleteFunc(e.Children, func(child catalog.ForeignKey) bool { return gone[child.Name] != nil })
		})
		if err != nil {
			return err
		}
	}
	for _, parent := range slices.Sorted(maps.Keys(added)) {
		err := d.editParent(ctx, parent, func(e *catalog.Entry) {
			e.Children = append(e.Children, added[parent]...)
			slices.SortFunc(e.Children, func(a, b catalog.ForeignKey) int { return cmp.Compare(a.Name, b.Name) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// editParent changes the list of a table's children, which like any DDL on that table waits for LOCK TABLES.
func (d *Database) editParent(ctx *sql.Context, parent string, edit func(*catalog.Entry)) error {
	if err := session(ctx).UseTable(ctx, d, tablelock.Claim{Table: catalog.Fold(parent), Mode: tablelock.AsParent}); err != nil {
		return err
	}
	return d.editEntry(ctx, parent, edit)
}

func keysByName(keys []catalog.ForeignKey) map[string]*catalog.ForeignKey {
	named := make(map[string]*catalog.ForeignKey, len(keys))
	for i := range keys {
		named[keys[i].Name] = &keys[i]
	}
	return named
}

func keysNotIn(keys, others []catalog.ForeignKey) []catalog.ForeignKey {
	named := keysByName(others)
	return slices.DeleteFunc(slices.Clone(keys), func(key catalog.ForeignKey) bool { return reflect.DeepEqual(&key, named[key.Name]) })
}

// editChildren edits the foreign keys by which other tables refer to a parent.
func (d *Database) editChildren(ctx *sql.Context, parent *entry, edit func(*catalog.ForeignKey)) error {
	referring, edited := keysByName(parent.Children), map[string]bool{}
	for _, key := range parent.Children {
		if catalog.SameName(key.Table, parent.Table.Name) || edited[key.Table] {
			continue
		} else if err := ctx.Err(); err != nil {
			return err
		}
		edited[key.Table] = true
		child, err := d.Table(ctx, key.Table)
		if err != nil {
			return err
		} else if child == nil {
			continue
		}
		now := child.Description()
		for i := range now.ForeignKeys {
			if own := referring[now.ForeignKeys[i].Name]; own != nil && own.Table == key.Table {
				edit(&now.ForeignKeys[i])
			}
		}
		if len(keysNotIn(now.ForeignKeys, child.Table.ForeignKeys)) == 0 {
			continue
		}
		if err := d.replaceTable(ctx, child.Table, now); err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) followRenamedColumns(ctx *sql.Context, parent *entry, now *catalog.Table) error {
	return d.editChildren(ctx, parent, func(key *catalog.ForeignKey) { now.FollowColumns(parent.Table, key.ParentColumns) })
}

// referencesAtOnce is how many rows have their parents prefetched together.
const referencesAtOnce = 1000

// checkForeignKeys fails if a row of a table has no parent by one of some keys. It holds the table's writers off.
func (d *Database) checkForeignKeys(ctx *sql.Context, table string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	t, err := d.Table(ctx, table)
	if err != nil {
		return err
	}
	w, err := t.newWriter(&expr.Env{Ctx: ctx})
	if err != nil {
		return err
	}
	if w.stale {
		return errStale(w.def)
	}
	w.children = nil
	w.parents = slices.DeleteFunc(w.parents, func(ref *reference) bool { return !slices.Contains(names, ref.Name) })
	var batch []plan.Change
	err = each(w.tx.Scan(ctx, w.primary.span(), kv.Ascending, txn.Access{Mode: txn.Share}), func(_ []byte, stored kv.Value) error {
		r, err := w.decodeWhole(ctx, w.zone, stored, w.tx)
		if batch = append(batch, plan.Change{New: r}); err == nil && len(batch) == referencesAtOnce {
			batch, err = nil, w.checkParentsOf(batch)
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.checkParentsOf(batch)
}

// checkParentsOf fetches the parents of many rows at once.
func (w *tableWriter) checkParentsOf(rows []plan.Change) error {
	keys, err := w.appendForeignKeys(nil, rows)
	if err == nil {
		err = w.tx.Prefetch(w.ctx, keys)
	}
	var previous value.Row // a row with the same key needs no search
	for i := 0; i < len(rows) && err == nil; i++ {
		err, previous = cmp.Or(w.ctx.Err(), w.checkParents(previous, rows[i].New)), rows[i].New
	}
	return err
}
