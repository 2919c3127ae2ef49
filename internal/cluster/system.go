package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

const (
	readSystem rpc.Method[system.Position, *system.Delta] = "system.read/2"
	// applySystem answers false for system.ErrStale.
	applySystem rpc.Method[system.Change, bool]          = "system.apply/2"
	putBarrier  rpc.Method[base.DatabaseID, txn.Barrier] = "system.mark/1"
	// systemChanged is answered once a node will no longer act on an earlier state.
	systemChanged rpc.Method[changeNotice, struct{}]   = "system.changed/1"
	extendSystem  rpc.Method[system.Version, struct{}] = "system.extend/1"
	// farewell says that the caller has given up its copy for good.
	farewell rpc.Method[struct{}, struct{}] = "system.farewell/1"
)

// changeNotice tells a reader that the system database has changed.
type changeNotice struct {
	// StoreTimeout is how long the reader may try to read the change, before it gives up its copy instead. An older node ignores it.
	StoreTimeout time.Duration `json:"storeTimeout,omitempty"`
}

// sharedSystem is the system.Store of every node. The system database has one
// owner like any other, and the rest call that.
type sharedSystem struct {
	c        *Cluster
	lastRead *atomic.Value // the rpc.ID of the last owner to answer
}

// joinSystem gives this node its copy, and its part for when it is the owner.
func (c *Cluster) joinSystem() {
	s := sharedSystem{c, new(atomic.Value)}
	c.System = system.NewCache(s, c.env.Clock)
	c.System.Drive(c.env.Version)
	c.System.ExtendWith(s.extend)
	c.invalidator = &system.Invalidator{Opener: c, Clock: c.env.Clock, Audience: s, Pin: c.System.Pin}
}

// extend is a system.Extender. The directory may name another owner, which cannot open the database.
func (s sharedSystem) extend(ctx context.Context, held system.Version) error {
	owner := s.lastRead.Load().(rpc.ID)
	if owner == s.c.self {
		return s.c.invalidator.Extend(ctx, system.Reader(owner), held)
	}
	_, err := extendSystem.Call(ctx, s.c.Peers, owner, held)
	return err
}

func (s sharedSystem) Read(ctx context.Context, from system.Position) (delta *system.Delta, err error) {
	c := s.c
	err = c.Peers.Chase(ctx, c.self, func(at rpc.ID) (err error) {
		if at == c.self {
			delta, err = c.readSystem(ctx, c.self, from)
		} else {
			delta, err = readSystem.Call(ctx, c.Peers, at, from)
		}
		if err == nil {
			s.lastRead.Store(at)
		} else if errors.Is(err, version.ErrIncompatible) && at.Versions().Latest == version.Previous {
			c.outdated.Store(at, true)
			return fmt.Errorf("%w: node %s: %v", rpc.ErrNotSent, at.Address(), err)
		}
		return repeatable(err)
	})
	return delta, err
}

func (s sharedSystem) Apply(ctx context.Context, change system.Change) error {
	c := s.c
	// A tombstone is dated by this node, and its retention runs from then. The owner checks only its own clock.
	if _, err := c.env.CheckClock(); err != nil && len(change.Bury)+len(change.Record) > 0 {
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, err)
	}
	change.StoreTimeout = system.GivenStoreTimeout(ctx)
	return c.Peers.Chase(ctx, c.self, func(at rpc.ID) (err error) {
		if !at.Supports(change.Needs()) {
			return fmt.Errorf("%w: node %s has the system database, and supports only %v", version.ErrOlderNode, at.Address(), at.Versions())
		}
		var applied bool
		if at == c.self {
			applied, err = c.applySystem(ctx, c.self, change)
		} else {
			applied, err = applySystem.Call(ctx, c.Peers, at, change)
		}
		switch {
		case errors.Is(err, rpc.ErrNoAnswer):
			return fmt.Errorf("%w: %v", base.ErrUnknownOutcome, err)
		case ownerHasLeft(err) && !errors.Is(err, base.ErrUnknownOutcome):
			return fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
		case err == nil && !applied:
			return system.ErrStale
		}
		return err
	})
}

func (s sharedSystem) Barrier(ctx context.Context, id base.DatabaseID) (barrier txn.Barrier, err error) {
	c := s.c
	err = c.Peers.Chase(ctx, c.self, func(at rpc.ID) (err error) {
		if at == c.self {
			barrier, err = c.putBarrier(ctx, c.self, id)
		} else {
			barrier, err = putBarrier.Call(ctx, c.Peers, at, id)
		}
		return repeatable(err)
	})
	return barrier, err
}

// repeatable makes Chase retry an idempotent call whose node has failed or has lost the database.
func repeatable(err error) error {
	if errors.Is(err, rpc.ErrNoAnswer) || errors.Is(err, base.ErrUnknownOutcome) || ownerHasLeft(err) {
		return fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
	}
	return err
}

func ownerHasLeft(err error) bool {
	return errors.Is(err, base.ErrClosed) || errors.Is(err, base.ErrFenced)
}

func (c *Cluster) serveSystem() {
	readSystem.Serve(c.Peers, c.readSystem)
	extendSystem.Serve(c.Peers, func(ctx context.Context, reader rpc.ID, held system.Version) (struct{}, error) {
		return struct{}{}, c.invalidator.Extend(ctx, system.Reader(reader), held)
	})
	applySystem.Serve(c.Peers, c.applySystem)
	putBarrier.Serve(c.Peers, c.putBarrier)
	systemChanged.Serve(c.Peers, func(ctx context.Context, _ rpc.ID, notice changeNotice) (struct{}, error) {
		c.System.CatchUp(system.WithStoreTimeout(context.WithoutCancel(ctx), notice.StoreTimeout))
		return struct{}{}, nil
	})
	farewell.Serve(c.Peers, func(ctx context.Context, reader rpc.ID, none struct{}) (struct{}, error) {
		return none, c.invalidator.Dismiss(ctx, system.Reader(reader))
	})
}

func (c *Cluster) putBarrier(ctx context.Context, _ rpc.ID, id base.DatabaseID) (txn.Barrier, error) {
	defer func() { c.ReleaseNameless(c.System.Last(), id) }()
	return system.Local{Opener: c}.Barrier(ctx, id)
}

func (c *Cluster) readSystem(ctx context.Context, reader rpc.ID, at system.Position) (*system.Delta, error) {
	return c.invalidator.Read(ctx, system.Reader(reader), at)
}

func (c *Cluster) applySystem(ctx context.Context, _ rpc.ID, change system.Change) (applied bool, _ error) {
	err := c.invalidator.Apply(system.WithStoreTimeout(ctx, change.StoreTimeout), change)
	if errors.Is(err, system.ErrStale) {
		return false, nil
	}
	return err == nil, err
}

// Tell implements system.Audience.
func (s sharedSystem) Tell(ctx context.Context, reader system.Reader) bool {
	if rpc.ID(reader) == s.c.self { // which it may be unable to dial
		s.c.System.CatchUp(context.WithoutCancel(ctx))
		return true
	}
	_, err := systemChanged.Call(ctx, s.c.Peers, rpc.ID(reader), changeNotice{system.GivenStoreTimeout(ctx)})
	return err == nil
}

// Expects implements system.Audience.
func (s sharedSystem) Expects(reader system.Reader) bool {
	_, member := s.c.Directory.Member(rpc.ID(reader))
	return member
}

// closeSystem gives up this node's copy, and says so if it can, so that no change waits for it.
func (c *Cluster) closeSystem() {
	c.System.Close()
	ctx, cancel := context.WithTimeout(context.Background(), system.FarewellLimit)
	defer cancel()
	if owner := c.Locate(base.SystemDatabase); owner != c.self {
		farewell.Call(ctx, c.Peers, owner, struct{}{})
	} else if c.Opened(base.SystemDatabase) != nil {
		c.invalidator.Dismiss(ctx, system.Reader(c.self))
	}
}
