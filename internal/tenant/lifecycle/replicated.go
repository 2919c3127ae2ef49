package lifecycle

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/salvage"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// foreignCacheBytes is for the pages of another store's system database. It has the ID of this store's, and so cannot share the node's cache.
const foreignCacheBytes = 16 << 20

// readSystem returns the state of another cluster's system database to which choose leads.
func readSystem(ctx context.Context, store *objstore.Client, choose func(*cache.Cache) (db.Recovery, error)) (*system.State, error) {
	pages, err := cache.New(cache.Config{MemoryBytes: foreignCacheBytes})
	if err != nil {
		return nil, err
	}
	defer pages.Close()
	from, err := choose(pages)
	if err != nil {
		return nil, fmt.Errorf("the names and accounts: %w", err)
	}
	snapshot, err := db.PeekRecovery(ctx, db.NewEnv(db.EnvConfig{Store: store, Cache: pages}), from)
	if err != nil {
		return nil, err
	}
	return system.Decode(snapshot.Scan(ctx, kv.Span{}, kv.Ascending))
}

// isReplica reports whether a store is another cluster's. If so, it waits until all that has arrived there can be seen.
func (s *Manager) isReplica(ctx context.Context, store *backup.Store, r RecoveryRequest) (bool, error) {
	listed, err := store.Whole.List(ctx, layout.ManifestPrefix(base.SystemDatabase), "", 1)
	if len(listed) == 0 || store.Address == s.Address { // this store's own collector would delete what is being copied
		return false, err
	} else if r.ReadOnly { // look has waited
		return true, nil
	}
	return true, awaitFresh(ctx, store, r)
}

// replicatedSystem returns the last whole state, up to a time, of the system database in a replicated bucket.
func replicatedSystem(ctx context.Context, store *backup.Store, at base.Timestamp) (state *system.State, found salvage.Found, err error) {
	state, err = readSystem(ctx, store.Whole, func(pages *cache.Cache) (db.Recovery, error) {
		search := salvage.Search{Store: store.Whole, Cache: pages, DB: base.SystemDatabase, At: backup.End}
		if found, err = salvage.Find(ctx, search); err == nil && at <= found.Last.Time {
			search.At = at
			found, err = salvage.Find(ctx, search)
		}
		return recoveryOf(found), err
	})
	return state, found, err
}

func recoveryOf(found salvage.Found) db.Recovery {
	return db.Recovery{From: found.Newest, At: found.Last.Time, Route: &found.Route, Tail: found.Tail}
}

// lostChanges says what the system database of a replicated bucket lacks, if that may be from before a time.
func lostChanges(found salvage.Found, at base.Timestamp) []string {
	if found.Obstacle == "" || at <= found.Last.Time {
		return nil
	}
	return []string{fmt.Sprintf("the changes to names, accounts and settings after %v are lost, of which the last known is at %v; the first is, since %s",
		found.Last.Time, found.Known.Time, found.Obstacle)}
}

func (s *Manager) findReplicated(ctx context.Context, store *backup.Store, r RecoveryRequest, into *recoverable) error {
	if replica, err := s.isReplica(ctx, store, r); err != nil || !replica {
		return cmp.Or(err, fmt.Errorf("%w: %s has none of %q", backup.ErrRefused, r.URL, r.Database))
	}
	state, names, err := replicatedSystem(ctx, store, backup.End)
	switch here := s.System.Last().ClusterVersion(); {
	case base.IsCorruption(err):
		return s.findNameless(ctx, store, r, into, err)
	case err != nil:
		return err
	case state.ClusterVersion() > here || state.ClusterVersion() < version.OldestServed:
		return fmt.Errorf("%w: it is at cluster version %d, and this cluster at %d", backup.ErrRefused, state.ClusterVersion(), here)
	}
	source, err := find(state, r.Database, r.At)
	if err = cmp.Or(err, checkFound(state, r.Database, r.At), checkNextHolder(ctx, store.Whole, state, r.Database, r.At)); err != nil && source.ID.UnmarshalText([]byte(r.Database)) != nil { // its name may not have been replicated
		return fmt.Errorf("%w%s", err, strings.Join(append([]string{""}, lostChanges(names, r.At)...), "; "))
	}
	into.result, into.settings = Recovered{Source: source.ID, Grants: s.Grants(state, source.Name)}, state.Settings(source.ID)
	if r.Database != source.ID.String() {
		into.result.Lacks = lostChanges(names, r.At)
	}
	return s.salvageSource(ctx, store, r, into)
}

// findNameless is findReplicated for a bucket whose system database is corrupt, and whose cluster version is therefore unknown.
func (s *Manager) findNameless(ctx context.Context, store *backup.Store, r RecoveryRequest, into *recoverable, cause error) error {
	if into.result.Source.UnmarshalText([]byte(r.Database)) != nil || s.System.Last().ClusterVersion() < version.Latest {
		return fmt.Errorf("%w: its names are lost, so recover each database by its ID, on a cluster that has had varve upgrade (%v)", backup.ErrRefused, cause)
	}
	into.result.Lacks = []string{fmt.Sprintf("its settings and grants are lost, since %v", cause)}
	return s.salvageSource(ctx, store, r, into)
}

// salvageSource finds what a replicated bucket has of into.result.Source.
func (s *Manager) salvageSource(ctx context.Context, store *backup.Store, r RecoveryRequest, into *recoverable) error {
	if err := checkNotSystem(into.result.Source); err != nil {
		return err
	}
	found, err := salvage.Find(ctx, salvage.Search{Store: store.Whole, Cache: s.Env.Cache, DB: into.result.Source, At: r.At, Switches: s.Switches})
	if err != nil {
		return err
	}
	into.From, into.Route, into.Tail, into.Origin.Replica = found.Newest, &found.Route, found.Tail, true
	if found.Obstacle != "" && r.At == backup.End {
		into.result.Lacks = append(into.result.Lacks, fmt.Sprintf("commit %d is lost, since %s; so are the later ones, of which the last known is number %d, at %v",
			found.Last.Seq+1, found.Obstacle, found.Known.Seq, found.Known.Time))
	}
	return nil
}

// replicatedCluster is FindCluster for a replicated bucket.
func (s *Manager) replicatedCluster(ctx context.Context, store *backup.Store, r RecoveryRequest) (Cluster, error) {
	if replica, err := s.isReplica(ctx, store, r); err != nil || !replica {
		return Cluster{}, cmp.Or(err, fmt.Errorf("%w: nothing has been backed up to %s with --all", backup.ErrRefused, r.URL))
	}
	state, found, err := replicatedSystem(ctx, store, r.At)
	if err != nil {
		return Cluster{}, err
	}
	c := s.clusterOf(state)
	c.Lacks = lostChanges(found, r.At)
	if found.Exact {
		return c, nil
	}
	stored, err := salvage.Databases(ctx, store.Whole)
	for _, id := range stored {
		if lacks, failure := lacksName(ctx, store, state, id, r.At); failure != nil {
			return c, failure
		} else if lacks {
			c.Lacks = append(c.Lacks, fmt.Sprintf("the name of database %v is lost: recover it by that ID", id))
		}
	}
	return c, err
}

// lacksName reports whether a database, of which some object has arrived, may have got by a time a name that a state lacks.
func lacksName(ctx context.Context, store *backup.Store, state *system.State, id base.DatabaseID, at base.Timestamp) (bool, error) {
	_, named := state.Named(id)
	t, buried := state.Tombstone(id)
	if named || buried && t.Stage != system.Unfinished || id == base.SystemDatabase {
		return false, nil
	}
	return salvage.WasInUse(ctx, store.Whole, id, at)
}
