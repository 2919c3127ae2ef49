package storage

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn"
)

// NewNamer returns a db.Namer that knows which table or index each key belongs to.
func NewNamer() db.Namer {
	type directory struct {
		stamp    uint64
		subjects []db.Subject
	}
	// Every read of a corrupt page asks, so the schema is read again only when it has changed.
	var cached atomic.Pointer[directory]
	return func(ctx context.Context, state db.Reader, span kv.Span) (found []db.Subject) {
		version, err := state.Get(ctx, catalog.EntryVersionKey)
		d := cached.Load()
		if err == nil && (d == nil || d.stamp != catalog.Stamp(version)) {
			d = &directory{stamp: catalog.Stamp(version)}
			d.subjects, err = listSubjects(ctx, state)
		}
		if err != nil {
			return db.Unnamed(ctx, state, span)
		}
		cached.Store(d)
		return slices.DeleteFunc(slices.Clone(d.subjects), func(s db.Subject) bool { return !s.Keys.Overlaps(span) })
	}
}

func listSubjects(ctx context.Context, state db.Reader) ([]db.Subject, error) {
	subjects := []db.Subject{
		{Name: "the schema", Cure: db.RestoreCure, Keys: catalog.Schema},
		{Name: "the counter that numbers tables and indexes", Cure: db.RestoreCure, Keys: kv.Prefix(catalog.ID(0).MarkPrefix())},
	}
	err := each(state.Scan(ctx, catalog.Entries, kv.Ascending), func(_ []byte, stored kv.Value) error {
		var e catalog.Entry
		err := catalog.Decode(stored, &e)
		if err == nil && e.Table != nil {
			subjects = append(subjects, subjectsOf(e.Table)...)
		}
		return err
	})
	return subjects, err
}

func subjectsOf(t *catalog.Table) []db.Subject {
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	table := quote(t.Name)
	subjects := []db.Subject{{
		Name: "the rows of table " + table, Keys: kv.Prefix(t.Indexes[0].ID.DataPrefix()),
		Cure: db.RestoreCure + ", or give the rows up with TRUNCATE or DROP TABLE",
	}}
	for _, ix := range t.Indexes[1:] {
		subjects = append(subjects, db.Subject{
			Name: fmt.Sprintf("index %s of table %s", quote(ix.Name), table), Keys: kv.Prefix(ix.ID.DataPrefix()), Derived: true,
			Cure: fmt.Sprintf("no row is lost; run ALTER TABLE %s DROP INDEX %s, and add the index again", table, quote(ix.Name)),
		})
	}
	for _, ix := range t.Indexes {
		if ix.Counted {
			subjects = append(subjects, db.Subject{
				Name: fmt.Sprintf("the prefixes in index %s of table %s", quote(ix.Name), table), Keys: kv.Prefix(ix.Twin.DataPrefix()), Derived: true,
				Cure: "no row is lost; run " + forceStatement(t),
			})
		}
	}
	if t.Counter.ID != 0 {
		subjects = append(subjects, db.Subject{
			Name: "the AUTO_INCREMENT counter of table " + table, Cure: db.RestoreCure, Keys: kv.Prefix(t.Counter.ID.MarkPrefix()),
		})
	}
	return subjects
}

// newKeyspace returns a new ID whose keys, those that begin with its prefix, can be read.
func (d *Database) newKeyspace(ctx context.Context, tx *txn.Txn, prefix func(catalog.ID) []byte) (catalog.ID, error) {
	id, err := d.newID(ctx, tx)
	if err != nil {
		return 0, err
	}
	return id, d.makeReadable(ctx, tx, kv.Prefix(prefix(id)))
}

// makeReadable is for a span that has never had a key. If it falls where a corrupt page is, the engine cannot know
// that until it has been cleared. That is committed at once, and not by tx, because a build fills its index before tx commits.
func (d *Database) makeReadable(ctx context.Context, tx *txn.Txn, span kv.Span) error {
	if d.private != nil {
		return nil
	}
	view := d.m.Begin(txn.Options{ReadOnly: true, StoreTimeout: tx.StoreTimeout()})
	err := each(view.Scan(ctx, span, kv.Ascending, txn.Access{}), func([]byte, kv.Value) error { return errStop })
	view.Abort()
	if !base.IsCorruption(err) {
		return err
	}
	if _, err := tx.RunChild(ctx, func(child *txn.Txn) error { return child.Clear(ctx, span) }); err != nil {
		return causeOf(ctx, err)
	}
	return d.m.DB().Checkpoint(ctx) // one checkpoint cannot both clear a span and ingest pages into it
}
