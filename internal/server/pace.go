package server

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

// followPaces keeps the logs of open databases to their settings. It reads
// nothing itself: the statements on a database keep the settings fresh.
func (p *Process) followPaces() {
	ctx, stop := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	p.onClose(func() {
		stop()
		follower.Wait()
	})
	follower.Go(func() {
		for clock.Sleep(ctx, time.Second) == nil {
			state := p.system.Last()
			for id, manager := range p.node.All() {
				var pace wal.Pace
				if own := state.Settings(id).Pace; own > 0 {
					pace = p.cfg.Options.Pace.WithLimit(float64(own))
				}
				manager.DB().SetPace(pace)
			}
		}
	})
}

func (p *Process) setPace(ctx context.Context, args []string) ([][]string, error) {
	if args[1] == "default" {
		return nil, p.lifecycleManager.SetPace(ctx, args[0], 0)
	}
	pace, err := strconv.Atoi(args[1])
	if err != nil || pace == 0 {
		return nil, fmt.Errorf("%w: %q is neither a pace such as 25 nor \"default\"", lifecycle.ErrInvalid, args[1])
	}
	return nil, p.lifecycleManager.SetPace(ctx, args[0], pace)
}
