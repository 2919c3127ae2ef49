package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
)

// readSystem returns the system database, after migrating a store that is too old to serve if Config.Migrate allows that.
func (p *Process) readSystem(ctx context.Context) (*system.State, error) {
	state, err := p.system.Refresh(ctx)
	if !p.cfg.Migrate || !errors.Is(err, version.ErrIncompatible) {
		return state, err
	}
	if err := p.migrate(ctx); err != nil {
		return nil, fmt.Errorf("migrating the store: %w", err)
	}
	p.cfg.Logger.Warn(`the store has been migrated; run "varve upgrade" now, as tables that store computed values take no new rows until it has rebuilt them`)
	return p.system.Refresh(ctx)
}

// migrate finalises the oldest cluster version that this build serves. It outwaits the older nodes that were killed.
func (p *Process) migrate(ctx context.Context) error {
	p.started.Store(true)
	for waited := time.Duration(0); ; waited += time.Second {
		err := p.system.Apply(ctx, system.Change{Finalise: version.OldestServed})
		if !errors.Is(err, version.ErrOlderNode) || waited > 2*system.CopyLife {
			return err
		} else if waited == 0 {
			p.cfg.Logger.Info("waiting to migrate the store", "because", err)
		}
		if err := clock.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}
