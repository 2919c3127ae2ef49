package history

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// Needs decides which of a ledger's dead objects and archives must stay. It is
// the whole of the collector's judgement, and does no I/O.
type Needs struct {
	// Checkpoints are those that a restore may start from, in order.
	Checkpoints []ledger.Number
	// Holds are those of the retained log, of pins and of open readers.
	Holds []manifest.Hold
}

// Dead reports whether something needs an object that the newest checkpoint does not.
func (n Needs) Dead(d ledger.Dead) bool {
	if i, _ := slices.BinarySearch(n.Checkpoints, d.Born); i < len(n.Checkpoints) && n.Checkpoints[i] < d.Died {
		return true
	}
	return slices.ContainsFunc(n.Holds, func(h manifest.Hold) bool {
		if d.IsBlob {
			// The log refers to blobs, but never to packs.
			return d.Born <= h.Through && h.Checkpoint < d.Died
		}
		return !h.BlobsOnly && d.Born <= h.Checkpoint && h.Checkpoint < d.Died
	})
}

// Archive reports whether something needs an archive.
func (n Needs) Archive(a base.ArchiveRef) bool {
	return slices.ContainsFunc(n.Holds, func(h manifest.Hold) bool { return h.After < a.Last.Seq && a.First.Seq <= h.Last })
}

// Object reports whether something needs an object of any kind, live or dead.
func (n Needs) Object(o ledger.Object) bool {
	if o.Archive != nil {
		return n.Archive(*o.Archive)
	}
	return o.Died == 0 || n.Dead(o.Dead)
}

// Garbage visits the rows of the timeline's ledger that nothing needs, some of
// which may name objects that are already deleted, or that are an ancestor's.
func (t Timeline) Garbage(ctx context.Context, n Needs, dead func(ledger.Dead) error, archive func(base.ArchiveRef) error) error {
	oldest := t.Checkpoints[0]
	unneeded := func(d ledger.Dead) error {
		switch {
		case d.IsBlob && d.Died > oldest.Number:
			return ledger.ErrStop // the retained log needs it, and all the rest
		case n.Dead(d):
			return nil
		}
		return dead(d)
	}
	if err := t.Ledger.DeadPacks(ctx, unneeded); err != nil {
		return err
	}
	if err := t.Ledger.DeadBlobs(ctx, unneeded); err != nil {
		return err
	}
	return t.Ledger.Archives(ctx, func(a base.ArchiveRef) error {
		switch {
		case a.Last.Seq > oldest.Commit.Seq:
			return ledger.ErrStop
		case n.Archive(a):
			return nil
		}
		return archive(a)
	})
}
