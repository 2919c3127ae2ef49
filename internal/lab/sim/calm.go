package sim

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

const (
	// recoveryLimit is how long any one step may take once the faults have stopped.
	recoveryLimit = 30 * time.Second
	// maxLateClaims bounds how often a writer may yet be replaced by the claim of
	// a dead process, which the store applies late.
	maxLateClaims = 5
)

// calm ends the faults and checks that service comes back. Then it loses every
// machine, and has a new one read each tenant and leave all of it in a checkpoint.
func (w *world) calm() {
	w.tell("the faults stop")
	w.store.SetFaults(simstore.Typical())
	if w.plan.quick {
		w.zones.calm()
	}
	d := w.dice("calm")
	for _, t := range w.tenants {
		w.persist(t, func() *process { return w.process(d.IntN(w.plan.nodes)) }, d, (*client).probe)
	}
	for _, p := range w.nodes {
		if p != nil {
			p.crash()
		}
	}
	w.running.Wait()

	w.lullUntil = time.Now().Add(time.Hour)
	last := w.start("last", "")
	for _, t := range w.tenants {
		w.persist(t, func() *process { return last }, d, (*client).windUp)
	}
	last.crash()
	w.running.Wait()
}

// persist has a job done on a tenant's writer. It replaces a writer that has
// been fenced or closed, as a cluster would, but never one that is merely stuck.
func (w *world) persist(t *tenant, node func() *process, d dice, job func(*client, context.Context) error) {
	for range maxLateClaims {
		if len(w.instances(t)) == 0 {
			w.open(node(), t, d)
		}
		for _, in := range w.instances(t) {
			in.awake()
			if !in.await(recoveryLimit) {
				w.fail("no service: %s has not opened %s in %v", in.name, t.name, recoveryLimit)
				return
			}
		}
		in := w.writer(t)
		if in == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(in.ctx, recoveryLimit)
		err := job(in.newClient(d.fork()), ctx)
		late := ctx.Err() != nil
		cancel()
		if err == nil {
			return
		}
		if late || in.serving() {
			w.fail("no service: %s on %s: %v", t.name, in.name, err)
			return
		}
	}
	w.fail("no service: %s has lost %d writers since the faults stopped", t.name, maxLateClaims)
}

// probe commits and reads.
func (c *client) probe(ctx context.Context) error {
	if err := c.markOnly(ctx); err != nil {
		return err
	}
	return c.read(ctx, c.db.Snapshot, []step{{kind: get, key: 0}})
}

// windUp reads everything and hands over with nothing outside the checkpoint.
func (c *client) windUp(ctx context.Context) error {
	if err := c.read(ctx, c.db.Snapshot, []step{everything(c.world.plan.keys)}); err != nil {
		return err
	}
	if err := c.db.Checkpoint(ctx); err != nil {
		return err
	}
	return c.db.Close(ctx)
}
