// Package row reads and writes a table's rows as boxed values. Package field has their stored form.
package row

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// MaxValueBytes is the size of the largest value that a column can hold.
const MaxValueBytes = field.MaxValueBytes

// ColumnID identifies a column within its table. None is used twice.
type ColumnID = field.ID

// Column is what the format needs to know of a column.
type Column struct {
	ID      ColumnID
	Type    sql.Type
	Virtual bool   // computed when it is read, so not stored
	Fill    []byte // the field of rows that are older than the column; empty for NULL

	kind kind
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
		return field.AppendNull(dst, c.ID), nil
	case c.kind.isNumber():
		_, n := toNumber(v)
		return field.AppendNumber(dst, c.ID, n), nil
	}
	b, err := toBytes(ctx, v)
	return field.AppendBytes(dst, c.ID, b), err
}

// Encode returns the stored form of r, and uploads its large values.
//
// A value that was read lazily keeps its blob only if that is one of held, the
// blobs of the row being replaced. Any other may have come from a transaction
// that has ended or from another database, and nothing keeps it alive here, so
// its bytes are copied.
func (f *Format) Encode(ctx context.Context, r sql.Row, held []base.BlobRef, up Uploader) (kv.Value, error) {
	var (
		buf        [256]byte
		data       = buf[:0]
		blobs      []base.BlobRef
		candidates []field.Candidate
		err        error
	)
	for i, v := range r {
		c := &f.columns[i]
		switch {
		case c.Virtual:
		case v == nil || !c.kind.canBeLarge():
			data, err = f.AppendField(ctx, data, i, v)
		case isHeld(v, held):
			data, blobs = field.AppendBlob(data, blobs, c.ID, asLarge(v).ref)
		default:
			var b []byte
			if b, err = toBytes(ctx, v); len(b) > field.SmallBytes {
				candidates = append(candidates, field.Candidate{ID: c.ID, Bytes: b, Unbounded: types.IsTextBlob(c.Type) || c.kind == kindJSON})
			} else {
				data = field.AppendBytes(data, c.ID, b)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return field.Finish(ctx, data, blobs, candidates, up)
}

func isHeld(v any, held []base.BlobRef) bool {
	return len(held) > 0 && IsLarge(v) && field.IsHeld(asLarge(v).ref, held)
}
