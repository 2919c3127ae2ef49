package lifecycle

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// Size measures a database from a recent manifest and its ledger, without opening it, so any node can.
// Commits that are in no checkpoint yet count only as the archives of their log.
func (s *Manager) Size(ctx context.Context, id base.DatabaseID) (activity.Size, error) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	store := s.Env.StoreFor(id)
	m, err := manifest.Listed(ctx, store, id)
	if err != nil {
		return activity.Size{}, err
	}
	size, err := ledger.Open(pack.NewStore(s.Env.StoreOf(m), s.Env.Cache, m.Lineage), m.Checkpoint).Size(ctx, m.Inherited())
	for _, a := range m.Archives {
		var live int64
		if a.Last.Seq > m.Checkpoint.Commit.Seq {
			live = a.LogBytes()
		}
		size.Count(a.ID, m.Inherited(), a.LogBytes(), live)
	}
	return activity.Size{DataBytes: size.Live, HistoryBytes: size.History, SharedBytes: size.Inherited, Measured: s.Env.Clock.Wall()}, err
}
