package gc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
)

// A deletion that waits in a delta page frees nothing, and where no more writes
// come it would wait for ever. So now and then a pass goes through the keys, and
// sends all that waits to the leaves: see journal/delta-pages.md.
const (
	// A pass over everything may rewrite every leaf, so it is rare. A small write can
	// free a large blob, so the parts that have those get passes of their own.
	passesPerRetention, blobPassesPerRetention = 2, 14
	minPassInterval                            = time.Hour
	// flushSteps bounds the checkpoints for which it holds up the next round.
	flushSteps = 16
)

// flushPages is how many pages a pass over a tree of this size adds to one checkpoint. If every leaf
// has writes waiting, a pass takes 4,000 checkpoints, or three days, up to 8 TB. The upper
// bound keeps a checkpoint shorter than a memtable takes to fill: see journal/upkeep.md.
func flushPages(treeBytes int64) int {
	const leafBytes, checkpoints, least, most = 16 << 10, 4000, 2048, 128 << 10
	return int(min(max(treeBytes/leafBytes/checkpoints, least), most))
}

// duePass returns a pass that is under way or should begin, if there is one.
func duePass(ctx context.Context, t history.Timeline, now base.Timestamp, retention time.Duration) (pass ledger.FlushPass, due bool, err error) {
	newest := t.Manifest.Checkpoint
	turn := newest.Number%2 == 0 // so that a long pass does not hold up the other kind
	for _, blobsOnly := range []bool{turn, !turn} {
		if newest.Data.Level == 0 || blobsOnly && !newest.Data.Blobs {
			continue
		}
		if pass, err = t.Ledger.FlushPass(ctx, blobsOnly); err != nil || len(pass.Resume) > 0 {
			return pass, err == nil, err
		}
		interval := retention / passesPerRetention
		if blobsOnly {
			interval = retention / blobPassesPerRetention
		}
		if pass.Began == 0 {
			pass.Began = t.Checkpoints[slices.IndexFunc(t.Checkpoints, func(c ledger.Checkpoint) bool { return c.Number > 0 })].Commit.Time
		}
		// One that began while the clock was far ahead must not put off the next.
		if pass.Through < newest.Commit.Seq && now.Time().Sub(pass.Began.Time()).Abs() >= max(interval, minPassInterval) {
			return ledger.FlushPass{BlobsOnly: blobsOnly, Began: now, Through: newest.Commit.Seq}, true, nil
		}
	}
	return pass, false, nil
}

// flushDeltas takes the passes that are due some steps further.
func flushDeltas(ctx context.Context, now base.Timestamp, p Policy, r *Report) error {
	for range flushSteps {
		d, err := p.Open(ctx)
		if err != nil {
			return err
		}
		t, err := d.Timeline(ctx)
		if err != nil {
			return err
		}
		pass, due, err := duePass(ctx, t, now, p.Retention)
		if !due {
			return err
		}
		if err := flushStep(ctx, d, t, pass); err != nil {
			return err
		}
	}
	r.Unfinished = true
	return nil
}

func flushStep(ctx context.Context, d *db.DB, t history.Timeline, pass ledger.FlushPass) (err error) {
	defer d.BeginMaintenance()()
	maintenance := db.Maintenance{FlushPass: &pass}
	maintenance.Flush, pass.Resume, err = t.Data.PlanFlush(ctx, btree.FlushScope{
		From: pass.Resume, BlobsOnly: pass.BlobsOnly, Shared: t.Manifest.Inherited(), MaxPages: flushPages(t.Manifest.Checkpoint.Data.Bytes),
	})
	if err != nil {
		return err
	}
	if t, _, err = d.Maintain(ctx, maintenance); err != nil {
		return err
	}
	done, err := t.Ledger.FlushPass(ctx, pass.BlobsOnly)
	if err == nil && (done.Began != pass.Began || !bytes.Equal(done.Resume, pass.Resume)) {
		return errors.New("a checkpoint failed, and was repeated without flushing delta pages")
	}
	return err
}
