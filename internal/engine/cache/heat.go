package cache

// Heat is how much use the cache has seen of a page.
type Heat byte

const (
	// Cold pages are not cached, or were only read by a scan.
	Cold Heat = iota
	// Warm pages are worth their place on disk.
	Warm
	// Reused pages have been read from there.
	Reused
	// Hot pages are worth their place in memory.
	Hot
)

// Heat returns a page's heat. It does no I/O, and does not count as a use.
func (c *Cache) Heat(key Key) Heat {
	if e := c.memory.find(key); e != nil && (e.class.isForLookups() || e.uses.Load() >= usesToProve) {
		return Hot
	}
	return c.diskHeat(key)
}

func (c *Cache) diskHeat(key Key) Heat {
	if c.disk == nil {
		return Cold
	}
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	switch s, p := c.disk.locateLocked(key.hash()); {
	case s == nil:
		return Cold
	case s.queue == provenQueue || p.uses() > 0:
		return Reused
	case s.queue == scanQueue:
		return Cold
	}
	return Warm
}

// Capacity returns the most bytes that pages of a heat can take up.
func (c *Cache) Capacity(h Heat) int64 {
	if h == Hot {
		return c.memoryBytes
	}
	if c.disk == nil {
		return 0
	}
	return c.disk.limitBytes
}
