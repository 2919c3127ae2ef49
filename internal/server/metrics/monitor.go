// Package metrics watches one node's databases. It reads the counters that each
// layer keeps anyway, so watching costs a statement nothing, and offers them to
// Prometheus and, with the last few minutes, to the status page.
package metrics

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/txn"
)

// Step is the time between samples.
const Step = 2 * time.Second

// How many steps are remembered.
const (
	NodeSteps     = 150
	databaseSteps = 30
)

// Config is what a Monitor needs.
type Config struct {
	Env *db.Env
	// Open returns the databases that the node is serving.
	Open func() map[base.DatabaseID]*txn.Manager
	// Names returns what databases are called, without waiting.
	Names func() map[base.DatabaseID]string
	// NameRow says which row of which table a key belongs to.
	NameRow func(ctx context.Context, state db.Reader, key []byte) (table, row string)
	// PolicyLags, unless it is nil, returns how far the backup policy is behind, for each database that it is behind with, open or not.
	PolicyLags func() map[base.DatabaseID]time.Duration
}

// Monitor is safe for concurrent use.
type Monitor struct {
	cfg     Config
	stop    context.CancelFunc
	sampler sync.WaitGroup

	mu        sync.Mutex
	sampled   time.Time
	dollars   float64 // the node's, when sampled
	timeline  Timeline
	databases map[base.DatabaseID]*watched
	// These include the databases that have since closed.
	waits    txn.Waits
	replaced int
}

// watched is a database, for as long as it stays open here.
type watched struct {
	manager *txn.Manager
	// The counters when last sampled.
	waits    txn.Waits
	dollars  float64
	segments float64 // its share of those of shared logs
	begun    uint64

	used       time.Time // when it last began a transaction
	complained time.Time
	timeline   Timeline

	hotRows      []HotRow
	hotRowLogged time.Time
}

// Start returns a Monitor that samples until Close.
func Start(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, sampled: time.Now(), dollars: nodeDollars(cfg.Env), databases: map[base.DatabaseID]*watched{}}
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	m.sampler.Go(func() {
		// On the clock's even seconds, so that all nodes' steps cover the same time.
		for clock.Sleep(ctx, time.Until(time.Now().Truncate(Step).Add(Step))) == nil {
			m.sample(m.findHotRows(ctx))
		}
	})
	return m
}

// Close stops sampling.
func (m *Monitor) Close() {
	m.stop()
	m.sampler.Wait()
}

func nodeDollars(env *db.Env) float64 { return env.Store.Stats().Dollars() + env.LogStores.Dollars() }

func (m *Monitor) sample(hotRows map[base.DatabaseID][]HotRow) {
	m.mu.Lock()
	defer m.mu.Unlock()
	open, now, dollars := m.cfg.Open(), time.Now(), nodeDollars(m.cfg.Env)
	step := Activity{Elapsed: now.Sub(m.sampled), Dollars: dollars - m.dollars}
	for id, w := range m.databases {
		if open[id] != w.manager {
			step.Waits = step.Waits.Plus(w.manager.Waits().Since(w.waits))
			if errors.Is(w.manager.DB().Err(), base.ErrFenced) {
				m.replaced++
			}
			delete(m.databases, id)
		}
	}
	for id, manager := range open {
		spent, stats := m.cfg.Env.StoreFor(id).Stats().Dollars(), manager.DB().Stats()
		if m.databases[id] == nil {
			m.databases[id] = &watched{manager: manager, dollars: spent, segments: stats.SharedSegments, used: now}
		}
		step.Waits = step.Waits.Plus(m.databases[id].sample(now, step.Elapsed, spent, stats.SharedSegments, m.segmentDollars(stats)))
		m.databases[id].complain(m.cfg.Env.Logger, now)
		m.noteHotRows(m.databases[id], hotRows[id], now)
	}
	m.sampled, m.dollars, m.waits = now, dollars, m.waits.Plus(step.Waits)
	m.timeline = m.timeline.then(step, NodeSteps)
}

// segmentDollars returns the price of a segment of the log that a database is writing to.
func (m *Monitor) segmentDollars(stats db.Stats) float64 {
	if stores, _ := m.cfg.Env.LogStores.Wanted(); stats.QuickLog && len(stores) > 0 {
		return logstore.SegmentDollars(len(stores))
	}
	return objstore.CreateDollars(1)
}

// sample returns the waits since the last.
func (w *watched) sample(now time.Time, elapsed time.Duration, dollars, segments, segmentDollars float64) txn.Waits {
	waits, begun := w.manager.Waits(), w.manager.Stats().Begun
	step := Activity{Elapsed: elapsed, Waits: waits.Since(w.waits), Dollars: dollars - w.dollars + (segments-w.segments)*segmentDollars}
	if begun != w.begun {
		w.used = now
	}
	w.waits, w.dollars, w.segments, w.begun = waits, dollars, segments, begun
	w.timeline = w.timeline.then(step, databaseSteps)
	return step.Waits
}
