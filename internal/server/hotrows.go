package server

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

func (p *Process) setHotRows(ctx context.Context, args []string) ([][]string, error) {
	level, err := hotrows.ParseLevel(args[1])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", lifecycle.ErrInvalid, err)
	}
	return nil, p.lifecycleManager.SetHotRows(ctx, args[0], level)
}
