package quarantine

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
)

// layer is one subtree in quarantine. Its row has its number as a big-endian u64 for a key, and the value
//
//	| root | span count uvarint | start, end ... |
type layer struct {
	number uint64 // a newer layer has a higher one
	root   btree.Root
	spans  []kv.Span
}

// row returns the write that stores l, or that deletes it if it has no span left.
func (l *layer) row() kv.Write {
	w := kv.Write{Key: binary.BigEndian.AppendUint64(nil, l.number)}
	if len(l.spans) == 0 {
		return w
	}
	data := binary.AppendUvarint(btree.AppendRoot(nil, l.root), uint64(len(l.spans)))
	for _, span := range l.spans {
		data = codec.AppendBytes(codec.AppendBytes(data, span.Start), span.End)
	}
	w.Value = kv.NewValue(data)
	return w
}

func decodeLayer(key []byte, value kv.Value) (*layer, error) {
	if len(key) != 8 {
		return nil, errors.New("its key is not a number")
	}
	r := codec.NewReader(value.Data())
	l := &layer{number: binary.BigEndian.Uint64(key), root: btree.ReadRoot(r)}
	for range r.Count() {
		l.spans = append(l.spans, kv.Span{Start: r.Bytes(), End: r.Bytes()})
	}
	return l, r.Finish()
}

// stack is all the layers, indexed by key. A missing pack can make thousands, but they seldom
// overlap. So their spans are sorted into a few tiers, within each of which none do.
type stack struct {
	layers []*layer // oldest first
	tiers  []tier   // where two pieces overlap, the newer is in a later tier
}

// tier is pieces that are in order, and apart from each other.
type tier []piece

// piece is one span of a layer.
type piece struct {
	span  kv.Span
	layer *layer
}

// stack reads the layers' rows on first use.
func (t Tree) stack(ctx context.Context) (*stack, error) {
	if t.loaded == nil {
		return new(stack), nil
	}
	if s := t.loaded.Load(); s != nil {
		return s, nil
	}
	s := new(stack)
	it := t.open(t.quarantine.Layers).Scan(ctx, kv.Span{}, kv.Ascending)
	defer it.Close()
	for it.Next() {
		l, err := decodeLayer(it.Key(), it.Value())
		if err != nil {
			return nil, t.pages.Corrupted(t.quarantine.Layers.Page, fmt.Errorf("quarantine row %x: %w", it.Key(), err))
		}
		s.push(l)
	}
	if err := it.Err(); err != nil {
		return nil, btree.Locate(err, kv.Span{}) // without the list, no key can be said to be absent
	}
	t.loaded.Store(s)
	return s, nil
}

// push adds a layer that is newer than the rest.
func (s *stack) push(l *layer) {
	s.layers = append(s.layers, l)
	for _, span := range l.spans {
		at := len(s.tiers)
		for at > 0 && len(s.tiers[at-1].overlapping(span)) == 0 {
			at--
		}
		if at == len(s.tiers) {
			s.tiers = append(s.tiers, nil)
		}
		i, _ := slices.BinarySearchFunc(s.tiers[at], span.Start, func(p piece, start []byte) int { return bytes.Compare(p.span.Start, start) })
		s.tiers[at] = slices.Insert(s.tiers[at], i, piece{span, l})
	}
}

// overlapping returns the pieces that reach into span. Of two that overlap each other, the newer is first.
func (s *stack) overlapping(span kv.Span) (pieces []piece) {
	for _, t := range slices.Backward(s.tiers) {
		pieces = append(pieces, t.overlapping(span)...)
	}
	return pieces
}

func (s *stack) covers(key []byte) bool {
	return slices.ContainsFunc(s.tiers, func(t tier) bool {
		t = t.endingAfter(key)
		return len(t) > 0 && t[0].span.Contains(key)
	})
}

func (t tier) endingAfter(key []byte) tier {
	return t[sort.Search(len(t), func(i int) bool { return t[i].span.EndsAfter(key) }):]
}

func (t tier) overlapping(span kv.Span) tier {
	if span.Empty() {
		return nil
	}
	t = t.endingAfter(span.Start)
	return t[:sort.Search(len(t), func(i int) bool { return !span.EndsAfter(t[i].span.Start) })]
}

// uncovered returns the parts of span that are in no piece of a layer whose number is at least from.
func (s *stack) uncovered(span kv.Span, from uint64) []kv.Span {
	var holes []kv.Span
	for _, p := range s.overlapping(span) {
		if p.layer.number >= from {
			holes = append(holes, p.span)
		}
	}
	return span.Subtract(holes)
}
