package cache

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
)

// Standby keeps warm a database that another node owns, in the space that this node's owners leave: on the disk
// or, if there is none, in memory. Its entries are spare. They wait in queues of their own, which are emptied
// before any other entry is evicted. One that a statement has read, or whose database has come here, then moves to an ordinary queue.
//
// It is for one goroutine. See journal/cache-budget.md.
type Standby struct {
	cache     *Cache
	databases []base.DatabaseID
	kept      []uint64 // hashes of the keys that it may have in the cache
}

// Follow returns a Standby, which must be closed.
func (c *Cache) Follow(l layout.Lineage) *Standby {
	s := &Standby{cache: c, databases: databasesOf(l)}
	s.claim(0)
	c.trafficOf(l.DB).claimUntil.Store(0) // if it has just moved away
	return s
}

func (s *Standby) claim(bytes int64) {
	r := s.cache.roles
	r.mu.Lock()
	defer r.mu.Unlock()
	r.standbys[s] = bytes
}

// Close leaves the entries to an owner of the database, or else to be evicted first.
func (s *Standby) Close() {
	r := s.cache.roles
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.standbys, s)
}

func (s *Standby) room() int64 {
	left, owners := s.cache.claims(s.databases, s.cache.disk == nil)
	for _, bytes := range owners {
		left = max(left-bytes, 0)
	}
	r := s.cache.roles
	r.mu.Lock()
	defer r.mu.Unlock()
	var others []int64
	for other, bytes := range r.standbys {
		if other != s {
			others = append(others, bytes)
		}
	}
	return fairShare(left, others)
}

var errNoRoom = errors.New("the standby has all the room that owners leave")

// Refresh makes the standby's entries those that load reads, adds or asks after, through a view of the cache. None of that
// counts as a use. load must begin with what matters most, since its context ends when the room is used up. That is no error.
func (s *Standby) Refresh(ctx context.Context, load func(context.Context, *Cache) error) error {
	c := s.cache
	if c.disk == nil {
		c.memory.removeAbandoned(c.roles.abandoned(c.memory.held()))
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r := &refresh{standby: s, stop: stop, wanted: map[uint64]struct{}{}}
	r.measureLocked()
	if r.roomBytes == 0 {
		stop(errNoRoom)
	}
	err := load(ctx, &Cache{c.tiers, r})
	if context.Cause(ctx) == errNoRoom {
		err = nil
	}
	for _, hash := range s.kept {
		if err != nil { // it may not have come to this one
			r.wanted[hash] = struct{}{}
		} else if _, wanted := r.wanted[hash]; !wanted {
			c.dropSpare(hash)
		}
	}
	s.kept = slices.AppendSeq(make([]uint64, 0, len(r.wanted)), maps.Keys(r.wanted))
	s.claim(r.wantedBytes)
	return err
}

// refresh is one call of Refresh.
type refresh struct {
	standby *Standby
	stop    context.CancelCauseFunc

	mu                     sync.Mutex
	wanted                 map[uint64]struct{}
	wantedBytes, roomBytes int64
	measureAt              int64 // the wantedBytes at which to see how the owners have grown
}

func (r *refresh) measureLocked() {
	r.roomBytes = r.standby.room()
	r.measureAt = r.wantedBytes + r.roomBytes/32
}

// want keeps an entry for the standby, and reports whether there was room.
func (r *refresh) want(key Key, bytes int64) bool {
	hash := key.hash()
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, ok := r.wanted[hash]; ok {
		return true
	}
	if r.wantedBytes > r.measureAt {
		r.measureLocked()
	}
	if r.wantedBytes+bytes > r.roomBytes {
		r.stop(errNoRoom)
		return false
	}
	r.wanted[hash], r.wantedBytes = struct{}{}, r.wantedBytes+bytes
	return true
}

// FillsMemory reports whether what is read through c is kept in memory.
func (c *Cache) FillsMemory() bool { return c.refresh == nil || c.disk == nil }

// renew keeps an entry for the standby, if it is cached. It returns the entry if that is in memory.
func (c *Cache) renew(key Key) *entry {
	e := c.memory.find(key)
	if c.disk != nil {
		if bytes := c.disk.revive(key); bytes > 0 {
			c.refresh.want(key, bytes)
		}
	} else if e != nil {
		c.refresh.want(key, e.bytes())
	}
	return e
}

// revive undoes dropSpare, and returns what a record counts for, or zero if there is none.
func (d *disk) revive(key Key) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s, p := d.locateLocked(key.hash()); s != nil {
		if s.queue.isSpare() {
			d.pointLocked(key.hash(), p&^replaced)
		}
		return d.recordCharge(p.bytes())
	}
	return 0
}

func (c *Cache) putSpare(key Key, class Class, stored, decoded []byte, replaces bool) {
	switch {
	case c.disk != nil && c.refresh.want(key, c.disk.recordCharge(recordHeaderBytes+len(stored))):
		c.disk.put(key, class|spare, stored, replaces)
	case c.disk == nil && decoded != nil && c.refresh.want(key, int64(cap(decoded))+entryOverheadBytes):
		c.memory.put(key, class|spare, decoded)
	}
}

// dropSpare frees the space of an entry, unless it has become an ordinary one, or has earned that.
func (c *Cache) dropSpare(hash uint64) {
	if d := c.disk; d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		if s, p := d.locateLocked(hash); s != nil && s.queue.isSpare() && p.uses() == 0 {
			d.pointLocked(hash, p|replaced)
		}
		return
	}
	s := c.memory.shard(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := s.buckets[scale(hash, len(s.buckets))].Load(); e != nil; e = e.next.Load() {
		if e.queue == &s.spare && e.uses.Load() == 0 && e.key.hash() == hash {
			s.removeLocked(e.key, hash)
		}
	}
}

// removeAbandoned leaves alone the shards that are within the budget.
func (m *memory) removeAbandoned(a abandonment) {
	for i := range m.shards {
		s := &m.shards[i]
		s.mu.Lock()
		if s.fresh.bytes+s.proven.bytes+s.spare.bytes > s.limitBytes*memoryBudgetEighths/8 {
			for e := range s.all {
				if a.covers(e.key.DB, e.queue == &s.spare) {
					s.removeLocked(e.key, e.key.hash())
				}
			}
		}
		s.mu.Unlock()
	}
}

// ageSpareLocked takes the next entry out of the spare queue.
func (s *memoryShard) ageSpareLocked() {
	e := s.spare.oldest()
	if e.uses.Load() == 0 && !s.owned(e.key.DB) {
		s.removeLocked(e.key, e.key.hash())
		return
	}
	s.spare.remove(e)
	s.fresh.push(e)
}

// abandonedVictim returns a segment of which abandoned databases hold more than the budget leaves
// unused, after copying out the rest. It returns nil if there is none.
func (w *flusher) abandonedVictim() *segment {
	abandoned := w.roles.abandoned(w.queues.shares.heldBytes)
	if len(abandoned) == 0 {
		return nil
	}
	for s := range w.queues.all {
		var bytes int64
		for _, u := range s.usage {
			if abandoned.covers(u.db, s.queue.isSpare()) {
				bytes += u.chargeBytes
			}
		}
		if 8*bytes > (8-diskBudgetEighths)*s.packedBytes {
			w.carry(s, slices.DeleteFunc(w.records(s), func(r record) bool { return abandoned.covers(r.key.DB, s.queue.isSpare()) }), s.queue)
			return s
		}
	}
	return nil
}
