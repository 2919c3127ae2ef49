package cluster

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/txn"
)

// These times are counted in reports, of which there is normally one a second.
const (
	// The cache is measured once in this many.
	reportsPerCacheCount = 10
	// loadMemory is the time constant of a database's measured load.
	loadMemory = 10
	// standbyLinger is how long a database keeps its standby after it was last busy.
	standbyLinger = 5 * 60
	// settleTime is how long a database stays where it is, unless its node fails, drains or is slow. By then its demand is known.
	settleTime = 30
	// hintMemory is how long a hint is kept after it has expired.
	hintMemory = 5 * 60
	// reliefPatience is how long a move to even the load waits for statements. Then another database goes in its place.
	reliefPatience = 60
)

// worthAStandby reports whether a cold start would delay enough of a database's transactions: those that
// arrive while the log is replayed and the cache is warmed. See journal/cache-budget.md.
func worthAStandby(load float64, cachedBytes int64) bool {
	const (
		enough, replaySeconds = 100, 1
		warmBytesPerSecond    = 32 << 20 // for one of the many databases that a busy survivor takes at once
	)
	return load*(replaySeconds+float64(cachedBytes)/warmBytesPerSecond) >= enough
}

func (c *Cluster) reports(n time.Duration) time.Duration { return n * c.cfg.ReportEvery }

// newestWeight returns the weight, in a moving average with a time constant of so many reports, of what was measured over elapsed.
func (c *Cluster) newestWeight(elapsed, memory time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/c.reports(memory).Seconds())
}

// tenure is what the owner measures of an open database. Cluster.mu guards it.
type tenure struct {
	began    time.Time
	pinned   bool
	load     float64
	bytes    int64
	begun    uint64 // transactions, when it was last measured
	lastBusy time.Time
	// lastAnchored is when a report last found it so. An import has gaps between its locks.
	lastAnchored time.Time
}

type reporting base.DatabaseID

func (c *Cluster) beginTenure(id base.DatabaseID, usage placement.Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.hints, id)
	c.tenures[id] = &tenure{began: time.Now(), load: float64(usage.Load), bytes: usage.Bytes}
}

// reportLoop keeps the directory's entries for this node's databases up to date. It writes only
// when something has changed by a good deal, so a steady cluster writes nothing.
func (c *Cluster) reportLoop() {
	for round, last := 1, time.Now(); clock.Sleep(c.running, c.cfg.ReportEvery) == nil; round++ {
		wanted := c.measure(c.All(), time.Since(last), round%reportsPerCacheCount == 0)
		last = time.Now()
		if !c.Directory.Current() {
			continue
		}
		for id, want := range wanted {
			c.report(id, want)
		}
	}
}

// measure returns the assignment that each open database should have. One that
// should have a standby names this node as that.
func (c *Cluster) measure(open map[base.DatabaseID]*txn.Manager, elapsed time.Duration, countCache bool) map[base.DatabaseID]placement.Assignment {
	cached := map[base.DatabaseID]int64{}
	if countCache {
		for id, usage := range c.env.Cache.Stats().Databases {
			cached[id] = max(usage.DiskBytes, usage.MemoryBytes)
		}
	}
	self, _ := c.Directory.Member(c.self)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.tenures, func(id base.DatabaseID, _ *tenure) bool { return !c.Holds(id) })
	maps.DeleteFunc(c.hints, func(_ base.DatabaseID, h hint) bool { return time.Since(h.until) > c.reports(hintMemory) })
	wanted, weight := map[base.DatabaseID]placement.Assignment{}, c.newestWeight(elapsed, loadMemory)
	for id, manager := range open {
		t, begun := c.tenures[id], manager.Stats().Begun
		if t == nil || begun < t.begun { // it has been reopened this moment
			continue
		}
		t.load += weight * (float64(begun-t.begun)/elapsed.Seconds() - t.load)
		t.begun = begun
		if countCache {
			t.bytes = cached[id]
		}
		if worthAStandby(t.load, t.bytes) {
			t.lastBusy = time.Now()
		}
		if anchored(manager) {
			t.lastAnchored = time.Now()
		}
		manager.AgeReaders()
		settled := min(time.Since(t.began), time.Since(t.lastAnchored)) > c.reports(settleTime)
		want := placement.Assignment{
			Owner: c.self, Usage: placement.Usage{Load: int64(t.load), Bytes: t.bytes},
			Movable: !t.pinned && (self.Slow || settled) && c.longestHold(id) < c.reports(reliefPatience),
		}
		if time.Since(t.lastBusy) < c.reports(standbyLinger) {
			want.Standby = c.self
		}
		wanted[id] = want
	}
	return wanted
}

func (c *Cluster) report(id base.DatabaseID, want placement.Assignment) {
	var old placement.Assignment
	c.Directory.Read(func(v *placement.View) {
		old = v.Databases[id]
		if want.Standby != "" {
			want.Standby = v.Standby(id, c.self, c.judge(c.self))
		}
	})
	if near(old.Load, want.Load, 50) && near(old.Bytes, want.Bytes, 256<<20) {
		want.Usage = old.Usage
	}
	if want == old {
		return
	}
	c.job(reporting(id), 0, func(ctx context.Context) {
		if old.Owner == "" || old.Owner == c.self || c.prevails(ctx, id, old.Owner) {
			c.Directory.Swap(ctx, id, old, want)
		}
	})
}

func near(reported, measured, slack int64) bool {
	return max(reported-measured, measured-reported) <= max(reported/4, slack)
}

// prevails reports whether this node has a database that the directory gives to
// another. It confirms its lease to find out, which closes the database if it has been replaced.
func (c *Cluster) prevails(ctx context.Context, id base.DatabaseID, rival rpc.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, hintLife)
	defer cancel()
	if holds, _ := askHolds.Call(ctx, c.Peers, rival, id); !c.Serves(ctx, id) || holds {
		return false
	}
	_, member := c.Directory.Member(rival)
	return !member || !c.Peers.Health(rival).Down()
}
