package serve

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/node"
	"github.com/varvedb/varve/internal/system"
)

func (p *Process) standAlone(cfg node.Config) {
	solo := &node.Solo{Env: cfg.Env}
	cfg.Admit = func(ctx context.Context, id base.DatabaseID) error {
		err := solo.Admit(ctx, id)
		if id == base.SystemDatabase && (err == nil || errors.Is(err, base.ErrFenced)) {
			p.displaced.Store(err != nil)
		}
		return err
	}
	p.node = node.New(cfg)
	solo.Alone = p.node
	p.onClose(p.node.Close)
	self := p.reader()
	store := system.NewAlone(p.node, cfg.Env.Clock, self)
	p.host, p.system = p.node, system.NewCache(store, cfg.Env.Clock)
	p.system.Drive(cfg.Env.Version)
	p.onClose(func() {
		p.system.Close()
		ctx, cancel := context.WithTimeout(context.Background(), system.FarewellLimit)
		defer cancel()
		if p.node.Opened(base.SystemDatabase) != nil {
			store.Dismiss(ctx, self)
		}
	})
	ctx, stop := context.WithCancel(context.Background())
	p.onClose(stop)
	go p.standBy(ctx)
}

// standBy has a node that was replaced while it ran ask for its turn again. It is not ready, so no client will.
func (p *Process) standBy(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) == nil {
		if p.ready.Load() && p.displaced.Load() {
			p.system.Refresh(ctx)
		}
	}
}
