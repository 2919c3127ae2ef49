package txn

import (
	"cmp"
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Private is one version of a set of keys that one goroutine keeps in memory, outside any database.
// It is immutable, and shares its memory with the versions before it. The zero Private is empty.
type Private struct{ writes writeSet }

// Changes is what may differ between two versions of a Private. Its zero value says that nothing does.
type Changes struct {
	Keys [][]byte // in no order, and perhaps repeated
	All  bool     // there were too many to list
}

// Add gives up on the list once that is as long as a copy of so many keys would be.
func (c *Changes) Add(more Changes, outOf int) {
	if c.All || more.All || len(c.Keys)+len(more.Keys) > outOf {
		*c = Changes{All: true}
	} else {
		c.Keys = append(c.Keys, more.Keys...)
	}
}

// Begin returns a transaction whose writes are p's keys, with no snapshot under them. It has no locks and no conflicts.
// It ends with Outcome or by being dropped, and never with Commit or Abort. afford is as in Options, and may be nil.
func (p *Private) Begin(afford func(context.Context, int64) error) *Txn {
	return &Txn{opts: Options{Afford: afford}, writes: p.writes.freeze(), shown: shownReads{all: true}, private: new(Changes)}
}

// Outcome returns the keys as a private transaction has them now.
func (t *Txn) Outcome() (Private, Changes) { return Private{t.writes.freeze()}, *t.private }

// IsPrivate reports whether the transaction is on a Private. That takes values of any size, and no uploads.
func (t *Txn) IsPrivate() bool { return t.private != nil }

// Len counts the keys.
func (p *Private) Len() int { return p.writes.entries() }

// Bytes is like Txn.WrittenBytes.
func (p *Private) Bytes() int64 { return int64(p.writes.bytes + p.writes.treeBytes()) }

// Writes returns those that turn an earlier version into p, or an empty one if since.All.
func (p *Private) Writes(since Changes) []kv.Write {
	if since.All {
		batch, _ := p.writes.batch()
		return batch.Writes
	}
	writes := make([]kv.Write, len(since.Keys))
	for i, key := range since.Keys {
		writes[i].Key = key
		writes[i].Value, _ = p.writes.get(key)
	}
	return writes
}

func (t *Txn) putPrivate(ctx context.Context, w kv.Write) error {
	if err := (kv.Write{Key: w.Key}).Check(); err != nil {
		return err
	}
	if t.shadow != nil { // which has keys under its own, so a deletion must leave a mark
		return cmp.Or(t.writes.put(write{Write: w}), t.afford(ctx))
	}
	t.writes.replace(w)
	t.private.Add(Changes{Keys: [][]byte{w.Key}}, t.writes.entries())
	return t.afford(ctx)
}

func (t *Txn) clearPrivate(span kv.Span) {
	before := t.writes.freeze()
	for it := before.scan(span, kv.Ascending); it.Next(); {
		t.writes.replace(kv.Write{Key: it.Key()})
	}
	*t.private = Changes{All: true}
}

// replace is put for a set that has nothing under it, so that a deletion need leave no mark.
func (s *writeSet) replace(w kv.Write) {
	s.thaw()
	var old kv.Write
	if w.Value.Exists() {
		old, _ = s.tree.SetHint(w, &s.near)
		s.bytes += pairBytes(w.Key, w.Value)
		s.noteNeighbour(w)
	} else {
		old, _ = s.tree.DeleteHint(w, &s.near)
	}
	if old.Key != nil {
		s.bytes -= pairBytes(old.Key, old.Value)
		s.replacedBytes += pairBytes(old.Key, old.Value)
	}
	s.changes++
}
