package btree

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// marks has an item for each buffered write that is bound for one child, in the
// order of the delta pages and then of the keys:
//
//	| index of the delta page u8 | band u8 | low bits of the key's checksum u16 |
//
// The last two are the key's tag. A tag that matches by chance costs a lookup
// one more read. The band says roughly where in the child the key falls, so
// that a short scan can pass over most delta pages too.
type marks []byte

const (
	markBytes = 4
	// maxDeltas is the most delta pages that marks can tell apart.
	maxDeltas = 256
)

func (m marks) count() int { return len(m) / markBytes }

func (m marks) add(tag uint32, delta int) marks {
	return binary.LittleEndian.AppendUint32(m, tag<<8|uint32(delta))
}

// newest returns the delta page of the last mark with a tag, or -1, and the marks before it.
func (m marks) newest(tag uint32) (delta int, older marks) {
	for at := len(m) - markBytes; at >= 0; at -= markBytes {
		if binary.LittleEndian.Uint32(m[at:])>>8 == tag {
			return int(m[at]), m[:at]
		}
	}
	return -1, nil
}

// newestIn returns the delta page of the last mark in some bands, or -1.
func (m marks) newestIn(first, last byte) (delta int) {
	for at := len(m) - markBytes; at >= 0; at -= markBytes {
		if band := m[at+1]; first <= band && band <= last {
			return int(m[at])
		}
	}
	return -1
}

// before returns the marks of the delta pages before the given one.
func (m marks) before(delta int) marks {
	for len(m) > 0 && int(m[len(m)-markBytes]) >= delta {
		m = m[:len(m)-markBytes]
	}
	return m[:len(m):len(m)]
}

// ruler divides the keys of one child into 256 bands. It reads as a number the
// eight bytes after the prefix that the child's bounds share. How evenly that
// spreads the keys affects only cost: all that answers rely on is that a
// greater key never has a lower band. It is part of the stored format.
type ruler struct {
	start        []byte
	shared       int
	origin, step uint64
}

// ruler uses the node's own keys alone, since they hold still while it has
// delta pages and its upper bound may not. So the last child is taken to be as
// wide as the one before it.
func (n node) ruler(entry int) ruler {
	if entry+1 < n.Len() {
		return newRuler(n.Key(entry), n.Key(entry+1))
	}
	return newRuler(n.Key(entry), n.Key(max(entry-1, 0)))
}

func newRuler(start, other []byte) ruler {
	r := ruler{start: start, shared: kv.SharedBytes(start, other)}
	a, b := r.number(start), r.number(other)
	r.origin, r.step = a, (max(a, b)-min(a, b))/256+1
	return r
}

func (r ruler) number(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[r.shared:])
	return binary.BigEndian.Uint64(padded[:])
}

func (r ruler) band(key []byte) byte {
	switch {
	case bytes.Compare(key, r.start) <= 0:
		return 0
	case !bytes.HasPrefix(key, r.start[:r.shared]):
		return math.MaxUint8
	}
	return byte(min((r.number(key)-r.origin)/r.step, math.MaxUint8))
}

func (r ruler) bands(span kv.Span) (first, last byte) {
	if len(span.End) == 0 {
		return r.band(span.Start), math.MaxUint8
	}
	return r.band(span.Start), r.band(span.End)
}

func (r ruler) tag(key []byte) uint32 { return uint32(uint16(codec.Sum(key)))<<8 | uint32(r.band(key)) }
