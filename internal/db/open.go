package db

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/layout"
	"github.com/varvedb/varve/internal/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/wal"
)

// A successor waits a tenth longer than the lease. Reads are safe as long as no
// node's clock runs that much faster than another's; real ones differ by parts
// per million.
const driftMarginDivisor = 10

// rivalInterval is how often a takeover looks for a later claim. Most are over before the first look.
const rivalInterval = 4 * time.Second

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
//  2. Seal every epoch not yet ended.
//  3. Record their ends in another manifest.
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
	return open(ctx, r, m, opts, guard)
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
func open(ctx context.Context, r *replica, m *manifest.Manifest, opts Options, guard Guard) (*DB, error) {
	env, id := r.env, m.DB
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
		merger:       merger{turn: make(chan struct{}, 1), raised: newBell()},
		checkpointer: checkpointer{dirty: newBell(), urgent: newBell(), requests: make(chan chan struct{}), chores: make(chan *chore, 1)},
		visitors:     visitors{choosing: make(chan struct{}, 1)},
		corruptions:  corruptions{found: newBell(), byName: make(map[string]Corruption)},
		inUse:        newBell(),
		handovers:    make(chan chan error),
		done:         make(chan struct{}),
	}
	tail, err := d.takeOverUnlessOvertaken(ctx, r, claim)
	if err != nil {
		d.room.close()
		return nil, fmt.Errorf("taking over database %v: %w", id, d.explain(ctx, err))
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
		reading.Go(func() { r.catchUp(readCtx, m) }) // takeOver does it again, and minds errors
	}
	check := func(previous *manifest.Manifest) error { return guard.check(ctx, previous) }
	chain, err := manifest.Claim(ctx, r.log.Store, r.env.Clock, m, r.env.Owner, wal.Epoch{Window: opts.Window, Lease: opts.Lease}, check)
	if err != nil || chain.Current().Number != m.Number+1 {
		stop()
	}
	reading.Wait()
	return chain, err
}

// takeOverUnlessOvertaken gives up on seeing a later claim. That successor may
// delete slots that we know to exist, and we would wait out each as a stale 404.
func (d *DB) takeOverUnlessOvertaken(ctx context.Context, r *replica, claim *manifest.Manifest) (tail []wal.Group, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	watching, stop := context.WithCancel(ctx)
	group.Go(func() error { return d.chain.Watch(watching, rivalInterval) })
	group.Go(func() (err error) {
		defer stop()
		tail, err = d.takeOver(ctx, r, claim)
		return err
	})
	err := group.Wait()
	return tail, err
}

// explain tells damage from being overtaken: a faster successor may have archived
// and deleted what we found missing. Only creating a manifest can rule that out.
func (d *DB) explain(ctx context.Context, err error) error {
	if _, damaged := errors.AsType[*base.DamageError](err); damaged {
		if err := d.chain.Update(ctx, func(*manifest.Manifest) {}); errors.Is(err, base.ErrFenced) {
			return err
		}
	}
	return err
}

// takeOver returns when every earlier commit is in memory and no earlier writer
// can answer a read. Its result is the recovered log that is in no archive.
func (d *DB) takeOver(ctx context.Context, r *replica, claim *manifest.Manifest) (tail []wal.Group, _ error) {
	var leaseStart clock.Instant
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.catchUp(groupCtx, claim) })
	group.Go(func() (err error) {
		if leaseStart, err = d.endEpochs(objstore.WithPriority(groupCtx, objstore.PriorityLog), claim); err != nil {
			return err
		}
		tail, err = d.log.Tail(groupCtx, d.chain.Current().Epochs, claim.Archived)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := r.finish(ctx, claim.Archived, tail); err != nil {
		return nil, err
	}
	leaseEnd := leaseStart.Add(claim.LeaseDebt + claim.LeaseDebt/driftMarginDivisor)
	for d.env.Clock.Now() < leaseEnd {
		if err := clock.Sleep(ctx, max(leaseEnd.Sub(d.env.Clock.Now()), time.Millisecond)); err != nil {
			return nil, err
		}
	}
	return tail, nil
}

// endEpochs seals the earlier epochs and records where they end. It returns a
// moment that is after the start of every lease that they can have.
func (d *DB) endEpochs(ctx context.Context, claim *manifest.Manifest) (leaseStart clock.Instant, _ error) {
	leaseStart = d.env.Clock.Now()
	epochs := slices.Clone(claim.Epochs)
	seen := make([]clock.Instant, len(epochs))
	group, groupCtx := errgroup.WithContext(ctx)
	for i, e := range epochs {
		if !e.Ended && e.Number != d.epoch {
			group.Go(func() error {
				sealed, err := d.log.Seal(groupCtx, e, d.env.Clock)
				epochs[i], seen[i] = sealed.Epoch, sealed.Seen
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || slices.Equal(epochs, claim.Epochs) {
		return leaseStart, err
	}
	// An epoch with nothing above its floor has nothing more to tell.
	epochs = slices.DeleteFunc(epochs, func(e wal.Epoch) bool { return e.Ended && e.Last == e.Floor })
	return max(leaseStart, slices.Max(seen)), d.chain.Update(ctx, func(m *manifest.Manifest) { m.Epochs = epochs })
}

// start begins to serve.
func (d *DB) start(r *replica, claim *manifest.Manifest, tail []wal.Group) {
	d.last = r.last
	d.applied.Store(uint64(d.last.Seq))
	d.installLocked(claim.Checkpoint, &layers{active: r.table, tree: claim.Checkpoint.Keys(d.pages)})
	d.merger.noteSpills(r.groups[:len(r.groups)-len(tail)])
	if r.last != r.checkpoint {
		d.noteGrowthLocked(r.table, 0)
	}

	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.writer = d.log.NewWriter(wal.WriterConfig{
		Epoch: *ownEpoch(claim), Last: d.last, Tail: tail,
		Pace: d.opts.Pace, Clock: d.env.Clock, NewID: d.newID, Logger: d.logger,
	})
	d.env.add(d)
	d.workers.Go(func() {
		// The first merge, if there was a takeover, records that it has completed.
		if d.mergeUntilDone() {
			d.mergeLoop()
		}
	})
	d.workers.Go(d.checkpointLoop)
	d.workers.Go(d.trimLoop)
	d.workers.Go(d.heatLoop)
	d.workers.Go(d.corruptionLoop)
	go d.supervise()
}
