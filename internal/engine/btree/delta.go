package btree

import (
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Changing one row should not cost a leaf. So an interior node keeps scattered
// writes in delta pages, as a B-epsilon tree does, until there are enough for
// each child. Its trailer lists those pages, oldest first:
//
//	| length uvarint, root ... |
//
// and each of its entries ends with a mark for every write that is bound for
// that child. A lookup therefore knows from the node alone whether to read a
// delta page or the child, and a scan which delta pages it needs.

func appendDelta(trailer []byte, delta Root) []byte {
	return codec.AppendBytes(trailer, AppendRoot(nil, delta))
}

func readDelta(r *codec.Reader) Root {
	item := codec.NewReader(r.Bytes())
	delta := ReadRoot(item)
	if item.Finish() != nil || delta.IsZero() || !delta.Delta || delta.Level != 0 || delta.Blobs {
		r.Fail(errors.New("not a delta page"))
	}
	return delta
}

// delta returns one of n's delta pages.
func (t Tree) delta(n node, i int) (Root, error) {
	r := codec.NewReader(n.Trailer())
	for range i {
		r.Bytes()
	}
	delta := readDelta(r)
	if r.Err() != nil {
		return Root{}, t.pages.Corrupted(n.at, fmt.Errorf("delta %d: %w", i, r.Err()))
	}
	return delta, nil
}

// deltas returns all of n's delta pages.
func (t Tree) deltas(n node) (deltas []Root, err error) {
	if n.Len() == 0 {
		return nil, nil
	}
	for r := codec.NewReader(n.Trailer()); r.Len() > 0; {
		deltas = append(deltas, readDelta(r))
		if r.Err() != nil {
			return nil, t.pages.Corrupted(n.at, fmt.Errorf("delta %d: %w", len(deltas)-1, r.Err()))
		}
	}
	return deltas, nil
}

// appendMarked appends, newest first, those of n's delta pages that may have
// writes in span for the given entry, whose marks are m.
func (t Tree) appendMarked(deltas []Root, n node, entry int, m marks, span kv.Span) ([]Root, error) {
	if len(m) == 0 {
		return deltas, nil
	}
	first, last := n.ruler(entry).bands(span)
	for i := m.newestIn(first, last); i >= 0; i = m.newestIn(first, last) {
		delta, err := t.delta(n, i)
		if err != nil {
			return nil, err
		}
		deltas, m = append(deltas, delta), m.before(i)
	}
	return deltas, nil
}

// getBuffered returns the newest write of key in n's delta pages; m is the
// marks of key's entry. A deletion is found, and has a nil value.
func (t Tree) getBuffered(ctx context.Context, n node, entry int, m marks, key []byte) (_ kv.Value, found bool, _ error) {
	if len(m) == 0 {
		return nil, false, nil
	}
	for tag := n.ruler(entry).tag(key); ; {
		var i int
		if i, m = m.newest(tag); i < 0 {
			return nil, false, nil
		}
		root, err := t.delta(n, i)
		if err != nil {
			return nil, false, err
		}
		if value, found, err := t.lookUp(ctx, root, key); found || err != nil {
			return value, found, err
		}
	}
}
