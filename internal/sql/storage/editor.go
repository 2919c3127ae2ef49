package storage

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// This file is what go-mysql-server's DDL asks of a table that can be written: CREATE TABLE ... SELECT
// inserts, ADD COLUMN updates no rows, ADD FOREIGN KEY searches, and CREATE TRIGGER plans its body.

func (t *table) Inserter(*sql.Context) sql.RowInserter                 { return editor{t} }
func (t *table) Updater(*sql.Context) sql.RowUpdater                   { return editor{t} }
func (t *table) Deleter(*sql.Context) sql.RowDeleter                   { return editor{t} }
func (t *table) Replacer(*sql.Context) sql.RowReplacer                 { return editor{t} }
func (t *table) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor { return editor{t} }

type editor struct{ table *table }

func (editor) StatementBegin(*sql.Context)              {}
func (editor) DiscardChanges(*sql.Context, error) error { return nil }
func (editor) StatementComplete(*sql.Context) error     { return nil }
func (editor) Close(*sql.Context) error                 { return nil }
func (editor) PreciseMatch() bool                       { return true }

func (e editor) Insert(ctx *sql.Context, r sql.Row) error {
	t, err := e.table.db.Table(ctx, e.table.Name())
	if err != nil {
		return err
	}
	w, err := t.newWriter(&expr.Env{Ctx: ctx})
	if err != nil {
		return err
	}
	return w.Insert(r)
}

func (editor) Update(*sql.Context, sql.Row, sql.Row) error {
	return errUnsupported("this change of rows by DDL")
}
func (editor) Delete(*sql.Context, sql.Row) error {
	return errUnsupported("this change of rows by DDL")
}

func (e editor) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable {
	return &table{db: e.table.db, entry: e.table.entry, forConstraint: true}
}

func (e editor) GetIndexes(ctx *sql.Context) ([]sql.Index, error) { return e.table.GetIndexes(ctx) }

func convertExactly(ctx *sql.Context, v any, to sql.Type) (any, error) {
	if text, ok := v.(string); ok && types.IsNumber(to) && !types.IsBit(to) && strings.TrimSpace(text) == "" && sql.LoadSqlMode(ctx).Strict() {
		return nil, sql.ErrInvalidValue.New(v, to)
	}
	if to == types.Time { // which would take the nearest in silence
		if _, _, err := timespan.Of(timespan.MaxDigits).Convert(ctx, v); err != nil {
			return nil, err
		}
	}
	converted, inRange, err := convertRounding(ctx, v, to)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(v, to)
	}
	return converted, err
}

func convertRounding(ctx *sql.Context, v any, to sql.Type) (any, sql.ConvertInRange, error) {
	if rounding, ok := to.(sql.RoundingNumberType); ok {
		return rounding.ConvertRound(ctx, v)
	}
	return to.Convert(ctx, v)
}
