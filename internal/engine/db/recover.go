package db

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// A recovered database has no ancestors. It takes the objects of its origin for its own, under the same IDs, before they
// have arrived: a read that does not find one turns to the origin, and each owner goes on fetching the rest.

// ErrRecovering refuses to make anything depend on objects that have not arrived.
var ErrRecovering = errors.New("the database is still being copied from its backup, and until then cannot be branched, restored, backed up or checked")

// holdLimit bounds the wait for a backup's store, to renew or release a hold there.
const holdLimit = time.Minute

// Recovery is a state of a database in another store.
type Recovery struct {
	Origin manifest.Origin // whose Lineage, Through and Readers are left to Recover
	From   *manifest.Manifest
	// At is a time in From's history, or backup.End for all of From, with that history.
	At base.Timestamp
	// Route, if it is not nil, is followed instead. Its log goes on with Tail.
	Route *history.Route
	Tail  []wal.Group
}

// StoreOf is StoreFor, for reading the objects that a manifest needs.
func (e *Env) StoreOf(m *manifest.Manifest) *objstore.Client {
	if m.Origin == nil {
		return e.StoreFor(m.DB)
	}
	return e.StoreFor(m.DB).WithFallback(e.Stores.Fallback(m.DB, m.Origin))
}

// Recover makes a new database, and returns its last commit. It copies nothing, so it takes no longer than a restore.
func Recover(ctx context.Context, env *Env, id base.DatabaseID, r Recovery, sizes checkpoint.Sizes) (base.Commit, error) {
	r.Origin.Lineage, r.Origin.Through = r.From.Lineage, r.From.Epoch
	first := manifest.Manifest{
		Lineage: layout.Lineage{DB: id}, Epoch: r.From.Epoch + 1, Origin: &r.Origin,
		Checkpoint: r.From.Checkpoint, Archives: r.From.Archives, Archived: r.From.Archived,
		History: manifest.History{Horizon: r.From.Horizon, Doubts: r.From.Doubts},
	}
	if r.Route != nil || r.At < first.Archived.Time {
		if err := env.replayRecovery(ctx, &first, r, sizes); err != nil {
			return base.Commit{}, err
		}
	} else if r.At != backup.End {
		if err := (history.Moment{At: r.At, Last: first.Archived.Time}).Check(first.Doubts); err != nil {
			return base.Commit{}, err
		}
	}
	first.Origin.Readers = manifest.Onward(first.Checkpoint)
	return first.Archived, manifest.Start(ctx, env.StoreFor(id), env.Clock, first)
}

// replayRecovery gives a first manifest a checkpoint of its own, at which its history starts.
func (e *Env) replayRecovery(ctx context.Context, first *manifest.Manifest, r Recovery, sizes checkpoint.Sizes) error {
	stored, newID := newReplayer(e, first), objectIDs(first.Epoch)
	defer stored.room.close()
	route, err := r.route(ctx, stored, newID)
	if err == nil && r.Route == nil {
		err = checkRoute(ctx, stored.log, route, first.Doubts)
	}
	if err != nil {
		return err
	}
	at, err := e.replayInto(ctx, stored.log, replaySizes(sizes, true), *first, newID, route, func(_, _ uint64) {})
	first.Checkpoint, first.Archives, first.Archived, first.Horizon = at, nil, at.Commit, at.Commit.Time
	return err
}

func (r Recovery) route(ctx context.Context, stored *replayer, newID func() base.ObjectID) (history.Route, error) {
	if r.Route == nil {
		t, err := history.Load(ctx, stored.pages, r.From)
		if err != nil {
			return history.Route{}, err
		}
		return t.Route(ctx, r.At)
	}
	route := *r.Route
	if len(r.Tail) == 0 {
		return route, nil
	}
	// No manifest will name this archive, so it is swept as an orphan.
	ref, err := stored.log.WriteArchive(ctx, newID(), base.Commit{Seq: r.Tail[0].First - 1}, r.Tail)
	route.Log.Archives = append(slices.Clip(route.Log.Archives), ref)
	return route, err
}

// LoadInheritance must come before IsInherited. It reads the first manifest, once.
func (d *DB) LoadInheritance(ctx context.Context) error {
	if d.inherited.Load() != nil {
		return nil
	}
	switch first, err := manifest.Read(ctx, d.log.Store, d.ID(), 1); {
	case base.IsCorruption(err):
		d.inherited.Store(&d.began)
	case err != nil:
		return err
	case first.Origin != nil:
		d.inherited.Store(&first.Archived.Time)
	default:
		d.inherited.Store(new(base.Timestamp))
	}
	return nil
}

// IsInherited reports whether the state at a time may be one that only the source of a recovery ever had as its present.
func (d *DB) IsInherited(at base.Timestamp) bool {
	until := d.inherited.Load()
	return until == nil || at < *until
}

// Fetching returns how much of its origin a recovered database has copied, or nil if it needs nothing from there.
func (d *DB) Fetching() *backup.Progress {
	if d.chain.Current().Origin == nil {
		return nil
	}
	return &d.fetched
}

// fetchLoop makes a recovered database independent of its origin.
func (d *DB) fetchLoop() {
	if o := d.chain.Current().Origin; o != nil {
		defer d.BeginMaintenance()()
		d.retry("copying a recovered database from its backup", func() error {
			if failure := d.fetched.Failure.Load(); failure != nil && !base.IsCorruption(*failure) {
				d.fetched.Failure.Store(nil) // it may well have passed
			}
			err := d.fetch(o)
			if err != nil && d.ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
				d.fetched.Failure.Store(&err)
			}
			return err
		})
	}
}

func (d *DB) fetch(o *manifest.Origin) error {
	// A copy that takes longer goes on in the next try, which renews the hold.
	ctx, cancel := context.WithTimeout(objstore.WithPriority(d.ctx, objstore.PriorityBackground), backup.RenewEvery)
	defer cancel()
	store, err := d.env.Stores.At(ctx, o.URL)
	if err != nil {
		return err
	}
	tell := func(what string, do func(context.Context) error) {
		if o.Held {
			ctx, cancel := context.WithTimeout(ctx, holdLimit)
			defer cancel()
			d.warn("could not "+what+" the hold on a backup", do(ctx))
		}
	}
	tell("renew", func(ctx context.Context) error {
		_, err := store.Hold(ctx, o.DB, d.ID())
		return err
	})
	state, release, err := d.holdHistory(ctx, o.Readers)
	if err != nil {
		return err
	}
	defer release()
	if err := store.WhileAnswering(ctx, func(ctx context.Context) error { return store.Fetch(ctx, state, &d.fetched) }); err != nil {
		return err
	}
	// In this order, so that nothing is written to a backup that the operator has been told may go.
	tell("release", func(ctx context.Context) error { return store.Release(ctx, o.DB, d.ID()) })
	return d.archiver.merge(func(m *manifest.Manifest) { m.Origin = nil })
}

// PeekRecovery reads the state that a Recovery leads to, from the store of env. All its log must fit in memory.
func PeekRecovery(ctx context.Context, env *Env, r Recovery) (*Snapshot, error) {
	m := &manifest.Manifest{Lineage: r.From.Lineage, Checkpoint: r.From.Checkpoint, Archives: r.From.Archives}
	state := newReplayer(env, m)
	defer state.room.close()
	if r.Route == nil && r.At < r.From.Archived.Time {
		route, err := r.route(ctx, state, nil)
		if err != nil {
			return nil, err
		}
		r.Route = &route
	}
	if r.Route != nil {
		m.Checkpoint, m.Archives = r.Route.From, r.Route.Log.Archives
	}
	err := state.catchUp(ctx, m)
	if err == nil {
		err = state.extend(ctx, r.Tail)
	}
	v := new(version)
	v.layers.Store(&layers{active: state.table, tree: m.Checkpoint.Keys(state.pages)})
	return &Snapshot{version: v, seq: max(m.Checkpoint.Commit.Seq, lastBy(state.groups, r.At))}, err
}
