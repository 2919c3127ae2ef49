package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// table is one mention of a table in one plan.
type table struct {
	db *Database
	*entry

	schema     sql.Schema   // this mention's copy, made on first use
	projection []string     // nil for all columns
	decoder    *row.Decoder // of the projection; made on first use
	demand     int          // how many rows the plan will take from a scan, at least

	// go-mysql-server follows AddColumn with an update of every row, which would
	// make it anything but instant. There is nothing left to do, so it finds no rows.
	filled bool

	// A foreign key reads through this mention, and must see the rows that SKIP LOCKED would hide.
	forConstraint bool
}

var (
	_ sql.ProjectedTable  = (*table)(nil)
	_ sql.PrimaryKeyTable = (*table)(nil)
	_ sql.CommentedTable  = (*table)(nil)
	_ sql.StatisticsTable = (*table)(nil)
	_ sql.TemporaryTable  = (*table)(nil)
	_ sql.Databaseable    = (*table)(nil)
)

func newTable(d *Database, e *entry) *table {
	return &table{db: d, entry: e}
}

func (t *table) Name() string               { return t.Table.Name }
func (t *table) String() string             { return t.Table.Name }
func (t *table) Database() string           { return t.db.name }
func (t *table) Comment() string            { return t.Table.Comment }
func (t *table) Collation() sql.CollationID { return t.layout.collation }
func (t *table) IsTemporary() bool          { return false }
func (t *table) Projections() []string      { return t.projection }

func (t *table) Schema(ctx *sql.Context) sql.Schema {
	if t.schema == nil {
		all := t.layout.copySchema(ctx)
		if t.schema = all; t.projection != nil {
			t.schema = make(sql.Schema, len(t.projection))
			for i, name := range t.projection {
				t.schema[i] = all[t.Table.ColumnNamed(name)]
			}
		}
	}
	return t.schema
}

func (t *table) PrimaryKeySchema(ctx *sql.Context) sql.PrimaryKeySchema {
	schema := sql.PrimaryKeySchema{Schema: t.Schema(ctx), PkOrdinals: make([]int, len(t.layout.primary.parts))}
	if t.projection != nil {
		schema.Schema = t.layout.copySchema(ctx)
	}
	for i, p := range t.layout.primary.parts {
		schema.PkOrdinals[i] = p.ordinal
	}
	return schema
}

func (t *table) WithProjections(_ *sql.Context, names []string) (sql.Table, error) {
	if i := slices.IndexFunc(names, func(name string) bool { return t.Table.ColumnNamed(name) < 0 }); i >= 0 {
		return nil, sql.ErrTableColumnNotFound.New(t.Name(), names[i])
	}
	return &table{db: t.db, entry: t.entry, projection: names}, nil
}

func (t *table) projectedDecoder() *row.Decoder {
	if t.projection == nil {
		return t.layout.whole
	}
	if t.decoder == nil {
		ordinals := make([]int, len(t.projection))
		for i, name := range t.projection {
			ordinals[i] = t.Table.ColumnNamed(name)
		}
		t.decoder = t.layout.format.Decoder(ordinals)
	}
	return t.decoder
}

// open returns the session's transaction, having tied it to the description
// that it returns the table with. A cached plan's own table is never changed.
func (t *table) open(ctx *sql.Context) (*txn.Txn, *table, error) {
	tx, err := t.db.txn(ctx)
	if err != nil {
		return nil, nil, err
	}
	if stored, err := tx.Get(ctx, t.key, txn.Access{}); err != nil || !t.is(stored) {
		return nil, nil, cmp.Or(err, errSchemaChanged)
	}
	return tx, t, t.layout.suitsZone(ctx)
}

// estimate is the size of a table, from the counts in the tree's interior pages.
type estimate struct {
	rows, bytes uint64
	at          time.Time
}

// The planner asks several times for each statement. A small table is counted
// afresh sooner, because its size can change by a large factor in a moment.
func (e *estimate) fresh() bool {
	const perRow, longest = 100 * time.Microsecond, 10 * time.Second
	return e != nil && time.Since(e.at) < time.Duration(min(e.rows, uint64(longest/perRow)))*perRow
}

func (t *table) estimate(ctx *sql.Context) (estimate, error) {
	if o := t.db.outline; o != nil {
		return estimate{rows: o.Tables[t.Name()].Rows, bytes: o.Tables[t.Name()].Bytes}, nil
	}
	if e := t.layout.size.Load(); e.fresh() {
		return *e, nil
	}
	tx, err := t.db.txn(ctx)
	if err != nil {
		return estimate{}, err
	}
	rows, bytes, err := tx.Estimate(ctx, t.layout.primary.span())
	if err != nil {
		return estimate{}, err
	}
	e := estimate{uint64(max(rows, 0)), uint64(max(bytes, 0)), time.Now()}
	t.layout.size.Store(&e)
	return e, nil
}

func (t *table) RowCount(ctx *sql.Context) (rows uint64, exact bool, err error) {
	e, err := t.estimate(ctx)
	return e.rows, false, err
}

func (t *table) DataLength(ctx *sql.Context) (uint64, error) {
	e, err := t.estimate(ctx)
	return e.bytes, err
}
