package simstore

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/objstore"
)

// Stats is what a Store has been asked, what it holds and what it did wrong.
type Stats struct {
	Usage
	// ByKind splits Usage by the directory in a name that says what the object
	// is: log, archive, manifest, pack or blob. The rest is "other".
	ByKind map[string]Usage `json:"by_kind"`
	// Injected counts the faults that struck, by their name in JSON.
	Injected map[string]int64 `json:"injected"`
	// WrittenTwice holds the first of Rewrites writes that reused a name.
	WrittenTwice []Rewrite `json:"written_twice"`
	Rewrites     int64     `json:"rewrites"`
}

// Usage counts every request that was sent, whatever became of it.
type Usage struct {
	Puts    int64 `json:"puts"`
	Gets    int64 `json:"gets"`
	Lists   int64 `json:"lists"`
	Deletes int64 `json:"deletes"` // requests, each of up to MaxBatch names

	BytesIn     int64 `json:"bytes_in"`
	BytesOut    int64 `json:"bytes_out"`
	BytesStored int64 `json:"bytes_stored"`
	Objects     int64 `json:"objects"`

	// Dollars is what the requests have cost, and StorageDollars what a month
	// of BytesStored would, at S3's list prices.
	Dollars        float64 `json:"dollars"`
	StorageDollars float64 `json:"storage_dollars_per_month"`
}

// Rewrite is a write to a name that had been used before.
type Rewrite struct {
	Name string `json:"name"`
	// AfterDelete is set if the earlier object was deleted, not overwritten.
	AfterDelete bool `json:"after_delete"`
}

const (
	maxWrittenTwice    = 1000
	dollarsPerGiBMonth = 0.023 // S3 Standard in us-east-1
)

// A "slot" is one of a shared log, and a "log" object one of a database's own.
var objectKinds = [...]string{"other", "log", "slot", "archive", "manifest", "pack", "blob"}

// kindOf returns an index into objectKinds. The last match counts, because the
// start of a name is the user's choice.
func kindOf(name string) (kind int) {
	directory, _ := path.Split(name)
	for element := range strings.SplitSeq(directory, "/") {
		if i := slices.Index(objectKinds[:], element); i > 0 {
			kind = i
		}
	}
	return kind
}

type meter struct {
	mu           sync.Mutex
	total        Usage
	byKind       [len(objectKinds)]Usage
	injected     map[string]int64
	deleted      map[uint64]struct{} // hashes of names; grows for as long as the store runs
	writtenTwice []Rewrite
	rewrites     int64
}

// takeInventory counts what the bucket already holds.
func (m *meter) takeInventory(b objstore.Bucket) {
	m.injected, m.deleted = map[string]int64{}, map[uint64]struct{}{}
	for after := ""; ; {
		entries, err := b.List(context.Background(), "", after, objstore.MaxBatch)
		if err != nil || len(entries) == 0 {
			return // a bucket that cannot be listed will fail its first request too
		}
		for _, e := range entries {
			m.countStored(e.Name, 1, e.Bytes)
			after = e.Name
		}
	}
}

func (m *meter) count(name string, add func(*Usage)) {
	kind := kindOf(name)
	m.mu.Lock()
	defer m.mu.Unlock()
	add(&m.total)
	add(&m.byKind[kind])
}

func (m *meter) countRequest(op operation, name string, bytes int) {
	m.count(name, func(u *Usage) {
		u.BytesIn += int64(bytes)
		switch op {
		case opPut:
			u.Puts++
		case opGet:
			u.Gets++
		case opList:
			u.Lists++
		case opDelete:
			u.Deletes++
		}
	})
}

func (m *meter) countDownload(name string, bytes int) {
	if bytes > 0 {
		m.count(name, func(u *Usage) { u.BytesOut += int64(bytes) })
	}
}

func (m *meter) countStored(name string, objects, bytes int64) {
	m.count(name, func(u *Usage) {
		u.Objects += objects
		u.BytesStored += bytes
	})
}

// countWrite records a write that replaced old, or nothing if old is nil.
func (m *meter) countWrite(name string, old *objstore.Entry, bytes int) {
	if old == nil {
		m.countStored(name, 1, int64(bytes))
	} else {
		m.countStored(name, 0, int64(bytes)-old.Bytes)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, wasDeleted := m.deleted[xxh3.HashString(name)]; old != nil || wasDeleted {
		m.rewrites++
		if m.rewrites <= maxWrittenTwice {
			m.writtenTwice = append(m.writtenTwice, Rewrite{name, old == nil})
		}
	}
}

func (m *meter) countDelete(old objstore.Entry) {
	m.countStored(old.Name, -1, -old.Bytes)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.deleted[xxh3.HashString(old.Name)] = struct{}{}
}

func (m *meter) countFault(fault string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.injected[fault]++
}

func (m *meter) snapshot() Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats := Stats{
		Usage:        m.total.priced(),
		ByKind:       map[string]Usage{},
		Injected:     maps.Clone(m.injected),
		WrittenTwice: append([]Rewrite{}, m.writtenTwice...),
		Rewrites:     m.rewrites,
	}
	for kind, usage := range m.byKind {
		if usage != (Usage{}) {
			stats.ByKind[objectKinds[kind]] = usage.priced()
		}
	}
	return stats
}

func (u Usage) priced() Usage {
	u.Dollars = objstore.Stats{Creates: u.Puts, Gets: u.Gets, Lists: u.Lists, Deletes: u.Deletes}.Dollars()
	u.StorageDollars = float64(u.BytesStored) / (1 << 30) * dollarsPerGiBMonth
	return u
}
