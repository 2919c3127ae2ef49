package storage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
)

// These methods store what package ddl has found to be valid. They keep the records that
// depend on a table's description in step with it: its keys, its foreign keys and its triggers.

// Entry returns what the session's transaction sees under a name. The caller must not modify it.
func (d *Database) Entry(ctx *sql.Context, name string) (catalog.Entry, error) {
	e, err := d.entry(ctx, name)
	if err != nil {
		return catalog.Entry{}, err
	}
	return e.Entry, nil
}

// CreateTable makes an empty table under a name that is free.
func (d *Database) CreateTable(ctx *sql.Context, t *catalog.Table, nextAutoValue uint64) error {
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	t.Semantics = stampFor(t, d.isFinalised())
	d.chooseWeights(t)
	if _, err := d.allocateIndexes(ctx, tx, t); err != nil {
		return err
	}
	if t.AutoColumn() >= 0 {
		if t.Counter, err = d.newCounter(ctx, tx, max(nextAutoValue, 1)-1); err != nil {
			return err
		}
	}
	if _, err := d.checkTable(ctx, t); err != nil {
		return err
	}
	return d.replaceTable(ctx, &catalog.Table{}, t)
}

// allocateIndexes gives an ID to each index that has none, and returns those.
func (d *Database) allocateIndexes(ctx *sql.Context, tx *txn.Txn, t *catalog.Table) (ids []catalog.ID, err error) {
	for i := range t.Indexes {
		if ix := &t.Indexes[i]; ix.ID == 0 {
			choosePadding(t, ix)
		}
	}
	for _, id := range t.Keyspaces() {
		if *id == 0 {
			if *id, err = d.newKeyspace(ctx, tx, catalog.ID.DataPrefix); err != nil {
				return nil, err
			}
			ids = append(ids, *id)
		}
	}
	return ids, nil
}

// checkTable refuses a description that could not be used once it was stored. The layout has its rules bound.
func (d *Database) checkTable(ctx *sql.Context, t *catalog.Table) (*layout, error) {
	if d.private != nil && slices.ContainsFunc(t.Indexes, func(ix catalog.Index) bool { return ix.FullText != 0 }) {
		return nil, ErrFullTextInTemporary
	} else if d.private == nil && !t.HasOnlyOrdinaryIndexes() {
		if err := d.m.DB().ClusterVersion().Require(version.Release030, "A FULLTEXT or multi-valued index"); err != nil {
			return nil, err
		}
	}
	l, err := newLayout(d.name, t)
	if err == nil {
		err = l.suitsZone(ctx)
	}
	if err != nil {
		return nil, err
	}
	bound, err := l.rules(ctx)
	if err != nil {
		return nil, err
	}
	return l, l.refuseIndexOnToday(bound)
}

// replaceTable stores one description in place of another. One with no name stands for no table.
func (d *Database) replaceTable(ctx *sql.Context, old, now *catalog.Table) error {
	if old.Name != "" && old.Name != now.Name {
		if err := d.editEntry(ctx, old.Name, func(e *catalog.Entry) { e.Table = nil }); err != nil {
			return err
		}
	}
	if now.Name != "" {
		if err := d.editEntry(ctx, now.Name, func(e *catalog.Entry) { e.Table = now }); err != nil {
			return err
		}
	}
	if err := d.recordForeignKeys(ctx, old.ForeignKeys, now.ForeignKeys); err != nil {
		return err
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	if err := d.noteFreshRows(ctx, tx, old, now); err != nil {
		return err
	}
	return d.discard(ctx, old, now)
}

// Drop drops the table and its triggers. The foreign keys that refer to it go on referring to its name.
func (t *Table) Drop(ctx *sql.Context) error {
	if err := t.use(ctx, tablelock.Write); err != nil {
		return err
	}
	if err := t.db.moveTriggers(ctx, t.Table.Name, ""); err != nil {
		return err
	}
	return t.db.replaceTable(ctx, t.Table, &catalog.Table{})
}

// A check or a foreign key that was given no name is named after its table, with one of these and a number.
const (
	CheckInfix      = "_chk_"
	ForeignKeyInfix = "_ibfk_"
)

// Rename gives the table a name that is free. Its triggers, its children and the constraints that are named after it follow.
func (t *Table) Rename(ctx *sql.Context, name string) error {
	if err := t.use(ctx, tablelock.Write); err != nil {
		return err
	}
	from, now := t.Table.Name, t.Description()
	renumber := func(constraint *string, infix string) {
		if number, ok := strings.CutPrefix(*constraint, from+infix); ok {
			*constraint = name + infix + number
		}
	}
	now.Name = name
	for i := range now.Checks {
		renumber(&now.Checks[i].Name, CheckInfix)
	}
	for i := range now.ForeignKeys {
		key := &now.ForeignKeys[i]
		renumber(&key.Name, ForeignKeyInfix)
		key.Table = name
		if catalog.SameName(key.Parent, from) {
			key.Parent = name
		}
	}
	if err := cmp.Or(t.db.replaceTable(ctx, t.Table, now), t.db.moveTriggers(ctx, from, name)); err != nil {
		return err
	}
	return t.db.editChildren(ctx, t.entry, func(key *catalog.ForeignKey) { key.Parent = name })
}

// SetView stores a view under a name that no table has, or drops the one there if v is nil.
func (d *Database) SetView(ctx *sql.Context, name string, v *catalog.View) error {
	if err := d.UseForWrite(ctx, name); err != nil {
		return err
	} else if err := d.editEntry(ctx, name, func(e *catalog.Entry) { e.View = v }); err != nil {
		return err
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	return touch(ctx, tx, catalog.RoutineVersionKey)
}

// SetTriggers stores all the database's triggers, in the order in which they are to fire.
func (d *Database) SetTriggers(ctx *sql.Context, triggers []*Trigger) (err error) {
	routines := make([]catalog.Routine, len(triggers))
	for i, t := range triggers {
		if routines[i], err = t.toStore(); err != nil {
			return err
		}
	}
	return d.write(ctx, catalog.TriggersKey, routines, catalog.RoutineVersionKey)
}

// moveTriggers keeps triggers on a table that is renamed, or drops them if to is empty.
func (d *Database) moveTriggers(ctx *sql.Context, from, to string) error {
	all, err := d.Triggers(ctx)
	isOwn := func(t *Trigger) bool { return catalog.SameName(t.Table, from) }
	if err != nil || !slices.ContainsFunc(all, isOwn) {
		return err
	}
	var kept []*Trigger
	for _, t := range all {
		if !isOwn(t) {
			kept = append(kept, t)
		} else if to != "" {
			kept = append(kept, &Trigger{Routine: t.Routine, Table: to, Unparsable: t.Unparsable})
		}
	}
	return d.SetTriggers(ctx, kept)
}
