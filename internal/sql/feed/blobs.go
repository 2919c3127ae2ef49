package feed

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/txn"
)

// Fetched one by one, large values would hold a reader to about eight a second. So
// when it needs one, it fetches the next ones too: so many, or fewer once they have so many bytes.
const (
	blobsAhead     = 64
	blobBytesAhead = 32 << 20
)

// blobs is a cursor's large values, for one window of the log.
type blobs struct {
	ahead   []wal.Record   // from the one that is being visited
	wanted  []base.BlobRef // in order, from the last that had to be fetched; nil before the first
	fetched map[base.ObjectID]*blob
	bytes   int64 // of those
}

type blob struct {
	data []byte
	err  error
}

// BlobReader implements row.Blobs, but only for the cursor's own goroutine.
func (c *cursor) BlobReader(ref base.BlobRef) base.ChunkReader {
	return base.CutFromWhole(func(ctx context.Context) ([]byte, error) {
		if c.blobs.fetched[ref.ID] == nil {
			if err := c.fetchFrom(ctx, ref); err != nil {
				return nil, err
			}
		}
		b := c.blobs.fetched[ref.ID]
		return b.data, b.err
	})
}

func (c *cursor) fetchFrom(ctx context.Context, first base.BlobRef) error {
	b := &c.blobs
	if b.wanted == nil {
		b.wanted = blobsIn(b.ahead)
	}
	b.wanted = b.wanted[max(0, slices.IndexFunc(b.wanted, func(ref base.BlobRef) bool { return ref.ID == first.ID })):]
	batch := []base.BlobRef{first}
	b.fetched, b.bytes = map[base.ObjectID]*blob{first.ID: {}}, first.Bytes
	for _, ref := range b.wanted {
		if b.fetched[ref.ID] != nil {
			continue
		} else if len(batch) == blobsAhead || b.bytes+ref.Bytes > c.aheadBytes {
			break
		}
		batch, b.fetched[ref.ID], b.bytes = append(batch, ref), &blob{}, b.bytes+ref.Bytes
	}
	if err := c.affordMore(ctx, first.Bytes); err != nil {
		return err
	}
	reads := contain.NewGroup()
	for _, ref := range batch {
		into := b.fetched[ref.ID]
		reads.Go(func() error {
			into.data, into.err = c.db.ReadBlob(ctx, ref)
			return nil
		})
	}
	return reads.Wait()
}

func blobsIn(records []wal.Record) (refs []base.BlobRef) {
	var notes []txn.Note
	for _, r := range records {
		notes, _ = notesOf(notes, r) // its visit will report what is wrong with it
		for _, n := range notes {
			refs = append(append(refs, n.Before.Blobs()...), n.After.Blobs()...)
		}
	}
	return refs
}
