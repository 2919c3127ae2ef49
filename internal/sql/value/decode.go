package value

import (
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Decoder reads some columns of stored rows into a batch. It passes over the other fields, and stops after the last
// one that it wants. So a scan has two: one for the columns of its filter, and one for the rest of the rows that pass.
// A Decoder never changes, so a cached plan can hold it.
//
// Strings borrow the bytes of the stored row, which never change, but keep its whole page in memory.
// Documents and geometries are not checked until they are parsed, and blobs are not fetched.
type Decoder struct {
	slots []slot // by the ID of the column
	fills []fill // one for each column that is wanted
	whole bool   // it wants every column, so it checks a row to its end
}

// slot says where a field goes. Its form is FormNull if it is not wanted.
type slot struct {
	form   Form
	kind   Kind
	column int32
}

type fill struct {
	column int
	value  Value
}

// Skip, in the list given to NewDecoder, leaves a column of the batch alone.
const Skip = -1

// NewDecoder returns the Decoder that sets column i of a batch to columns[ordinals[i]]. No ordinal is listed twice.
func NewDecoder(columns []StoredColumn, ordinals []int) (*Decoder, error) {
	d := new(Decoder)
	for i, ordinal := range ordinals {
		if ordinal == Skip {
			continue
		}
		c := &columns[ordinal]
		for len(d.slots) <= int(c.ID) {
			d.slots = append(d.slots, slot{})
		}
		d.slots[c.ID] = slot{c.Type.Form(), c.Type.Kind, int32(i)}
		v, err := d.slots[c.ID].readFill(c.Fill)
		if err != nil {
			return nil, fmt.Errorf("malformed fill of column %d: %w", c.ID, err)
		}
		d.fills = append(d.fills, fill{i, v})
	}
	d.whole = len(d.fills) == len(columns)
	return d, nil
}

func (s slot) readFill(data []byte) (Value, error) {
	if len(data) == 0 {
		return Null, nil
	}
	f, size := field.Read(data)
	if size == 0 {
		return Null, field.ErrTruncated
	}
	return s.read(f, data[:size], nil, nil)
}

// Decode sets the decoder's columns in one row of a batch.
func (d *Decoder) Decode(b *Batch, row int, stored kv.Value, blobs Blobs) error {
	for _, f := range d.fills {
		b.Set(f.column, row, f.value)
	}
	data, refs := stored.Split()
	for missing := len(d.fills); len(data) > 0 && (missing > 0 || d.whole); {
		f, size := field.Read(data)
		if size == 0 {
			return fmt.Errorf("malformed row: %w", field.ErrTruncated)
		}
		if f.ID() < uint64(len(d.slots)) && d.slots[f.ID()].form != FormNull {
			s := d.slots[f.ID()]
			v, err := s.read(f, data[:size], refs, blobs)
			if err != nil {
				return fmt.Errorf("malformed row: %w", err)
			}
			b.Set(int(s.column), row, v)
			missing--
		}
		data = data[size:]
	}
	return nil
}

// DecodeSelected is Decode for each row that is selected. The stored rows are listed by their indexes in the batch.
func (d *Decoder) DecodeSelected(b *Batch, stored []kv.Value, blobs Blobs) error {
	for _, row := range b.Selection() {
		if err := d.Decode(b, row, stored[row], blobs); err != nil {
			return err
		}
	}
	return nil
}

// read returns the value of a field, given data that ends where the field does.
func (s slot) read(f field.Field, data []byte, refs []base.BlobRef, blobs Blobs) (Value, error) {
	switch wire := f.Wire(); {
	case wire == field.Number && s.form != FormBytes && s.form != FormDecimal:
		return s.ofNumber(f.Number), nil
	case wire == field.Bytes && s.form == FormBytes:
		return Bytes(f.Bytes(data)), nil
	case wire == field.Bytes && s.form == FormDecimal:
		return readDecimal(f.Bytes(data))
	case wire == field.Null:
		return Null, nil
	case wire == field.Blob && s.kind.CanBeLarge() && uint64(f.Number) < uint64(len(refs)):
		return InBlob(refs[f.Number], blobs), nil
	}
	return Null, field.ErrUnsuited
}

func (s slot) ofNumber(n int64) Value {
	switch {
	case s.kind == KindFloat:
		return Float(float64(field.Float32(n)))
	case s.kind == KindDouble:
		return Float(field.Float64(n))
	case s.form == FormDatetime && n >= field.PartialDates:
		return Time(field.Time(n))
	}
	return number(tagOf(s.form, 0), uint64(n))
}

func readDecimal(b []byte) (Value, error) {
	if units, exponent, ok := field.ParseUnits(b); ok {
		return Decimal(units, int(-exponent)), nil
	}
	d, err := field.ParseDecimal(b)
	if err != nil {
		return Null, err
	}
	return Wide(d), nil
}
