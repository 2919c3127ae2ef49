package run

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Outline returns a database's schema from its owner, which opens it if need be.
func (e *Engine) Outline(ctx context.Context, entry system.Database) (*storage.Outline, error) {
	d, err := e.reach(ctx, entry)
	if err != nil {
		return nil, err
	}
	return d.Outline(ctx, nil)
}

// reach returns a database or, if it is on another node, a stand-in. Any goroutine may call it.
func (e *Engine) reach(ctx context.Context, entry system.Database) (d *storage.Database, err error) {
	peers := e.cluster.Peers
	if peers == nil {
		return e.catalog.OpenEntry(ctx, entry)
	}
	err = peers.Chase(ctx, peers.Self(), func(at rpc.ID) error {
		if at == peers.Self() {
			d, err = e.catalog.OpenEntry(ctx, entry)
			return err
		}
		outline, err := fetchOutline.Call(ctx, peers, at, outlineRequest{entry, system.GivenStoreTimeout(ctx)})
		if errors.Is(err, rpc.ErrNoAnswer) || errors.Is(err, base.ErrClosed) || errors.Is(err, base.ErrFenced) {
			return rpc.ErrNotSent // it only reads, so it may be sent again
		} else if err == nil {
			d = storage.NewStandIn(entry.Name, outline, &base.Elsewhere{DB: entry.ID, Node: string(at)})
		}
		return err
	})
	return d, err
}

func (e *Engine) outlineHere(ctx context.Context, entry system.Database) (*storage.Outline, error) {
	d, err := e.catalog.OpenEntry(ctx, entry)
	if err != nil {
		return nil, err
	}
	ctx, evict := context.WithCancelCause(ctx)
	defer evict(nil)
	memory := e.workMemory.NewAccount(func(bool) { evict(workmem.ErrExhausted) })
	defer memory.Close()
	return d.Outline(ctx, memory.Hold)
}
