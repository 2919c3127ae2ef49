package storage

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/mend"
)

var (
	_ sql.InsertableTable   = (*table)(nil)
	_ sql.UpdatableTable    = (*table)(nil)
	_ sql.DeletableTable    = (*table)(nil)
	_ sql.ReplaceableTable  = (*table)(nil)
	_ sql.TruncateableTable = (*table)(nil)
)

func (t *table) Inserter(*sql.Context) sql.RowInserter { return &editor{table: t} }
func (t *table) Updater(*sql.Context) sql.RowUpdater   { return &editor{table: t} }
func (t *table) Deleter(*sql.Context) sql.RowDeleter   { return &editor{table: t} }
func (t *table) Replacer(*sql.Context) sql.RowReplacer { return &editor{table: t} }
func (t *table) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor {
	return &editor{table: t, followsKeys: true}
}

// editor writes straight into the transaction, so triggers and foreign keys see
// each row at once. The editors of foreign keys are part of a plan, and outlive a statement.
type editor struct {
	table       *table
	followsKeys bool // so a row may come from a cascade, which nothing has checked
	trail       *trail
	w           writer // set up by a statement's first write
}

// The session undoes a statement that fails, and a Write a row that it ignores.

func (e *editor) StatementBegin(*sql.Context)              { e.w = writer{} }
func (e *editor) DiscardChanges(*sql.Context, error) error { return nil }
func (e *editor) StatementComplete(*sql.Context) error     { return nil }

func (e *editor) Close(*sql.Context) error {
	e.w = writer{}
	return nil
}

func (e *editor) writer(ctx *sql.Context) (*writer, error) {
	if tx, err := e.table.db.txn(ctx); err != nil || tx == e.w.tx {
		return &e.w, err
	}
	tx, t, err := e.table.open(ctx)
	if err != nil {
		return nil, err
	} else if t.isStale() {
		return nil, errStale(t.Table)
	}
	w := writer{db: t.db, tx: tx, layout: t.layout}
	if w.builds, err = t.db.joinBuilds(ctx, tx, t.layout); err != nil {
		return nil, err
	}
	if t.layout.auto >= 0 {
		if w.counter, err = t.db.counter(ctx, t.Table.Counter); err != nil {
			return nil, err
		}
	}
	e.w, e.trail = w, t.trail
	return &e.w, nil
}

func (e *editor) Insert(ctx *sql.Context, r sql.Row) error {
	w, err := e.writer(ctx)
	if err == nil {
		err = w.checkCharacters(ctx, nil, r)
	}
	if err != nil {
		return err
	}
	mend.WarnOfZeroDates(ctx, w.schema, nil, r)
	return w.put(ctx, storedRow{}, r, nil)
}

func (e *editor) Update(ctx *sql.Context, before, after sql.Row) error {
	w, old, err := e.find(ctx, before)
	if err != nil || !old.value.Exists() {
		return err
	}
	if e.followsKeys && w.cascadesToChecks() {
		if err := w.evalChecks(ctx, after); err != nil {
			return err
		}
	}
	if err := w.checkCharacters(ctx, before, after); err != nil {
		return err
	}
	mend.WarnOfZeroDates(ctx, w.schema, before, after)
	return w.put(ctx, old, after, old.value.Blobs())
}

func (e *editor) Delete(ctx *sql.Context, r sql.Row) error {
	w, old, err := e.find(ctx, r)
	if err != nil || !old.value.Exists() {
		return err
	}
	return w.delete(ctx, old)
}

func (e *editor) find(ctx *sql.Context, r sql.Row) (*writer, storedRow, error) {
	w, err := e.writer(ctx)
	if err != nil {
		return nil, storedRow{}, err
	}
	old, err := w.find(ctx, r, e.trail)
	return w, old, err
}

func (e *editor) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable {
	return &table{db: e.table.db, entry: e.table.entry, trail: e.table.trail, forConstraint: true}
}

func (e *editor) GetIndexes(ctx *sql.Context) ([]sql.Index, error) { return e.table.GetIndexes(ctx) }
func (e *editor) PreciseMatch() bool                               { return true }

// Truncate also serves a DELETE that has no WHERE, which must say how many rows
// it removed. TRUNCATE says 0, as in MySQL, and reads none.
func (t *table) Truncate(ctx *sql.Context) (removed int, err error) {
	w, err := (&editor{table: t}).writer(ctx)
	if err != nil {
		return 0, err
	}
	if first, _ := sqlparser.NewStringTokenizer(sqlparser.StripLeadingComments(ctx.Query())).Scan(); first != sqlparser.TRUNCATE {
		if err = w.tx.Lock(ctx, w.primary.span(), forWrite); err == nil {
			err = each(w.tx.Scan(ctx, w.primary.span(), kv.Ascending, forWrite), func([]byte, kv.Value) error {
				removed++
				return nil
			})
		}
	}
	for _, ix := range w.def.Indexes {
		if err == nil {
			err = w.tx.Clear(ctx, kv.Prefix(ix.ID.DataPrefix()))
		}
	}
	for _, b := range w.builds {
		if err == nil {
			err = b.spoil(ctx, w.tx, errSchemaChanged)
		}
	}
	return removed, err
}
