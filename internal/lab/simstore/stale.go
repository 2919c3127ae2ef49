package simstore

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/varvedb/varve/internal/objstore"
)

// staleness is the past that the store goes on showing for a while.
type staleness struct {
	listed  memories[*objstore.Entry] // what listings show for a name; nil hides it
	read    memories[*Object]         // the whole object that reads return
	missing memories[struct{}]        // cached 404s
}

// memories maps names to values that expire.
type memories[V any] struct {
	mu      sync.Mutex
	byName  btree.Map[string, memory[V]]
	sweepAt int // the size at which expired values are next dropped
}

type memory[V any] struct {
	value V
	until time.Time
}

// remember keeps value for the given time, unless an older one is still shown.
func (m *memories[V]) remember(name string, value V, lasting time.Duration) {
	if lasting <= 0 {
		return
	}
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if older, ok := m.byName.Get(name); ok && older.until.After(now) {
		return
	}
	if m.byName.Len() >= m.sweepAt {
		m.sweepLocked(now)
	}
	m.byName.Set(name, memory[V]{value, now.Add(lasting)})
}

func (m *memories[V]) sweepLocked(now time.Time) {
	names, values := m.byName.KeyValues()
	for i, name := range names {
		if !values[i].until.After(now) {
			m.byName.Delete(name)
		}
	}
	m.sweepAt = 2*m.byName.Len() + 1
}

func (m *memories[V]) recall(name string) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, ok := m.byName.Get(name); ok && old.until.After(time.Now()) {
		return old.value, true
	}
	return value, false
}

// recallRange returns the values whose names have the prefix and lie in
// (after, through]. An empty through is no bound.
func (m *memories[V]) recallRange(prefix, after, through string) map[string]V {
	now := time.Now()
	values := map[string]V{}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byName.Ascend(max(prefix, after+"\x00"), func(name string, old memory[V]) bool {
		if !strings.HasPrefix(name, prefix) || (through != "" && name > through) {
			return false
		}
		if old.until.After(now) {
			values[name] = old.value
		}
		return true
	})
	return values
}

// list returns a listing as the request sees it. However much is hidden, it is
// shorter than limit only at the end.
func (r *request) list(prefix, after string, limit int) ([]objstore.Entry, error) {
	var entries []objstore.Entry
	for len(entries) < limit {
		want := min(limit, objstore.MaxBatch)
		page, err := r.store.backing.List(context.Background(), prefix, after, want)
		if err != nil {
			return nil, err
		}
		through := ""
		if len(page) == want {
			through = page[want-1].Name
		}
		if r.faults.StaleListings.Max > 0 {
			page = r.age(page, r.store.stale.listed.recallRange(prefix, after, through))
		}
		entries = append(entries, page...)
		if after = through; after == "" {
			break
		}
	}
	return entries[:min(limit, len(entries))], nil
}

// age replaces a page's entries with what is remembered of them.
func (r *request) age(page []objstore.Entry, past map[string]*objstore.Entry) []objstore.Entry {
	if len(past) == 0 {
		return page
	}
	r.store.meter.countFault("stale-listings")
	page = slices.DeleteFunc(page, func(e objstore.Entry) bool {
		_, changed := past[e.Name]
		return changed
	})
	for _, entry := range past {
		if entry != nil {
			page = append(page, *entry)
		}
	}
	slices.SortFunc(page, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	return page
}
