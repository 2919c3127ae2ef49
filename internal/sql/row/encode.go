// Package row is the stored form of a table's rows. A row is a list of fields,
// each tagged with the ID of its column:
//
//	| ID<<2 | 0 uvarint |                             NULL
//	| ID<<2 | 1 uvarint | varint |                    a number
//	| ID<<2 | 2 uvarint | length uvarint | bytes |
//	| ID<<2 | 3 uvarint | index uvarint |             one of the kv.Value's blobs
//
// A reader skips the IDs that it does not know, and gives a column that has no
// field its fill. So columns are added, dropped, renamed and moved without
// touching a row.
package row

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

const (
	// MaxValueBytes is the size of the largest value that a column can hold.
	MaxValueBytes = 256 << 20

	// A value goes to a blob if it is larger than inlineValueBytes. So do the
	// largest of the others, until they add up to no more than inlineRowBytes.
	inlineValueBytes = 64 << 10
	inlineRowBytes   = 256 << 10
)

const (
	wireNull = iota
	wireNumber
	wireBytes
	wireBlob
	wireBits = 2
)

// ColumnID identifies a column within its table. None is used twice.
type ColumnID uint32

// Column is what the format needs to know of a column.
type Column struct {
	ID      ColumnID
	Type    sql.Type
	Virtual bool   // computed when it is read, so not stored
	Fill    []byte // the field of rows that are older than the column; empty for NULL

	kind kind
}

func (c *Column) appendTag(dst []byte, wire uint64) []byte {
	return binary.AppendUvarint(dst, uint64(c.ID)<<wireBits|wire)
}

// Format encodes and decodes the rows of one version of a table.
type Format struct {
	columns []Column
}

// NewFormat returns the Format of rows that have these columns, in this order.
func NewFormat(columns []Column) (*Format, error) {
	f := &Format{columns: slices.Clone(columns)}
	for i := range f.columns {
		c := &f.columns[i]
		if c.kind = kinds[c.Type.Type()]; c.kind == unknown {
			return nil, fmt.Errorf("columns of type %s are not supported", c.Type)
		}
	}
	return f, nil
}

// Conform returns r with each value in its column's Go type, as the other
// methods need it. Most rows are already, but a cascade, for one, hands a
// parent's INT to a child's BIGINT as it is. It does not modify r.
func (f *Format) Conform(ctx context.Context, r sql.Row) (sql.Row, error) {
	if len(r) != len(f.columns) {
		return nil, sql.ErrUnexpectedRowLength.New(len(f.columns), len(r))
	}
	copied := false
	for i, v := range r {
		c := &f.columns[i]
		if text, ok := v.(string); ok && strings.HasSuffix(text, " ") && c.Type.Type() == sqltypes.Char {
			v = strings.TrimRight(text, " ") // a CHAR keeps no trailing spaces
		} else if k, _ := toNumber(v); v == nil || k == c.kind {
			continue
		}
		if err := CheckGeometry(ctx, c.Type, v); err != nil {
			return nil, err
		}
		converted, inRange, err := c.Type.Convert(ctx, v)
		if err != nil {
			return nil, err
		} else if inRange != sql.InRange {
			return nil, sql.ErrValueOutOfRange.New(v, c.Type)
		}
		if !copied {
			r, copied = r.Copy(), true
		}
		r[i] = converted
	}
	return r, nil
}

// AppendField appends the field for one value, however large it is.
func (f *Format) AppendField(ctx context.Context, dst []byte, column int, v any) ([]byte, error) {
	c := &f.columns[column]
	switch {
	case v == nil && len(c.Fill) == 0:
		return dst, nil
	case v == nil:
		return c.appendTag(dst, wireNull), nil
	case c.kind.isNumber():
		_, n := toNumber(v)
		return binary.AppendVarint(c.appendTag(dst, wireNumber), n), nil
	}
	b, err := toBytes(ctx, v)
	return codec.AppendBytes(c.appendTag(dst, wireBytes), b), err
}

// blobCandidate is a value that may have to go to a blob.
type blobCandidate struct {
	column *Column
	data   []byte
}

// rank orders values by their claim to stay in the row: VARCHARs first, then by size.
func (b blobCandidate) rank() int {
	if types.IsTextBlob(b.column.Type) || b.column.kind == kindJSON {
		return MaxValueBytes + len(b.data)
	}
	return len(b.data)
}

// Encode returns the stored form of r, and uploads its large values.
//
// A value that was read lazily keeps its blob only if that is one of held, the
// blobs of the row being replaced. Any other may have come from a transaction
// that has ended or from another database, and nothing keeps it alive here, so
// its bytes are copied.
func (f *Format) Encode(ctx context.Context, r sql.Row, held []base.BlobRef, up Uploader) (kv.Value, error) {
	const smallBytes = 128 // 1,024 columns of this size fit in a row
	var (
		buf        [256]byte
		data       = buf[:0]
		blobs      []base.BlobRef
		candidates []blobCandidate
		err        error
	)
	appendBlob := func(c *Column, ref base.BlobRef) {
		data = binary.AppendUvarint(c.appendTag(data, wireBlob), uint64(len(blobs)))
		blobs = append(blobs, ref)
	}
	for i, v := range r {
		c := &f.columns[i]
		switch {
		case c.Virtual:
		case v == nil || !c.kind.canBeLarge():
			data, err = f.AppendField(ctx, data, i, v)
		case isHeld(v, held):
			appendBlob(c, asLarge(v).ref)
		default:
			var b []byte
			if b, err = toBytes(ctx, v); len(b) > smallBytes {
				candidates = append(candidates, blobCandidate{c, b})
			} else {
				data = codec.AppendBytes(c.appendTag(data, wireBytes), b)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(candidates, func(a, b blobCandidate) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, b := range candidates {
		if len(b.data) <= inlineValueBytes && len(data)+len(b.data) <= inlineRowBytes {
			data = codec.AppendBytes(b.column.appendTag(data, wireBytes), b.data)
			continue
		}
		if len(b.data) > MaxValueBytes {
			return nil, fmt.Errorf("value of %d bytes is %w: the limit is %d", len(b.data), base.ErrTooLarge, MaxValueBytes)
		}
		if KeepsInRow(up) {
			data = codec.AppendBytes(b.column.appendTag(data, wireBytes), b.data)
			continue
		}
		ref, err := up.Upload(ctx, b.data)
		if err != nil {
			return nil, err
		}
		appendBlob(b.column, ref)
	}
	return kv.NewValue(data, blobs...), nil
}

func isHeld(v any, held []base.BlobRef) bool {
	return slices.ContainsFunc(held, func(ref base.BlobRef) bool {
		l := asLarge(v)
		return l != nil && sameBlob(l.ref, ref)
	})
}
