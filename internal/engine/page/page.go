// Package page is the format of one node of a tree. It is a slotted page: an array of
// offsets, and then the sorted keys and values. A binary search reads it in place,
// with no parsing and no allocation.
//
// Invariants, which both Encode and Decode check, so that the accessors need not:
//   - A page has at least one entry, and its keys rise strictly.
//   - Every offset lies within the page.
//   - A page is above level 0 if and only if it is an interior page.
package page

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Kind says what a page's values are.
type Kind byte

const (
	// Leaf values are kv.Values, except that the first may be empty, for a placeholder: see btree/corrupt.go.
	Leaf Kind = iota
	// Interior values describe subtrees.
	Interior
	// Delta values are kv.Values, or empty for deletions.
	Delta
	// Kinds is the number of kinds.
	Kinds
)

func (k Kind) String() string { return [Kinds]string{"leaf", "interior", "delta"}[k] }

// Page is a checked, immutable page:
//
//	| version u8 | kind u8 | level u8 | count u32 | 2*count+1 offsets u32 | keys | values | trailer |
//
// String i lies between offsets i and i+1; the keys come first, then the values.
// Keys are whole, so that a reader can keep one without copying it, and lie
// together, so that a search touches few cache lines. Compression takes out
// their common prefixes.
type Page []byte

const (
	version = 1
	// placeholderVersion is written only for a leaf whose first entry has no value.
	placeholderVersion = 2

	headerBytes = 7
	offsetBytes = 4
)

// EntryBytes returns the room that e takes in a page.
func EntryBytes(e kv.Write) int { return len(e.Key) + len(e.Value) + 2*offsetBytes }

// Kind returns what the page's values are.
func (p Page) Kind() Kind { return Kind(p[1]) }

// Level returns the page's height above the leaves.
func (p Page) Level() int { return int(p[2]) }

// Len returns the number of entries. A nil Page has none, and any other has some.
func (p Page) Len() int {
	if p == nil {
		return 0
	}
	return int(binary.LittleEndian.Uint32(p[3:]))
}

// Key returns the key of entry i.
func (p Page) Key(i int) []byte { return p.str(i) }

// Value returns the value of entry i.
func (p Page) Value(i int) []byte { return p.str(p.Len() + i) }

// Trailer returns what follows the entries. Only an interior page has any.
func (p Page) Trailer() []byte {
	return p[binary.LittleEndian.Uint32(p[headerBytes+offsetBytes*2*p.Len():]):]
}

// Entry returns entry i.
func (p Page) Entry(i int) kv.Write { return kv.Write{Key: p.Key(i), Value: p.Value(i)} }

// Entries returns all the entries, which alias the page.
func (p Page) Entries() []kv.Write { return p.AppendEntries(make([]kv.Write, 0, p.Len()), 0, p.Len()) }

// AppendEntries appends the entries from one up to but not including another.
func (p Page) AppendEntries(dst []kv.Write, from, to int) []kv.Write {
	start, values := len(dst), p.Len()
	dst = slices.Grow(dst, to-from)[:start+to-from]
	for i := range to - from {
		w := &dst[start+i] // which is quicker than to append one
		w.Key, w.Value = p.str(from+i), p.str(values+from+i)
	}
	return dst
}

// Search returns the number of keys below key, and whether the next one equals it.
func (p Page) Search(key []byte) (i int, found bool) { return p.SearchBetween(0, p.Len(), key) }

// SearchBetween is Search among the entries from i up to but not including end.
func (p Page) SearchBetween(i, end int, key []byte) (_ int, found bool) {
	for i < end {
		mid := int(uint(i+end) >> 1)
		switch order := bytes.Compare(p.str(mid), key); {
		case order < 0:
			i = mid + 1
		case order > 0:
			end = mid
		default:
			return mid, true
		}
	}
	return i, false
}

// Range returns the entries whose keys are in span: from, up to but not including to.
func (p Page) Range(span kv.Span) (from, to int) {
	from, _ = p.Search(span.Start)
	return from, p.EndOf(from, span.End)
}

// EndOf returns the first entry from some entry on that is not below the end of a span. Most spans
// are short, so it is an exponential search, which reads the keys that the last search has just read.
func (p Page) EndOf(from int, end []byte) int {
	count := p.Len()
	if len(end) == 0 {
		return count
	}
	stride := 1
	for ; from+stride <= count && bytes.Compare(p.str(from+stride-1), end) < 0; stride *= 8 {
		from += stride
	}
	to, _ := p.SearchBetween(from, min(from+stride-1, count), end)
	return to
}

func (p Page) str(i int) []byte {
	pair := binary.LittleEndian.Uint64(p[headerBytes+offsetBytes*i:])
	start, end := uint32(pair), uint32(pair>>32)
	return p[start:end:end]
}
