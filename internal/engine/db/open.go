package db

import (
	"context"
	"fmt"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// StoreFor returns the client whose requests are counted and scheduled as a database's own.
func (e *Env) StoreFor(id base.DatabaseID) *objstore.Client { return e.Store.For(id.String()) }

// Create makes an empty database. It does nothing if the database exists.
func Create(ctx context.Context, env *Env, id base.DatabaseID) error {
	return manifest.Start(ctx, env.StoreFor(id), env.Clock, manifest.Manifest{Lineage: layout.Lineage{DB: id}})
}

// Claim is what a manifest says of a database's writer.
type Claim struct {
	Epoch      base.Epoch
	Owner      string
	Released   bool // Owner has handed it over, or nobody has ever had it
	Unfinished int  // takeovers begun since one last completed
}

func claimIn(m *manifest.Manifest) Claim {
	return Claim{Epoch: m.Epoch, Owner: m.Owner, Released: m.Released(), Unfinished: m.Unfinished}
}

// A Guard returns nil if this node may replace the writer that made a claim. A takeover calls it
// before each try of its own claim, and that try loses if any manifest has been created since. So
// however stale its view, or long its pause, a node never replaces a writer that it has not judged.
// Safety does not depend on this. The nil Guard allows everything.
type Guard func(context.Context, Claim) error

func (g Guard) check(ctx context.Context, m *manifest.Manifest) error {
	if g == nil {
		return nil
	}
	return g(ctx, claimIn(m))
}

// LastOwner suggests whom to ask before taking a database over. It may be stale.
func LastOwner(ctx context.Context, env *Env, id base.DatabaseID) (Claim, error) {
	m, err := manifest.Newest(ctx, env.StoreFor(id), id)
	if err != nil {
		return Claim{}, err
	}
	return claimIn(m), nil
}

// Open makes this process the one writer of an existing database, whatever
// became of the last. It needs nothing from local disk, and reads no pages.
//
//  1. Claim the next epoch, in the next manifest.
//  2. Seal every epoch not yet ended, and close and seal the shared logs that they used.
//  3. Record their ends in another manifest: the database's, or the shared log's.
//  4. Wait out their leases.
//
// The log is replayed meanwhile. Open may die at any point: its claim leaves the
// next successor all that it needs.
func Open(ctx context.Context, env *Env, id base.DatabaseID, opts Options) (*DB, error) {
	return OpenGuarded(ctx, env, id, opts, nil)
}

// OpenGuarded is Open, but gives up with the guard's error if that returns one.
func OpenGuarded(ctx context.Context, env *Env, id base.DatabaseID, opts Options, guard Guard) (*DB, error) {
	m, err := find(ctx, env, id, &opts)
	if err != nil {
		return nil, err
	}
	// Ask before waiting for memory, which makes other databases checkpoint.
	if err := guard.check(ctx, m); err != nil {
		return nil, err
	}
	r := newReplica(env, m)
	replayed, err := r.admit(ctx, m)
	if err != nil {
		return nil, fmt.Errorf("waiting for memory to open database %v: %w", id, err)
	}
	defer replayed()
	return open(ctx, r, m, Position{}, opts, guard)
}

// find completes opts, and returns a recent manifest to start from.
func find(ctx context.Context, env *Env, id base.DatabaseID, opts *Options) (*manifest.Manifest, error) {
	if err := opts.complete(env); err != nil {
		return nil, err
	}
	m, err := manifest.Listed(ctx, env.StoreFor(id), id)
	if err != nil {
		return nil, fmt.Errorf("finding database %v: %w", id, err)
	}
	return m, nil
}

// open takes a database over, given any of its manifests and a replica that may
// already hold much of its log.
func open(ctx context.Context, r *replica, m *manifest.Manifest, hint Position, opts Options, guard Guard) (*DB, error) {
	env, id := r.env, m.DB
	search := searchForEnd(ctx, r.log, m, hint)
	defer search.Close()
	chain, err := claimEpoch(ctx, r, m, opts, guard)
	if err != nil {
		r.room.close()
		return nil, fmt.Errorf("claiming database %v: %w", id, err)
	}
	claim := chain.Current()
	d := &DB{
		env: env, opts: opts, logger: env.Logger.With("db", id, "epoch", claim.Epoch),
		epoch: claim.Epoch, chain: chain, log: r.log, pages: r.pages, room: r.room,

		uploads:      make(map[base.ObjectID]*Upload),
		mover:        mover{news: newBell(), done: make(chan struct{})},
		checkpointer: checkpointer{dirty: newBell(), urgent: newBell(), requests: make(chan chan struct{}), chores: make(chan *chore, 1), ingests: make(chan *ingestRequest)},
		visitors:     visitors{choosing: make(chan struct{}, 1)},
		corruptions:  corruptions{found: newBell(), byName: make(map[string]Corruption)},
		inUse:        newBell(),
		handovers:    make(chan chan error),
		done:         make(chan struct{}),
	}
	t := takeover{env: env, chain: chain, claim: claim, replica: r, search: search}
	tail, err := t.runUnlessOvertaken(ctx)
	if err != nil {
		d.room.close()
		return nil, fmt.Errorf("taking over database %v: %w", id, t.explain(ctx, err))
	}
	d.start(r, claim, tail)
	return d, nil
}

// claimEpoch starts the next epoch. After a handover every round trip keeps clients
// waiting, so the last of the log is read meanwhile, in case m is the newest.
func claimEpoch(ctx context.Context, r *replica, m *manifest.Manifest, opts Options, guard Guard) (*manifest.Chain, error) {
	var reading sync.WaitGroup
	readCtx, stop := context.WithCancel(ctx)
	defer stop()
	if m.Released() {
		reading.Go(func() { r.catchUp(readCtx, m) }) // the takeover does it again, and minds errors
	}
	check := func(previous *manifest.Manifest) error { return guard.check(ctx, previous) }
	chain, err := manifest.Claim(ctx, r.log.Store, r.env.Clock, m, r.env.Owner, wal.Epoch{Window: opts.Window, Lease: opts.Lease}, check)
	if err != nil || chain.Current().Number != m.Number+1 {
		stop()
	}
	reading.Wait()
	return chain, err
}

// start begins to serve.
func (d *DB) start(r *replica, claim *manifest.Manifest, tail []wal.Group) {
	d.last = r.last
	d.applied.Store(uint64(d.last.Seq))
	d.installLocked(claim.Checkpoint, &layers{active: r.table, tree: claim.Checkpoint.Keys(d.pages)})
	if r.last != r.checkpoint {
		d.noteGrowthLocked(r.table, 0)
	}

	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.writer = d.log.NewWriter(wal.WriterConfig{
		Epoch: *claim.Find(d.epoch, wal.Stay{}), Last: d.last, Tail: tail,
		Pace: d.opts.Pace, Clock: d.env.Clock, NewID: d.newID, Logger: d.logger,
	})
	d.archiver = &archiver{
		ctx: d.ctx, log: d.log, writer: d.writer, chain: d.chain, newID: d.newID, update: d.update, progress: d.mover.news,
		turn: make(chan struct{}, 1), raised: newBell(), urgent: newBell(),
	}
	d.archiver.noteSpills(r.groups[:len(r.groups)-len(tail)])
	d.mover.db = d
	d.ChooseLog(d.opts.Log)
	d.env.add(d)
	d.workers.Go(func() {
		// The first merge, if there was a takeover, records that it has completed.
		for d.mergeUntilDone() && d.archiver.awaitWork(d.opts.MergeEvery) {
		}
	})
	if pool := d.env.pool; pool != nil && d.ID() != base.SystemDatabase {
		d.workers.Go(func() { d.mover.run(pool) })
	} else {
		close(d.mover.done)
	}
	d.workers.Go(d.checkpointLoop)
	d.workers.Go(func() { d.archiver.trimLoop(d.warn) })
	d.workers.Go(d.heatLoop)
	d.workers.Go(d.corruptionLoop)
	go d.supervise()
}
