package page

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// MaxBytes is the size of the largest page. It leaves room for the largest
// value beside a page's worth of others.
const MaxBytes = 4 * kv.MaxValueBytes

// Encode builds a page from entries, which are in key order, and returns it
// with the block to store. The block is the page compressed, with each offset
// replaced by its distance from the one before: offsets are all different and
// do not compress, but lengths repeat.
func Encode(kind Kind, level int, entries []kv.Write, trailer []byte) (p Page, block []byte) {
	start := headerBytes + offsetBytes*(2*len(entries)+1)
	size := headerBytes + offsetBytes + len(trailer)
	for _, e := range entries {
		size += EntryBytes(e)
	}
	if len(entries) == 0 || size > MaxBytes {
		panic(fmt.Sprintf("page: %d entries in %d bytes", len(entries), size))
	}
	p = append(make(Page, 0, size), version, byte(kind), byte(level))
	if kind == Leaf && !entries[0].Value.Exists() {
		p[0] = placeholderVersion
	}
	p = binary.LittleEndian.AppendUint32(p, uint32(len(entries)))
	p = binary.LittleEndian.AppendUint32(p, uint32(start))
	for _, e := range entries {
		p = binary.LittleEndian.AppendUint32(p, uint32(len(e.Key)))
	}
	for _, e := range entries {
		p = binary.LittleEndian.AppendUint32(p, uint32(len(e.Value)))
	}
	for _, e := range entries {
		p = append(p, e.Key...)
	}
	for _, e := range entries {
		p = append(p, e.Value...)
	}
	p = append(p, trailer...)
	block = codec.Compress(make([]byte, 0, size/2), p)
	// A page that cannot be read back must not reach the store.
	if err := p.open(); err != nil {
		panic(fmt.Sprintf("page: built a bad page: %v", err))
	}
	return p, block
}

// Decode is the inverse of Encode. The result does not alias block.
func Decode(block []byte) (Page, error) {
	data, err := codec.Decompress(block, MaxBytes)
	if err != nil {
		return nil, err
	}
	if len(data) > 0 && &data[len(data)-1] == &block[len(block)-1] {
		data = bytes.Clone(data) // it was stored uncompressed
	}
	if err := Page(data).open(); err != nil {
		return nil, err
	}
	return data, nil
}

// open turns the stored lengths into offsets, and checks all that the
// accessors rely on.
func (p Page) open() error {
	switch {
	case len(p) < headerBytes:
		return errors.New("page is truncated")
	case p[0] > placeholderVersion:
		return fmt.Errorf("%w: a page has version %d, and this build reads up to version %d", base.ErrNewerFormat, p[0], placeholderVersion)
	case p[0] < version:
		return fmt.Errorf("page has version %d, and the first version is %d", p[0], version)
	case p.Kind() >= Kinds || (p.Kind() == Interior) != (p.Level() > 0):
		return fmt.Errorf("page is of kind %d at level %d", p[1], p.Level())
	}
	start := headerBytes + offsetBytes*(2*p.Len()+1)
	if p.Len() == 0 || start > len(p) || int(binary.LittleEndian.Uint32(p[headerBytes:])) != start {
		return fmt.Errorf("page of %d bytes claims %d entries", len(p), p.Len())
	}
	end := 0
	for at := headerBytes; at < start; at += offsetBytes {
		end += int(binary.LittleEndian.Uint32(p[at:]))
		binary.LittleEndian.PutUint32(p[at:], uint32(end))
	}
	if end > len(p) || end < len(p) && p.Kind() != Interior {
		return fmt.Errorf("page of %d bytes has entries that end at %d", len(p), end)
	}
	return p.checkEntries()
}

func (p Page) checkEntries() error {
	var previous []byte
	for i := range p.Len() {
		e := p.Entry(i)
		if bytes.Compare(previous, e.Key) >= 0 {
			return fmt.Errorf("key %d is out of order", i)
		}
		previous = e.Key
		if p.Kind() == Interior {
			continue
		}
		if p.Kind() == Leaf && !e.Value.Exists() && (i > 0 || p[0] < placeholderVersion) {
			return fmt.Errorf("key %d has no value", i)
		}
		if err := e.Check(); err != nil {
			return fmt.Errorf("entry %d: %w", i, err)
		}
	}
	return nil
}
