package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
)

var (
	_ sql.TableCreator        = (*Database)(nil)
	_ sql.IndexedTableCreator = (*Database)(nil)
	_ sql.TableDropper        = (*Database)(nil)
	_ sql.TableRenamer        = (*Database)(nil)
)

// CreateTable implements sql.TableCreator.
func (d *Database) CreateTable(ctx *sql.Context, name string, schema sql.PrimaryKeySchema, collation sql.CollationID, comment string) error {
	var primary sql.IndexDef
	for _, i := range schema.PkOrdinals {
		primary.Columns = append(primary.Columns, sql.IndexColumn{Name: schema.Schema[i].Name})
	}
	return d.CreateIndexedTable(ctx, name, schema, primary, collation, comment)
}

// CreateIndexedTable implements sql.IndexedTableCreator.
func (d *Database) CreateIndexedTable(ctx *sql.Context, name string, schema sql.PrimaryKeySchema, primary sql.IndexDef, collation sql.CollationID, comment string) error {
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	if collation == sql.Collation_Unspecified {
		collation = d.GetCollation(ctx)
	}
	return d.editEntry(ctx, name, func(e *catalog.Entry) (err error) {
		if e.Table != nil || e.View != nil {
			return sql.ErrTableAlreadyExists.New(name)
		}
		t := &catalog.Table{Name: name, Comment: comment, Collation: collation.Name(), Indexes: []catalog.Index{{Name: catalog.PrimaryName, Unique: true}}}
		for _, c := range schema.Schema {
			if err := insertColumn(ctx, t, len(t.Columns), c); err != nil {
				return err
			}
		}
		if err := setPrimaryKey(t, primary.Columns); err != nil {
			return err
		}
		choosePadding(t, &t.Indexes[0])
		markComputed(t, d.expressionVersion())
		if t.Indexes[0].ID, err = d.newKeyspace(ctx, tx, catalog.ID.DataPrefix); err == nil && t.AutoColumn() >= 0 {
			t.Counter, err = d.newCounter(ctx, tx, 0)
		}
		if err != nil {
			return err
		}
		e.Table = t
		return d.checkTable(ctx, t)
	})
}

// checkTable refuses a description that could not be used once it was stored.
func (d *Database) checkTable(ctx *sql.Context, t *catalog.Table) error {
	l, err := newLayout(d.name, t)
	if err == nil {
		err = l.suitsZone(ctx)
	}
	if err == nil && slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return c.Default != "" || c.Generated != "" }) {
		_, err = l.compile(ctx)
	}
	return err
}

// DropTable implements sql.TableDropper.
func (d *Database) DropTable(ctx *sql.Context, name string) error {
	return d.editEntry(ctx, name, func(e *catalog.Entry) error {
		if e.Table == nil {
			return sql.ErrTableNotFound.New(name)
		}
		dropped := e.Table
		e.Table = nil
		return d.discard(ctx, dropped, &catalog.Table{})
	})
}

// RenameTable implements sql.TableRenamer.
func (d *Database) RenameTable(ctx *sql.Context, oldName, newName string) error {
	var t *catalog.Table
	err := d.editEntry(ctx, oldName, func(e *catalog.Entry) error {
		if t, e.Table = e.Table, nil; t == nil {
			return sql.ErrTableNotFound.New(oldName)
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.Name = newName
	for i, check := range t.Checks {
		if number, ok := strings.CutPrefix(check.Name, oldName+checkInfix); ok {
			t.Checks[i].Name = newName + checkInfix + number
		}
	}
	if err := d.moveTriggers(ctx, oldName, newName); err != nil {
		return err
	}
	return d.editEntry(ctx, newName, func(e *catalog.Entry) error {
		if e.Table != nil || e.View != nil {
			return sql.ErrTableAlreadyExists.New(newName)
		}
		e.Table = t
		return nil
	})
}
