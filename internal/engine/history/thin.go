package history

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
)

// Kept checkpoints cost storage, and the gaps between them cost a restore time.
// See journal/retention.md.
const (
	// A gap may be as long as this fraction of its age, since most restores are
	// to the recent past.
	gapPerAge = 2
	// It may be this fraction of the retention at most, since the log is kept
	// from the last checkpoint before the horizon.
	gapsPerRetention = 28
	// At any age it holds no more than can be replayed in two minutes on a busy machine.
	maxGapCommits = 6_000_000
	maxGapBytes   = 2 << 30
)

// position is a checkpoint's place in the log.
type position struct {
	base.Commit
	logBytes int64 // since the base
	ingests  bool  // the log cannot replace it
}

// Thin returns the checkpoints that are no longer worth keeping, expired ones
// included. Dropping them makes no moment unrestorable.
func (t Timeline) Thin(ctx context.Context, now base.Timestamp, retention time.Duration) ([]ledger.Checkpoint, error) {
	positions := make([]position, len(t.Checkpoints))
	var logBytes int64
	next := 0
	place := func(before base.Seq) {
		for ; next < len(positions) && t.Checkpoints[next].Commit.Seq < before; next++ {
			positions[next] = position{t.Checkpoints[next].Commit, logBytes, t.Checkpoints[next].Ingests()}
		}
	}
	err := t.Log(ctx, t.Checkpoints[0].Commit.Seq, func(a base.ArchiveRef) error {
		place(a.Last.Seq)
		logBytes += a.LogBytes()
		return nil
	})
	place(t.Manifest.Archived.Seq + 1)

	dropped := t.Expired[:len(t.Expired):len(t.Expired)]
	for _, i := range thin(positions, now, retention) {
		dropped = append(dropped, t.Checkpoints[i])
	}
	return dropped, err
}

// thin returns the indexes of the positions to drop, which are never the first or the last.
func thin(positions []position, now base.Timestamp, retention time.Duration) (dropped []int) {
	for kept, i := 0, 1; i < len(positions)-1; i++ {
		from, to := positions[kept], positions[i+1]
		span, age := to.Time.Time().Sub(from.Time.Time()), now.Time().Sub(to.Time.Time())
		closeEnough := span <= min(age/gapPerAge, retention/gapsPerRetention) &&
			to.Seq-from.Seq <= maxGapCommits && to.logBytes-from.logBytes <= maxGapBytes
		if !positions[i].ingests && (closeEnough || positions[i].Seq == to.Seq) {
			dropped = append(dropped, i)
		} else {
			kept = i
		}
	}
	return dropped
}
