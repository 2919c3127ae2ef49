package run

import (
	"cmp"
	"context"

	"github.com/varvedb/varve/internal/txn"
)

// ReserveTag implements expr.TagReserver.
func (s *host) ReserveTag(ctx context.Context, tag uint64) (bool, error) {
	if s.engine.store == nil {
		return true, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, s.vars.StoreTimeout, txn.ErrStoreTimeout)
	defer cancel()
	reserved, err := s.engine.store.ReserveTag(ctx, tag)
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	return reserved, nil
}
