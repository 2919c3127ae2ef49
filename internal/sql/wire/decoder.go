package wire

import (
	"bytes"
	"encoding/binary"
)

// decoder reads a message. Once that has turned out to be malformed, what it returns means nothing.
type decoder struct {
	rest   []byte
	failed bool
	digits []byte // empty, with room for those of the next integer argument
}

func (d *decoder) take(n uint64) (taken []byte) {
	if n > uint64(len(d.rest)) {
		d.failed = true
		return nil
	}
	taken, d.rest = d.rest[:n], d.rest[n:]
	return taken
}

// number reads an unsigned integer of so many bytes.
func (d *decoder) number(width int) uint64 {
	var whole [8]byte
	copy(whole[:], d.take(uint64(width)))
	return binary.LittleEndian.Uint64(whole[:])
}

// length reads what appendLength writes.
func (d *decoder) length() uint64 {
	switch first := d.number(1); first {
	case 0xfc:
		return d.number(2)
	case 0xfd:
		return d.number(3)
	case 0xfe:
		return d.number(8)
	default:
		return first
	}
}

// terminated reads up to a zero, which it skips.
func (d *decoder) terminated() []byte {
	text, rest, found := bytes.Cut(d.rest, []byte{0})
	d.rest, d.failed = rest, d.failed || !found
	return text
}
