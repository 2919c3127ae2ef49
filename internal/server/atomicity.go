package server

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/objstore"
)

// watchAtomicity says why the node has stopped committing, if its store stops being atomic.
func (p *Process) watchAtomicity(ctx context.Context) {
	if err := p.store.WatchAtomicity(ctx); errors.Is(err, objstore.ErrNotAtomic) {
		p.cfg.Logger.Error(`committing nothing more, as the store has let two creates of one name win; repair it until "varve doctor" passes, and restart this node`, "err", err)
	}
}
