package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/txn"
)

// Alteration is a whole ALTER TABLE, as the description that the table is to have. What its rows
// need follows from a comparison of the two descriptions, whose columns and indexes match by ID.
type Alteration struct {
	// To has the table's present name. A new index has the ID 0.
	To *catalog.Table

	// These say what a comparison cannot, since a renamed column changes the text of expressions.
	Regenerates    bool     // a generated column has another expression
	NewChecks      bool     // a check has been added, or is now enforced
	NewForeignKeys []string // whose parents are to be looked for

	// Changed has the columns that are given other values, or are computed in another way or from other values.
	Changed map[row.ColumnID]bool

	Rebuild       bool   // every row is to be stored anew in any case
	Copies        bool   // MySQL would copy the table, and so compute its stored values in the statement's time zone
	Validate      bool   // the computed values are to be confirmed, if they have not been: see confirm.go
	NextAutoValue uint64 // 0 to leave the counter alone

	// Allow, unless it is nil, may refuse the work before any of it is done.
	Allow func(Work) error
	// Copied, unless it is nil, is told how many rows have been stored anew, and whether the work was Converting. A job counts
	// those that the table had when it first began, and not what writers have added or removed since.
	Copied func(rows int, converted bool)
}

// Work is what an alteration does to a table's rows.
type Work struct {
	Kind WorkKind
	// Blocks says that writers must wait for more than a moment: while foreign keys are
	// checked, or for a rewrite whose keys depend on more than each row itself.
	Blocks bool
}

// WorkKind is MySQL's ALGORITHM. Each kind is heavier than the one before.
type WorkKind int

const (
	// Instant touches no row.
	Instant WorkKind = iota
	// InPlace reads every row, to check it, to index it or to store it anew.
	InPlace
	// Converting also gives a column another type.
	Converting
)

// change is an Alteration that is being made.
type change struct {
	Alteration
	db   *Database
	tx   *txn.Txn
	from *layout

	checks, confirms, rewrites, converts bool // what must be done to every row

	// refreshes says that the table is stale, so its computed values may change although no expression has.
	// So do those of a virtual column that loses its index, though no row is rewritten.
	refreshes bool
	doubtful  []catalog.ForeignKey // the keys that this may break, whether the table is their child or their parent

	// keepsWeights leaves outdated indexes as they are, in a table that is rewritten only for being stale.
	// A unique one may hold equal values, and those cannot be removed while the table refuses writes.
	keepsWeights bool
}

// Description returns a copy of the table's description, for the caller to edit.
func (t *Table) Description() *catalog.Table {
	var copied catalog.Entry
	if err := catalog.Decode(t.stored, &copied); err != nil {
		panic(err) // it has been decoded before
	}
	return copied.Table
}

// Alter makes a change in the session's transaction, where it takes effect at the commit or not at all.
// It reads the table's rows at most once, and once more if there are foreign keys to check.
func (t *Table) Alter(ctx *sql.Context, a Alteration) error {
	tx, err := t.open(ctx, tablelock.Write)
	if err != nil {
		return err
	}
	c := &change{Alteration: a, db: t.db, tx: tx, from: t.layout, checks: a.NewChecks, rewrites: a.Rebuild}
	if err := c.compareColumns(ctx); err != nil {
		return err
	}
	if err := t.checkStaysComputed(ctx, a.To); err != nil {
		return err
	}
	c.stamp()
	if c.refreshes && checksForeignKeys(ctx) { // even if it is to keep no computed value, as another's rebuild may have left a key to it
		if c.doubtful, err = t.keysOnComputedValues(ctx); err != nil {
			return err
		}
	}
	c.compareIndexes()
	b, err := c.plan(ctx)
	if err != nil {
		return err
	}
	if a.Allow != nil {
		if err := a.Allow(c.work(b)); err != nil {
			return err
		}
	}
	if err := c.apply(ctx, b); err != nil {
		return err
	}
	c.reportCopied(b)
	if err := t.db.replaceTable(ctx, t.Table, a.To); err != nil {
		return err
	}
	if a.To.DroppedColumns() > t.Table.DroppedColumns() && t.db.private == nil {
		t.db.stripAfter(stripDelay)
	}
	if err := t.db.followRenamedColumns(ctx, t.entry, a.To); err != nil {
		return err
	}
	for _, key := range c.doubtful {
		if err := t.db.checkForeignKeys(ctx, key.Table, []string{key.Name}); err != nil {
			return err
		}
	}
	return t.db.checkForeignKeys(ctx, a.To.Name, a.NewForeignKeys)
}

func (c *change) reportCopied(b *build) {
	switch {
	case c.Copied == nil:
	case !c.rewrites:
		c.Copied(0, false)
	default:
		c.Copied(b.rows, c.converts)
	}
}

func (c *change) work(b *build) Work {
	w := Work{Blocks: len(c.NewForeignKeys)+len(c.doubtful) > 0 || b.blocksWriters()}
	switch {
	case c.converts:
		w.Kind = Converting
	case c.rewrites || c.checks || w.Blocks || slices.ContainsFunc(c.To.Indexes, func(ix catalog.Index) bool { return ix.ID == 0 }):
		w.Kind = InPlace
	}
	return w
}

// NeedsConversion reports whether a column's values may not do as they are for its new definition.
func NeedsConversion(old, now *catalog.Column) bool {
	return !now.Type.Holds(old.Type) || now.Bounds() != "" && now.Bounds() != old.Bounds() && !widensFloat(old.Bounds(), now.Bounds())
}

// widensFloat reports whether every value within the digits of a FLOAT or a DOUBLE is within its new ones, and is spelled as before.
func widensFloat(old, now string) bool {
	var digits, places, newDigits, newPlaces int
	_, err := fmt.Sscanf(strings.TrimSuffix(old, " unsigned")+now, "(%d,%d)(%d,%d)", &digits, &places, &newDigits, &newPlaces)
	return err == nil && newPlaces == places && newDigits >= digits && (strings.HasSuffix(old, "unsigned") || !strings.HasSuffix(now, "unsigned"))
}

// ChangesResults reports whether a column's new definition may change what it computes, or what is computed from it,
// even if no stored value changes. A DATETIME that is given more digits, for one, has another text.
func ChangesResults(old, now *catalog.Column) bool {
	if NeedsConversion(old, now) {
		return true
	} else if now.Generated == "" && slices.Contains([]string{"CHAR", "VARCHAR", "TEXT", "ENUM", "SET"}, now.Type.Name) {
		return false // text reads the same however much room it has
	}
	return !old.Type.Holds(now.Type) || old.Bounds() != now.Bounds() || old.Zerofill != now.Zerofill || now.Zerofill && old.Width != now.Width
}

func (c *change) compareColumns(ctx *sql.Context) error {
	to, err := c.db.checkTable(ctx, c.To)
	if err != nil {
		return err
	}
	for i := range c.To.Columns {
		now := &c.To.Columns[i]
		source := c.from.def.ColumnWithID(now.ID)
		if now.AutoIncrement && (source < 0 || source != c.from.auto) {
			c.rewrites, c.To.Counter = true, catalog.Counter{}
		}
		if source < 0 {
			if err := c.addColumn(ctx, to, i); err != nil {
				return err
			}
			continue
		}
		old := &c.from.def.Columns[source]
		c.checks = c.checks || old.Nullable && !now.Nullable
		c.rewrites = c.rewrites || old.Virtual != now.Virtual
		if NeedsConversion(old, now) {
			c.Regenerates, c.converts = true, c.converts || !now.Virtual
		}
		c.Regenerates = c.Regenerates || ChangesResults(old, now) && (now.Generated != "" || to.bound.Load().reads(i))
	}
	c.checks = c.checks || c.Regenerates
	c.rewrites = c.rewrites || c.converts || keepsAny(c.To) && c.Regenerates
	c.rewrites = c.rewrites || !c.from.def.Indexes[0].SameKeys(&c.To.Indexes[0])
	c.followCopy(to)
	return nil
}

// stamp gives the table the expression version of its computed values, and has them all computed again, or
// confirmed, if that changes. It reads the cluster version once, since an upgrade may be finalised at any moment.
func (c *change) stamp() {
	finalised := c.db.isFinalised() || c.from.def.Semantics == version.LatestExpressions // another node may have heard first
	unconfirmed := finalised && c.from.isUnconfirmed()
	c.refreshes = c.from.isStale() || unconfirmed && c.rewrites
	c.confirms = unconfirmed && c.Validate && !c.rewrites
	c.To.Semantics = stampFor(c.To, finalised && (!unconfirmed || c.refreshes || c.confirms))
	c.checks = c.checks || c.confirms
	if keepsAny(c.To) && c.refreshes {
		c.rewrites, c.keepsWeights = true, !c.rewrites && c.from.collisions() != nil
	}
}

// addColumn finds the existing rows their value for a new column. If that is the same for all,
// it goes into the description and no row is touched.
func (c *change) addColumn(ctx *sql.Context, to *layout, ordinal int) error {
	column, rules := &c.To.Columns[ordinal], to.bound.Load()
	byDefault := rules.defaults[ordinal]
	if column.AutoIncrement || byDefault != nil && (expr.Volatile(byDefault) || expr.DescribesConnection(byDefault)) {
		const what = "the values of a new column that numbers the rows, or has a default such as UUID()"
		if err := c.db.RefuseWithFeed(ctx, what, "add the column, fill it with UPDATE, and then alter it"); err != nil {
			return err
		}
	}
	switch {
	case column.Virtual:
		c.checks = c.checks || !column.Nullable
	case column.Generated != "" || column.AutoIncrement || byDefault != nil && variesByRow(byDefault):
		c.rewrites = true
	default:
		r := make(value.Row, len(to.schema))
		_, err := to.initialize(&expr.Env{Ctx: ctx}, r, ordinal, 1)
		if err == nil {
			r, err = to.conform(ctx, r)
		}
		if err == nil {
			err = c.db.RequireWholeDates(r)
		}
		if err != nil {
			return err
		}
		c.checks = c.checks || r[ordinal].IsNull() && !column.Nullable
		column.Fill, err = to.format.AppendField(ctx, nil, ordinal, r[ordinal])
		return err
	}
	return nil
}

func variesByRow(e expr.Expr) bool {
	return expr.Volatile(e) || expr.Contains(e, func(e expr.Expr) bool {
		_, isColumn := e.(*expr.Column)
		return isColumn
	})
}

// compareIndexes takes its ID from each index that has to be built.
func (c *change) compareIndexes() {
	had := c.from.def.Indexes
	for i := range c.To.Indexes {
		ix := &c.To.Indexes[i]
		if c.rewrites || c.confirms && isOnVirtual(c.To, *ix) || !slices.ContainsFunc(had, func(old catalog.Index) bool { return old.ID == ix.ID && old.SameKeys(ix) }) {
			ix.ID = 0
		}
	}
}

func (c *change) lastAuto() uint64 { return max(c.NextAutoValue, 1) - 1 }

// plan works out what is to be done to the rows. The new indexes have no IDs yet.
func (c *change) plan(ctx *sql.Context) (b *build, err error) {
	for i := 0; i < len(c.To.Columns) && c.rewrites; i++ {
		c.To.Columns[i].Fill = nil // no row will be older than its column
	}
	if c.keepsWeights {
		keepWeights(c.To)
	} else {
		c.db.chooseWeights(c.To)
	}
	b = &build{db: c.db, from: c.from, checksRows: c.NewChecks || c.Regenerates}
	if b.to, err = c.db.checkTable(ctx, c.To); err != nil {
		return nil, err
	}
	if c.rewrites {
		b.reshaper = newReshaper(c.from, b.to, c.lastAuto())
		b.reshaper.copiedByMySQL = c.Copies
		if err := b.reshaper.preserve(c.Changed, c.refreshes); err != nil {
			return nil, err
		} else if err := c.refuseCorrections(ctx, b.reshaper); err != nil {
			return nil, err
		}
	}
	if c.confirms {
		if b.confirmer, err = newConfirmer(c.from); err != nil {
			return nil, err
		}
	}
	recomputes := c.refreshes || c.confirms
	if !b.checksRows && recomputes && slices.ContainsFunc(b.to.bound.Load().violations, b.to.readsGenerated) {
		b.checksRows, b.onlyComputed, c.checks = true, true, true
	}
	if recomputes && slices.ContainsFunc(c.To.Columns, func(c catalog.Column) bool { return c.Virtual && !c.Nullable }) {
		c.checks = true
	}
	return b, nil
}

// refuseCorrections fails if the feed is on, and a rewrite may change stored values otherwise than its statement would in MySQL.
func (c *change) refuseCorrections(ctx *sql.Context, s *reshaper) error {
	for i, source := range s.sources {
		if !s.converts[i] {
			continue
		} else if err := c.db.refuseConversion(ctx, &s.from.def.Columns[source], &s.to.def.Columns[i], s.from.schema[source].Type, s.to.schema[i].Type); err != nil {
			return err
		}
	}
	if !s.stale || !slices.Contains(s.intact, true) {
		return nil
	}
	return c.db.RefuseWithFeed(ctx, "the correction of generated values that an earlier release stored",
		"first run ALTER TABLE ... WITH VALIDATION, and if that fails, turn the feed off")
}

func (c *change) apply(ctx *sql.Context, b *build) (err error) {
	if c.checks || slices.ContainsFunc(c.To.Indexes, func(ix catalog.Index) bool { return ix.ID == 0 }) {
		if err := b.run(ctx, c.tx); err != nil {
			return err
		}
	}
	if b.reshaper != nil && b.reshaper.numbered { // only the rows can tell
		if err := c.db.RefuseWithFeed(ctx, "the numbers that AUTO_INCREMENT gives existing rows", "first replace each NULL and 0 with UPDATE"); err != nil {
			return err
		}
	}
	switch {
	case b.to.auto < 0:
		c.To.Counter = catalog.Counter{}
	case c.To.Counter.ID == 0:
		c.To.Counter, err = c.db.newCounter(ctx, c.tx, b.reshaper.lastAuto)
	case c.NextAutoValue > 0: // it is never set below a value that is in the table
		var highest uint64
		if highest, err = c.from.highestAutoValue(ctx, c.tx); err == nil {
			c.To.Counter, err = c.db.newCounter(ctx, c.tx, max(highest, c.lastAuto()))
		}
	}
	return err
}
