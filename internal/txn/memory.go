package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A transaction may stay open for as long as its client likes. So whatever it holds that grows
// with its work is estimated here, for its owner to charge to a budget.

const (
	// entryBytes is what a write takes besides its key and value, in a tree whose nodes are not full.
	entryBytes = 96
	// pathBytes is the nodes of that tree that one write may have to copy, if a savepoint shares them.
	pathBytes = 4 << 10
	// runsOfWrites is how many ascending runs of keys, one for each index, a transaction may take turns to extend and still be seen to.
	runsOfWrites = 8
)

// HeldBytes estimates the memory that the writes, the locks and the read set take, not counting large values.
func (t *Txn) HeldBytes() int64 {
	return t.WrittenBytes() + t.scheduler.LockBytes() + int64(t.reads.spans.bytes) // only the owner changes the spans
}

// WrittenBytes is the part of HeldBytes that the writes take.
func (t *Txn) WrittenBytes() int64 { return int64(t.writes.bytes + t.writes.treeBytes()) }

// PinnedBytes estimates the memory that sp holds and the transaction's present writes do not.
func (t *Txn) PinnedBytes(sp Savepoint) int64 { return sp.writes.bytesNotIn(&t.writes) }

// BytesNotIn estimates the memory that sp holds and a later savepoint does not.
func (sp Savepoint) BytesNotIn(later Savepoint) int64 { return sp.writes.bytesNotIn(&later.writes) }

func (s *writeSet) bytesNotIn(later *writeSet) int64 {
	pairs := min(later.replacedBytes-s.replacedBytes, s.bytes)
	changes, neighbourly := later.changes-s.changes, later.neighbourly-s.neighbourly
	paths := min(changes, changes-neighbourly+runsOfWrites)
	nodes := min(paths*pathBytes+neighbourly*entryBytes, s.treeBytes())
	return int64(max(0, pairs+nodes)) // later is empty once the attempt has ended
}

// noteNeighbour notices a write that extends a run, as in a load. A whole run copies each of its nodes only once.
func (s *writeSet) noteNeighbour(w kv.Write) {
	const negligibleWrites = 256

	if s.entries() < negligibleWrites {
		return
	}
	key := &w.Key[0]
	s.tree.DescendHint(w, func(before kv.Write) bool {
		other := &before.Key[0]
		if other != key && slices.Contains(s.latest[:], other) {
			s.neighbourly++
		}
		return other == key
	}, &s.near)
	s.latest[s.changes%runsOfWrites] = key
}

func (s *writeSet) treeBytes() int { return entryBytes * s.entries() }

func (t *Txn) afford(ctx context.Context) error {
	if t.opts.Afford == nil {
		return nil
	}
	return t.opts.Afford(ctx, t.HeldBytes())
}
