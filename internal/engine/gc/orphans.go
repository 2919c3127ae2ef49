package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const warmPatience = time.Minute

// sweepIsDue is true soon after an epoch has ended, and again from time to time:
// a paused writer may wake at any moment and finish an upload.
func (c *Collector) sweepIsDue(epoch base.Epoch, p Policy) bool {
	since := c.env.Clock.Now().Sub(c.sweptAt)
	return c.swept.Number == 0 || epoch != c.swept.Number && since >= p.Retention/LooksPerRetention || since >= p.Retention/2
}

// sweep deletes what earlier writers uploaded but never published.
//
// A listing only nominates. What decides is a ledger that has entered all the
// log of the ended epochs: from then on, nothing can come to refer to an object
// of theirs that it does not know. Our own epoch's unknown objects are spared,
// since they may be on their way to being published.
func (c *Collector) sweep(ctx context.Context, d *db.DB, r *Report) error {
	// It lists every pack, just when a new owner is shortest of processor time. So it goes behind statements and, for a while, warming.
	for waited := time.Duration(0); waited < warmPatience && d.IsWarming(); waited += time.Second {
		_ = clock.Sleep(ctx, time.Second) // the checkpoint reports that
	}
	ctx = c.env.Cache.Yielding(ctx)
	if err := d.Checkpoint(ctx); err != nil {
		return err
	}
	t, err := d.Timeline(ctx)
	if err != nil {
		return err
	}
	store, epoch := d.Log().Store, t.Manifest.Epoch
	known, err := t.Ledger.Known(ctx)
	if err != nil {
		return err
	}
	for _, prefix := range layout.SharedPrefixes(c.id) {
		// In order of ID the accounts are read only once, which is worth more requests if they are many.
		prefixes, l := []string{prefix}, listing{store: store, db: c.id, before: epoch}
		if t.Manifest.Checkpoint.Ledger.Tree.Keys > batchRows {
			prefixes = layout.Shards(prefix)
		}
		for _, prefix := range prefixes {
			l.lanes = append(l.lanes, &lane{prefix: prefix})
		}
		for len(l.lanes) > 0 {
			nominees, err := l.next(ctx)
			if err == nil {
				err = deleteUnrecorded(ctx, store, t.Manifest, known, nominees, r)
			}
			if err != nil {
				return err
			}
		}
	}
	if epoch == c.swept.Number {
		err = sweepLateSlots(ctx, store, c.id, c.swept, r)
	}
	if m := t.Manifest; err == nil && len(m.Epochs) > 0 {
		c.swept, c.sweptAt = m.Epochs[len(m.Epochs)-1], c.env.Clock.Now()
	}
	return err
}

// sweepLateSlots deletes segments of our own epoch that landed after the log was
// trimmed. No seal is at or below a floor: see wal.Trim.
func sweepLateSlots(ctx context.Context, store *objstore.Client, id base.DatabaseID, e wal.Epoch, r *Report) error {
	return store.Walk(ctx, layout.EpochPrefix(id, e.Number), func(page []objstore.Entry) (string, error) {
		last := page[len(page)-1].Name
		return last, r.delete(ctx, store, slices.DeleteFunc(page, func(entry objstore.Entry) bool {
			return entry.Name > layout.Slot(id, e.Number, e.Floor)
		}))
	})
}

// deleteUnrecorded deletes the nominees that neither a manifest nor its ledger knows.
func deleteUnrecorded(ctx context.Context, store *objstore.Client, m *manifest.Manifest, known ledger.Known, nominees []listed, r *Report) error {
	entries := make(map[base.ObjectID][]objstore.Entry)
	for _, n := range nominees {
		entries[n.id] = append(entries[n.id], n.Entry)
	}
	for _, a := range m.Archives {
		delete(entries, a.ID)
	}
	unrecorded, err := known.Unrecorded(ctx, slices.SortedFunc(maps.Keys(entries), base.ObjectID.Compare))
	if err != nil {
		return err
	}
	var orphans []objstore.Entry
	for _, id := range unrecorded {
		orphans = append(orphans, entries[id]...)
	}
	r.Orphans += int64(len(orphans))
	return r.delete(ctx, store, orphans)
}

func (r *Report) delete(ctx context.Context, store *objstore.Client, entries []objstore.Entry) error {
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
		r.Objects++
		r.Bytes += entry.Bytes
	}
	return store.Delete(ctx, names)
}
