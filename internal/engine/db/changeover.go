package db

import (
	"bytes"
	"context"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/objstore"
)

// An owner has the pages of a new checkpoint in its cache, since it wrote them. A replica has not, and would
// also have to replay the log after that checkpoint while its readers waited. So one that is being read lingers on its
// old checkpoint. It loads the new pages for the keys that it has cached, and then replays between updates.

// changeover is a replica's way to a later checkpoint.
type changeover struct {
	from   *version
	to     *replayer
	warm   chan struct{} // closed when the pages have been loaded, or cannot be
	cancel context.CancelFunc
}

// lingers reports whether the standby stays on its checkpoint for now, and sees to it that it will move on.
func (s *Standby) lingers() bool {
	r, newest := s.replayer, s.newest.Checkpoint
	hasRoom := r.spareBytes() > r.table.charged/4
	if newest.Number == r.tree.Number || !s.reader.current.shows(r) || !hasRoom {
		return false
	}
	if newest.Ingested > r.tree.Number || newest.Commit.Seq > r.held().Seq { // its log would not give the same state
		return false
	}
	if s.changeover.to == nil {
		s.beginChangeover(newest)
	}
	return true
}

func (s *Standby) beginChangeover(to ledger.Checkpoint) {
	r, warm := s.replayer, make(chan struct{})
	next := &replayer{env: r.env, log: r.log, pages: r.pages, room: r.room, standby: true, table: new(layer)}
	next.moveTo(to)
	ctx, cancel := context.WithCancel(objstore.WithPriority(context.Background(), objstore.PriorityWarmUp))
	s.changeover = changeover{from: s.reader.current, to: next, warm: warm, cancel: cancel}
	old, hits := btree.Open(r.pages, r.tree.Data), s.reader.current.hits
	s.workers.Go(func() {
		defer close(warm)
		if heat, err := old.BuildHeatMap(ctx, false); err == nil {
			btree.Open(next.pages, to.Data).Warm(ctx, heat, new(atomic.Int64)) // if it fails, readers load what they need
		}
		to.Keys(next.pages).Prefetch(ctx, hits.keys())
	})
}

// memtableHits is a direct-mapped sample of the keys that readers have found in a memtable. The cache knows nothing of those.
type memtableHits [1 << 13]atomic.Pointer[[]byte]

// note does nothing if h is nil.
func (h *memtableHits) note(key []byte) {
	if h != nil { // apart from add, so that an owner's read makes no call
		h.add(key)
	}
}

func (h *memtableHits) add(key []byte) {
	slot := &h[xxh3.Hash(key)%uint64(len(h))]
	if known := slot.Load(); known == nil || !bytes.Equal(*known, key) {
		slot.Store(new(bytes.Clone(key)))
	}
}

func (h *memtableHits) keys() (keys [][]byte) {
	for i := range h {
		if key := h[i].Load(); key != nil {
			keys = append(keys, *key)
		}
	}
	return keys
}

// stepChangeover replays one group, or ends the changeover if none is left.
func (s *Standby) stepChangeover(ctx context.Context) {
	r, next := s.replayer, s.changeover.to
	i := sort.Search(len(r.groups), func(i int) bool { return r.groups[i].Last().Seq > next.held().Seq })
	if i == len(r.groups) {
		r.rewind()
		r.checkpoint, r.tree, r.groups, r.last = next.checkpoint, next.tree, next.groups, next.last
		r.table, next.table = next.table, r.table
	} else if next.extend(ctx, r.groups[i:i+1]) != nil {
		r.moveTo(s.newest.Checkpoint)
	}
}

// settle lets go of the version and the changeover that the standby has left behind, if any.
func (s *Standby) settle() {
	if !s.reader.current.shows(s.replayer) {
		s.reader.retire()
	}
	if c := s.changeover; c.to != nil && c.from != s.reader.current {
		c.cancel()
		c.to.rewind()
		s.changeover = changeover{}
	}
}
