package system

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/txn"
)

// Alone is the Store of a node in no cluster. It can tell no other node of a
// change, so it waits until the copy of any node that it has replaced is too old to use.
type Alone struct {
	*Invalidator
	self Reader
	// AfterBarrier, if it is not nil, may close a database that was opened only to be given a barrier.
	AfterBarrier func(base.DatabaseID)
}

// NewAlone returns the Store of the reader self.
func NewAlone(opener Opener, clock clock.Clock, self Reader) Alone {
	return Alone{Invalidator: &Invalidator{Opener: opener, Clock: clock, Audience: only(self)}, self: self}
}

// Read implements Store.
func (a Alone) Read(ctx context.Context, at Position) (*Delta, error) {
	return a.Invalidator.Read(ctx, a.self, at)
}

// Extend is an Extender.
func (a Alone) Extend(ctx context.Context, held Version) error {
	return a.Invalidator.Extend(ctx, a.self, held)
}

// Barrier implements Store.
func (a Alone) Barrier(ctx context.Context, id base.DatabaseID) (txn.Barrier, error) {
	if a.AfterBarrier != nil {
		defer a.AfterBarrier(id)
	}
	return Local{Opener: a.Opener}.Barrier(ctx, id)
}

// only is an Audience of one, whose Cache makes every change and so needs no telling.
type only Reader

func (o only) Tell(_ context.Context, r Reader) bool { return r == Reader(o) }
func (o only) Expects(r Reader) bool                 { return r == Reader(o) }
