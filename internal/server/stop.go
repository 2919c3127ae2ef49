package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

const (
	// stopPatience leaves a third of the 90 s in which a node stops for closing its databases.
	stopPatience = time.Minute
	// closedAfter is when even a very slow store is no longer waited for.
	closedAfter = 80 * time.Second
	// refusalLimit is how long a node that still has databases may refuse statements, and so leave those databases
	// unserved. It is also the time that the last statement which such a node accepts is sure to get.
	refusalLimit = 30 * time.Second
	// lastChance is how long even the latest statement may run. The rest of
	// the 5 s after which connections are cut is for it to answer in.
	lastChance = 3 * time.Second
	stopPoll   = 20 * time.Millisecond
)

var errOutOfTime = sqlerr.Interrupted.New("Query execution was interrupted, as the node is stopping. " +
	"The statement was undone, but a CALL keeps what it had committed")

// Drain does to this node what varve drain does, but gives up after a limit. Close then hands over whatever is left.
func (p *Process) Drain(limit time.Duration) {
	if p.cluster == nil || limit <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(p.Ousted(), limit)
	defer cancel()
	p.cfg.Logger.Info("draining before it stops", "limit", limit)
	if err := p.cluster.Drain(ctx, p.cluster.Peers.Self(), true); err != nil {
		p.cfg.Logger.Warn("the drain did not finish", "err", err)
	} else {
		p.cfg.Logger.Info("drained")
	}
}

// windDown hands databases over and lets running statements finish. Those that outlast its patience
// are interrupted, as by KILL QUERY, since to close their database or connection would leave them in doubt.
func (p *Process) windDown() {
	signalled := time.Now()
	patience, losePatience := context.WithTimeout(context.Background(), cmp.Or(p.cfg.StopPatience, stopPatience))
	defer losePatience()
	interrupting, stop := context.WithCancel(context.Background())
	p.closers = append([]func(){stop}, p.closers...) // so it is the last to run
	context.AfterFunc(patience, func() {
		for clock.Sleep(interrupting, stopPoll) == nil {
			p.engine.Processes().InterruptOlder(lastChance, errOutOfTime)
		}
	})
	p.node.CloseBy(signalled.Add(closedAfter))
	p.ready.Store(false)
	p.server.EndDumps()
	if p.cluster != nil {
		p.cluster.Leave(patience) // while it can still forward its own clients
	}
	deadline, _ := patience.Deadline()
	lastAccepted := deadline.Add(-refusalLimit)
	if p.node.Len() > 0 || p.cluster == nil { // nobody else can serve its databases until it has stopped
		p.serveWhileWaiting(signalled, lastAccepted)
		defer time.AfterFunc(refusalLimit, losePatience).Stop()
	}
	for p.server.HasDumps() && time.Now().Before(lastAccepted) {
		time.Sleep(stopPoll)
	}
	var draining sync.WaitGroup // both at once, or the second would accept statements that it has no time for
	draining.Go(func() { p.server.Drain(patience) })
	draining.Go(func() { p.engine.DrainForwarded(patience) })
	draining.Wait()
}

// serveWhileWaiting goes on accepting statements until those that were running at the signal have ended, and so have dumps, or until limit.
func (p *Process) serveWhileWaiting(signalled, limit time.Time) {
	defer p.ready.Store(false)
	for time.Now().Before(limit) && (p.engine.Processes().AnyRunningSince(signalled) || p.server.HasDumps()) {
		p.ready.Store(true) // or a load balancer would send it no clients
		time.Sleep(stopPoll)
	}
}
