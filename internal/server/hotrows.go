package server

import (
	"context"
	"fmt"
	"strings"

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

// setPipelineHotRows is setHotRows in other words.
func (p *Process) setPipelineHotRows(ctx context.Context, args []string) ([][]string, error) {
	level, ok := map[string]hotrows.Level{"on": hotrows.Pipelined, "off": hotrows.Durable, "default": ""}[strings.ToLower(args[1])]
	if !ok {
		return nil, fmt.Errorf("%w: %q is not on, off or default", lifecycle.ErrInvalid, args[1])
	}
	return nil, p.lifecycleManager.SetHotRows(ctx, args[0], level)
}
