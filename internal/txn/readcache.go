package txn

import (
	"bytes"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Short transactions read the same few keys over and over: the schema in each
// statement, and a row to show it, to find it and to change it. The snapshot moves
// only while all that was read stays true, so within an attempt the answer is fixed.

const maxCachedReads, maxCachedReadBytes = 12, 1 << 10

// readCache is the first keys that an attempt has added to its read set, with their values.
type readCache struct {
	count int
	reads [maxCachedReads]cachedRead
}

type cachedRead struct {
	span  kv.Span
	value kv.Value
}

func (r *readCache) find(key []byte) *cachedRead {
	for i := range r.reads[:r.count] {
		if bytes.Equal(r.reads[i].span.Start, key) {
			return &r.reads[i]
		}
	}
	return nil
}

func (t *Txn) cacheRead(span kv.Span, value kv.Value) {
	r := &t.readCache
	if r.count == maxCachedReads || len(value) > maxCachedReadBytes {
		return
	}
	if t.schemaCacheOf(span.Start) == nil { // which has a copy already
		value = bytes.Clone(value) // or an idle transaction would pin a page
	}
	r.reads[r.count] = cachedRead{span, value}
	r.count++
}
