package checkpoint_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// The collector takes a few rows at a time from the old end of a table.
func TestPrunedRowsLeaveTheLedger(t *testing.T) {
	env := packtest.New(simstore.NewMemory())
	pages, sizes := env.Pages(), checkpoint.Sizes{Shape: btree.Shape{LeafBytes: 1024, InteriorBytes: 256}}
	const otherRows = 12
	var state ledger.Checkpoint
	write := func(in checkpoint.Input) {
		var err error
		in.Sizes = sizes
		if state, err = checkpoint.Write(t.Context(), pages, env.NewID, state, in); err != nil {
			t.Fatal(err)
		}
	}
	archives := make([]base.ArchiveRef, 1500)
	for i := range archives {
		archives[i] = base.ArchiveRef{ID: env.NewID(), Last: base.Commit{Seq: base.Seq(i + 1)}}
	}
	write(checkpoint.Input{Log: checkpoint.Log{Archives: archives}.Ready})
	for ; len(archives) > 0; archives = archives[3:] {
		prune := ledger.Prune{Archives: archives[:3]}
		l := ledger.Open(pages, state)
		check(t, l.Checkpoints(t.Context(), func(c ledger.Checkpoint) error {
			prune.Checkpoints = append(prune.Checkpoints, c)
			return nil
		}))
		check(t, l.Dead(t.Context(), func(d ledger.Dead) error {
			prune.Dead = append(prune.Dead, d)
			return nil
		}))
		write(checkpoint.Input{Prune: prune})
		// Counts leave out deletions that wait in a delta page. The other rows are those of a few packs.
		if rows := state.Ledger.Tree.Keys; rows > int64(len(archives))+otherRows {
			t.Fatalf("with %d archives left, the ledger's leaves hold %d rows", len(archives)-3, rows)
		}
	}
	if totals, err := checkpoint.Check(t.Context(), pages, state); err != nil || totals.Pages > 3 {
		t.Errorf("an empty database is left with %+v: %v", totals, err)
	}
}
