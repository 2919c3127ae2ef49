// Package pack keeps pages in the store, many to an object, and reads them
// back through the cache. A pack is an envelope around a run of page blocks:
//
//	| "VPAK" | version | length uvarint, block ... | checksum |
//
// A query reads one block by its Pointer. The lengths let a tool, or a
// collector that wants to empty a pack, list the pages without any tree.
//
// Reads of neighbouring pages are coalesced into one ranged GET (reader.go). Besides pages,
// the cache is given single rows (rows.go) and Bloom filters of leaves (filters.go).
//
// Invariants:
//   - A page is returned only after it has matched the checksum in its Pointer.
//   - A cached row or filter is used only in place of a page whose checksum it holds.
package pack

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/page"
)

// Format is the envelope of a pack.
var Format = codec.Format{Magic: "VPAK", Version: 1}

// Pointer locates a page's block and holds its checksum. The zero Pointer is no page.
type Pointer struct {
	Pack   base.ObjectID `json:"pack"`
	Offset uint32        `json:"offset"`
	Length uint32        `json:"length"`
	Sum    uint64        `json:"sum"`
}

// IsZero reports whether p points to no page.
func (p Pointer) IsZero() bool { return p.Length == 0 }

func (p Pointer) String() string { return fmt.Sprintf("%v@%d+%d", p.Pack, p.Offset, p.Length) }

func (p Pointer) end() int64 { return int64(p.Offset) + int64(p.Length) }

func (p Pointer) check(block []byte) error {
	if len(block) != int(p.Length) || codec.Sum(block) != p.Sum {
		return codec.ErrChecksum
	}
	return nil
}

// AppendPointer appends
//
//	| object id | offset uvarint | length uvarint | checksum u64 |
func AppendPointer(dst []byte, p Pointer) []byte {
	dst = binary.AppendUvarint(codec.AppendObjectID(dst, p.Pack), uint64(p.Offset))
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(p.Length)), p.Sum)
}

// ReadPointer reads what AppendPointer wrote.
func ReadPointer(r *codec.Reader) Pointer {
	return Pointer{
		Pack:   r.ObjectID(),
		Offset: uint32(r.UvarintUpTo(math.MaxUint32)),
		Length: uint32(r.UvarintUpTo(2 * page.MaxBytes)),
		Sum:    r.Uint64(),
	}
}

// Info describes a pack as it was written.
type Info struct {
	ID        base.ObjectID `json:"id"`
	Bytes     int64         `json:"bytes"`     // of the object
	PageBytes int64         `json:"pageBytes"` // the sum of its pointers' lengths
}

// Walk checks a whole pack and calls visit for each of its pages, live or dead.
func Walk(id base.ObjectID, object []byte, visit func(Pointer, page.Page)) error {
	body, err := openEnvelope(object)
	if err != nil {
		return err
	}
	bodyEnd := len(Format.Begin(0)) + len(body)
	for r := codec.NewReader(body); r.Len() > 0; {
		block := r.Bytes()
		if r.Err() != nil {
			return r.Err()
		}
		offset := bodyEnd - r.Len() - len(block)
		p, err := page.Decode(block)
		if err != nil {
			return fmt.Errorf("page at offset %d: %w", offset, err)
		}
		visit(Pointer{id, uint32(offset), uint32(len(block)), codec.Sum(block)}, p)
	}
	return nil
}
