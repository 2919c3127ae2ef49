package storage

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// table shows a description to go-mysql-server, for the statements that describe a schema. It has no rows.
type table struct {
	db *Database
	*entry

	schema sql.Schema // this mention's copy, made on first use
}

var (
	_ sql.IndexAddressableTable = (*table)(nil)
	_ sql.PrimaryKeyTable       = (*table)(nil)
	_ sql.CommentedTable        = (*table)(nil)
	_ sql.StatisticsTable       = (*table)(nil)
	_ sql.TemporaryTable        = (*table)(nil)
	_ sql.Databaseable          = (*table)(nil)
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

func (t *table) Schema(ctx *sql.Context) sql.Schema {
	if t.schema == nil {
		t.schema = t.layout.copySchema(ctx)
	}
	return t.schema
}

func (t *table) PrimaryKeySchema(ctx *sql.Context) sql.PrimaryKeySchema {
	schema := sql.PrimaryKeySchema{Schema: t.Schema(ctx), PkOrdinals: make([]int, len(t.layout.primary.parts))}
	for i, p := range t.layout.primary.parts {
		schema.PkOrdinals[i] = p.ordinal
	}
	return schema
}

func (t *table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	return slices.Clone(t.layout.listed), nil
}

func (t *table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return nil }
func (t *table) PreciseMatch() bool                                           { return false }

var errNoRows = errUnsupported("reading a table inside this statement; use a SELECT")

func (t *table) Partitions(*sql.Context) (sql.PartitionIter, error) { return nil, errNoRows }
func (t *table) PartitionRows(*sql.Context, sql.Partition) (sql.RowIter, error) {
	return nil, errNoRows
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
