package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
)

// standbyEvery is how often a node that stands by asks the one that serves. It costs no request to the store.
const standbyEvery = 250 * time.Millisecond

func (p *Process) standAlone(cfg hosting.Config, mux *http.ServeMux) {
	solo := &takeover.Solo{Arbiter: takeover.Arbiter{Env: cfg.Env}, Options: cfg.Options}
	cfg.Open = func(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
		opened, err := solo.Open(db.WithIdleAt(ctx, p.system.Last().Rest(id).Manifest), id)
		if id == base.SystemDatabase && (err == nil || errors.Is(err, base.ErrFenced)) {
			p.displaced.Store(err != nil)
		}
		return opened, err
	}
	p.node = hosting.New(cfg)
	solo.Node, p.solo = p.node, solo
	p.onClose(p.node.Close)
	self := p.reader()
	store := system.NewAlone(p.node, cfg.Env.Clock, self)
	store.AfterBarrier = func(id base.DatabaseID) { p.node.ReleaseNameless(p.system.Last(), id) }
	p.host, p.system = p.node, system.NewCache(store, cfg.Env.Clock)
	p.system.Drive(cfg.Env.Version)
	p.system.ExtendWith(store.Extend)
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
	go solo.BearWitness(ctx, p.storeID, standbyEvery)
	witnesses := &takeover.Witnesses{Clock: cfg.Env.Clock, StoreID: p.storeID, OnLoopback: p.HTTPAddr.(*net.TCPAddr).IP.IsLoopback()}
	witnesses.Serve(ctx, mux)
	ousted, oust := context.WithCancelCause(context.Background())
	p.soloOusted = ousted
	go func() {
		if err := solo.CompareStores(ctx, p.comparer(), standbyEvery); err != nil {
			oust(err)
		}
	}()
}

// standBy has a node that was replaced while it ran ask for its turn again. It is not ready, so no client will.
func (p *Process) standBy(ctx context.Context) {
	for clock.Sleep(ctx, standbyEvery) == nil {
		if p.ready.Load() && p.displaced.Load() {
			p.system.Refresh(ctx)
		}
	}
}

// hangUp closes the connections that are waiting to be accepted.
func hangUp(listener *net.TCPListener) {
	listener.SetDeadline(time.Now().Add(standbyEvery / 25))
	defer listener.SetDeadline(time.Time{})
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		conn.Close()
	}
}
