// Package checkpoint turns the commits since the last checkpoint into the next:
// a new version of the data tree, and of the ledger that accounts for it.
//
// The technique is shadow paging. Changed pages go to new packs, and the checkpoint
// takes effect only when the caller names its roots in a manifest.
//
// Invariants:
//   - Writing a checkpoint changes and deletes nothing, so the previous one stays whole
//     whether or not the new one is finished.
//   - Write returns a checkpoint only when all its packs are durable.
//   - A checkpoint's last commit is never before that of the previous checkpoint.
//   - The ledger's accounts equal a recount of the tree, which is what Check verifies.
package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
	"github.com/varvedb/varve/internal/objstore"
)

// Input is what has happened since the previous checkpoint.
type Input struct {
	// Commit is the last one included. It may be the previous checkpoint's.
	Commit base.Commit
	// Changes is all the commits, merged. It may be of any size.
	Changes kv.Batch
	// Blobs is every blob that the commits mention or that was abandoned. Those
	// that the tree does not refer to are dead. It may have repeats.
	Blobs []base.BlobRef
	// Log, if it is not nil, is called when the data's pages are on their way. So they
	// can be written while the log is being archived.
	Log func() (Log, error)
	// Evacuate is packs whose live pages are to be copied out, so that they die:
	// a data pack in this checkpoint, unless a cleared subtree still holds it,
	// and a ledger pack as the next one will record. Only the first MaxEvacuations
	// count. A pack that is corrupt stays live.
	Evacuate []base.ObjectID
	Prune    ledger.Prune
	// Flush is spans whose waiting writes are to reach their leaves, and FlushPass the
	// record of that, if there is one.
	Flush     []kv.Span
	FlushPass *ledger.FlushPass
	// Ingest is pages that enter the tree without having been in the log.
	Ingest Ingest
	// MayQuarantine lets the checkpoint go around a corrupt page of the data, where it would
	// otherwise fail. Release 0.1.0 cannot read the result.
	MayQuarantine bool
	Mirroring     pack.Mirroring

	Sizes Sizes
}

// Log is where the commits since the previous checkpoint are archived.
type Log struct {
	Archives []base.ArchiveRef
	Spills   []base.BlobRef
}

// Ready is for an Input whose log is already archived.
func (l Log) Ready() (Log, error) { return l, nil }

// Sizes tunes a checkpoint. Zero fields take the defaults.
type Sizes struct {
	btree.Shape
	PackBytes int
	// ReleasePages bounds the pages read to account for cleared spans; the rest
	// wait for later checkpoints. The default covers about 10 GB of rows.
	ReleasePages int
}

// Write makes the checkpoint that follows prev, and returns once all its packs
// are durable. It publishes nothing: after an error, or if the result is never
// put in a manifest, prev is still whole and the new packs are orphans.
//
// Once readers have moved to the result, call pages.EvictRetired.
func Write(ctx context.Context, pages *pack.Store, newID func() base.ObjectID, prev ledger.Checkpoint, in Input) (ledger.Checkpoint, error) {
	if in.Commit.Seq < prev.Commit.Seq {
		panic(fmt.Sprintf("checkpoint: commit %d follows commit %d", in.Commit.Seq, prev.Commit.Seq))
	}
	pages.EvictRetired()
	ctx = objstore.WithPriority(ctx, objstore.PriorityCheckpoint)
	packBytes := cmp.Or(in.Sizes.PackBytes, pack.DefaultBytes)
	newWriter := func() *pack.Writer {
		w := pages.NewWriter(ctx, newID, packBytes)
		w.SetMirroring(in.Mirroring)
		return w
	}
	data, moved, movedLedger, err := evacuate(ctx, pages, newWriter(), prev, in.Evacuate)
	if err != nil {
		return ledger.Checkpoint{}, fmt.Errorf("checkpoint: emptying packs: %w", err)
	}
	data, grafted, err := ingest(ctx, pages.NewWriter(ctx, newID, packBytes), data, in)
	if err != nil {
		return ledger.Checkpoint{}, fmt.Errorf("checkpoint: ingesting pages: %w", err)
	}

	w := newWriter()
	defer w.Close()
	data, effects, err := data.Apply(ctx, w, quarantine.Change{Batch: in.Changes, Flushes: in.Flush, Shape: in.Sizes.Shape, MayQuarantine: in.MayQuarantine})
	if err != nil {
		return ledger.Checkpoint{}, fmt.Errorf("checkpoint: writing data: %w", err)
	}
	effects.Freed = append(effects.Freed, moved.Freed...)
	effects.Add(grafted.effects)
	packs := slices.Concat(w.Flush(), moved.Packs, grafted.packs)
	var log Log
	if in.Log != nil {
		if log, err = in.Log(); err != nil {
			return ledger.Checkpoint{}, fmt.Errorf("checkpoint: waiting for the log: %w", err)
		}
	}
	main, quarantined := data.Roots()
	next, freed, err := ledger.Open(pages, prev).Next(ctx, w, in.Sizes.Shape, ledger.Entry{
		Commit: in.Commit, Data: main, Quarantine: quarantined, Packs: packs, Effects: effects, Moved: movedLedger,
		Blobs: slices.Concat(in.Blobs, log.Spills), Archives: log.Archives, Ingests: len(in.Ingest.Grafts) > 0,
		Prune: in.Prune, FlushPass: in.FlushPass, ReleasePages: cmp.Or(in.Sizes.ReleasePages, 4096),
	})
	if err != nil {
		return ledger.Checkpoint{}, fmt.Errorf("checkpoint: writing the ledger: %w", err)
	}
	if err := w.Wait(); err != nil {
		return ledger.Checkpoint{}, fmt.Errorf("checkpoint: uploading: %w", err)
	}
	pages.Retire(freed)
	return next, nil
}

// Check reads every page of a checkpoint, and verifies checksums, order, counts,
// and that the ledger's accounts equal a recount. It does not read blobs. What
// is wrong comes back as a *base.CorruptionError.
func Check(ctx context.Context, pages *pack.Store, c ledger.Checkpoint) (ledger.Totals, error) {
	census := btree.NewCensus()
	if err := c.Keys(pages).Check(ctx, census); err != nil {
		return ledger.Totals{}, err
	}
	return ledger.Open(pages, c).Check(ctx, census)
}
