package sharedlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// Config tunes a node's shared logs. A zero field takes its default.
type Config struct {
	// Lease, Window and Pace are as for a database's own log, but for all members together.
	Lease  time.Duration
	Window base.Slot
	Pace   wal.Pace
	// RecordEvery is the time between a busy log's manifests.
	RecordEvery time.Duration
	// StuckAfter is how long a member may hold the floor down before the others move to a new log.
	StuckAfter time.Duration
	// If two logs are closed by force within Backoff, the members use their own logs for that long.
	Backoff time.Duration
	// MinDatabases is how many databases a node must have open before any of them shares.
	MinDatabases int
	// DigestMembers is how many members a digest must serve to be worth writing.
	DigestMembers int
}

// PaceFor returns the pace of a shared log, on a node whose databases have the given one.
// It reaches the same limit at half the load, since it is paid for by many. Several busy members raise that limit: see Booking.
func PaceFor(own wal.Pace) wal.Pace {
	own.CommitsPerSegment /= 2
	return own
}

func (c *Config) complete() {
	c.Lease = cmp.Or(c.Lease, 2*time.Second)
	c.Window = cmp.Or(c.Window, 32)
	c.Pace = cmp.Or(c.Pace, PaceFor(wal.DefaultPace))
	c.RecordEvery = cmp.Or(c.RecordEvery, 5*time.Second)
	c.StuckAfter = cmp.Or(c.StuckAfter, 30*time.Second)
	c.Backoff = cmp.Or(c.Backoff, 30*time.Second)
	c.MinDatabases = cmp.Or(c.MinDatabases, 3)
	c.DigestMembers = cmp.Or(c.DigestMembers, 8)
}

// Pool runs a node's shared logs. New members join the current one; the others are those that are
// retired, and waiting for their members to leave. A log is started when it is first needed.
type Pool struct {
	Config
	store     *objstore.Client
	logStores *logstore.Pool // may be nil
	clock     clock.Clock
	witness   *wal.Witness
	owner     string
	logger    *slog.Logger

	ctx     context.Context // ends when the pool is aborted
	abort   context.CancelFunc
	closing chan struct{}
	keepers sync.WaitGroup
	turn    chan struct{} // held while a log is started
	digests atomic.Bool
	stalls  chan logstore.Set // of the logs that cannot win a slot

	mu      sync.Mutex
	closed  bool
	current *keeper         // nil if there is none
	losses  []clock.Instant // when the last two logs were found to be closed by force
	stats   Stats
	// usable is where new logs go, and relocated is closed and replaced when that changes.
	usable    logstore.Set
	relocated chan struct{}
	// These are the sum and the number of the bookings that are not empty.
	weight, bookings int64
}

// Stats counts what has happened to a node's shared logs.
type Stats struct {
	Started int64
	Lost    int64 // closed by another node, to take a member
	Retired int64 // replaced, as a rule because a member was not archiving
	Stalled int64 // how often the log stores have failed, so that the node's databases went to the main store
	// OnMainStore says that the cluster has log stores, but that this node cannot use them now.
	OnMainStore bool
}

// NewPool returns a Pool with no log. The owner is the node's address.
func NewPool(cfg Config, store *objstore.Client, logStores *logstore.Pool, c clock.Clock, witness *wal.Witness, owner string, logger *slog.Logger) *Pool {
	cfg.complete()
	p := &Pool{
		Config: cfg, store: store.For(Tenant), logStores: logStores, clock: c, witness: witness, owner: owner, logger: logger,
		closing: make(chan struct{}), turn: make(chan struct{}, 1), stalls: make(chan logstore.Set, 1), relocated: make(chan struct{}),
	}
	p.ctx, p.abort = context.WithCancel(context.Background())
	if logStores != nil {
		p.usable, _ = logStores.Wanted()
		p.keepers.Go(p.watchStores)
	}
	return p
}

func (p *Pool) log(id base.DatabaseID) log {
	return log{id: id, store: p.store, logStores: p.logStores, clock: p.clock, witness: p.witness}
}

// PlanDigests lets the logs' later manifests ask for digests. Earlier builds cannot read such a manifest.
func (p *Pool) PlanDigests() { p.digests.Store(true) }

// Membership is a database's seat in a shared log, with the news that should make it move.
type Membership struct {
	*wal.Seat
	// Lost is closed once the log sends nothing more. Retired is closed if the log
	// still works, but takes no new members, and would like to end.
	Lost, Retired <-chan struct{}
	// Stores is empty if the log is in the main store.
	Stores logstore.Set
	// Private says that the log takes no other member.
	Private bool
}

// Join reserves a seat in the current log, which it starts if there is none.
func (p *Pool) Join(ctx context.Context, db base.DatabaseID) (*Membership, error) {
	m, err := p.joinCurrent(ctx, db)
	if err != nil {
		return nil, err
	}
	return m, p.checkStores(ctx, m)
}

func (p *Pool) joinCurrent(ctx context.Context, db base.DatabaseID) (*Membership, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if m, err := p.reserve(db, nil); m != nil || err != nil {
		return m, err
	}
	first, err := p.create(ctx, p.Window, p.Lease)
	if err != nil {
		return nil, fmt.Errorf("starting a shared log: %w", err)
	}
	return p.reserve(db, first)
}

// JoinPrivate starts a log for one database. Only such a log can take a database that does not share to the log stores.
func (p *Pool) JoinPrivate(ctx context.Context, db base.DatabaseID, window base.Slot, lease time.Duration, pace wal.Pace) (*Membership, error) {
	first, err := p.create(ctx, window, lease)
	if err != nil {
		return nil, fmt.Errorf("starting a log: %w", err)
	}
	p.mu.Lock()
	if p.closed {
		p.mu.Unlock()
		return nil, base.ErrClosed
	}
	m := p.startLocked(first, pace).reserve(db)
	p.mu.Unlock()
	m.Private = true
	return m, p.checkStores(ctx, m)
}

// reserve returns nil if there is no current log, and no first manifest to start one from.
func (p *Pool) reserve(db base.DatabaseID, first *Manifest) (*Membership, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, base.ErrClosed
	}
	p.noteLossLocked()
	if first != nil {
		p.current = p.startLocked(first, p.Pace)
	} else if p.current == nil || !p.current.stores.Equal(p.usable) {
		return nil, nil
	}
	return p.current.reserve(db), nil
}

func (p *Pool) startLocked(first *Manifest, pace wal.Pace) *keeper {
	k := newKeeper(p, first, pace)
	p.stats.Started++
	p.keepers.Go(k.run)
	return k
}

// create stores a new log's index entry and first manifest. Both come before any slot.
func (p *Pool) create(ctx context.Context, window base.Slot, lease time.Duration) (_ *Manifest, err error) {
	l := p.log(base.NewDatabaseID())
	first := &Manifest{Log: l.id, Number: 1, Owner: p.owner, State: Open, Window: window, Lease: lease}
	first.Stores, _ = p.Stores()
	if first.quick() {
		if first.Adoption, err = p.logStores.Adoption(ctx); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(objstore.WithPriority(ctx, objstore.PriorityLog))
	group.Go(func() error {
		return p.store.Create(ctx, layout.LogIndexEntry(l.id), codec.End(indexFormat.Begin(0)), nil)
	})
	group.Go(func() error {
		winner, err := l.propose(ctx, nil, first)
		if err == nil && winner != first {
			return errors.New("the collector took it for abandoned")
		}
		return err
	})
	return first, group.Wait()
}

// noteLossLocked forgets the current log if it is lost.
func (p *Pool) noteLossLocked() {
	if p.current == nil {
		return
	}
	select {
	case <-p.current.shared.Lost():
		p.current = nil
		p.stats.Lost++
		p.losses = append(p.losses[max(0, len(p.losses)-1):], p.clock.Now())
	default:
	}
}

// BackingOff reports whether logs have lately been closed by force one after another. Each time
// costs every member a pause, so those that can had better use their own logs.
func (p *Pool) BackingOff() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteLossLocked()
	return len(p.losses) == 2 && p.losses[1].Sub(p.losses[0]) < p.Backoff && p.clock.Now().Sub(p.losses[1]) < p.Backoff
}

// Stats returns the pool's counters.
func (p *Pool) Stats() Stats {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteLossLocked()
	return p.stats
}

// retire has a log take no new members.
func (p *Pool) retire(k *keeper) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stats.Retired++
	if p.current == k {
		p.current = nil
	}
}

// withdrawIfEmpty reports whether a log has no members, and if so sees that it gets none.
func (p *Pool) withdrawIfEmpty(k *keeper) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	empty := !k.shared.Occupied()
	if empty && p.current == k {
		p.current = nil
	}
	return empty
}

// Close finishes the logs whose members have all left, and stops the others. Once ctx
// has ended it stops them all, as a crash would. The collector deals with what is left.
func (p *Pool) Close(ctx context.Context) {
	if ctx.Err() != nil {
		p.abort()
	}
	defer context.AfterFunc(ctx, p.abort)()
	p.mu.Lock()
	if !p.closed {
		p.closed, p.current = true, nil
		close(p.closing)
	}
	p.mu.Unlock()
	p.keepers.Wait()
	p.abort()
}
