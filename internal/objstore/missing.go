package objstore

import (
	"maps"
	"sync"
	"time"
)

// A statement gives up on the store about as soon as a read would give up on a missing object.
// If each read counted from zero, clients would be told for ever that the store is slow and that
// they should retry. So a read that is abandoned leaves its count for the next read of that object.

const (
	missMemory    = 2 * notFoundTimeout
	maxMissCounts = 1024
)

// missCounts is how long abandoned reads have waited for objects that ought to exist.
type missCounts struct {
	mu     sync.Mutex
	byName map[string]missCount
}

type missCount struct {
	waited time.Duration
	at     time.Time
}

func (c missCount) expired() bool { return time.Since(c.at) > missMemory }

// save keeps the longest wait, since reads that overlap have waited out the same 404s.
func (m *missCounts) save(name string, waited time.Duration) {
	waited = max(waited, m.load(name))
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byName == nil {
		m.byName = make(map[string]missCount)
	}
	maps.DeleteFunc(m.byName, func(_ string, c missCount) bool { return c.expired() })
	if len(m.byName) < maxMissCounts {
		m.byName[name] = missCount{waited, time.Now()}
	}
}

func (m *missCounts) load(name string) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if c := m.byName[name]; !c.expired() {
		return c.waited
	}
	return 0
}
