package system

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
)

// MaxAge is the longest that a node acts on names and accounts that another
// node may have changed. It is long enough to ride out a failover of the system
// database. Past it the node refuses to work rather than guess.
const MaxAge = 30 * time.Second

// refreshAge is the age at which a cache that is in use starts to refresh, so
// that statements need not wait. A cache that nobody uses sends nothing.
const refreshAge = MaxAge / 3

// Cache is a node's copy of the system database.
type Cache struct {
	store    Store
	clock    clock.Clock
	current  atomic.Pointer[reading]
	turn     chan struct{} // holds a token while a Read is under way
	follower Follower      // belongs to whoever has the turn
	reads    atomic.Uint64 // how many Reads have begun
	retired  atomic.Uint64 // how many of those CatchUp has found too early to use
	gate     *version.Gate // raised to the cluster version of each reading
	shutOut  atomic.Bool   // see ShutOut
	pinner   atomic.Pointer[Pinner]
	granted  atomic.Pointer[Granted]

	extender   Extender      // may be nil
	extendTurn chan struct{} // holds a token while it is being asked

	closed     context.Context
	close      context.CancelFunc
	refreshing atomic.Bool
	mu         sync.Mutex // orders close before any more of background, and the writers of retired
	background sync.WaitGroup
}

type reading struct {
	state  *State
	asked  moment // the state was current at some moment after this
	number uint64 // which Read this was
}

func (c *Cache) usable(r *reading, now moment) bool {
	return r.asked.within(MaxAge, now) && r.number > c.retired.Load()
}

// NewCache returns a cache that is filled on first use.
func NewCache(store Store, clock clock.Clock) *Cache {
	c := &Cache{store: store, clock: clock, turn: make(chan struct{}, 1), extendTurn: make(chan struct{}, 1), gate: new(version.Gate)}
	c.closed, c.close = context.WithCancel(context.Background())
	c.current.Store(&reading{state: &State{}})
	return c
}

// Drive has the cache keep gate at the cluster version that it reads. Call it before any other method.
func (c *Cache) Drive(gate *version.Gate) { c.gate = gate }

// Now returns the time of day by which this node dates its changes.
func (c *Cache) Now() time.Time { return c.clock.Wall() }

// Clock returns this node's.
func (c *Cache) Clock() clock.Clock { return c.clock }

// Witnesses returns those of this node's clock.
func (c *Cache) Witnesses() *clock.Panel { return clock.PanelOf(c.clock) }

// AwaitWitness has Get allow for every freeze of this machine before a request's arrival.
func (c *Cache) AwaitWitness(ctx context.Context, arrival *clock.Question) error {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout(ctx))
	defer cancel()
	if err := c.Witnesses().Await(ctx, arrival); err != nil {
		return fmt.Errorf("%w: %w", base.ErrNoLease, err)
	}
	return nil
}

// Get returns a state that is less than MaxAge old: see AwaitWitness.
func (c *Cache) Get(ctx context.Context) (*State, error) {
	if c.closed.Err() != nil {
		return nil, base.ErrClosed
	}
	r, now := c.current.Load(), momentOf(c.clock)
	if !c.usable(r, now) {
		return c.renew(ctx)
	}
	if !r.asked.within(refreshAge, now) && c.refreshing.CompareAndSwap(false, true) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.closed.Err() == nil {
			c.background.Go(c.refreshAhead)
		}
	}
	return r.state, nil
}

// LastRead returns a moment after which Last was current.
func (c *Cache) LastRead() clock.Instant { return c.current.Load().asked.at }

// ShutOut reports whether the last reading failed because this build cannot work with the store, or with its owner.
func (c *Cache) ShutOut() bool { return c.shutOut.Load() }

// Last returns the newest state that has been read, however old. It never waits.
func (c *Cache) Last() *State { return c.current.Load().state }

func (c *Cache) refreshAhead() {
	defer c.refreshing.Store(false)
	if _, err := c.renew(c.closed); err != nil {
		// Get reports a failure that lasts. Until then, pace the attempts.
		clock.Sleep(c.closed, time.Second)
	}
}

// Refresh returns a state that includes every change made before the call.
// Callers that wait together share one Read.
func (c *Cache) Refresh(ctx context.Context) (*State, error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout(ctx))
	defer cancel()
	defer context.AfterFunc(c.closed, cancel)()
	state, err := c.readInTurn(ctx)
	if c.closed.Err() != nil {
		return nil, base.ErrClosed
	}
	return state, err
}

func (c *Cache) readInTurn(ctx context.Context) (*State, error) {
	begun := c.reads.Load()
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, fmt.Errorf("system database: %w", ctx.Err())
	}
	for c.closed.Err() == nil { // a later Read would put this node on the list of readers again
		last := c.current.Load()
		if last.number > max(begun, c.retired.Load()) {
			return last.state, nil
		}
		next := &reading{asked: momentOf(c.clock), number: c.reads.Add(1)}
		state, err := c.follower.Advance(ctx, c.store.Read)
		c.shutOut.Store(errors.Is(err, version.ErrIncompatible))
		if err != nil {
			return nil, err
		}
		if state.Accounts.Received == 0 {
			state.Accounts.Received = base.TimestampOf(c.clock.Wall())
		}
		next.state = state
		if state.Version > 0 {
			c.gate.Raise(state.ClusterVersion())
		}
		c.current.Store(next)
	}
	return nil, base.ErrClosed
}

// Update applies the change that decide makes of the current state, and asks
// again if that state turns out to be stale. The next Get includes the change.
func (c *Cache) Update(ctx context.Context, decide func(*State) (Change, error)) error {
	for {
		state, err := c.Refresh(ctx)
		if err != nil {
			return err
		}
		change, err := decide(state)
		if err == nil {
			err = applyGuard(ctx, state, &change)
		}
		if err != nil {
			return err
		}
		c.keepSpellings(state, &change)
		change.NamedLocks, _ = ctx.Value(namedLocksKey{}).(*NamedLocks)
		overlapping, err := c.recordFormers(ctx, state, &change)
		if err != nil {
			return err
		}
		// Each ErrStale is another change that succeeded, so this loop starves
		// only while the system as a whole makes progress.
		if err := c.Apply(ctx, change); err == nil {
			c.followUp(ctx, change, overlapping)
			return nil
		} else if !errors.Is(err, ErrStale) {
			return err
		}
	}
}

// followUp records what is known only once everybody has heard of a change.
func (c *Cache) followUp(ctx context.Context, change Change, overlapping []Former) {
	ctx, cancel := base.Uninterrupted(ctx)
	defer cancel()
	if len(change.Unlink) > 0 && len(change.Bury) > 0 {
		c.endDrops(ctx, change.Bury)
	}
	for _, f := range overlapping {
		c.narrow(ctx, f)
	}
}

// Apply makes a change once, and returns ErrStale if it no longer applies. Once
// it has begun, it is too late for KILL QUERY, which would leave the change in doubt.
func (c *Cache) Apply(ctx context.Context, change Change) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := base.Uninterrupted(ctx)
	defer cancel()
	defer c.CatchUp(ctx)
	return c.store.Apply(ctx, change)
}

// CatchUp learns of a change that may have been made. If it cannot, it retires
// the cached state, which could otherwise let in an account that was revoked.
// So it does with the result of a Read that is under way, for which it need not wait.
func (c *Cache) CatchUp(ctx context.Context) {
	begun := c.reads.Load()
	if _, err := c.Refresh(ctx); err == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired.Store(max(c.retired.Load(), begun))
}

// Close gives the copy up, so that every later Get fails. It cancels the Read
// that is under way, and returns when that has ended. No other Read begins.
func (c *Cache) Close() {
	c.mu.Lock()
	c.close()
	c.mu.Unlock()
	c.background.Wait()
	c.turn <- struct{}{}
	<-c.turn
}
