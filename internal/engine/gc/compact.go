package gc

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
)

const (
	// A pack is sparse once less than this fraction of it is live.
	sparseShare = 3
	// Sparse packs are left alone until they waste this fraction of all live packs.
	wasteShare = 10
	// Most young packs die without help, and a copy of one would be kept beside it
	// for the whole retention. So a pack must be this fraction of the retention old.
	agesPerRetention = 14
	// maxSparse bounds a round's rewriting, at about a gigabyte read.
	maxSparse = 8 * checkpoint.MaxEvacuations
)

// sparsePacks returns the packs that are worth rewriting, oldest first.
func sparsePacks(ctx context.Context, t history.Timeline, now base.Timestamp, retention time.Duration) ([]base.ObjectID, error) {
	old := t.From(base.TimestampOf(now.Time().Add(-retention / agesPerRetention))).Checkpoints[0].Number
	var sparse, inherited []base.ObjectID
	var waste, total, live, inheritedLive int64
	err := t.Ledger.Packs(ctx, func(p ledger.Pack) error {
		live += p.LiveBytes
		if p.ID.Epoch <= t.Manifest.Inherited() {
			inheritedLive += p.LiveBytes
			if len(inherited) < maxSparse {
				inherited = append(inherited, p.ID)
			}
			return nil
		}
		total += p.Bytes
		if p.Born <= old && p.LiveBytes < p.Bytes/sparseShare {
			waste += p.Bytes - p.LiveBytes
			if len(sparse) < maxSparse {
				sparse = append(sparse, p.ID)
			}
		}
		return nil
	})
	// The ancestors' packs are pinned all together, so they are as one pack.
	if err == nil && len(inherited) > 0 && inheritedLive < live/sparseShare {
		return inherited, nil
	}
	if err != nil || waste < total/wasteShare || len(sparse) <= litterPacks && waste <= litterBytes {
		return nil, err
	}
	return sparse, nil
}
