package pack

import (
	"context"
	"sync/atomic"

	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/objstore"
)

// MissesPerSignal is how many misses of one level it takes to signal Missed.
const MissesPerSignal = 64

// misses counts the interior pages that queries have fetched from the store, for each of the lower levels.
type misses struct {
	byLevel [8]atomic.Int64
	signal  chan struct{}
}

func (m *misses) count(ctx context.Context, p page.Page) {
	if p.Kind() != page.Interior || p.Level() >= len(m.byLevel) || objstore.PriorityOf(ctx) != objstore.PriorityQuery {
		return
	}
	if m.byLevel[p.Level()].Add(1)%MissesPerSignal == 0 {
		select {
		case m.signal <- struct{}{}:
		default:
		}
	}
}

// Misses returns how many interior pages of a level queries have had to fetch, each with a request of its own.
func (s *Store) Misses(level int) int64 {
	if level >= len(s.misses.byLevel) {
		return 0
	}
	return s.misses.byLevel[level].Load()
}

// Missed signals, to one goroutine, that Misses has grown.
func (s *Store) Missed() <-chan struct{} { return s.misses.signal }

// DenseRoom returns how many bytes of interior pages that nobody has asked for may go to the disk cache.
func (s *Store) DenseRoom() int64 { return s.cache.DenseRoom() }
