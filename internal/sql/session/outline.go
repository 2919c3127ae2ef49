package session

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/system"
)

// Outline returns a database's schema from its owner, which opens it if need be.
func (e *Engine) Outline(ctx context.Context, entry system.Database) (outline *storage.Outline, err error) {
	peers := e.cluster.Peers
	if peers == nil {
		return e.outlineHere(ctx, entry)
	}
	err = peers.Chase(ctx, peers.Self(), func(at peer.ID) (err error) {
		if at == peers.Self() {
			outline, err = e.outlineHere(ctx, entry)
		} else {
			outline, err = fetchOutline.Call(ctx, peers, at, entry)
		}
		if errors.Is(err, peer.ErrNoAnswer) || errors.Is(err, base.ErrClosed) || errors.Is(err, base.ErrFenced) {
			return peer.ErrNotSent // it only reads, so it may be sent again
		}
		return err
	})
	return outline, err
}

func (e *Engine) outlineHere(ctx context.Context, entry system.Database) (*storage.Outline, error) {
	d, err := e.catalog.OpenEntry(ctx, entry)
	if err != nil {
		return nil, err
	}
	return d.Outline(ctx)
}
