package lifecycle

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/sharedlog"
)

// minLogGrace is well over the time that a running log takes to list a new member,
// so that a short retention does not get it taken for abandoned.
const minLogGrace = 30 * time.Second

// logCollector runs this node's passes over the shared logs, one at a time.
type logCollector struct {
	env  *db.Env
	turn chan struct{} // held while the rest is used

	began clock.Instant // the last pass that succeeded
	held  map[base.DatabaseID]bool

	collectedAt sync.Map // of clock.Instant, by log; only on a store that tells no time
}

// pass returns the databases whose commits may still be in shared logs, from a pass that
// began after the call. Many databases may be erased at once, and they share passes.
func (c *logCollector) pass(ctx context.Context, p gc.Policy) (held map[base.DatabaseID]bool, r gc.Report, _ error) {
	if c.env.Version.Current() < version.SharedLog {
		return nil, r, nil
	}
	asked := c.env.Clock.Now()
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, r, context.Cause(ctx)
	}
	if c.began > asked {
		return c.held, r, nil
	}
	began := c.env.Clock.Now()
	collector := sharedlog.Collector{Store: c.env.Store, LogStores: c.env.LogStores, Clock: c.env.Clock, Grace: max(p.Grace, minLogGrace), Linger: p.Retention / 2}
	if vouched, err := c.env.CheckClock(); !vouched || err != nil {
		collector.Watched = c.watched
	}
	report, err := collector.Pass(ctx)
	if err == nil {
		c.began, c.held = began, report.Held
	}
	return report.Held, gc.Report{Objects: report.Objects}, err
}

func (c *logCollector) watched(log base.DatabaseID) time.Duration {
	now := c.env.Clock.Now()
	first, _ := c.collectedAt.LoadOrStore(log, now)
	return now.Sub(first.(clock.Instant))
}

// startLogPass starts a pass, as often as the GC scheduler looks at a database that nobody uses.
func (s *Manager) startLogPass(ctx context.Context, retention time.Duration) {
	w, p := &s.gcScheduler.logs, gc.Policy{Retention: retention, Grace: roundEvery(retention)}
	if !w.busy.CompareAndSwap(false, true) {
		return
	}
	s.gcScheduler.workers.Go(func() {
		defer w.busy.Store(false)
		if w.look(s.Env.Clock.Now(), p) {
			_, r, err := s.logs.pass(ctx, p)
			s.report(ctx, slog.String("of", sharedlog.Tenant), r, err)
		}
	})
}
