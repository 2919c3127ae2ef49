package storage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// This file is a writer's share of a build.

var errSpoiled = errors.New("the job is spoiled")

// joinBuilds returns the builds that tx must keep up with when it writes a table.
func (d *Database) joinBuilds(ctx *sql.Context, tx *txn.Txn, l *layout) (joined []*build, err error) {
	if _, err := tx.Get(ctx, l.guardKey, txn.Access{}); err != nil {
		return nil, err
	}
	for _, b := range *d.builds.Load() {
		if b.from.primary.def.ID != l.primary.def.ID {
			continue
		}
		switch job, err := readJob(ctx, tx, b.id); {
		case err != nil:
			return nil, err
		case job == nil || job.Spoiled:
		case b.reshaper == nil:
			joined = append(joined, b)
		default:
			// If the rewrite commits, tx fails validation and runs again on the new table.
			if err := awaitGate(ctx, tx, b.id); err != nil {
				return nil, err
			}
			if err := b.spoil(ctx, tx, errSchemaChanged); err != nil {
				return nil, err
			}
		}
	}
	return joined, nil
}

// spoil fails the build's statement if tx commits first.
func (b *build) spoil(ctx *sql.Context, tx *txn.Txn, why error) error {
	b.spoiler.Store(&why)
	job := b.job
	job.Spoiled = true
	return tx.Put(ctx, b.id.JobKey(), catalog.Encode(job))
}

// follow makes a writer's change to the new indexes too. They do not bind the
// writer yet: if its row breaks their rules, it is the build that fails.
func (b *build) follow(ctx *sql.Context, tx *txn.Txn, old, now storedRow) error {
	_, gone, errOld := b.entries(ctx, tx, old)
	r, added, err := b.entries(ctx, tx, now)
	if err == nil && r != nil {
		err = b.admit(ctx, r)
	}
	if err = cmp.Or(err, errOld); err != nil {
		return b.spoil(ctx, tx, err)
	}
	for i, e := range gone {
		if added != nil && bytes.Equal(e.Key, added[i].Key) {
			continue
		}
		if e.exclusive { // the key may be another's, if the backfill has yet to find that out
			if current, err := tx.Get(ctx, e.Key, forWrite); err != nil {
				return err
			} else if !e.index.pointsTo(e.Key, current, old.key) {
				continue
			}
		}
		if err := tx.Delete(ctx, e.Key); err != nil {
			return err
		}
	}
	var changed []indexEntry
	for i, e := range added {
		if gone == nil || !bytes.Equal(e.Key, gone[i].Key) || !bytes.Equal(e.Value, gone[i].Value) {
			changed = append(changed, e)
		}
	}
	if err = addEntries(ctx, tx, changed, old.key, r); sqlerr.Duplicate.Is(err) {
		return b.spoil(ctx, tx, err)
	}
	return err
}

// entries returns a row, and its entry in each of the new indexes.
func (b *build) entries(ctx *sql.Context, tx *txn.Txn, stored storedRow) (r sql.Row, entries []indexEntry, err error) {
	if !stored.value.Exists() {
		return nil, nil, nil
	}
	if err := b.to.suitsZone(ctx); err != nil {
		return nil, nil, err
	}
	if r, err = b.to.decodeWhole(ctx, nil, stored.value, tx); err != nil {
		return nil, nil, err
	}
	for _, ix := range b.to.secondaries {
		if slices.Contains(b.job.Indexes, ix.def.ID) {
			e, err := ix.entry(ctx, r, stored.key)
			if err == nil {
				err = e.Check()
			}
			if err != nil {
				return nil, nil, err
			}
			entries = append(entries, e)
		}
	}
	return r, entries, nil
}

// addEntries writes entries, over those that the row with this key, if any, has already.
func addEntries(ctx *sql.Context, tx *txn.Txn, entries []indexEntry, rowKey []byte, r sql.Row) error {
	for _, e := range entries {
		if e.exclusive {
			current, err := tx.Get(ctx, e.Key, forWrite)
			if err != nil {
				return err
			}
			if current.Exists() && (rowKey == nil || !e.index.pointsTo(e.Key, current, rowKey)) {
				return e.index.duplicate(ctx, r)
			}
		}
		if err := tx.Put(ctx, e.Key, e.Value); err != nil {
			return err
		}
	}
	return nil
}
