package job

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base/codec"
)

// block is some entries in key order, each as
//
//	| key length uvarint | key | value length uvarint | value | origin uvarint |
//
// It has no pointers, so the garbage collector never looks inside the gigabytes that a job sorts.
type block []byte

func (b block) append(e Entry) block {
	return binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(b, e.Key), e.Value), e.Origin)
}

// cut returns the first entry, which aliases b, and the rest.
func (b block) cut() (e Entry, rest block, _ error) {
	r := codec.NewReader(b)
	e.Key, e.Value, e.Origin = r.Bytes(), r.Bytes(), r.Uvarint()
	if err := r.Err(); err != nil {
		return e, nil, fmt.Errorf("a block of a sorted run: %w", err)
	}
	return e, b[len(b)-r.Len():], nil
}

// blockBuilder gathers entries in any order.
type blockBuilder struct {
	unsorted block
	places   []place
}

// place is where an entry is. Most comparisons need only the start of its key, and so miss no cache.
type place struct {
	high, low  uint64
	start, end uint32
}

func (b *blockBuilder) add(e Entry) {
	var head [16]byte
	copy(head[:], e.Key)
	start := len(b.unsorted)
	if size := len(e.Key) + len(e.Value) + 3*binary.MaxVarintLen64; start+size > cap(b.unsorted) { // append would add only a quarter
		b.unsorted = slices.Grow(b.unsorted, start+size)
	}
	b.unsorted = b.unsorted.append(e)
	b.places = append(b.places, place{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), uint32(start), uint32(len(b.unsorted))})
}

func (b *blockBuilder) key(p place) []byte {
	length, n := binary.Uvarint(b.unsorted[p.start:])
	return b.unsorted[int(p.start)+n:][:length]
}

// sorted returns the entries in key order.
func (b *blockBuilder) sorted() block {
	slices.SortFunc(b.places, func(p, q place) int {
		switch {
		case p.high != q.high:
			return cmp.Compare(p.high, q.high)
		case p.low != q.low:
			return cmp.Compare(p.low, q.low)
		}
		return bytes.Compare(b.key(p), b.key(q))
	})
	sorted := make(block, 0, len(b.unsorted))
	for _, p := range b.places {
		sorted = append(sorted, b.unsorted[p.start:p.end]...)
	}
	return sorted
}

// merger merges blocks that are pushed in order of their first keys. An entry is passed on as soon as
// no later block can come before it, so it holds at most one block of each run, and runs
// that do not overlap cost nothing to merge. This is Knuth's forecasting.
type merger struct {
	emit func(Entry) error
	heap []*cursor
	last Entry
	seen int
}

// cursor is the next entry of a block.
type cursor struct {
	Entry
	rest block
}

func (m *merger) push(ctx context.Context, b block) error {
	first, rest, err := b.cut()
	if err != nil {
		return err
	}
	if err := m.emitBefore(ctx, first.Key); err != nil {
		return err
	}
	m.heap = append(m.heap, &cursor{first, rest})
	for i := len(m.heap) - 1; i > 0 && m.less(i, (i-1)/2); i = (i - 1) / 2 {
		m.heap[i], m.heap[(i-1)/2] = m.heap[(i-1)/2], m.heap[i]
	}
	return nil
}

// finish passes on all that is left.
func (m *merger) finish(ctx context.Context) error { return m.emitBefore(ctx, nil) }

func (m *merger) emitBefore(ctx context.Context, limit []byte) (err error) {
	for len(m.heap) > 0 && (limit == nil || bytes.Compare(m.heap[0].Key, limit) < 0) {
		top := m.heap[0]
		if err := m.pass(top.Entry); err != nil {
			return err
		}
		if len(top.rest) == 0 {
			last := len(m.heap) - 1
			m.heap[0], m.heap[last] = m.heap[last], nil
			m.heap = m.heap[:last]
		} else if top.Entry, top.rest, err = top.rest.cut(); err != nil {
			return err
		}
		m.siftDown()
	}
	return context.Cause(ctx)
}

func (m *merger) pass(e Entry) error {
	switch order := bytes.Compare(m.last.Key, e.Key); {
	case order == 0:
		return &Duplicate{m.last, e}
	case order > 0:
		panic(fmt.Sprintf("job: key %q is merged after %q", e.Key, m.last.Key))
	}
	m.last, m.seen = e, m.seen+1
	yield(m.seen)
	return m.emit(e)
}

func (m *merger) less(i, j int) bool { return bytes.Compare(m.heap[i].Key, m.heap[j].Key) < 0 }

func (m *merger) siftDown() {
	for i := 0; 2*i+1 < len(m.heap); {
		child := 2*i + 1
		if child+1 < len(m.heap) && m.less(child+1, child) {
			child++
		}
		if !m.less(child, i) {
			return
		}
		m.heap[i], m.heap[child], i = m.heap[child], m.heap[i], child
	}
}

// mergeInMemory visits the entries of some blocks in key order.
func mergeInMemory(ctx context.Context, blocks []block, visit func(Entry) error) error {
	firstKey := func(b block) []byte { return codec.NewReader(b).Bytes() }
	blocks = slices.DeleteFunc(blocks, func(b block) bool { return len(b) == 0 })
	slices.SortFunc(blocks, func(a, b block) int { return bytes.Compare(firstKey(a), firstKey(b)) })
	m := merger{emit: visit}
	for _, b := range blocks {
		if err := m.push(ctx, b); err != nil {
			return err
		}
	}
	return m.finish(ctx)
}
