package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// change is one step of an ALTER TABLE. The step edits the description, and
// says what the rows need. If they need nothing, it is instant.
type change struct {
	db   *Database
	tx   *txn.Txn
	from *layout
	to   *catalog.Table // an index whose ID is 0 is to be built

	checkNulls bool // a column has become NOT NULL
	rewrite    bool // every row is to be stored anew
	midRename  bool // an expression names a column that the next step will make

	// In a rewrite, these give columns their values. They see the other columns as converted.
	converters map[row.ColumnID]converter
}

type converter func(ctx *sql.Context, r sql.Row, old any) (any, error)

func (c *change) convert(id row.ColumnID, f converter) {
	c.rewrite, c.converters[id] = true, f
}

// alter makes a change in the session's transaction, where it takes effect at the commit or not at all.
func (t *table) alter(ctx *sql.Context, edit func(*change) error) error {
	tx, current, err := t.open(ctx)
	if err != nil {
		return err
	}
	var copied catalog.Entry
	if err := catalog.Decode(current.stored, &copied); err != nil {
		return err
	}
	c := &change{db: t.db, tx: tx, from: current.layout, to: copied.Table, converters: map[row.ColumnID]converter{}}
	if err := edit(c); err != nil {
		return err
	}
	if err := c.apply(ctx); err != nil {
		return err
	}
	err = t.db.editEntry(ctx, t.Name(), func(e *catalog.Entry) error {
		e.Table = c.to
		return nil
	})
	if err != nil {
		return err
	}
	e, err := t.db.entry(ctx, t.Name())
	if err == nil {
		*t = *newTable(t.db, e)
	}
	return err
}

func (c *change) apply(ctx *sql.Context) (err error) {
	c.rewrite = c.rewrite || !slices.Equal(c.from.def.Indexes[0].Parts, c.to.Indexes[0].Parts)
	if !c.midRename { // or nothing could be computed yet
		expressions := c.db.expressionVersion()
		c.rewrite = c.rewrite || isStale(c.from.def, expressions) && keepsAny(c.to)
		markComputed(c.to, expressions)
	}
	b := &build{db: c.db, from: c.from}
	for i := range c.to.Indexes {
		if ix := &c.to.Indexes[i]; ix.ID == 0 || c.rewrite {
			if ix.ID, err = c.db.newKeyspace(ctx, c.tx, catalog.ID.DataPrefix); err != nil {
				return err
			}
			choosePadding(c.to, ix)
			b.job.Indexes = append(b.job.Indexes, ix.ID)
		}
	}
	if !c.midRename {
		if err := c.db.checkTable(ctx, c.to); err != nil {
			return err
		}
	}
	if b.to, err = newLayout(c.db.name, c.to); err != nil {
		return err
	}
	if c.rewrite {
		b.reshaper = newReshaper(c.from, b.to, c.converters)
	}
	if len(b.job.Indexes) > 0 || c.checkNulls {
		if err := b.run(ctx, c.tx); err != nil {
			return err
		}
	}
	if b.to.auto < 0 {
		c.to.Counter = catalog.Counter{}
	} else if c.to.Counter.ID == 0 {
		if c.to.Counter, err = c.db.newCounter(ctx, c.tx, b.reshaper.lastAuto); err != nil {
			return err
		}
	}
	return c.db.discard(ctx, c.from.def, c.to)
}

var (
	_ sql.CommentAlterableTable   = (*table)(nil)
	_ sql.CollationAlterableTable = (*table)(nil)
)

func (t *table) ModifyComment(ctx *sql.Context, comment string) error {
	return t.alter(ctx, func(c *change) error {
		c.to.Comment = comment
		return nil
	})
}

func (t *table) ModifyDefaultCollation(ctx *sql.Context, collation sql.CollationID) error {
	return t.alter(ctx, func(c *change) error {
		c.to.Collation = collation.Name()
		return nil
	})
}

// ModifyStoredCollation is CONVERT TO CHARACTER SET.
func (t *table) ModifyStoredCollation(ctx *sql.Context, collation sql.CollationID) error {
	return t.alter(ctx, func(c *change) error {
		c.to.Collation = collation.Name()
		for i, column := range c.to.Columns {
			if column.Type.Collation == "" || column.Type.Collation == sql.Collation_binary.Name() {
				continue
			}
			c.to.Columns[i].Type.Collation = collation.Name()
			if err := c.retype(c.from.def.Columns[i], &c.to.Columns[i]); err != nil {
				return err
			}
		}
		return nil
	})
}
