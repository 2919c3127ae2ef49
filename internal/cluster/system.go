package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/system"
	"github.com/varvedb/varve/internal/txn"
)

const (
	readSystem peer.Method[system.Version, *system.State] = "system.read/1"
	// applySystem answers false for system.ErrStale.
	applySystem peer.Method[system.Change, bool]       = "system.apply/1"
	markLog     peer.Method[base.DatabaseID, txn.Mark] = "system.mark/1"
	// systemChanged is answered once a node will no longer act on an earlier state.
	systemChanged peer.Method[struct{}, struct{}] = "system.changed/1"

	// tellLimit is how long a change that takes nothing away waits for nodes to hear of it.
	tellLimit = 500 * time.Millisecond
)

// sharedSystem is the system.Store of every node. The system database has one
// owner like any other, and the rest call that.
type sharedSystem struct{ c *Cluster }

func (s sharedSystem) Read(ctx context.Context, since system.Version) (state *system.State, err error) {
	c := s.c
	err = c.Peers.Chase(ctx, c.self, func(at peer.ID) (err error) {
		if at == c.self {
			state, err = c.readSystem(ctx, c.self, since)
		} else {
			state, err = readSystem.Call(ctx, c.Peers, at, since)
		}
		return repeatable(err)
	})
	return state, err
}

func (s sharedSystem) Apply(ctx context.Context, change system.Change) error {
	c := s.c
	// A tombstone is dated by this node, and its retention runs from then. The owner checks only its own clock.
	if _, err := c.env.CheckClock(); err != nil && len(change.Bury)+len(change.Record) > 0 {
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, err)
	}
	return c.Peers.Chase(ctx, c.self, func(at peer.ID) (err error) {
		var applied bool
		if at == c.self {
			applied, err = c.applySystem(ctx, c.self, change)
		} else {
			applied, err = applySystem.Call(ctx, c.Peers, at, change)
		}
		switch {
		case errors.Is(err, peer.ErrNoAnswer):
			return fmt.Errorf("%w: %v", base.ErrUnknownOutcome, err)
		case ownerHasLeft(err) && !errors.Is(err, base.ErrUnknownOutcome):
			return fmt.Errorf("%w: %v", peer.ErrNotSent, err)
		case err == nil && !applied:
			return system.ErrStale
		}
		return err
	})
}

func (s sharedSystem) Mark(ctx context.Context, id base.DatabaseID) (mark txn.Mark, err error) {
	c := s.c
	err = c.Peers.Chase(ctx, c.self, func(at peer.ID) (err error) {
		if at == c.self {
			mark, err = c.markLog(ctx, c.self, id)
		} else {
			mark, err = markLog.Call(ctx, c.Peers, at, id)
		}
		return repeatable(err)
	})
	return mark, err
}

// repeatable has a call that does no harm twice sent again, if its node has gone.
func repeatable(err error) error {
	if errors.Is(err, peer.ErrNoAnswer) || errors.Is(err, base.ErrUnknownOutcome) || ownerHasLeft(err) {
		return fmt.Errorf("%w: %v", peer.ErrNotSent, err)
	}
	return err
}

func ownerHasLeft(err error) bool {
	return errors.Is(err, base.ErrClosed) || errors.Is(err, base.ErrFenced)
}

func (c *Cluster) serveSystem() {
	readSystem.Serve(c.Peers, c.readSystem)
	applySystem.Serve(c.Peers, c.applySystem)
	markLog.Serve(c.Peers, c.markLog)
	systemChanged.Serve(c.Peers, func(ctx context.Context, _ peer.ID, none struct{}) (struct{}, error) {
		c.System.CatchUp(context.WithoutCancel(ctx))
		return none, nil
	})
}

func (c *Cluster) markLog(ctx context.Context, _ peer.ID, id base.DatabaseID) (txn.Mark, error) {
	return system.Local{Opener: c}.Mark(ctx, id)
}

func (c *Cluster) readSystem(ctx context.Context, reader peer.ID, since system.Version) (*system.State, error) {
	r, err := c.readers(ctx)
	if err == nil {
		err = r.enrol(ctx, reader, c.env.Clock)
	}
	if err != nil {
		return nil, err
	}
	return r.local.Read(ctx, since)
}

func (c *Cluster) applySystem(ctx context.Context, _ peer.ID, change system.Change) (applied bool, _ error) {
	r, err := c.readers(ctx)
	if err == nil {
		err = r.local.Apply(ctx, change)
	}
	if errors.Is(err, system.ErrStale) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	telling := ctx
	if !change.MustBeHeard() {
		var cancel context.CancelFunc
		telling, cancel = context.WithTimeout(ctx, tellLimit)
		defer cancel()
	}
	var group sync.WaitGroup
	for reader, read := range r.all() {
		group.Go(func() { c.tell(telling, r, reader, read.Add(system.MaxAge+system.MaxAge/10)) })
	}
	if group.Wait(); ctx.Err() != nil {
		return false, fmt.Errorf("%w: the change is made, but some nodes may not have heard: %v", base.ErrUnknownOutcome, ctx.Err())
	}
	return true, nil
}

// tell returns when a reader has heard of a change, has ended, or has a copy too old to use.
func (c *Cluster) tell(ctx context.Context, r *readers, reader peer.ID, expiry clock.Instant) {
	_, member := c.Directory.Member(reader)
	copyLasts, cancel := context.WithTimeout(ctx, expiry.Sub(c.env.Clock.Now()))
	defer cancel()
	for copyLasts.Err() == nil {
		if _, err := systemChanged.Call(copyLasts, c.Peers, reader, struct{}{}); err == nil {
			return
		}
		health, _ := c.Peers.Check(copyLasts, reader)
		// A firewall can make a node seem to have ended, so etcd must have lost it too.
		if _, member = c.Directory.Member(reader); (health == peer.Gone || health == peer.Refusing) && !member {
			r.strikeOff(ctx, reader, func(clock.Instant) bool { return true })
			return
		}
		clock.Sleep(copyLasts, c.cfg.Patience/8)
	}
	if !member {
		r.strikeOff(ctx, reader, func(read clock.Instant) bool { return c.env.Clock.Now().Sub(read) > 2*system.MaxAge })
	}
}

// herald holds the readers of this node's current tenure of the system database.
type herald struct {
	mu      sync.Mutex
	readers *readers
}

// readers is the nodes that may have a copy of the system database. They are
// listed in it before they read, because etcd does not know a node that it is
// cut off from, and a new owner must know whom the last one served.
type readers struct {
	manager *txn.Manager
	local   system.Local
	// listing is shared by those who add to the list, and taken whole to remove from it.
	listing *semaphore.Weighted

	mu       sync.Mutex
	lastRead map[peer.ID]clock.Instant // or when this tenure began
}

const wholeListing = 1 << 20

// Open implements system.Opener, and keeps to one tenure.
func (r *readers) Open(context.Context, base.DatabaseID) (*txn.Manager, error) { return r.manager, nil }

func (c *Cluster) readers(ctx context.Context) (*readers, error) {
	manager, err := c.Open(ctx, base.SystemDatabase)
	if err != nil {
		return nil, err
	}
	if r := c.herald.adopt(manager, nil); r != nil {
		return r, nil
	}
	r := &readers{manager: manager, listing: semaphore.NewWeighted(wholeListing), lastRead: map[peer.ID]clock.Instant{}}
	r.local = system.Local{Opener: r}
	listed, err := r.local.Readers(ctx)
	if err != nil {
		return nil, err
	}
	for _, reader := range listed {
		r.lastRead[peer.ID(reader)] = c.env.Clock.Now()
	}
	return c.herald.adopt(manager, r), nil
}

// adopt returns the readers of a tenure, which are offered if it has none yet.
func (h *herald) adopt(manager *txn.Manager, offered *readers) *readers {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.readers != nil && h.readers.manager == manager {
		return h.readers
	}
	if offered != nil && manager.DB().Err() == nil {
		h.readers = offered
	}
	return offered
}

func (r *readers) enrol(ctx context.Context, reader peer.ID, clock clock.Clock) error {
	if err := r.listing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.listing.Release(1)
	if _, listed := r.last(reader); !listed {
		if err := r.local.SetReader(ctx, string(reader), true); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastRead[reader] = clock.Now()
	return nil
}

func (r *readers) strikeOff(ctx context.Context, reader peer.ID, due func(lastRead clock.Instant) bool) {
	if read, _ := r.last(reader); !due(read) || r.listing.Acquire(ctx, wholeListing) != nil {
		return
	}
	defer r.listing.Release(wholeListing)
	if read, listed := r.last(reader); listed && due(read) {
		r.mu.Lock()
		delete(r.lastRead, reader)
		r.mu.Unlock()
		r.local.SetReader(ctx, string(reader), false)
	}
}

func (r *readers) last(reader peer.ID) (read clock.Instant, listed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read, listed = r.lastRead[reader]
	return read, listed
}

func (r *readers) all() map[peer.ID]clock.Instant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.lastRead)
}
