package db

import (
	"cmp"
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
// became of the last. It needs nothing from local disk, and no page.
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
	return open(ctx, newReplayer(env, m), m, Position{}, opts, guard)
}

// find completes opts, and returns a recent manifest to start from.
func find(ctx context.Context, env *Env, id base.DatabaseID, opts *Options) (*manifest.Manifest, error) {
	if err := opts.complete(env); err != nil {
		return nil, err
	}
	m, err := manifest.ListedExpecting(ctx, env.StoreFor(id), id, idleAt(ctx))
	if err != nil {
		return nil, fmt.Errorf("finding database %v: %w", id, err)
	}
	return m, nil
}

// open takes a database over, given any of its manifests and a replayer that may
// already hold much of its log.
func open(ctx context.Context, r *replayer, m *manifest.Manifest, hint Position, opts Options, guard Guard) (*DB, error) {
	env, id := r.env, m.DB
	replayed, err := r.admit(ctx, m)
	if err != nil {
		r.room.close()
		return nil, fmt.Errorf("waiting for memory to open database %v: %w", id, err)
	}
	defer replayed()
	search := searchForEnd(ctx, r.log, m, hint)
	defer search.Close()
	var lease wal.Grant
	chain, err := claimEpoch(ctx, r, m, opts, func(previous *manifest.Manifest) error {
		err := guard.check(ctx, previous)
		lease = wal.GrantFrom(env.Clock)
		return err
	})
	if err != nil {
		r.room.close()
		return nil, fmt.Errorf("claiming database %v: %w", id, err)
	}
	claim := chain.Current()
	r.forgetUnlessFollowing(claim.Epoch - 1)
	lasting, end := context.WithCancel(context.Background())
	t := takeover{env: env, chain: chain, claim: claim, replayer: r, search: search, lasting: lasting}
	tail, err := t.runUnlessOvertaken(ctx)
	if err != nil {
		end()
		r.room.close()
		return nil, fmt.Errorf("taking over database %v: %w", id, t.explain(ctx, err))
	}
	d := start(r, chain, tail, lease, opts)
	context.AfterFunc(d.ctx, end)
	if r.waived {
		if err := d.archiveTail(ctx); err != nil {
			return nil, fmt.Errorf("taking over database %v: %w", id, err)
		}
	}
	if claim.Unfinished > 0 { // clients of an earlier owner may still rely on their locks
		d.graceEnd = waitedOut(env.Clock.Now(), Grace)
	}
	return d, nil
}

// archiveTail retires the earlier logs before any commit is made. If a segment that has been given up were put back
// while they were listed, the next successor would take its commits for those that have since got the same numbers.
func (d *DB) archiveTail(ctx context.Context) error {
	stop := context.AfterFunc(ctx, d.Abort)
	if merged := d.archiver.mergeUntilDone(); stop() && merged {
		return nil
	}
	d.Abort()
	return cmp.Or(context.Cause(ctx), d.Err())
}

// claimEpoch starts the next epoch. After a handover every round trip keeps clients
// waiting, so the last of the log is read meanwhile, in case m is the newest.
func claimEpoch(ctx context.Context, r *replayer, m *manifest.Manifest, opts Options, check func(*manifest.Manifest) error) (*manifest.Chain, error) {
	var reading sync.WaitGroup
	readCtx, stop := context.WithCancel(ctx)
	defer stop()
	if m.Released() {
		reading.Go(func() { r.catchUp(readCtx, m) }) // the takeover does it again, and minds errors
	}
	if small := opts.fetchesWhole(m); small || m.Number == idleAt(ctx) {
		reading.Go(func() { r.readFirstPages(readCtx, m, small) })
	}
	chain, err := manifest.Claim(ctx, r.log.Store, r.env.Clock, m, r.env.Owner, wal.Epoch{Window: opts.Window, Lease: opts.Lease}, check)
	if err != nil || chain.Current().Number != m.Number+1 {
		stop()
	}
	reading.Wait()
	return chain, err
}

// start begins to serve what a takeover has recovered. The tail is the part of it that is in no archive.
func start(r *replayer, chain *manifest.Chain, tail []wal.Group, lease wal.Grant, opts Options) *DB {
	r.room.countIn(&r.env.used)
	t, moverNews := startTenure(r, chain, tail, opts), newSignal()
	t.writer.BeginLease(lease)
	d := &DB{
		tenure: t, room: r.room, last: r.last, uploads: make(map[base.ObjectID]*Upload), done: make(chan struct{}),
		holds: newHoldSet(), corruptions: newCorruptions(t.logger), archiver: newArchiver(t, moverNews),
		rebuildTurns: make(chan struct{}, concurrentRebuilds), uploadTurn: make(chan struct{}, 1),
	}
	d.checkpointer = newCheckpointer(t, d, d.archiver, d.room)
	d.mover = newMover(t, moverNews, d.archiver.urgent)
	d.warmer = newWarmer(t, d.archiver)

	at := chain.Current().Checkpoint
	d.applied.Store(uint64(d.last.Seq))
	d.installLocked(at, &layers{active: r.table, tree: at.Keys(d.pages)})
	if r.last != r.checkpoint {
		d.noteGrowthLocked(r.table, 0)
	}
	d.archiver.noteSpills(r.groups[:len(r.groups)-len(tail)])

	d.env.add(d)
	for _, worker := range []func(){d.archiver.run, d.archiver.trimLoop, d.archiver.doubtLoop, d.checkpointer.run, d.mover.run, d.warmer.run, d.corruptionLoop, d.fetchLoop} {
		d.workers.Go(worker)
	}
	go d.supervise()
	return d
}
