package row

import (
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Strip returns a stored row without the fields of the columns that f lacks, and without their blobs.
// It returns nil if there are none. It reads no blob, and the other fields keep their bytes.
func (f Format) Strip(stored kv.Value) (kv.Value, error) {
	fields, refs := stored.Split()
	var (
		data     = make([]byte, 0, len(fields))
		blobs    []base.BlobRef
		stripped bool
	)
	for len(fields) > 0 {
		one, size := field.Read(fields)
		switch {
		case size == 0:
			return nil, fmt.Errorf("malformed row: %w", field.ErrTruncated)
		case one.Wire() == field.Blob && uint64(one.Number) >= uint64(len(refs)):
			return nil, errors.New("malformed row: a field has no blob")
		case !f.has(one.ID()):
			stripped = true
		case one.Wire() == field.Blob:
			data, blobs = field.AppendBlob(data, blobs, ColumnID(one.ID()), refs[one.Number])
		default:
			data = append(data, fields[:size]...)
		}
		fields = fields[size:]
	}
	if !stripped {
		return nil, nil
	}
	return kv.NewValue(data, blobs...), nil
}

func (f Format) has(id uint64) bool {
	return slices.ContainsFunc(f, func(c value.StoredColumn) bool { return uint64(c.ID) == id })
}
