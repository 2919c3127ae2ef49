package base

import "context"

// Chunks is consecutive chunks of a blob, from First up to but not including End.
type Chunks struct{ First, End int }

// ChunksOf returns the chunks that hold a range of bytes, which is not empty.
func ChunksOf(start, end int) Chunks { return Chunks{start / ChunkBytes, ChunkCount(int64(end))} }

// AllChunks returns those of the whole blob.
func (r BlobRef) AllChunks() Chunks { return Chunks{0, ChunkCount(r.Bytes)} }

// Bytes returns how much of a blob is in the chunks.
func (c Chunks) Bytes(of BlobRef) int64 {
	return min(int64(c.End)*ChunkBytes, of.Bytes) - int64(c.First)*ChunkBytes
}

// Of returns the chunks' part of a whole blob.
func (c Chunks) Of(blob []byte) []byte {
	return blob[c.First*ChunkBytes : min(c.End*ChunkBytes, len(blob))]
}

// ChunkReader returns the bytes in some chunks of one blob. The caller must not modify them.
type ChunkReader func(context.Context, Chunks) ([]byte, error)

// CutFromWhole returns a ChunkReader for a blob that can only be read whole.
func CutFromWhole(read func(context.Context) ([]byte, error)) ChunkReader {
	return func(ctx context.Context, c Chunks) ([]byte, error) {
		blob, err := read(ctx)
		if err != nil {
			return nil, err
		}
		return c.Of(blob), nil
	}
}
