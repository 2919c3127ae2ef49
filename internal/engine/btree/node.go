package btree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Root describes a tree, a subtree or a delta page. The zero Root is an empty
// tree. A tree's Keys and Bytes are those of its leaves: until a buffered write
// gets there, nobody knows whether it adds a key.
type Root struct {
	Page  pack.Pointer `json:"page,omitzero"`
	Level int          `json:"level,omitzero"`
	Keys  int64        `json:"keys,omitzero"`
	Bytes int64        `json:"bytes,omitzero"` // of the keys and values
	Blobs bool         `json:"blobs,omitzero"` // whether any leaf refers to a blob
	Delta bool         `json:"delta,omitzero"`
}

// IsZero reports whether the tree is empty.
func (r Root) IsZero() bool { return r.Page.IsZero() }

func (r Root) kind() page.Kind {
	switch {
	case r.Delta:
		return page.Delta
	case r.Level > 0:
		return page.Interior
	}
	return page.Leaf
}

const (
	flagBlobs = 1 << iota
	flagDelta
)

// rootBytes is enough for most Roots.
const rootBytes = 32

// AppendRoot appends
//
//	| pointer | level u8 | keys uvarint | bytes uvarint | flags u8 |
func AppendRoot(dst []byte, r Root) []byte {
	dst = append(pack.AppendPointer(dst, r.Page), byte(r.Level))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Keys)), uint64(r.Bytes))
	var flags byte
	if r.Blobs {
		flags |= flagBlobs
	}
	if r.Delta {
		flags |= flagDelta
	}
	return append(dst, flags)
}

// ReadRoot reads what AppendRoot wrote.
func ReadRoot(r *codec.Reader) Root {
	root := Root{
		Page:  pack.ReadPointer(r),
		Level: int(r.Byte()),
		Keys:  int64(r.UvarintUpTo(math.MaxInt64)),
		Bytes: int64(r.UvarintUpTo(math.MaxInt64)),
	}
	flags := r.UvarintUpTo(flagBlobs | flagDelta)
	root.Blobs, root.Delta = flags&flagBlobs != 0, flags&flagDelta != 0
	return root
}

// summarize returns the Root of a well-formed page, less its pointer.
func summarize(p page.Page) Root {
	sum := Root{Level: p.Level(), Delta: p.Kind() == page.Delta}
	for i := range p.Len() {
		e := p.Entry(i)
		part := Root{Keys: 1, Bytes: int64(len(e.Key) + len(e.Value)), Blobs: p.Kind() == page.Leaf && e.Value.HasBlobs()}
		if p.Kind() == page.Interior {
			part = ReadRoot(codec.NewReader(e.Value))
		}
		sum.Keys += part.Keys
		sum.Bytes += part.Bytes
		sum.Blobs = sum.Blobs || part.Blobs
	}
	return sum
}

// node is a page with its address, for errors.
type node struct {
	page.Page
	at         pack.Pointer
	corruption error // why there is no page; only readEach sets it
}

// route returns the entry of an interior node whose subtree would hold key.
func (n node) route(key []byte) int {
	i, found := n.Search(key)
	if found || i == 0 {
		return i
	}
	return i - 1
}

// overlapping returns the entries of an interior node whose subtrees may hold
// keys of span: from, up to but not including to.
func (n node) overlapping(span kv.Span) (from, to int) {
	from = n.route(span.Start)
	return from, n.EndOf(from+1, span.End)
}

// bounds returns the part of an interior node's span that belongs to entry i.
func (n node) bounds(span kv.Span, i int) kv.Span {
	if i > 0 {
		span.Start = n.Key(i)
	}
	if i+1 < n.Len() {
		span.End = n.Key(i + 1)
	}
	return span
}

// child decodes entry i of an interior node:
//
//	| root | marks |
func (t Tree) child(n node, i int) (Root, marks, error) {
	r := codec.NewReader(n.Value(i))
	child := ReadRoot(r)
	m := marks(r.Take(r.Len() / markBytes * markBytes))
	if child.IsZero() || child.Delta || child.Level != n.Level()-1 {
		r.Fail(errors.New("not a subtree of the level below"))
	}
	if err := r.Finish(); err != nil {
		return Root{}, nil, t.pages.Corrupted(n.at, fmt.Errorf("entry %d: %w", i, err))
	}
	return child, m, nil
}

// children returns all the subtrees of an interior node.
func (t Tree) children(n node) (children []Root, err error) {
	children = make([]Root, n.Len())
	for i := range children {
		if children[i], _, err = t.child(n, i); err != nil {
			return nil, err
		}
	}
	return children, nil
}
