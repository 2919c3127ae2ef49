package btree

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// Scan returns the keys of span in order. It reads nothing before the first
// call of Next. The caller must Close it.
func (t Tree) Scan(ctx context.Context, span kv.Span, dir kv.Direction) kv.Iterator {
	return &iterator{ctx: ctx, cursor: cursor{tree: t, span: span, dir: dir}, done: span.Empty()}
}

type iterator struct {
	ctx    context.Context
	cursor cursor
	ahead  *readAhead // nil until the scan misses the cache beyond its first leaf

	view view
	at   kv.Write
	done bool
	err  error
}

func (it *iterator) Next() bool {
	for !it.done {
		if !it.view.empty() {
			if it.at = it.view.take(it.cursor.dir); it.at.Value.Exists() {
				return true
			}
		} else if it.view, it.err = it.nextView(); it.view.leaf == nil {
			it.Close()
		}
	}
	return false
}

// Following implements kv.Batcher, with the leaf's entries that come before the next buffered write.
func (it *iterator) Following(dst []kv.Write, limit []byte) []kv.Write {
	all := it.view.takeEntries(dst, it.cursor.dir, limit)
	if len(all) > len(dst) {
		it.at = all[len(all)-1]
	}
	return all
}

// nextView returns a view with no leaf after the last, or with an error.
func (it *iterator) nextView() (view, error) {
	if it.ahead != nil {
		return it.ahead.next()
	}
	t := it.cursor.tree
	s, err := it.cursor.next(it.ctx)
	if err != nil || s.leaf.IsZero() {
		return view{}, err
	}
	if v := t.cachedView(s); v.leaf != nil {
		return v, nil
	}
	if it.view.leaf != nil {
		it.ahead = newReadAhead(it.ctx, &it.cursor, s)
		return it.ahead.next()
	}
	// Most scans are index lookups that end in their first leaf.
	views, err := t.readViews(it.ctx, t.pages.NewReader(nil), []stretch{s}, pack.ForQuery)
	if err != nil {
		return view{}, err
	}
	return views[0], views[0].corruption
}

func (it *iterator) Key() []byte     { return it.at.Key }
func (it *iterator) Value() kv.Value { return it.at.Value }
func (it *iterator) Err() error      { return it.err }

func (it *iterator) Close() {
	if it.ahead != nil {
		it.ahead.close()
	}
	it.ahead, it.done = nil, true
}
