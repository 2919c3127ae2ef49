package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// Now returns a time of day that has surely come, whatever our clock has done.
func (c *Collector) Now(ctx context.Context, p Policy) (base.Timestamp, error) {
	m, err := manifest.Listed(objstore.WithPriority(ctx, objstore.PriorityBackground), c.env.StoreFor(c.id), c.id)
	if err != nil {
		return 0, err
	}
	at, err := c.believe(m, p)
	return at.now, err
}

// Dismantle is a round for a database that nobody will ever open or restore again.
// If it has no pins it is purged, and ready for Erase. Otherwise it is emptied, and
// so shrinks to what its pins hold.
func (c *Collector) Dismantle(ctx context.Context, d *db.DB, p Policy) (purged bool, r Report, err error) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	if len(d.Manifest().Pins) > 0 {
		if err = empty(ctx, d); err == nil {
			r, err = c.round(ctx, d, moment{horizon: d.Manifest().Archived.Time}, p)
		}
		c.emptied = err == nil
		if err != nil || len(d.Manifest().Pins) > 0 {
			return false, r, err
		}
	}
	if d, err = p.Open(ctx); err == nil {
		err = d.Purge(ctx)
	}
	return err == nil, r, err
}

// Dormant looks at a database without opening it, and reports whether Dismantle has left nothing but
// what its pins hold. To open it for nothing would add manifests, which are never deleted.
func (c *Collector) Dormant(ctx context.Context, p Policy) bool {
	if !c.emptied {
		return false
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	t, err := c.peek(ctx, c.id)
	if err != nil || len(t.Manifest.Pins) == 0 {
		return false
	}
	wanted, err := c.findsWork(ctx, t, moment{horizon: t.Manifest.Archived.Time}, p)
	return !wanted && err == nil
}

func empty(ctx context.Context, d *db.DB) error {
	for _, held := range d.Manifest().Jobs {
		if err := d.ReleaseBaseline(ctx, held.Job); err != nil {
			return err
		}
	}
	s, err := d.Snapshot()
	if err != nil {
		return err
	}
	it := s.Scan(ctx, kv.Span{}, kv.Ascending)
	hasKeys, err := it.Next(), it.Err()
	it.Close()
	s.Close()
	if base.IsCorruption(err) {
		hasKeys, err = true, nil
	}
	if hasKeys {
		_, err = d.Commit(ctx, kv.Batch{Clears: []kv.Span{{}}})
	}
	return errors.Join(err, d.Checkpoint(ctx))
}

// Erase deletes all of a purged database but its manifests and seals. The grace
// also lets late uploads land, and listings catch up with them.
func (c *Collector) Erase(ctx context.Context, p Policy) (r Report, _ error) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	if err := clock.Sleep(ctx, p.Grace); err != nil {
		return r, err
	}
	store := c.env.StoreFor(c.id)
	m, err := manifest.Newest(ctx, store, c.id)
	if err != nil {
		return r, err
	}
	if !m.Purged {
		return r, fmt.Errorf("manifest %d does not say that the database is purged", m.Number)
	}
	for _, prefix := range append(layout.SharedPrefixes(c.id), layout.HeatPrefix(c.id), layout.NotePrefix(c.id)) {
		err := store.Walk(ctx, prefix, func(page []objstore.Entry) (string, error) {
			return page[len(page)-1].Name, r.delete(ctx, store, page)
		})
		if err != nil {
			return r, err
		}
	}
	return r, wal.Log{Store: store, Lineage: m.Lineage}.Sweep(ctx, m.Epoch+1)
}
