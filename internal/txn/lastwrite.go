package txn

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// lastWrites bounds from above when each key was last written. Without it a
// validation costs as much as there have been commits since the one before. In
// the queue to commit that is the queue's length, so a long queue stayed long.
//
// A commit is noted here before it is in the window of recentCommits.
type lastWrites struct {
	byHash [1 << 14]atomic.Uint64 // each a base.Seq
	broad  atomic.Uint64          // the last commit that is not in byHash
}

func (l *lastWrites) slot(key []byte) *atomic.Uint64 {
	return &l.byHash[xxh3.Hash(key)%uint64(len(l.byHash))]
}

func (l *lastWrites) note(f *footprint) {
	const maxKeys = 64 // more would soon fill every slot

	if len(f.clears) > 0 || len(f.keys) > maxKeys {
		l.broad.Store(uint64(f.seq))
		return
	}
	for _, key := range f.keys {
		l.slot(key).Store(uint64(f.seq))
	}
}

// mayFollow reports whether a commit after seq may have written key.
func (l *lastWrites) mayFollow(key []byte, seq base.Seq) bool {
	return base.Seq(max(l.broad.Load(), l.slot(key).Load())) > seq
}

// suspects returns a set, for reading only, with at least those members of s
// that commits after seq have touched. It may keep them in buf.
func (l *lastWrites) suspects(s *spanSet, seq base.Seq, buf []kv.Span) spanSet {
	if s.older != nil || base.Seq(l.broad.Load()) > seq {
		return *s
	}
	var sum summary
	for _, span := range s.recent {
		if !span.IsPoint() {
			buf, sum = append(buf, span), anyKey
		} else if base.Seq(l.slot(span.Start).Load()) > seq {
			buf, sum = append(buf, span), sum|summaryOf(span.Start)
		}
	}
	return spanSet{summary: sum, recent: buf}
}
