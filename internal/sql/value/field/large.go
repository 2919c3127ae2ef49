package field

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

const (
	// MaxValueBytes is the size of the largest value that a column can hold.
	MaxValueBytes = 256 << 20

	// MaxInlineBytes is the size above which a value goes to a blob. So do the
	// largest of the others, until they add up to no more than inlineRowBytes.
	MaxInlineBytes = 64 << 10
	inlineRowBytes = 256 << 10

	// SmallBytes is the size up to which a value always stays in its row, where 1,024 such values fit.
	SmallBytes = 128
)

// Uploader is where large values are written to.
type Uploader interface {
	// Upload may keep data, which must never change afterwards.
	Upload(ctx context.Context, data []byte) (base.BlobRef, error)
}

// KeepsInRow reports whether up is a transaction on memory, whose rows hold their values however large.
func KeepsInRow(up Uploader) bool {
	tx, ok := up.(interface{ IsPrivate() bool })
	return ok && tx.IsPrivate()
}

// SameBlob compares checksums too, because another database may use the same ID.
func SameBlob(a, b base.BlobRef) bool {
	return a.ID == b.ID && a.Bytes == b.Bytes && slices.Equal(a.Sums, b.Sums)
}

// IsHeld reports whether a blob is one of held.
func IsHeld(ref base.BlobRef, held []base.BlobRef) bool {
	return slices.ContainsFunc(held, func(other base.BlobRef) bool { return SameBlob(ref, other) })
}

// Candidate is a value of more than SmallBytes, which may have to go to a blob.
type Candidate struct {
	ID        ID
	Bytes     []byte
	Unbounded bool // its column is a TEXT, a BLOB or JSON
}

// rank orders values by their claim to stay in the row: VARCHARs first, then by size.
func (c Candidate) rank() int {
	if c.Unbounded {
		return MaxValueBytes + len(c.Bytes)
	}
	return len(c.Bytes)
}

// Finish returns the row that has the fields in data, and then those of the candidates. It uploads the ones that do not fit.
func Finish(ctx context.Context, data []byte, blobs []base.BlobRef, candidates []Candidate, up Uploader) (kv.Value, error) {
	slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, c := range candidates {
		if len(c.Bytes) > MaxValueBytes {
			return nil, fmt.Errorf("value of %d bytes is %w: the limit is %d", len(c.Bytes), base.ErrTooLarge, MaxValueBytes)
		}
		fits := len(c.Bytes) <= MaxInlineBytes && len(data)+len(c.Bytes) <= inlineRowBytes
		if fits || KeepsInRow(up) {
			data = AppendBytes(data, c.ID, c.Bytes)
			continue
		}
		ref, err := up.Upload(ctx, c.Bytes)
		if err != nil {
			return nil, err
		}
		data, blobs = AppendBlob(data, blobs, c.ID, ref)
	}
	return kv.NewValue(data, blobs...), nil
}
