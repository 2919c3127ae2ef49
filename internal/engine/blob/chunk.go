package blob

import (
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// A chunk is an envelope whose body is a part of the blob, as it is: most large
// values are compressed already. The ref holds the envelope's own checksum.
var chunkFormat = codec.Format{Magic: "VBLB", Version: 1}

// part returns the bytes of a blob that go in chunk i.
func part(data []byte, i int) []byte {
	return base.Chunks{First: i, End: i + 1}.Of(data)
}

// StoredBytes returns the size of the object that is chunk i.
func StoredBytes(ref base.BlobRef, i int) int64 {
	return min(ref.Bytes-int64(i)*base.ChunkBytes, base.ChunkBytes) + codec.EnvelopeBytes
}

func encodeChunk(part []byte) (chunk []byte, sum uint64) {
	chunk = codec.End(append(chunkFormat.Begin(len(part)), part...))
	return chunk, codec.RecordedSum(chunk)
}

// CheckChunk checks a chunk by itself, for one who has no ref.
func CheckChunk(chunk []byte) error {
	_, err := chunkFormat.Open(chunk)
	return err
}

// decodeChunk checks that chunk is the i-th of ref, and returns its body.
func decodeChunk(chunk []byte, ref base.BlobRef, i int) ([]byte, error) {
	if want := StoredBytes(ref, i); int64(len(chunk)) != want {
		return nil, fmt.Errorf("has %d bytes, not %d", len(chunk), want)
	}
	if codec.RecordedSum(chunk) != ref.Sums[i] {
		return nil, codec.ErrChecksum
	}
	body, err := chunkFormat.Open(chunk)
	return body[:len(body):len(body)], err
}
