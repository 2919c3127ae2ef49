package lifecycle

import (
	"context"
	"maps"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A closed database in which a look finds nothing to do is given a system.Rest, and no node looks at it again until that
// ends. A node that opens the database ends its rest soon afterwards. If the node dies first, the rest runs its course: see gc.Collector.Due.

// pendingRests are those that this node has yet to record.
type pendingRests struct {
	mu    sync.Mutex
	rests map[base.DatabaseID]system.Rest
}

// planRest follows a look that has found nothing to do.
func (s *Manager) planRest(ctx context.Context, w *target, p gc.Policy) error {
	if !s.System.Last().Active(version.Release030) {
		return nil
	}
	due, manifest, err := w.collector.Due(ctx, p)
	if err != nil || due == 0 {
		return err
	}
	pending := &s.gcScheduler.pending
	pending.mu.Lock()
	defer pending.mu.Unlock()
	pending.rests[w.id] = system.Rest{Until: due, Retention: p.Retention, Manifest: manifest}
	return nil
}

// recordRests makes one change of the pending rests, and of the ends of those whose databases are open.
// If that fails, the next look plans them again.
func (s *Manager) recordRests(ctx context.Context) {
	pending, state := &s.gcScheduler.pending, s.System.Last()
	pending.mu.Lock()
	rests := maps.Clone(pending.rests)
	clear(pending.rests)
	pending.mu.Unlock()
	for _, id := range s.Host.Held() {
		delete(rests, id)
		if state.Rest(id) != (system.Rest{}) {
			rests[id] = system.Rest{}
		}
	}
	if len(rests) > 0 && s.System.RecordRests(ctx, rests) == nil {
		s.System.Refresh(ctx)
	}
}
