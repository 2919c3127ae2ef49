package row

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/field"
)

// Decoder reads some of a row's columns, and spends nothing on the others.
type Decoder struct {
	width     int
	slots     []slot // by ColumnID
	fills     []byte
	positions []int32 // of the columns that are not skipped
	whole     bool    // there are no others, so it checks a row to its end
}

// slot says where a column's value goes. Its kind is unknown if it is not wanted.
type slot struct {
	kind     kind
	position int32
}

// Skip, in the list given to Format.Decoder, leaves a position NULL.
const Skip = -1

// Decoder returns a Decoder whose rows hold the columns with these ordinals, each once.
func (f *Format) Decoder(ordinals []int) *Decoder { return f.decoder(0, ordinals) }

// DecoderFrom is Decoder for a scan, whose rows have so many other values first. It leaves documents Unparsed.
func (f *Format) DecoderFrom(first int, ordinals []int) *Decoder {
	d := f.decoder(first, ordinals)
	for i, s := range d.slots {
		if s.kind == kindJSON {
			d.slots[i].kind = kindUnparsed
		}
	}
	return d
}

func (f *Format) decoder(first int, ordinals []int) *Decoder {
	d := &Decoder{width: first + len(ordinals), slots: make([]slot, 0, len(f.columns)+1)}
	for position, i := range ordinals {
		if i == Skip {
			continue
		}
		c := &f.columns[i]
		for len(d.slots) <= int(c.ID) {
			d.slots = append(d.slots, slot{})
		}
		d.slots[c.ID] = slot{c.kind, int32(first + position)}
		d.positions = append(d.positions, int32(first+position))
		d.fills = append(d.fills, c.Fill...)
	}
	d.whole = len(d.positions) == len(f.columns)
	return d
}

// Decode reads fields. A value that is in one of refs is not fetched until it is used.
func (d *Decoder) Decode(ctx context.Context, data []byte, refs []base.BlobRef, blobs Blobs) (sql.Row, error) {
	r := make(sql.Row, d.width)
	if err := d.DecodeInto(ctx, r, data, refs, blobs); err != nil {
		return nil, err
	}
	return r, nil
}

// DecodeInto is Decode for a row that exists. It leaves the skipped positions as they are.
func (d *Decoder) DecodeInto(ctx context.Context, r sql.Row, data []byte, refs []base.BlobRef, blobs Blobs) error {
	for _, position := range d.positions {
		r[position] = nil
	}
	for _, fields := range [...][]byte{d.fills, data} {
		if err := d.decodeFields(ctx, r, fields, refs, blobs); err != nil {
			return malformed(ctx, err)
		}
	}
	return nil
}

// UnboxInto moves the decoder's columns from a boxed row to an unboxed one.
func (d *Decoder) UnboxInto(dst []value.Value, r sql.Row) {
	for _, position := range d.positions {
		dst[position] = Unbox(r[position])
	}
}

// Width returns the length of the decoder's rows.
func (d *Decoder) Width() int { return d.width }

// SetInteger puts into r a value that came from a key, if the column is wanted.
func (d *Decoder) SetInteger(r sql.Row, id ColumnID, n uint64, null bool) {
	switch s := d.slot(uint64(id)); {
	case s.kind == unknown:
	case null:
		r[s.position] = nil
	default:
		r[s.position] = s.kind.fromNumber(int64(n))
	}
}

func (d *Decoder) slot(id uint64) slot {
	if id >= uint64(len(d.slots)) {
		return slot{}
	}
	return d.slots[id]
}

func (d *Decoder) decodeFields(ctx context.Context, r sql.Row, fields []byte, refs []base.BlobRef, blobs Blobs) (err error) {
	for missing := len(d.positions); len(fields) > 0 && err == nil && (missing > 0 || d.whole); {
		f, size := field.Read(fields)
		if size == 0 {
			return field.ErrTruncated
		}
		s, wire := d.slot(f.ID()), f.Wire()
		if s.kind != unknown {
			missing--
		}
		switch {
		case s.kind == unknown:
		case wire == field.Null:
			r[s.position] = nil
		case wire == field.Number && s.kind.isNumber():
			r[s.position] = s.kind.fromNumber(f.Number)
		case wire == field.Bytes && !s.kind.isNumber():
			r[s.position], err = s.kind.fromBytes(ctx, f.Bytes(fields[:size]))
		case wire == field.Blob && s.kind.canBeLarge() && uint64(f.Number) < uint64(len(refs)):
			r[s.position] = min(s.kind, kindJSON).fromBlob(refs[f.Number], blobs) // which is not parsed yet in any case
		default:
			err = field.ErrUnsuited
		}
		fields = fields[size:]
	}
	return err
}
