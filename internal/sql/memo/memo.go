// Package memo is a concurrent cache of a bounded size, for what can be made again: parsed
// statements and their plans.
//
// It evicts by second chance. A hit only sets a flag, so readers never wait for each other,
// and a flood of statements that each run once pushes out its own kind first.
package memo

import (
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
)

const shardCount = 32

// Cache maps keys to values, which must be immutable.
type Cache[K comparable, V any] struct {
	seed       maphash.Seed
	shardBytes int64
	shards     [shardCount]shard[K, V]
}

type shard[K comparable, V any] struct {
	mu      sync.RWMutex
	entries map[K]*entry[V]
	bytes   int64
	_       [24]byte // so that no two locks share a cache line
}

type entry[V any] struct {
	value V
	bytes int64
	used  atomic.Bool // since eviction last passed it
}

// New returns an empty cache that holds about so many bytes.
func New[K comparable, V any](bytes int64) *Cache[K, V] {
	c := &Cache[K, V]{seed: maphash.MakeSeed(), shardBytes: bytes / shardCount}
	for i := range c.shards {
		c.shards[i].entries = map[K]*entry[V]{}
	}
	return c
}

func (c *Cache[K, V]) shardOf(key K) *shard[K, V] {
	return &c.shards[maphash.Comparable(c.seed, key)%shardCount]
}

// Get returns the value under a key.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	s := c.shardOf(key)
	s.mu.RLock()
	e := s.entries[key]
	s.mu.RUnlock()
	if e == nil {
		return value, false
	}
	if !e.used.Load() { // a store would take the cache line from every other reader
		e.used.Store(true)
	}
	return e.value, true
}

// Put keeps a value of the given size, unless that would take over half of its shard.
func (c *Cache[K, V]) Put(key K, value V, bytes int64) {
	s := c.shardOf(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.entries[key]; old != nil {
		s.bytes -= old.bytes
		delete(s.entries, key)
	}
	if bytes > c.shardBytes/2 {
		return
	}
	// Two passes are enough, unless readers keep setting flags, which the third ignores.
	for pass := 0; s.bytes+bytes > c.shardBytes; pass++ {
		for victim, e := range s.entries {
			if s.bytes+bytes <= c.shardBytes {
				break
			}
			if !e.used.Swap(false) || pass == 2 {
				s.bytes -= e.bytes
				delete(s.entries, victim)
			}
		}
	}
	s.entries[key] = &entry[V]{value: value, bytes: bytes}
	s.bytes += bytes
}

// DeleteFunc removes the values for which drop returns true.
func (c *Cache[K, V]) DeleteFunc(drop func(V) bool) {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		maps.DeleteFunc(s.entries, func(_ K, e *entry[V]) bool {
			dropped := drop(e.value)
			if dropped {
				s.bytes -= e.bytes
			}
			return dropped
		})
		s.mu.Unlock()
	}
}
