package row

import (
	"context"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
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

var errWrongWire = errors.New("a field does not suit its column's type")

func (d *Decoder) decodeFields(ctx context.Context, r sql.Row, fields []byte, refs []base.BlobRef, blobs Blobs) (err error) {
	in := codec.NewReader(fields)
	for missing := len(d.positions); in.Len() > 0 && err == nil && (missing > 0 || d.whole); {
		tag := in.Uvarint()
		s, wire := d.slot(tag>>wireBits), tag&(1<<wireBits-1)
		if s.kind != unknown {
			missing--
		}
		var n uint64
		var b []byte
		switch wire {
		case wireNumber, wireBlob:
			n = in.Uvarint()
		case wireBytes:
			b = in.Bytes()
		}
		switch {
		case s.kind == unknown || in.Err() != nil:
		case wire == wireNull:
			r[s.position] = nil
		case wire == wireNumber && s.kind.isNumber():
			r[s.position] = s.kind.fromNumber(int64(n>>1) ^ -int64(n&1))
		case wire == wireBytes && !s.kind.isNumber():
			r[s.position], err = s.kind.fromBytes(ctx, b)
		case wire == wireBlob && s.kind.canBeLarge() && n < uint64(len(refs)):
			r[s.position] = min(s.kind, kindJSON).fromBlob(refs[n], blobs) // which is not parsed yet in any case
		default:
			err = errWrongWire
		}
	}
	if err != nil {
		return err
	}
	return in.Err()
}
