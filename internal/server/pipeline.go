package server

import (
	"context"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (p *Process) setPipelineHotRows(ctx context.Context, args []string) ([][]string, error) {
	setting, ok := map[string]system.Switch{"on": system.On, "off": system.Off, "default": ""}[strings.ToLower(args[1])]
	if !ok {
		return nil, fmt.Errorf("%w: %q is not on, off or default", lifecycle.ErrInvalid, args[1])
	}
	return nil, p.lifecycleManager.SetPipelineHotRows(ctx, args[0], setting)
}
