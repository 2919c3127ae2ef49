package sim

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simlink"
	"github.com/varvedb/varve/internal/txn"
)

// withReplicas has standbys follow the owners' streams, and answer reads, throughout.
func (p plan) withReplicas(d dice) plan {
	if d.chance(0.3) {
		p = p.shared(d)
	}
	p.transactional, p.replicas, p.clocks = true, true, oneOf(d, p.clocks, right)
	return p
}

// serveReads streams to a standby and reads from it, until stop is called.
func (i *incident) serveReads(p *process, standby *db.Standby) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	var work sync.WaitGroup
	links, reads := i.dice.fork(), txn.NewReplicaManager(standby.Replica())
	work.Go(func() {
		for sleep(ctx, links.between(ms, 500*ms)) {
			// It takes any that believes itself to be the writer, and stays with that however long ago it was replaced.
			if all := i.instances(i.tenant); len(all) > 0 {
				i.stream(ctx, oneOf(links, all...), p, standby, links)
			}
		}
	})
	for range 1 + i.dice.IntN(3) {
		c := (&instance{process: p, tenant: i.tenant, txns: reads}).newClient(i.dice.fork())
		work.Go(func() {
			for think := oneOf(c.dice, 50*ms, 400*ms); sleep(ctx, c.dice.between(ms, think)); {
				c.readReplica(ctx)
			}
		})
	}
	return func() {
		cancel()
		work.Wait()
	}
}

// stream connects a standby to an owner, until either stops or the link breaks.
func (i *incident) stream(ctx context.Context, owner *instance, p *process, standby *db.Standby, d dice) {
	if !owner.serving() {
		return
	}
	ctx, cut := context.WithTimeout(ctx, oneOf(d, 2*time.Second, time.Hour, time.Hour))
	defer cut()
	delay := func(receiver *process, d dice) func() {
		longest := oneOf(d, 0, 2*ms, 2*ms, 60*ms)
		return func() {
			sleep(ctx, d.between(0, longest))
			receiver.awake()
		}
	}
	there, here := simlink.New()
	there.Delay, here.Delay = delay(owner.process, d.fork()), delay(p, d.fork())
	var serving sync.WaitGroup
	serving.Go(func() { owner.txns.ServeStandby(owner.ctx, there) })
	standby.Listen(ctx, here)
	serving.Wait()
}

// readReplica records a read-only transaction, which the oracle holds to the same rules as one on the owner.
func (c *client) readReplica(ctx context.Context) {
	c.awake()
	a := &attempt{client: c, txn: c.txns.Begin(txn.Options{}), op: c.begin()}
	defer a.txn.Abort()
	a.op.transaction = true
	err := a.read(ctx, a.drawRead())
	for n := a.dice.IntN(4); n > 0 && err == nil; n-- {
		err = a.step(ctx, false)
	}
	result, tally := unconfirmed, "replicas: reads that failed"
	if _, passed := errors.AsType[*base.Elsewhere](err); passed {
		tally = "replicas: reads passed on"
	} else if err == nil {
		result, tally = confirmed, "replicas: reads"
	} else {
		c.expect(err)
	}
	c.tenant.history.end(a.op, result)
	c.world.count(tally, 1)
}
