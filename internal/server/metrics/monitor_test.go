package metrics

import (
	"log/slog"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/histogram"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/txn"
)

// node is databases on a simulated store, on virtual time.
type node struct {
	*testing.T
	*Monitor
	store *simstore.Store
	env   *db.Env
	log   strings.Builder

	mu   sync.Mutex
	open map[base.DatabaseID]*txn.Manager
}

func onNode(t *testing.T, run func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{T: t, store: simstore.New(simstore.NewMemory(), 1), open: map[base.DatabaseID]*txn.Manager{}}
		t.Cleanup(n.store.Close)
		n.env = dbtest.NewEnv(t, n.store.Bucket("node"))
		n.env.Logger = slog.New(slog.NewTextHandler(&n.log, nil))
		n.Monitor = Start(Config{Env: n.env, Names: func() map[base.DatabaseID]string { return nil }, Open: func() map[base.DatabaseID]*txn.Manager {
			n.mu.Lock()
			defer n.mu.Unlock()
			return maps.Clone(n.open)
		}})
		defer n.Monitor.Close()
		run(n)
	})
}

func (n *node) add() *txn.Manager {
	id := base.NewDatabaseID()
	m := txn.NewManager(dbtest.OpenIn(n.T, n.env, id, dbtest.Unpaced()))
	n.Cleanup(m.Close)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[id] = m
	return m
}

func (n *node) commit(m *txn.Manager) {
	_, err := m.Run(n.Context(), txn.Options{}, func(t *txn.Txn) error { return t.Put(n.Context(), []byte("k"), kv.NewValue(nil)) })
	if err != nil {
		n.Fatal(err)
	}
}

// commits scrapes the counts of commits, by database. The node's own is under "".
func (n *node) commits() map[string]uint64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { n.Collect(NewSeries(out), true) }))
	families, err := registry.Gather()
	if err != nil {
		n.Fatal(err)
	}
	counts := map[string]uint64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if metric.Histogram == nil {
				continue
			}
			name := ""
			if len(metric.Label) > 0 {
				name = metric.Label[0].GetValue()
			}
			counts[name] = metric.Histogram.GetSampleCount()
		}
	}
	return counts
}

func TestOnlyBusyDatabasesHaveSeries(t *testing.T) {
	onNode(t, func(n *node) {
		for range maxLabelled + 10 {
			n.commit(n.add())
		}
		busy := n.add()
		n.commit(busy)
		n.commit(busy)
		time.Sleep(2 * Step)
		name := busy.DB().ID().String()
		if got := n.commits(); len(got) != 1+maxLabelled || got[name] != 2 || got[""] != maxLabelled+12 {
			t.Errorf("%d series; the busiest has %d commits and the node %d", len(got), got[name], got[""])
		}
		time.Sleep(labelledFor + Step)
		n.commit(busy)
		time.Sleep(2 * Step)
		if got := n.commits(); len(got) != 2 || got[name] != 3 {
			t.Errorf("once the rest are idle: %v", got)
		}
	})
}

func TestTheNodeKeepsCountOfClosedDatabases(t *testing.T) {
	onNode(t, func(n *node) {
		m := n.add()
		time.Sleep(Step + Step/2)
		n.commit(m)
		n.mu.Lock()
		clear(n.open)
		n.mu.Unlock()
		time.Sleep(Step)
		if got := n.commits(); len(got) != 1 || got[""] != 1 || len(n.Report().Databases) != 0 {
			t.Errorf("got %v", got)
		}
		time.Sleep(time.Hour)
		if got := n.Report().Timeline; len(got) != NodeSteps || got.Last(time.Hour).Waits.Commits != nil {
			t.Errorf("an hour later the timeline has %d steps, with %v", len(got), got.Last(time.Hour))
		}
	})
}

func TestSlowCommitsAreExplainedOnceAMinute(t *testing.T) {
	onNode(t, func(n *node) {
		m := n.add()
		n.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(1200 * time.Millisecond)})
		for began := time.Now(); time.Since(began) < 50*time.Second; {
			n.commit(m)
		}
		n.Monitor.Close()
		if log := n.log.String(); strings.Count(log, "commits are slow") != 1 || !strings.Contains(log, "cause=log") {
			t.Errorf("the log says:\n%s", log)
		}
	})
}

func TestAFewLongLockWaitsOutweighEveryonesUsualWaitForTheLog(t *testing.T) {
	var h histogram.Histogram
	for range 95 {
		h.Observe(130 * time.Millisecond)
	}
	for range 5 {
		h.Observe(1630 * time.Millisecond)
	}
	w := txn.Waits{Commits: h.Counts(), Causes: [txn.Causes]time.Duration{txn.ForLog: 13 * time.Second, txn.ForLocks: 7500 * time.Millisecond}}
	if cause := Blame(w); cause != txn.ForLocks {
		t.Errorf("blamed %v", cause)
	}
}

func TestTimelinesLineUpByTheirEnds(t *testing.T) {
	old, young := Timeline{{Dollars: 1}, {Dollars: 2}, {Dollars: 3}}, Timeline{{Dollars: 10}}
	if sum := young.Beside(old); len(sum) != 3 || sum[1].Dollars != 2 || sum[2].Dollars != 13 || old[2].Dollars != 3 {
		t.Errorf("got %v", sum)
	}
}
