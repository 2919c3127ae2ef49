package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
)

// Table is one version of a stored table. It is immutable, and all the plans and sessions
// that see that version share it.
type Table struct {
	db *Database
	*entry
}

var (
	_ plan.Table    = (*Table)(nil)
	_ plan.Preparer = (*Table)(nil)
	_ plan.Searcher = (*Table)(nil)
)

// Table returns the table that the session's transaction sees under a name, or nil.
func (d *Database) Table(ctx *sql.Context, name string) (*Table, error) {
	e, err := d.entry(ctx, name)
	if err != nil {
		return nil, err
	}
	return e.shared, nil
}

// View returns the view that the session's transaction sees under a name, or nil.
// The caller must not modify it.
func (d *Database) View(ctx *sql.Context, name string) (*catalog.View, error) {
	e, err := d.entry(ctx, name)
	if err != nil {
		return nil, err
	}
	return e.View, nil
}

// Schema implements plan.Table.
func (t *Table) Schema() *plan.Schema { return t.layout.planned }

// Database returns the database that the table is in.
func (t *Table) Database() *Database { return t.db }

// open returns the session's transaction, with the table's description in its read set.
// It reports a conflict if that is no longer the description which the plan was made from.
func (t *Table) open(ctx *sql.Context, mode tablelock.Mode) (*txn.Txn, error) {
	if err := t.use(ctx, mode); err != nil {
		return nil, err
	}
	tx, err := t.db.txn(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := tx.Get(ctx, t.key, txn.Access{})
	if err != nil {
		return nil, err
	}
	if !t.is(stored) {
		return nil, errSchemaChanged
	}
	return tx, t.layout.suitsZone(ctx)
}

func (t *Table) use(ctx *sql.Context, mode tablelock.Mode) error {
	if t.db.private != nil {
		return nil
	}
	return ctx.Session.(Session).UseTable(ctx, t.db, tablelock.Claim{Table: catalog.Fold(t.layout.def.Name), Mode: mode})
}

// describe makes the plan.Schema.
func (l *layout) describe() {
	l.planned = &plan.Schema{Database: l.database, Name: l.def.Name}
	var all []int
	for i, c := range l.def.Columns {
		all = append(all, i)
		l.planned.Columns = append(l.planned.Columns, plan.TableColumn{
			Name: c.Name, Type: l.schema[i].Type, Nullable: c.Nullable, AutoIncrement: c.AutoIncrement, NoDefault: c.NoDefault,
			Hidden: c.Hidden || c.ForIndex, Internal: c.ForIndex, Generated: c.Generated, Padding: paddingOf(&c, l.schema[i].Type),
			Bounds: boundsOf(c.Extra).Bounds, HasConstantDefault: c.HasConstantDefault(),
		})
	}
	l.planned.Indexes = append(l.planned.Indexes, l.primary.describe(all))
	for _, ix := range l.secondaries {
		if !ix.isTwin {
			l.planned.Indexes = append(l.planned.Indexes, ix.describe(ix.covered))
		}
	}
}

// keyPart is a part of an index's keys: a declared one, or one of the locator that follows them.
type keyPart struct {
	part
	zoned bool // it is a TIMESTAMP
	// repeats is the position of an earlier part of the same column, or -1. The optimiser is
	// not told of such a part, as it can neither narrow a range nor change an order.
	repeats int
}

func (ix *index) describe(covered []int) *plan.Index {
	l, parts := ix.table, ix.parts
	if !ix.isPrimary() && !ix.def.Unique && !ix.coarse() && !l.primary.coarse() {
		parts = slices.Concat(parts, l.primary.parts)
	}
	ix.planned = &plan.Index{Name: ix.def.Name, Declared: len(ix.parts), Unique: ix.def.Unique && len(parts) > 0,
		Unproven: ix.loose, MayRepeat: slices.ContainsFunc(ix.parts, part.mayOverrun),
		Invisible: ix.def.Invisible, Exact: !ix.coarse(), CanSkip: !ix.coarse(), Covered: covered}
	ix.kind.describe(ix.planned)
	for i, p := range parts {
		repeats := slices.IndexFunc(parts[:i], func(earlier part) bool { return earlier.ordinal == p.ordinal })
		if i < len(ix.parts) || repeats < 0 {
			repeats = -1
			ix.planned.Parts = append(ix.planned.Parts, p.ordinal)
		}
		ix.keyParts = append(ix.keyParts, keyPart{p, types.IsTimestampType(l.schema[p.ordinal].Type), repeats})
		ix.planned.Zoned = ix.planned.Zoned || i < len(ix.parts) && ix.keyParts[i].zoned
	}
	if ix.def.IsOrdinary() && ix.prefixes == nil && (ix.loose || l.primary.loose) {
		for _, p := range ix.sortedParts() {
			if !slices.Contains(ix.planned.SortedParts, p.ordinal) {
				ix.planned.SortedParts = append(ix.planned.SortedParts, p.ordinal)
			}
		}
	}
	return ix.planned
}

// indexOf returns the index that a plan of this layout names.
func (l *layout) indexOf(planned *plan.Index) *index {
	if i := slices.Index(l.planned.Indexes, planned); i != 0 {
		return l.secondaries[i-1]
	}
	return l.primary
}

func paddingOf(c *catalog.Column, t sql.Type) expr.Padding {
	return expr.DeclaredPadding(t, boundsOf(c.Extra).Bounds, c.Zerofill, c.Width)
}
