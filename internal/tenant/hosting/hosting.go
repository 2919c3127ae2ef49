// Package hosting keeps the databases that are open in this process. Each is
// opened on first use, once, and again if it is needed after it has stopped.
// Callers that want a database while it is being opened all wait for that one opening.
//
// The invariant is that a node has at most one instance of a database: it starts to open
// the next only when the last has finished closing.
package hosting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// openWait is how long a caller waits for a database. The opening goes on
	// without it, since a long log takes time to replay, until nothing has come from
	// the store for openLimit. The wait for the previous owner's lease comes on top of that.
	openWait  = 30 * time.Second
	openLimit = 10 * time.Minute
	// explainLimit is enough for one request.
	explainLimit = time.Second
	// closeLimit bounds a clean close. Past it the next owner waits out a lease.
	// A store that takes seconds for each request gets slowCloseLimit, since a takeover would then take minutes.
	closeLimit     = 20 * time.Second
	slowCloseLimit = 55 * time.Second
	// Those who waited for a database are let in this far apart, in the order in which
	// they came. Thousands at once would advance in step, and none commit until all did.
	queueStep = 100 * time.Microsecond
)

// Config is what a Node needs.
type Config struct {
	Env     *db.Env
	Options db.Options
	// Open, if it is not nil, takes the place of db.Open. It can ask other nodes first: see SetClaiming.
	Open func(context.Context, base.DatabaseID) (*db.DB, error)
	// Wake is system.Cache.Wake. A database that a backup has marked as idle does not open without it.
	Wake func(context.Context, base.DatabaseID) error
	// IdleAfter is how long a database stays open with no transaction, or up to
	// twice that, and then until the collector has done with it. If it is zero, it
	// stays open, as the system database always does.
	//
	// Gain: an unused database gives back its memory and goroutines. On an earlier build, a node with 3,311 open had 3.1
	// GB resident.
	// The zero value is off because the next client then waits for the database to open again.
	// Turn it on in a node with many databases. varve serve does, unless it has --idle-after 0.
	// Journal: journal/placement.md, under "Idle databases".
	IdleAfter time.Duration
	// MaxOpen is how many open databases the node has memory for. Beyond it, idle ones are closed without
	// waiting for IdleAfter, unless that is zero. Those that are in use stay open. Zero is no limit.
	MaxOpen int
}

// Node is a set of open databases.
type Node struct {
	cfg      Config
	stopping context.Context
	stop     context.CancelFunc
	keepers  sync.WaitGroup
	thinning atomic.Bool               // see thin
	closeBy  atomic.Pointer[time.Time] // see CloseBy

	mu        sync.Mutex
	databases map[base.DatabaseID]*database // opening, open or closing

	corrupt sync.Map // has the error of each database whose last opening met corruption
}

// database is one tenure: the time from when this node starts to open a database until it has closed.
type database struct {
	released context.Context // ends with a call of release
	release  context.CancelFunc
	opened   chan struct{}        // closed once manager or err is set
	queued   atomic.Int64         // how many have waited for that
	claiming atomic.Bool          // see SetClaiming
	outage   func() time.Duration // for how long the store has failed the opening, or the whole node
	manager  *txn.Manager
	err      error
	ended    chan struct{} // closed once it has left Node.databases
}

// New returns a node with no database open.
func New(cfg Config) *Node {
	if cfg.Open == nil {
		cfg.Open = func(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
			return db.Open(ctx, cfg.Env, id, cfg.Options)
		}
	}
	n := &Node{cfg: cfg, databases: map[base.DatabaseID]*database{}}
	n.stopping, n.stop = context.WithCancel(context.Background())
	return n
}

// Create makes an empty database in the store, unless it is there already.
func (n *Node) Create(ctx context.Context, id base.DatabaseID) error {
	ctx, cancel := context.WithTimeout(ctx, openWait)
	defer cancel()
	return db.Create(ctx, n.cfg.Env, id)
}

// Open returns the database, which it takes over first if it is not open here. It stops
// waiting once the store has been failing for the context's system.GivenStoreTimeout.
func (n *Node) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	ctx, cancel := context.WithTimeout(ctx, openWait)
	defer cancel()
	for {
		d, err := n.tenure(id)
		if err == nil {
			err = d.awaitTurn(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("opening database %s: %w", id, n.explain(ctx, id, err))
		}
		if d.err != nil || d.released.Err() == nil && d.manager.DB().Err() == nil {
			return d.manager, d.err
		}
		if err := d.await(ctx, d.ended); err != nil {
			return nil, fmt.Errorf("reopening database %s: %w", id, err)
		}
	}
}

// explain replaces a timeout by the last opening's error, if that named an object which still seems to be missing.
// An opening takes longer to believe a 404 than a caller waits, so one who retries after a pause would never hear of it.
func (n *Node) explain(ctx context.Context, id base.DatabaseID, err error) error {
	last, known := n.corrupt.Load(id)
	if !known || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), explainLimit)
	defer cancel()
	corruption := last.(*base.CorruptionError)
	if _, again := n.cfg.Env.Store.Peek(ctx, corruption.Object, objstore.Range{Length: 1}, nil); errors.Is(again, objstore.ErrNotFound) {
		return corruption
	}
	return err
}

func (d *database) awaitTurn(ctx context.Context) error {
	select {
	case <-d.opened:
		return nil
	default:
	}
	ahead := d.queued.Add(1) - 1
	if err := d.await(ctx, d.opened); err != nil || d.err != nil {
		return err
	}
	return clock.Sleep(ctx, min(time.Duration(ahead)*queueStep, time.Second))
}

// await waits for a step of the tenure. Only failures of the store count against the store timeout,
// so a caller with a short one still waits out an earlier owner's lease, or the replay of a long log.
func (d *database) await(ctx context.Context, event <-chan struct{}) error {
	timeout := system.GivenStoreTimeout(ctx)
	if timeout <= 0 {
		return await(ctx, event)
	}
	for wait := timeout; wait > 0; wait = timeout - d.outage() {
		select {
		case <-event:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(max(wait, timeout/16)): // an outage stands still between two tries
		}
	}
	return txn.ErrStoreTimeout
}

func await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tenure returns the current tenure of a database, starting one if need be.
func (n *Node) tenure(id base.DatabaseID) (*database, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopping.Err() != nil {
		return nil, base.ErrClosed
	}
	d := n.databases[id]
	if d == nil {
		ctx, release := context.WithCancel(n.stopping)
		d = &database{released: ctx, release: release, opened: make(chan struct{}), ended: make(chan struct{})}
		ctx, outage := objstore.WatchOutage(ctx)
		d.outage = func() time.Duration { return max(outage(), n.cfg.Env.Store.Outage()) }
		n.databases[id] = d
		n.keepers.Go(func() { n.keep(ctx, id, d) })
	}
	return d, nil
}

// keep opens a database, and closes it when it stops or ctx ends.
func (n *Node) keep(ctx context.Context, id base.DatabaseID, d *database) {
	log, began := n.cfg.Env.Logger.With("db", id), time.Now()
	opened, err := n.takeOver(ctx, id)
	if corruption, ok := errors.AsType[*base.CorruptionError](err); ok {
		n.corrupt.Store(id, corruption)
	} else {
		n.corrupt.Delete(id)
	}
	if err != nil {
		standingBy := id == base.SystemDatabase && errors.Is(err, base.ErrFenced) // and so keeps asking
		if _, elsewhere := errors.AsType[*base.Elsewhere](err); !elsewhere && !standingBy {
			log.Warn("database not opened", "err", err)
		}
		d.err = fmt.Errorf("opening database %s: %w", id, err)
		n.forget(id, d)
		close(d.opened)
		return
	}
	defer n.forget(id, d)
	log.Info("database opened", "took", time.Since(began).Round(time.Millisecond))
	d.manager = txn.NewManager(opened)
	defer d.manager.Close()
	close(d.opened)
	if n.cfg.IdleAfter > 0 && id != base.SystemDatabase {
		defer d.releaseWhenIdle(n.cfg.IdleAfter)()
		n.thinIfCrowded()
	}

	select {
	case <-opened.Done():
		log.Warn("database stopped", "err", opened.Err())
		opened.Abort()
	case <-ctx.Done():
		if err := d.prepareRelease(); err != nil {
			log.Warn("counters not saved before closing", "err", err)
		}
		if err := n.closeCleanly(opened); err != nil {
			log.Warn("database not closed cleanly", "err", err)
			opened.Abort()
		}
	}
}

// CloseBy keeps a slow store from prolonging any later close beyond a deadline.
func (n *Node) CloseBy(deadline time.Time) { n.closeBy.Store(&deadline) }

func (n *Node) closeCleanly(opened *db.DB) error {
	limit := slowCloseLimit
	if deadline := n.closeBy.Load(); deadline != nil {
		limit = min(limit, max(time.Until(*deadline), closeLimit))
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	defer time.AfterFunc(closeLimit, func() {
		if !n.cfg.Env.StoreFor(opened.ID()).IsVerySlow() {
			cancel()
		}
	}).Stop()
	return opened.Close(ctx)
}

// prepareRelease has a short limit, as clients wait for the next owner meanwhile.
func (d *database) prepareRelease() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	return d.manager.PrepareRelease(ctx)
}

func (n *Node) takeOver(released context.Context, id base.DatabaseID) (opened *db.DB, err error) {
	ctx, cancel := db.WithOpenLimit(released, openLimit)
	defer cancel()
	if opened, err = n.cfg.Open(ctx, id); err == nil {
		err = n.wake(ctx, opened)
	}
	switch cause := context.Cause(ctx); {
	case errors.Is(err, context.Canceled) && errors.Is(cause, context.DeadlineExceeded):
		err = cause
	case errors.Is(err, context.Canceled):
		err = base.ErrClosed
	}
	return opened, err
}

// wake comes before any use of a database. If one that was marked as idle has committed since, an earlier owner has woken it.
func (n *Node) wake(ctx context.Context, opened *db.DB) error {
	if opened.Manifest().IdleBefore != opened.Last().Seq+1 {
		return nil
	}
	err := n.cfg.Wake(ctx, opened.ID())
	if err != nil && n.closeCleanly(opened) != nil {
		opened.Abort()
	}
	return err
}

func (n *Node) forget(id base.DatabaseID, d *database) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.databases, id)
	d.release()
	close(d.ended)
}

func (n *Node) lookup(id base.DatabaseID) *database {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.databases[id]
}

// Opened returns the database if it is open here, and otherwise nil.
func (n *Node) Opened(id base.DatabaseID) *txn.Manager {
	if d := n.lookup(id); d != nil {
		select {
		case <-d.opened:
			return d.manager
		default:
		}
	}
	return nil
}

// Release starts to close a database cleanly, if it is open here.
func (n *Node) Release(id base.DatabaseID) {
	if d := n.lookup(id); d != nil {
		d.release()
	}
}

// ReleaseNameless is Release for a database that has no name in the state, and does nothing to any other. One that a
// restore or the collector is using stays open until it is idle. Whoever wants it during the close opens it again.
func (n *Node) ReleaseNameless(state *system.State, id base.DatabaseID) {
	manager := n.Opened(id)
	if manager == nil || !state.IsNameless(id) || manager.DB().InMaintenance() {
		return
	}
	resume := manager.RefuseHolds()
	if manager.Held() {
		resume()
		return
	}
	if d := n.lookup(id); d != nil && n.Opened(id) == manager {
		d.release()
	}
}

// ReleaseUnused closes a database in which no transaction has begun since it was opened, and reports whether it has closed.
// It leaves one that is being collected, or is copying itself from a backup.
func (n *Node) ReleaseUnused(ctx context.Context, id base.DatabaseID) bool {
	d, manager := n.lookup(id), n.Opened(id)
	if d == nil || manager == nil || manager.Stats().Begun > 0 || manager.DB().InMaintenance() || manager.DB().Fetching() != nil {
		return false
	}
	d.release()
	return await(ctx, d.ended) == nil
}

// StartOpening is Open without the wait. It does nothing if the node is stopping.
func (n *Node) StartOpening(id base.DatabaseID) { n.tenure(id) }

// Closing reports whether a database is being closed cleanly.
func (n *Node) Closing(id base.DatabaseID) bool {
	d := n.lookup(id)
	return d != nil && d.released.Err() != nil
}

// Released waits until a database that is closing has closed.
func (n *Node) Released(ctx context.Context, id base.DatabaseID) error {
	if d := n.lookup(id); d != nil {
		return await(ctx, d.ended)
	}
	return nil
}

// Abort stops a database, or the opening of it, without a word to the store.
func (n *Node) Abort(id base.DatabaseID) {
	if manager := n.Opened(id); manager != nil {
		manager.DB().Abort()
	} else {
		n.Release(id)
	}
}

// Holds reports whether a database is open, opening or closing here.
func (n *Node) Holds(id base.DatabaseID) bool { return n.lookup(id) != nil }

// Held lists the databases that the node Holds.
func (n *Node) Held() []base.DatabaseID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.databases))
}

// All returns the databases that are open and serving.
func (n *Node) All() map[base.DatabaseID]*txn.Manager {
	all := map[base.DatabaseID]*txn.Manager{}
	for _, id := range n.Held() {
		if manager := n.Opened(id); manager != nil && manager.DB().Err() == nil {
			all[id] = manager
		}
	}
	return all
}

// Serves reports whether this node is claiming the database, or has it open and can
// prove that it holds the lease. Merely asking another node for it does not count.
func (n *Node) Serves(ctx context.Context, id base.DatabaseID) bool {
	d := n.lookup(id)
	if d == nil {
		return false
	}
	select {
	case <-d.opened:
		return d.err == nil && d.manager.DB().Confirm(ctx, 0) == nil
	default:
		return d.claiming.Load()
	}
}

// SetClaiming is for a Config.Open, to say whether it has decided to claim the database.
func (n *Node) SetClaiming(id base.DatabaseID, claiming bool) {
	if d := n.lookup(id); d != nil {
		d.claiming.Store(claiming)
	}
}

// Len returns how many databases are open, opening or closing.
func (n *Node) Len() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.databases)
}

// Close hands every database back, so that the next owner waits for no lease.
func (n *Node) Close() {
	n.mu.Lock()
	n.stop()
	n.mu.Unlock()
	n.keepers.Wait()
}
