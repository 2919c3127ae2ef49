package lifecycle

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/salvage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// foreignCacheBytes is for the pages of another store's system database. It has the ID of this store's, and so cannot share the node's cache.
const foreignCacheBytes = 16 << 20

// ReplicatedSystem returns the last whole state of the system database in a replicated bucket, or nil if the store is none.
func (s *Manager) ReplicatedSystem(ctx context.Context, store *backup.Store) (*system.State, error) {
	listed, err := store.Whole.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
	if len(listed) == 0 || store.Address == s.Address { // this store's own collector would delete what is being copied
		return nil, err
	}
	pages, err := cache.New(cache.Config{MemoryBytes: foreignCacheBytes})
	if err != nil {
		return nil, err
	}
	defer pages.Close()
	found, err := salvage.Find(ctx, salvage.Search{Store: store.Whole, Cache: pages, DB: base.SystemDatabase, At: backup.End})
	if err != nil {
		return nil, fmt.Errorf("reading the system database: %w", err)
	}
	env := db.NewEnv(db.EnvConfig{Store: store.Whole, Cache: pages})
	snapshot, err := db.PeekRecovery(ctx, env, db.Recovery{From: found.Newest, Route: &found.Route, Tail: found.Tail}, found.Last.Seq)
	if err != nil {
		return nil, err
	}
	return system.Decode(snapshot.Scan(ctx, kv.Span{}, kv.Ascending))
}

func (s *Manager) findReplicated(ctx context.Context, store *backup.Store, r RecoveryRequest, into *recoverable) error {
	state, err := s.ReplicatedSystem(ctx, store)
	switch here := s.System.Last().ClusterVersion(); {
	case err != nil:
		return err
	case state == nil:
		return fmt.Errorf("%w: %s has none of %q", backup.ErrRefused, r.URL, r.Database)
	case state.ClusterVersion() > here || state.ClusterVersion() < version.OldestServed:
		return fmt.Errorf("%w: it is at cluster version %d, and this cluster at %d", backup.ErrRefused, state.ClusterVersion(), here)
	}
	source, err := find(state, r.Database, r.At)
	if err != nil && source.ID.UnmarshalText([]byte(r.Database)) != nil { // its name may not have been replicated
		return err
	}
	found, err := salvage.Find(ctx, salvage.Search{Store: store.Whole, Cache: s.Env.Cache, DB: source.ID, At: r.At, Switches: s.Switches})
	if err != nil {
		return err
	}
	into.From, into.Route, into.Tail, into.Origin.Replica = found.Newest, &found.Route, found.Tail, true
	into.result, into.settings = Recovered{Source: source.ID, Known: found.Known, Obstacle: found.Obstacle}, state.Settings(source.ID)
	into.result.Grants = s.Grants(state, source.Name)
	return nil
}
