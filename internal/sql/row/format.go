// Package row is what statements need of stored rows beyond package value: large values that are read within a budget,
// documents, edits of single fields, and the bridge to go-mysql-server's boxed values. Package field has their stored form.
package row

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// MaxValueBytes is the size of the largest value that a column can hold.
const MaxValueBytes = field.MaxValueBytes

// ColumnID identifies a column within its table. None is used twice.
type ColumnID = field.ID

// Format is the columns of one version of a table.
type Format []value.StoredColumn

// Whole returns the Decoder of all the columns.
func (f Format) Whole() *value.Decoder {
	all := make([]int, len(f))
	for i := range all {
		all[i] = i
	}
	return value.NewDecoder(f, all)
}

// AppendField appends the field for one value, however large it is.
func (f Format) AppendField(ctx context.Context, dst []byte, ordinal int, v value.Value) ([]byte, error) {
	v, err := Stored(ctx, v)
	if err != nil {
		return nil, err
	}
	return f[ordinal].AppendField(dst, v), nil
}

// Encode is value.EncodeRow, but reads the blobs that it must copy as Fetch does.
func (f Format) Encode(ctx context.Context, r value.Row, held []base.BlobRef, up Uploader) (_ kv.Value, err error) {
	for i, v := range r {
		if v.Form() != value.FormBlob || f[i].Virtual || field.IsHeld(v.Blob().Ref, held) {
			continue
		}
		r = slices.Clone(r)
		if r[i], err = Stored(ctx, v); err != nil {
			return nil, err
		}
	}
	return value.EncodeRow(ctx, f, r, held, up)
}

// Stored turns a blob or a document into the bytes that it is stored as, and returns any other value as it is.
func Stored(ctx context.Context, v value.Value) (value.Value, error) {
	if v.Form() != value.FormBlob {
		return v.Fetch(ctx)
	}
	data, err := Fetch(ctx, v)
	return value.Bytes(data), err
}
