package checkpoint

import (
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// Ingest is leaves that a job has written, for key ranges that nothing else has.
type Ingest struct {
	Grafts []btree.Graft // in key order
	Packs  []pack.Info   // that hold them and nothing else, and are durable
}

// ingested is what grafting means for the accounts.
type ingested struct {
	effects btree.Effects
	packs   []pack.Info
}

// ingest grafts the input's leaves onto a tree. It waits for its uploads, since the rest of the
// checkpoint may have to read them.
func ingest(ctx context.Context, w *pack.Writer, keys quarantine.Tree, in Input) (quarantine.Tree, ingested, error) {
	defer w.Close()
	if len(in.Ingest.Grafts) == 0 {
		return keys, ingested{}, nil
	}
	for _, g := range in.Ingest.Grafts {
		if touches(in.Changes, g.Span()) {
			return keys, ingested{}, fmt.Errorf("%w: by a commit since the last checkpoint", btree.ErrOccupied)
		}
	}
	keys, effects, err := keys.Graft(ctx, w, in.Sizes.Shape, in.Ingest.Grafts)
	if err != nil {
		return keys, ingested{}, err
	}
	packs := append(w.Flush(), in.Ingest.Packs...)
	return keys, ingested{effects, packs}, w.Wait()
}

func touches(b kv.Batch, span kv.Span) bool {
	next, _ := kv.Search(b.Writes, span.Start)
	return next < len(b.Writes) && span.Contains(b.Writes[next].Key) || slices.ContainsFunc(b.Clears, span.Overlaps)
}
