package storage

import (
	"sync"
	"weak"
)

// maxRetainedBytes is how much of its descriptions, as stored, a database keeps decoded while nothing uses them.
// It is enough for some thousands of tables.
const maxRetainedBytes = 4 << 20

// entryCache has, by key, the entry most recently decoded. It keeps only the first
// maxRetainedBytes of them alive. The others are shared for as long as something else does.
type entryCache struct {
	all sync.Map // string to weak.Pointer[entry]

	mu       sync.Mutex
	retained map[string]*entry
	bytes    int // of retained
}

// get returns nil if it has no such entry.
func (c *entryCache) get(key []byte) *entry {
	if p, ok := c.all.Load(string(key)); ok {
		return p.(weak.Pointer[entry]).Value()
	}
	return nil
}

// put replaces the entry under a key, or with nil removes it.
func (c *entryCache) put(key string, e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.retained[key]; old != nil {
		c.bytes -= len(old.stored)
		delete(c.retained, key)
	}
	if e == nil {
		c.all.Delete(key)
		return
	}
	c.all.Store(key, weak.Make(e))
	if c.bytes+len(e.stored) <= maxRetainedBytes {
		if c.retained == nil {
			c.retained = map[string]*entry{}
		}
		c.retained[key] = e
		c.bytes += len(e.stored)
	}
}
