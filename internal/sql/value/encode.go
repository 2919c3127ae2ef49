package value

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// StoredColumn is what a table's rows need to know of a column. Package field has their stored form.
type StoredColumn struct {
	ID      field.ID
	Type    Type
	Virtual bool   // computed when it is read, so not stored
	Fill    []byte // the field of rows that are older than the column; empty for NULL
}

// EncodeRow returns the stored form of a row, which has a value for each column, and uploads its large values.
// The result borrows nothing, but an upload keeps its bytes. Each value has already been rounded, cut or refused as its column requires.
//
// A Blob is kept only if it is one of held, the blobs of the row being replaced. Any other may have come from
// a transaction that has ended or from another database, and nothing keeps it alive here, so its bytes are copied.
func EncodeRow(ctx context.Context, columns []StoredColumn, row []Value, held []base.BlobRef, up field.Uploader) (kv.Value, error) {
	var (
		buf        [256]byte
		data       = buf[:0]
		blobs      []base.BlobRef
		candidates []field.Candidate
	)
	for i := range columns {
		c, v := &columns[i], row[i]
		switch {
		case c.Virtual:
		case v.IsNull() || !c.Type.Kind.CanBeLarge():
			data = c.AppendField(data, v)
		case v.Form() == FormBlob && field.IsHeld(v.Blob().Ref, held):
			data, blobs = field.AppendBlob(data, blobs, c.ID, v.Blob().Ref)
		default:
			fetched, err := v.Fetch(ctx)
			if err != nil {
				return nil, err
			}
			if b := fetched.Bytes(); len(b) <= field.SmallBytes {
				data = field.AppendBytes(data, c.ID, b)
			} else {
				unbounded := c.Type.Kind == KindText || c.Type.Kind == KindBlob || c.Type.Kind == KindJSON
				candidates = append(candidates, field.Candidate{ID: c.ID, Bytes: b, Unbounded: unbounded})
			}
		}
	}
	return field.Finish(ctx, data, blobs, candidates, up)
}

// AppendField appends the field for one value that has been fetched, however large it is.
func (c *StoredColumn) AppendField(dst []byte, v Value) []byte {
	switch form := v.Form(); {
	case form == FormNull && len(c.Fill) == 0:
		return dst
	case form == FormNull:
		return field.AppendNull(dst, c.ID)
	case form != c.Type.Form(): // in every build, or the row could not be read again
		panic(fmt.Sprintf("value: a value of form %s cannot be stored as a %s", form, c.Type.Kind))
	case form == FormBytes:
		return field.AppendBytes(dst, c.ID, v.Bytes())
	case v.tag() == wideTag:
		return field.AppendBytes(dst, c.ID, field.OfDecimal(v.Wide()))
	case form == FormDecimal:
		return field.AppendUnits(dst, c.ID, int64(v.word), int32(-v.detail()))
	case c.Type.Kind == KindFloat:
		return field.AppendNumber(dst, c.ID, field.OfFloat32(float32(v.Float())))
	case form == FormFloat:
		return field.AppendNumber(dst, c.ID, field.OfFloat64(v.Float()))
	case form == FormDatetime && v.IsPartialDate():
		return field.AppendNumber(dst, c.ID, field.OfTime(v.Time()))
	}
	return field.AppendNumber(dst, c.ID, int64(v.word))
}
