package cluster

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// startGate holds tenants back for as long as placement.Start says.
type startGate struct {
	open atomic.Bool
}

// run returns when the gate is open for good.
func (g *startGate) run(ctx context.Context, d *directory.Directory, self rpc.ID, unit time.Duration) {
	defer g.open.Store(true)
	start := placement.Start{Unit: unit}
	for over := false; !over && ctx.Err() == nil; clock.Sleep(ctx, reconcileAtMost) {
		var wait bool
		d.Read(func(v *placement.View) { wait, over = start.Observe(time.Now(), v, self) })
		g.open.Store(!wait)
	}
}

func (g *startGate) await(ctx context.Context) error {
	for !g.open.Load() {
		if err := clock.Sleep(ctx, reconcileAtMost); err != nil {
			return err
		}
	}
	return nil
}
