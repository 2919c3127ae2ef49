package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/txn"
)

// instance is one process's attempt to be the writer of one tenant. It has
// clients of its own, who never learn of a successor: so a zombie stays as busy
// as the true writer.
type instance struct {
	*process
	tenant  *tenant
	opts    db.Options
	standby *db.Standby // to promote, or nil to open cold

	opened chan struct{} // closed when Open has returned, and the rest is set
	db     *db.DB        // nil if Open failed
	txns   *txn.Manager
	epoch  base.Epoch
}

func (w *world) createTenants() {
	for i := range w.plan.tenants {
		t := &tenant{name: fmt.Sprintf("db%d", i+1), id: base.DatabaseID{byte(i + 1)}}
		if err := db.Create(context.Background(), w.process(0).env, t.id); err != nil {
			panic(err) // there are no faults yet
		}
		w.mu.Lock()
		w.tenants = append(w.tenants, t)
		w.mu.Unlock()
	}
}

// open has a process take a tenant over, in the background.
func (w *world) open(p *process, t *tenant, d dice) {
	w.launch(&instance{process: p, tenant: t, opts: drawOptions(d)}, d.fork())
}

// launch starts an instance, unless its process has crashed or has one already.
func (w *world) launch(in *instance, d dice) (launched bool) {
	p, t := in.process, in.tenant
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.ctx.Err() != nil || slices.ContainsFunc(t.instances, func(in *instance) bool { return in.process == p && !in.stopped() }) {
		return false
	}
	in.opened = make(chan struct{})
	t.instances = append(t.instances, in)
	p.work.Go(func() {
		if in.takeOver() {
			in.serve(d)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		t.instances = slices.DeleteFunc(t.instances, func(other *instance) bool { return other == in })
	})
	return true
}

func (in *instance) openOrPromote() (*db.DB, error) {
	if in.standby == nil {
		return db.Open(in.ctx, in.env, in.tenant.id, in.opts)
	}
	in.world.count("takeovers: by a standby", 1)
	return in.standby.Promote(in.ctx, db.HandoverState{}, nil)
}

func (in *instance) takeOver() bool {
	defer close(in.opened)
	w, t := in.world, in.tenant
	w.tell("%s opens %s with lease %v and window %d", in.name, t.name, in.opts.Lease, in.opts.Window)
	in.setClock()
	opened, err := in.openOrPromote()
	switch {
	case err == nil:
		stats := opened.Stats()
		in.db, in.txns, in.epoch = opened, txn.NewManager(opened), stats.Epoch
		t.history.serving(in.epoch)
		in.checkInheritedDates()
		w.tell("%s serves %s in epoch %d, after commit %d", in.name, t.name, in.epoch, stats.Durable)
		w.count("takeovers: completed", 1)
	case in.ctx.Err() != nil:
		w.count("takeovers: crashed", 1)
	case errors.Is(err, base.ErrFenced):
		w.tell("%s is overtaken: %v", in.name, err)
		w.count("takeovers: overtaken", 1)
	default:
		w.fail("no recovery: %s: %v", in.name, err)
	}
	return err == nil
}

func (in *instance) serve(d dice) {
	ctx, stop := context.WithCancel(in.ctx)
	var clients sync.WaitGroup
	for i := range in.world.plan.clients {
		c := in.newClient(d.fork())
		c.onlyReads = i == 0
		clients.Go(func() { c.run(ctx) })
	}
	leads := d.fork()
	clients.Go(func() { in.varyLead(ctx, leads) })
	select {
	case <-in.db.Done():
		in.world.tell("%s stops serving %s: %v", in.name, in.tenant.name, in.db.Err())
	case <-in.ctx.Done():
		in.db.Abort()
	}
	stop()
	clients.Wait()
	in.world.count("transactions: predicted writes", int(in.txns.Stats().Predictions))
	in.world.count("commits: dated ahead", int(in.db.Stats().DatedAhead))
	in.txns.Close()
}

// serving reports whether the instance believes itself to be the writer.
func (in *instance) serving() bool { return in.decided() && !in.stopped() }

func (in *instance) stopped() bool {
	return in.ctx.Err() != nil || in.decided() && (in.db == nil || in.db.Err() != nil)
}

func (in *instance) decided() bool {
	select {
	case <-in.opened:
		return true
	default:
		return false
	}
}

// await reports whether Open has returned within the limit.
func (in *instance) await(limit time.Duration) bool {
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-in.opened:
		return true
	case <-timer.C:
		return false
	}
}

// instances returns those of a tenant that have not stopped, oldest first.
func (w *world) instances(t *tenant) []*instance {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.instances), (*instance).stopped)
}

// writer returns the serving instance with the highest epoch, or nil.
func (w *world) writer(t *tenant) (newest *instance) {
	for _, in := range w.instances(t) {
		if in.serving() && (newest == nil || in.epoch > newest.epoch) {
			newest = in
		}
	}
	return newest
}
