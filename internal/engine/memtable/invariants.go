package memtable

import (
	"bytes"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// checkApplied verifies that a commit is no earlier than the one before. It also verifies that a search from the
// head of the list, which uses neither the finger nor the index that put did, finds each of the commit's writes as the newest version.
func (t *Table) checkApplied(seq base.Seq, b kv.Batch) error {
	if seq < t.last {
		return fmt.Errorf("commit %d is applied after commit %d", seq, t.last)
	}
	for _, w := range b.Writes {
		_, n := t.list.seek(w.Key)
		if n == nil || !bytes.Equal(n.key(), w.Key) {
			return fmt.Errorf("key %q of commit %d is not in the list", w.Key, seq)
		}
		if v := version(t.list.arena.at(address(n.newest().Load()))); v.seq() != seq || !bytes.Equal(v.value(), w.Value) {
			return fmt.Errorf("the newest version of key %q is not what commit %d wrote", w.Key, seq)
		}
	}
	return nil
}

// check verifies the whole list: keys rise, each level skips only nodes that are too low
// for it, and each key's versions go back in time.
func (s *skiplist) check() error {
	var last finger // at each level, the last node that reached it
	for n := s.next(nil, 0); n != nil; n = s.next(n, 0) {
		if last[0] != nil && bytes.Compare(last[0].key(), n.key()) >= 0 {
			return fmt.Errorf("key %q follows %q", n.key(), last[0].key())
		}
		for level := range n.height() {
			if next := s.next(last[level], level); next == nil || &next[0] != &n[0] {
				return fmt.Errorf("level %d passes over key %q", level, n.key())
			}
			last[level] = n
		}
		if err := s.checkVersions(n); err != nil {
			return err
		}
	}
	for level, n := range last {
		if s.next(n, level) != nil {
			return fmt.Errorf("level %d has a node that level 0 lacks", level)
		}
	}
	return nil
}

func (s *skiplist) checkVersions(n node) error {
	for v := version(s.arena.at(address(n.newest().Load()))); v.older() != 0; {
		older := version(s.arena.at(v.older()))
		if older.seq() >= v.seq() {
			return fmt.Errorf("key %q has commit %d under commit %d", n.key(), older.seq(), v.seq())
		}
		v = older
	}
	return nil
}
