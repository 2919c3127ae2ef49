package simstore

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/objstore"
)

// index is the sorted names of a bucket, so that a listing costs what it
// returns, however many objects there are.
type index[V any] struct {
	mu      sync.RWMutex
	objects btree.Map[string, indexed[V]]
}

type indexed[V any] struct {
	contents V
	bytes    int64
	modified int64 // Unix nanoseconds
}

func (x *index[V]) get(name string) (indexed[V], bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.objects.Get(name)
}

func (x *index[V]) set(name string, object indexed[V]) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.objects.Set(name, object)
}

func (x *index[V]) setIfAbsent(name string, object indexed[V]) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	_, taken := x.objects.Get(name)
	if !taken {
		x.objects.Set(name, object)
	}
	return !taken
}

func (x *index[V]) delete(name string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.objects.Delete(name)
}

func (x *index[V]) list(prefix, after string, limit int) []objstore.Entry {
	limit = pageSize(limit)
	x.mu.RLock()
	defer x.mu.RUnlock()
	var entries []objstore.Entry
	x.objects.Ascend(max(prefix, after+"\x00"), func(name string, o indexed[V]) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		entries = append(entries, objstore.Entry{Name: name, Bytes: o.bytes, Modified: time.Unix(0, o.modified)})
		return len(entries) < limit
	})
	return entries
}

func pageSize(limit int) int {
	if limit <= 0 || limit > objstore.MaxBatch {
		return objstore.MaxBatch
	}
	return limit
}

func checkBatch(names []string) error {
	if len(names) > objstore.MaxBatch {
		return fmt.Errorf("%w: %d names in one delete", objstore.ErrRejected, len(names))
	}
	return nil
}

func checkRange(r objstore.Range) error {
	if r.Offset < 0 || r.Length < 0 {
		return fmt.Errorf("%w: range %+v", objstore.ErrRejected, r)
	}
	return nil
}

// clamp cuts a range off at the end of an object of the given size.
func clamp(r objstore.Range, size int64) (offset, length int64) {
	offset = min(r.Offset, size)
	if r.Length == 0 {
		return offset, size - offset
	}
	return offset, min(r.Length, size-offset)
}
