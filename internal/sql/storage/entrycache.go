package storage

import (
	"sync"
	"weak"

	"github.com/varvedb/varve/internal/sql/catalog"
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

// DropCaches frees the schema that d keeps in memory: up to several megabytes, which on a node of many databases can be much.
func (d *Database) DropCaches() {
	d.triggers.Store(nil)
	d.m.CacheSchema(catalog.Schema)
	d.entries.mu.Lock()
	defer d.entries.mu.Unlock()
	d.entries.retained, d.entries.bytes = nil, 0
}
