package cache

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
)

// A derived entry is something that a caller has worked out from a page, such as one of its rows.
// The store has no copy, so a miss is only a miss. Unlike a page it can be replaced, and an older
// version may come back, as after a restart. So each must say which page it is true of.

// GetDerived returns an entry from memory or from disk, or nil. With class Scan it does not count as a use.
func (c *Cache) GetDerived(key Key, class Class) []byte {
	if class == Scan {
		if e := c.memory.find(key); e != nil {
			return e.decoded
		}
	} else if data, ok := c.Lookup(key); ok {
		return data
	}
	if c.disk == nil {
		return nil
	}
	if c.refresh != nil {
		class = Scan
	}
	data, ok := c.disk.get(key, class, asStored)
	if ok && class != Scan {
		c.memory.put(key, class, data)
		c.noteUse(key.DB).disk.Add(1)
	}
	return data
}

// PutDerived adds a Dense entry, in place of any earlier version, whose uses it inherits.
// It goes to memory if it is Hot, or if that version was there.
func (c *Cache) PutDerived(key Key, heat Heat, data []byte) {
	inMemory := c.memory.replace(key, data)
	if c.refresh != nil {
		c.putSpare(key, Dense, data, data, true)
		return
	}
	c.noteUse(key.DB)
	if !inMemory && heat == Hot {
		c.memory.put(key, Dense, data)
	}
	if c.disk != nil {
		c.disk.put(key, Dense, data, true)
	}
}

// EachDerived visits the Dense entries of a database whose keys are wanted: those in memory,
// and then the others, until visit returns false. It reads every file that has any, and keeps
// nothing. It does not count as a use, and may miss entries that move meanwhile.
func (c *Cache) EachDerived(ctx context.Context, db base.DatabaseID, wanted func(Key) bool, visit func(Heat, []byte) bool) {
	ours := func(key Key) bool { return key.DB == db && wanted(key) }
	for i := range c.memory.shards {
		for e := range c.memory.shards[i].all {
			if ours(e.key) && !visit(c.heatOf(e), e.decoded) {
				return
			}
		}
	}
	if c.disk == nil {
		return
	}
	for _, s := range c.disk.denseSegments(db) {
		for _, r := range c.disk.readLive(s, func(key Key) bool { return ours(key) && c.memory.find(key) == nil }) {
			if stored, err := openRecord(r.key, r.encoded); err == nil && !visit(c.diskHeat(r.key), stored) {
				return
			}
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// all visits a shard's entries without the lock.
func (s *memoryShard) all(yield func(*entry) bool) {
	for i := range s.buckets {
		for e := s.buckets[i].Load(); e != nil; e = e.next.Load() {
			if !yield(e) {
				return
			}
		}
	}
}

// replace gives an entry new bytes, and reports whether there was one.
func (m *memory) replace(key Key, decoded []byte) bool {
	old := m.find(key)
	if old == nil {
		return false
	}
	m.put(key, old.class|m.remove(key), decoded)
	if e := m.find(key); e != nil {
		e.uses.Store(old.uses.Load())
	}
	return true
}

// denseSegments returns those that may have a database's Dense entries, the newest first.
func (d *disk) denseSegments(db base.DatabaseID) (segments []*segment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range slices.Backward(slices.Concat(d.queues.segments[spareDenseQueue], d.queues.segments[denseQueue], d.sealed, d.filling[:])) {
		holds := func(u databaseUsage) bool { return u.db == db }
		if s != nil && s.queue.isDense() && (s.records != nil || slices.ContainsFunc(s.usage, holds)) {
			segments = append(segments, s)
		}
	}
	return segments
}

// readLive returns the wanted live records of a segment, with their bytes. A file that is slow or unreadable has none.
func (d *disk) readLive(s *segment, wanted func(Key) bool) []record {
	d.mu.Lock()
	records, f := slices.Clone(s.records), s.file
	d.mu.Unlock()
	if records == nil {
		records, _ = guarded(d.guard, func() ([]record, error) { return readRecords(d.volume, f, wanted) })
	}
	return slices.DeleteFunc(records, func(r record) bool {
		if !wanted(r.key) {
			return true
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		_, live := d.liveLocked(s, r)
		return !live
	})
}

// readRecords reads a whole file, unless it has no wanted record.
func readRecords(v volume, f file, wanted func(Key) bool) ([]record, error) {
	_, records, err := readContents(v, f)
	if err != nil || !slices.ContainsFunc(records, func(r record) bool { return wanted(r.key) }) {
		return nil, err
	}
	data := make([]byte, records[len(records)-1].end())
	if _, err := v.readAt(f.number, data, 0); err != nil {
		return nil, err
	}
	for i, r := range records {
		records[i].encoded = data[r.offset:r.end()]
	}
	return records, nil
}
