package value

import (
	"fmt"
	"math"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Decoder reads some columns of stored rows. It passes over the other fields, and stops after the last one that it wants.
// A scan can stop it sooner, once it has the columns of a filter, and have it finish only the rows that pass.
// A Decoder never changes, so a cached plan can hold it, and any number of goroutines can use it.
//
// Strings borrow the bytes of the stored row, which never change, but keep its whole page in memory.
// Documents and geometries are not checked until they are parsed, and blobs are not fetched.
type Decoder struct {
	slots    []slot // by the ID of the column
	unwanted uint64 // a bit for each ID below 64
	fills    []fill // one for each column that is wanted
	early    int    // how many of those Begin must read
	whole    bool   // it wants every column, so it checks a row to its end

	malformed error // a fill is, so no row can be read
}

// slot says where a field goes. Its form is FormNull if it is not wanted.
type slot struct {
	form   Form
	kind   Kind
	early  uint8 // 1 if Begin must read it
	column int32
}

type fill struct {
	column int
	value  Value
}

// Skip, in the list given to NewDecoder, leaves a value of the row alone.
const Skip = -1

// NewDecoder returns the Decoder that sets value i of a row to columns[ordinals[i]]. No ordinal is listed twice.
// Those of them that are also in early are the ones that Begin reads.
func NewDecoder(columns []StoredColumn, ordinals []int, early ...int) *Decoder {
	d := &Decoder{unwanted: math.MaxUint64}
	for i, ordinal := range ordinals {
		if ordinal == Skip {
			continue
		}
		c := &columns[ordinal]
		s := slot{form: c.Type.Form(), kind: c.Type.Kind, column: int32(i)}
		if slices.Contains(early, ordinal) {
			s.early, d.early = 1, d.early+1
		}
		for len(d.slots) <= int(c.ID) {
			d.slots = append(d.slots, slot{})
		}
		v, err := s.readFill(c.Fill)
		if err != nil {
			d.malformed = fmt.Errorf("malformed fill of column %d: %w", c.ID, err)
		}
		d.slots[c.ID], d.unwanted, d.fills = s, d.unwanted&^(1<<c.ID), append(d.fills, fill{i, v})
	}
	d.whole = len(d.fills) == len(columns)
	return d
}

func (s slot) readFill(data []byte) (Value, error) {
	if len(data) == 0 {
		return Null, nil
	}
	f, size := field.Read(data)
	if size == 0 {
		return Null, field.ErrTruncated
	}
	return s.read(f, data[:size], &Fields{})
}

// Fields is the part of a stored row, or of an index's entry, that a Decoder has not read yet.
type Fields struct {
	Data  []byte
	Refs  []base.BlobRef
	Blobs Blobs // where those are read from

	found int // how many wanted fields have been read
}

// FieldsOf returns all the fields of a stored row.
func FieldsOf(stored kv.Value, blobs Blobs) Fields {
	data, refs := stored.Split()
	return Fields{Data: data, Refs: refs, Blobs: blobs}
}

// Decode sets the decoder's columns in a row.
func (d *Decoder) Decode(row []Value, stored kv.Value, blobs Blobs) error {
	fields := FieldsOf(stored, blobs)
	if err := d.Begin(row, &fields); err != nil {
		return err
	}
	return d.Finish(row, &fields)
}

// Begin sets the early columns in a row. The decoder's other columns mean nothing until Finish.
func (d *Decoder) Begin(row []Value, fields *Fields) error {
	if d.malformed != nil {
		return d.malformed
	}
	for i := range d.fills {
		row[d.fills[i].column] = d.fills[i].value
	}
	return d.read(row, fields, d.early, 0)
}

// Finish sets the rest.
func (d *Decoder) Finish(row []Value, fields *Fields) error {
	if d.whole {
		return d.read(row, fields, math.MaxInt, 1)
	}
	return d.read(row, fields, len(d.fills)-fields.found, 1)
}

// read goes on until it has found so many fields. An early one counts for 1, and any other for late.
func (d *Decoder) read(row []Value, fields *Fields, missing int, late uint8) (err error) {
	data, end := fields.Data, 0
	for missing > 0 && end < len(data) {
		var f field.Field
		if f, end = field.Find(data, end, d.unwanted); end == 0 {
			return fmt.Errorf("malformed row: %w", field.ErrTruncated)
		} else if f.ID() >= uint64(len(d.slots)) {
			continue
		}
		s := d.slots[f.ID()]
		switch {
		case s.form == FormNull:
			continue
		case f.Wire() == field.Number && s.isPlainNumber(f.Number):
			row[s.column] = number(tagOf(s.form, 0), uint64(f.Number))
		case f.Wire() == field.Bytes && s.form == FormBytes:
			row[s.column] = Bytes(data[end-int(f.Number) : end])
		case f.Wire() == field.Bytes && s.form == FormDecimal && field.IsShortDecimal(data[end-int(f.Number):end]):
			row[s.column] = scaled(field.ShortDecimal(data[end-int(f.Number) : end]))
		default:
			if row[s.column], err = s.read(f, data[:end], fields); err != nil {
				return fmt.Errorf("malformed row: %w", err)
			}
		}
		missing -= int(s.early | late)
		fields.found++
	}
	fields.Data = data[end:]
	return nil
}

// isPlainNumber reports whether a stored number is just the word of its Value.
func (s slot) isPlainNumber(n int64) bool {
	const plain = 1<<FormInt | 1<<FormUint | 1<<FormDuration
	return plain>>s.form&1 == 1 || s.form == FormDatetime && n < field.PartialDates
}

// SetFromKey sets a column from its part of a key, if the column is wanted. It must be an integer, an ENUM, a SET or a TIME.
func (d *Decoder) SetFromKey(row []Value, id field.ID, part []byte) {
	if int(id) < len(d.slots) && d.slots[id].form != FormNull {
		row[d.slots[id].column] = fromKey(d.slots[id].form, part)
	}
}

// read returns the value of a field, given data that ends where the field does.
func (s slot) read(f field.Field, data []byte, of *Fields) (Value, error) {
	switch wire := f.Wire(); {
	case wire == field.Number && s.form != FormBytes && s.form != FormDecimal:
		return s.ofNumber(f.Number), nil
	case wire == field.Bytes && s.form == FormBytes:
		return Bytes(f.Bytes(data)), nil
	case wire == field.Bytes && s.form == FormDecimal:
		return readDecimal(f.Bytes(data))
	case wire == field.Null:
		return Null, nil
	case wire == field.Blob && s.kind.CanBeLarge() && uint64(f.Number) < uint64(len(of.Refs)):
		return InBlob(of.Refs[f.Number], of.Blobs), nil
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
