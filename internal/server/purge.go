package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A node compares the databases in its disk cache with those that have names, and purges the others. So it
// needs no word of a drop, and one that was down at the time does the same. A wrong purge costs only cache misses.
//
// A branch or a restore reads its source's objects under the source's ID. While such a copy lives,
// a dropped source keeps the entries that are being read, and loses the rest.

const (
	// purgeEvery costs no request, unless the cache has a database with no name.
	purgeEvery = 3 * time.Second
	// longestUnused is how long an entry that a copy may share can go unread. A shorter retention takes its place.
	longestUnused = 24 * time.Hour
	// spareLooksEvery is how often a spare that has a cache reads the names from the store.
	spareLooksEvery = 10 * time.Minute
	// parallelSearches bounds the dropped databases whose manifests are being read at once.
	parallelSearches = 64
)

type purger struct {
	*Process
	shared      map[base.DatabaseID]sharedSource
	spareLooked time.Time
}

// sharedSource is a dropped database that has a living copy.
type sharedSource struct {
	copy   base.DatabaseID
	purged time.Time // of its unused entries
}

func (p *Process) purgeDropped(ctx context.Context) {
	g := purger{Process: p}
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	for clock.Sleep(ctx, purgeEvery) == nil {
		if err := g.round(ctx); err != nil && ctx.Err() == nil {
			p.cfg.Logger.Warn("cannot yet purge dropped databases from the disk cache", "err", err)
			clock.Sleep(ctx, time.Minute)
		}
	}
}

func (g *purger) round(ctx context.Context) error {
	owners := slices.DeleteFunc(g.cache.OwnersOnDisk(), func(id base.DatabaseID) bool { return id == base.SystemDatabase })
	if len(owners) == 0 {
		return nil
	}
	state, err := g.names(ctx, owners)
	if state == nil {
		return err
	}
	dropped := slices.DeleteFunc(owners, func(id base.DatabaseID) bool { return !state.IsNameless(id) })
	copies, err := g.livingCopies(ctx, state, dropped)
	if err != nil {
		return err
	}
	purges, shared := map[base.DatabaseID]cache.Purge{}, map[base.DatabaseID]sharedSource{}
	for i, id := range dropped {
		if copies[i] == nil {
			purges[id] = cache.PurgeAll
			continue
		}
		source := sharedSource{copy: *copies[i], purged: cmp.Or(g.shared[id].purged, time.Now())}
		if time.Since(source.purged) > min(longestUnused, state.Retention(id, g.cfg.Retention)) {
			purges[id], source.purged = cache.PurgeUnused, time.Now()
		}
		shared[id] = source
	}
	g.shared = shared
	return g.cache.Purge(ctx, purges)
}

// names returns nil if they are not known just now. It reads them again before it lets an owner be
// purged, since a standby may be caching a database of which this node has yet to hear.
func (g *purger) names(ctx context.Context, owners []base.DatabaseID) (*system.State, error) {
	if g.ready.Load() && !g.displaced.Load() {
		last := g.system.Last()
		if slices.ContainsFunc(owners, func(id base.DatabaseID) bool { return last.IsNameless(id) && g.shared[id] == sharedSource{} }) {
			return g.system.Refresh(ctx)
		}
		return last, nil
	} else if g.solo == nil || !g.solo.IsSpare() || time.Since(g.spareLooked) < spareLooksEvery {
		return nil, nil
	}
	m, err := manifest.Newest(ctx, g.store, base.SystemDatabase)
	if err != nil {
		return nil, err
	}
	snapshot, _, err := db.Peek(ctx, g.env, m)
	if err != nil {
		return nil, err
	}
	g.spareLooked = time.Now()
	return system.Decode(snapshot.Scan(ctx, kv.Span{}, kv.Ascending))
}

// livingCopies returns a living copy of each dropped database, or nil for one that has none. To find
// a manifest takes about ten trips to the store, so hundreds of drops would take minutes in turn.
func (g *purger) livingCopies(ctx context.Context, state *system.State, dropped []base.DatabaseID) ([]*base.DatabaseID, error) {
	copies := make([]*base.DatabaseID, len(dropped))
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(parallelSearches)
	for i, id := range dropped {
		if source, known := g.shared[id]; known && !state.IsNameless(source.copy) {
			copies[i] = &source.copy
			continue
		}
		searches.Go(func() error {
			living, found, err := g.livingCopy(ctx, state, id)
			if found {
				copies[i] = &living
			}
			return err
		})
	}
	return copies, searches.Wait()
}

// livingCopy finds a database that has a name, or is about to get one, and was copied from a source, directly or not.
func (g *purger) livingCopy(ctx context.Context, state *system.State, source base.DatabaseID) (_ base.DatabaseID, found bool, _ error) {
	for dropped := []base.DatabaseID{source}; len(dropped) > 0; dropped = dropped[1:] {
		copies, err := g.copiesOf(ctx, dropped[0])
		if err != nil {
			return source, false, err
		} else if i := slices.IndexFunc(copies, func(id base.DatabaseID) bool { return !state.IsNameless(id) }); i >= 0 {
			return copies[i], true, nil
		}
		// A copy that has been erased had no copies left.
		dropped = append(dropped, slices.DeleteFunc(copies, func(id base.DatabaseID) bool {
			t, buried := state.Tombstone(id)
			return !buried || t.Stage == system.Erased
		})...)
	}
	return source, false, nil
}

// copiesOf returns the databases that pin one.
func (g *purger) copiesOf(ctx context.Context, id base.DatabaseID) (copies []base.DatabaseID, _ error) {
	m, err := manifest.Peek(ctx, g.store, id, 1)
	if errors.Is(err, objstore.ErrNotFound) { // it was in another store
		return nil, nil
	} else if err == nil {
		m, err = manifest.After(ctx, g.store, m)
	}
	if err != nil {
		return nil, err
	}
	for pins := m.Pins; len(pins) > 0; pins = pins[1:] {
		if pins[0].Folded == 0 {
			copies = append(copies, pins[0].For)
			continue
		}
		inner, err := pins[0].Unfold(ctx, g.store, id)
		if err != nil {
			return nil, err
		}
		pins = append(pins, inner...)
	}
	return copies, nil
}
