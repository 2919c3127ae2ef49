package cache

import (
	"container/list"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
)

const (
	entryOverheadBytes = 176 // an entry and its list element
	minShardBytes      = 32 << 20
	maxShards          = 64
	bytesPerBucket     = 2 << 10

	// lentShare is the part of the limit that the disk's index may take.
	lentShare = 3

	// One use proves nothing: a page that was read ahead gets that much.
	usesToProve = 2
	// Counting stops here, so that cores only ever read a hot page's entry.
	maxMemoryUses = 255
)

// memory holds decoded pages, and evicts by S3-FIFO (Yang et al., SOSP 2023).
// A new page waits in a short queue, and moves to the long one only if it is
// used meanwhile, or is wanted again soon after it left. So pages that are read
// once only ever displace each other.
type memory struct {
	shards []memoryShard
	// lentBytes is the size of the disk's index, which pages make room for.
	lentBytes atomic.Int64
}

type memoryShard struct {
	// buckets is a chained hash table that is read without the lock. It never
	// grows, and an unlinked entry keeps its next, so a reader cannot get lost.
	buckets    []atomic.Pointer[entry]
	limitBytes int64
	_          [64]byte // keeps writes to the fields below off the readers' cache line

	mu            sync.Mutex
	fresh, proven entryQueue // Invariant: their bytes and those of spare add up to at most limitBytes.
	spare         entryQueue // see Standby
	owned         func(base.DatabaseID) bool
	ghosts        ghosts
	shares        shares
	untilDivide   int // calls of sparesLocked
	_             [64]byte
}

type entry struct {
	key      Key
	decoded  []byte
	next     atomic.Pointer[entry]
	uses     atomic.Uint32
	class    Class
	wasSpare bool // when it was put

	queue   *entryQueue // guarded by the shard's mu, as is element
	element *list.Element
}

func (e *entry) bytes() int64 { return int64(cap(e.decoded)) + entryOverheadBytes }

type entryQueue struct {
	entries list.List
	bytes   int64
}

func (q *entryQueue) oldest() *entry { return q.entries.Front().Value.(*entry) }

func (q *entryQueue) push(e *entry) {
	e.queue, e.element = q, q.entries.PushBack(e)
	q.bytes += e.bytes()
}

func (q *entryQueue) remove(e *entry) {
	q.entries.Remove(e.element)
	q.bytes -= e.bytes()
}

func newMemory(limitBytes int64, roles *roles) *memory {
	m := &memory{shards: make([]memoryShard, min(max(limitBytes/minShardBytes, 1), maxShards))}
	for i := range m.shards {
		s, share := &m.shards[i], limitBytes/int64(len(m.shards))
		s.buckets = make([]atomic.Pointer[entry], share/bytesPerBucket+1)
		s.ghosts = newGhosts(share)
		s.limitBytes = share - 8*int64(len(s.buckets)) - s.ghosts.bytes()
		s.shares, s.owned = newShares(roles.inUse), roles.owned
	}
	return m
}

// scale maps a hash's high bits onto [0, n).
func scale(hash uint64, n int) int {
	high, _ := bits.Mul64(hash, uint64(n))
	return int(high)
}

func (m *memory) shard(hash uint64) *memoryShard { return &m.shards[scale(hash<<48, len(m.shards))] }

// seek returns key's entry, or nil, and the link that pointed to it.
func (s *memoryShard) seek(key Key, hash uint64) (*atomic.Pointer[entry], *entry) {
	link := &s.buckets[scale(hash, len(s.buckets))]
	for {
		e := link.Load()
		if e == nil || e.key == key {
			return link, e
		}
		link = &e.next
	}
}

func (m *memory) find(key Key) *entry {
	hash := key.hash()
	_, e := m.shard(hash).seek(key, hash)
	return e
}

func (m *memory) get(key Key) ([]byte, bool) {
	e := m.find(key)
	if e == nil {
		return nil, false
	}
	if uses := e.uses.Load(); uses < maxMemoryUses {
		e.uses.CompareAndSwap(uses, uses+1)
	}
	return e.decoded, true
}

// isHot reports whether a page is being served from memory.
func (m *memory) isHot(key Key) bool {
	e := m.find(key)
	return e != nil && e.uses.Load() >= usesToProve
}

func (m *memory) put(key Key, class Class, decoded []byte) {
	hash := key.hash()
	s, e := m.shard(hash), &entry{key: key, decoded: decoded, class: class &^ spare, wasSpare: class&spare != 0}
	if class == Bulk || e.bytes() > s.limitBytes/2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, old := s.seek(key, hash); old != nil {
		return
	}
	queue := &s.fresh
	if class&spare != 0 {
		queue = &s.spare
	} else if class.isForLookups() && s.ghosts.has(hash) {
		queue = &s.proven
	}
	lentBytes := min(m.lentBytes.Load()/int64(len(m.shards)), s.limitBytes/lentShare)
	for s.fresh.bytes+s.proven.bytes+s.spare.bytes+e.bytes() > s.limitBytes-lentBytes {
		switch {
		case s.spare.bytes > 0:
			s.ageSpareLocked()
		case queue == &s.spare:
			return
		default:
			s.ageLocked()
		}
	}
	queue.push(e)
	if queue == &s.spare && e.class != Dense { // leaves go first, and those that were loaded last are the coldest
		queue.entries.MoveToFront(e.element)
	}
	s.shares.add(key.DB, e.bytes())
	link, _ := s.seek(key, hash)
	link.Store(e)
}

// ageLocked evicts the oldest entry of a queue, or gives it another turn.
func (s *memoryShard) ageLocked() {
	queue, needed := &s.proven, uint32(1)
	if s.fresh.bytes > s.limitBytes/10 {
		queue, needed = &s.fresh, usesToProve
	}
	e := queue.oldest()
	if uses := e.uses.Load(); uses >= needed || s.sparesLocked(e) {
		e.uses.Store(uses / 2)
		queue.remove(e)
		s.proven.push(e)
		return
	}
	hash := e.key.hash()
	if queue == &s.fresh && e.class.isForLookups() {
		s.ghosts.add(hash)
	}
	s.removeLocked(e.key, hash)
}

// sparesLocked reports whether e is within its database's share. A page that
// was only scanned never is.
func (s *memoryShard) sparesLocked(e *entry) bool {
	s.untilDivide--
	if s.untilDivide < 0 {
		s.shares.divide()
		s.untilDivide = 64 + len(s.shares.heldBytes) // spreads the cost of the sort
	}
	return (e.class.isForLookups() || e.queue == &s.proven) && s.shares.spares(e.key.DB)
}

// remove returns spare if the entry was, and otherwise zero.
func (m *memory) remove(key Key) (rank Class) {
	hash := key.hash()
	s := m.shard(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, e := s.seek(key, hash); e != nil && e.queue == &s.spare {
		rank = spare
	}
	s.removeLocked(key, hash)
	return rank
}

func (s *memoryShard) removeLocked(key Key, hash uint64) {
	link, e := s.seek(key, hash)
	if e == nil {
		return
	}
	link.Store(e.next.Load())
	e.queue.remove(e)
	s.shares.add(key.DB, -e.bytes())
}
