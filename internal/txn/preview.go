package txn

import (
	"bytes"
	"context"
	"sort"
	"sync"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Nothing in this file takes a lock or adds to a read set. It serves read-ahead and
// estimates, on which no answer may depend.

// previewScans bounds the scans that one Preview runs at once.
const previewScans = 256

// Preview loads the first keys of many spans in parallel, up to perSpan of each, and shows
// them to visit, one at a time and in no order, until that returns false. It leaves out the
// transaction's own writes.
func (t *Txn) Preview(ctx context.Context, spans []kv.Span, dir kv.Direction, perSpan int, visit func(span int, key []byte, value kv.Value) bool) error {
	starts := make([][]byte, len(spans))
	for i, span := range spans {
		starts[i] = span.Start
		if dir == kv.Descending && !span.IsPoint() {
			starts[i] = span.End
		}
	}
	// That joins neighbouring pages into few requests, and leaves the scans little to wait for.
	if err := t.Prefetch(ctx, starts); err != nil {
		return err
	}
	var mu sync.Mutex
	wanted := true
	show := func(span int, key []byte, value kv.Value) bool {
		mu.Lock()
		defer mu.Unlock()
		wanted = wanted && visit(span, key, value)
		return wanted
	}
	return t.onSnapshot(ctx, func(ctx context.Context) error {
		scans := contain.NewGroup()
		scans.SetLimit(previewScans)
		for i, span := range spans {
			scans.Go(func() error {
				return previewSpan(ctx, t.snap, span, dir, perSpan, func(key []byte, value kv.Value) bool { return show(i, key, value) })
			})
		}
		return scans.Wait()
	})
}

func previewSpan(ctx context.Context, snap *db.Snapshot, span kv.Span, dir kv.Direction, keys int, visit func([]byte, kv.Value) bool) error {
	if span.IsPoint() {
		value, err := snap.Get(ctx, span.Start)
		if value.Exists() {
			visit(span.Start, value)
		}
		return err
	}
	it := snap.Scan(ctx, span, dir)
	defer it.Close()
	for keys > 0 && it.Next() && visit(it.Key(), it.Value()) {
		keys--
	}
	return it.Err()
}

// CountWrites returns how many keys of span the transaction has put or deleted.
func (t *Txn) CountWrites(span kv.Span) int {
	writes := t.writes.tree
	if writes == nil {
		return len(t.writes.sortLog(make([]write, 0, maxLoggedWrites), span))
	}
	rank := func(key []byte) int {
		return sort.Search(writes.Len(), func(i int) bool {
			w, _ := writes.GetAt(i)
			return bytes.Compare(w.Key, key) >= 0
		})
	}
	if len(span.End) == 0 {
		return writes.Len() - rank(span.Start)
	}
	return rank(span.End) - rank(span.Start)
}

// Snapshot returns the durable state, or the view. The caller must close it.
func (m *Manager) Snapshot() (*db.Snapshot, error) {
	if m.view != nil {
		return m.view.Snapshot()
	} else if m.replica != nil {
		return m.replica.Recent()
	}
	return m.db.Snapshot()
}
