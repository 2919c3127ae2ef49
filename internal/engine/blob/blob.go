// Package blob stores large values, such as images, outside the tree, which keeps only
// a reference to each. This is key-value separation, as in WiscKey: rewriting a page
// does not copy its large values. A blob is cut into chunks of base.ChunkBytes, each an
// object of its own, so that they travel in parallel and a failure repeats one chunk, not all.
//
// Invariants:
//   - A blob never changes. A new value is a new blob, with a new ID.
//   - The reference holds the checksum of every chunk. A chunk is checked against that
//     before it is written, and whenever it is read from the store or the disk.
package blob

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// parallelChunks lets a blob of up to 32 MiB move in one round trip, and bounds
// the memory and the requests that a larger one takes.
const parallelChunks = 16

// Store reads and writes the blobs of one database.
type Store struct {
	client  *objstore.Client
	cache   *cache.Cache
	lineage layout.Lineage
}

// NewStore returns a Store. It does no I/O.
func NewStore(client *objstore.Client, cache *cache.Cache, lineage layout.Lineage) *Store {
	return &Store{client: client, cache: cache, lineage: lineage}
}

// Describe returns the ref that data has once it is written under id.
func Describe(id base.ObjectID, data []byte) base.BlobRef {
	ref := base.BlobRef{ID: id, Bytes: int64(len(data))}
	ref.Sums = make([]uint64, base.ChunkCount(ref.Bytes))
	for i := range ref.Sums {
		ref.Sums[i] = chunkFormat.SumOf(part(data, i))
	}
	return ref
}

// Names returns the objects that hold a blob.
func Names(lineage layout.Lineage, ref base.BlobRef) []string {
	names := make([]string, base.ChunkCount(ref.Bytes))
	for i := range names {
		names[i] = lineage.Chunk(ref.ID, i)
	}
	return names
}

// Write uploads the data that ref describes, and returns when all of it is
// durable. After an error, any of the chunks may exist or may yet appear; the
// same call can be made again. It keeps no hold on data.
func (s *Store) Write(ctx context.Context, ref base.BlobRef, data []byte) error {
	return eachEncoded(ctx, ref, data, func(ctx context.Context, i int, chunk []byte) error {
		return s.client.Create(ctx, s.lineage.Chunk(ref.ID, i), chunk, nil)
	})
}

// Upload is Write for a value that is likely to be read back. It leaves each chunk in the disk cache, once the store has it.
func (s *Store) Upload(ctx context.Context, ref base.BlobRef, data []byte) error {
	return eachEncoded(ctx, ref, data, func(ctx context.Context, i int, chunk []byte) error {
		err := s.client.Create(ctx, s.lineage.Chunk(ref.ID, i), chunk, nil)
		if err == nil {
			s.cache.Put(s.keyOf(ref, i), cache.Bulk, chunk, nil)
		}
		return err
	})
}

func (s *Store) keyOf(ref base.BlobRef, i int) cache.Key {
	return cache.Key{DB: s.lineage.Owner(ref.ID), Object: ref.ID, Offset: uint32(i)}
}

// eachEncoded is eachChunk for a blob that is to be stored.
func eachEncoded(ctx context.Context, ref base.BlobRef, data []byte, store func(ctx context.Context, i int, chunk []byte) error) error {
	if int64(len(data)) != ref.Bytes {
		return fmt.Errorf("blob %v has %d bytes, but its ref says %d", ref.ID, len(data), ref.Bytes)
	}
	return eachChunk(ctx, ref, ref.AllChunks(), func(ctx context.Context, i int) error {
		chunk, sum := encodeChunk(part(data, i))
		if sum != ref.Sums[i] { // it could never be read
			return fmt.Errorf("chunk %d of blob %v has changed since it was described", i, ref.ID)
		}
		return store(ctx, i, chunk)
	})
}

// Read returns a blob. The caller must not modify it: other readers may share it.
func (s *Store) Read(ctx context.Context, ref base.BlobRef) ([]byte, error) {
	return s.ReadChunks(ctx, ref, ref.AllChunks())
}

// ReadChunks is Read for some of a blob's chunks. Less than a chunk could not be checked.
func (s *Store) ReadChunks(ctx context.Context, ref base.BlobRef, chunks base.Chunks) ([]byte, error) {
	if chunks.End == chunks.First+1 && len(ref.Sums) == base.ChunkCount(ref.Bytes) {
		return s.readChunk(ctx, ref, chunks.First)
	}
	data := make([]byte, chunks.Bytes(ref))
	err := eachChunk(ctx, ref, chunks, func(ctx context.Context, i int) error {
		chunk, err := s.readChunk(ctx, ref, i)
		copy(part(data, i-chunks.First), chunk)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *Store) readChunk(ctx context.Context, ref base.BlobRef, i int) ([]byte, error) {
	decode := func(chunk []byte) ([]byte, error) { return decodeChunk(chunk, ref, i) }
	fetch := func(ctx context.Context) ([]byte, error) {
		// Giving the length lets the client budget for the transfer.
		whole := objstore.Range{Length: StoredBytes(ref, i)}
		return s.client.Read(ctx, s.lineage.Chunk(ref.ID, i), whole, func(chunk []byte) error {
			_, err := decode(chunk)
			return err
		})
	}
	return s.cache.Get(ctx, s.keyOf(ref, i), cache.Bulk, cache.Source{Fetch: fetch, Decode: decode})
}

// eachChunk calls do for each of chunks, several at a time, until one call fails.
func eachChunk(ctx context.Context, ref base.BlobRef, chunks base.Chunks, do func(ctx context.Context, i int) error) error {
	if len(ref.Sums) != base.ChunkCount(ref.Bytes) {
		return fmt.Errorf("blob %v has %d checksums for %d bytes", ref.ID, len(ref.Sums), ref.Bytes)
	}
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for i := chunks.First; i < chunks.End; i++ {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, i)
		})
	}
	return group.Wait()
}
