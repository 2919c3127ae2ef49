package cache

// Heat is how much use the cache has seen of a page.
type Heat byte

const (
	// Cold pages are not cached, or were only read by a scan, or only loaded by a standby.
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
	if e := c.memory.find(key); e != nil {
		return c.heatOf(e)
	}
	return c.diskHeat(key)
}

func (c *Cache) heatOf(e *entry) Heat {
	uses := e.uses.Load()
	if uses >= usesToProve || e.class.isForLookups() && (!e.wasSpare || uses > 0 || c.roles.owned(e.key.DB)) {
		return Hot
	}
	return c.diskHeat(e.key)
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
	case s.queue == scanQueue, s.queue.isSpare() && !c.roles.owned(key.DB):
		return Cold
	}
	return Warm
}
