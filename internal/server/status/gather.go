package status

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	// askLimit is how long a status waits for what it cannot have at once. It is
	// most wanted when something is not answering.
	askLimit     = time.Second
	parallelAsks = 64
	// lagWarning is ten times the usual time between checkpoints.
	lagWarning = 10 * time.Minute
	// lockWaitWarning is longer than a queue for a hot row is let grow, so it takes a transaction that holds on.
	lockWaitWarning = 5 * time.Second
)

// Report is what a node says of itself.
type Report struct {
	metrics.Report
	Version string
	// RetentionFlag is its --retention, which counts only until the store has a default.
	RetentionFlag time.Duration
	Connections   int
	CachedBytes   map[base.DatabaseID]int64
	Warnings      []string
	Backups       BackupReport
}

// Sources are where a Gatherer finds things out.
type Sources struct {
	Cluster     func() cluster.Status
	Ask         func(context.Context, rpc.ID) (Report, error)
	AskActivity func(context.Context, rpc.ID, activity.Request) (activity.Report, error)
	System      *system.Cache
	Size        func(context.Context, base.DatabaseID) (activity.Size, error)
	Windows     func(context.Context) ([]lifecycle.Window, error)
	// Notices, if it is not nil, returns warnings that are about the cluster and not one node.
	Notices func() []string
	// LogStores, if it is not nil, returns the URLs of the cluster's.
	LogStores func() []string
	// Pace is that of databases that have none of their own.
	Pace int
}

// Gatherer is safe for concurrent use.
type Gatherer struct {
	Sources
	shared  singleflight.Group
	windows windowCache
	sizes   sizeCache
}

// Gather asks every node that is up. Callers that come together share the answers.
func (g *Gatherer) Gather(ctx context.Context) Status {
	s, _, _ := g.shared.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askLimit)
		defer cancel()
		return g.gather(ctx), nil
	})
	return s.(Status)
}

func (g *Gatherer) gather(ctx context.Context) Status {
	members, state := g.Cluster(), g.System.Last()
	s := Status{Time: time.Now().UTC(), Warnings: []string{}, StepSeconds: metrics.Step.Seconds(), keyless: map[string]string{}}
	s.describeStore(state)
	if g.LogStores != nil {
		s.Store.LogStores = g.LogStores()
	}
	var reader sync.WaitGroup
	reader.Go(func() { s.Windows = g.windows.get(ctx, state.Version, g.Windows) })
	var sizes map[base.DatabaseID]activity.Size
	reader.Go(func() { sizes = g.sizes.get(ctx, g.databaseIDs(), g.Size) })
	reports := askAll(ctx, members, g.Ask)
	reader.Wait()

	if g.Notices != nil {
		s.Warnings = append(s.Warnings, g.Notices()...)
	}
	for _, zone := range slices.Sorted(maps.Keys(members.VitalZones)) {
		p := members.VitalZones[zone]
		s.warn("there is no room for the loss of zone %s: the other nodes would need %.0f%% of their %v", zone, 100*p.Share, p.Scarcest)
	}
	var timeline metrics.Timeline
	for _, n := range members.Nodes {
		r, answered := reports[n.ID]
		s.addNode(n, r, answered)
		timeline = timeline.Beside(r.Timeline)
	}
	s.Figures = currentFigures(timeline)
	for _, step := range timeline {
		s.Timeline = append(s.Timeline, figuresOf(step, step))
	}
	all := state.WithSystem()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		d := all[name]
		s.addDatabase(d, cmp.Or(state.Settings(d.ID).Pace, g.Pace), members, reports)
		added := &s.Databases[len(s.Databases)-1]
		added.takeSettings(state.Settings(d.ID))
		added.Size, added.StorageDollarsPerMonth = sizes[d.ID], round(storageDollars(sizes[d.ID]))
		s.StoredBytes += ownBytes(added.Size)
	}
	s.describeBackups(state, reports)
	s.StorageDollarsPerMonth = round(objstore.StorageDollars(s.StoredBytes))
	return s
}

func ownBytes(size activity.Size) int64 { return size.DataBytes + size.HistoryBytes - size.SharedBytes }

func storageDollars(size activity.Size) float64 { return objstore.StorageDollars(ownBytes(size)) }

// askAll returns the answers of the nodes that give one.
func askAll[R any](ctx context.Context, members cluster.Status, ask func(context.Context, rpc.ID) (R, error)) map[rpc.ID]R {
	var mu sync.Mutex
	var asks errgroup.Group
	asks.SetLimit(parallelAsks)
	reports := map[rpc.ID]R{}
	for _, n := range members.Nodes {
		if n.State == "down" {
			continue
		}
		asks.Go(func() error {
			r, err := ask(ctx, n.ID)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[n.ID] = r
			}
			return err
		})
	}
	asks.Wait() // a node that is missing from reports is warned of
	return reports
}

func (s *Status) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

func (s *Status) addNode(n cluster.NodeStatus, r Report, answered bool) {
	node := Node{
		Name: n.Name, State: n.State, MySQL: n.MySQL, Peer: n.ID.Address(), Databases: n.Databases, Load: n.Load,
		CacheBytes: n.CacheBytes, Version: r.Version, Connections: r.Connections, Figures: currentFigures(r.Timeline),
		Zone: n.Zone, Pressure: round(n.Pressure.Share), Scarcest: n.Pressure.Scarcest.String(),
	}
	for _, bytes := range r.CachedBytes {
		node.CachedBytes += bytes
	}
	s.Nodes = append(s.Nodes, node)
	switch {
	case n.State == "down":
		s.warn("%s is down", n.Name)
	case !answered:
		s.warn("%s did not answer, so its figures are left out", n.Name)
	case n.State == "no store" && len(r.Warnings) == 0:
		s.warn("%s has lately been cut off from the store", n.Name)
	case n.State == "no peers":
		s.warn("%s cannot reach the owner of the system database, and has given up its databases", n.Name)
	case n.State == "slow":
		s.warn("%s has lately been far slower than the other nodes, and keeps only databases that an operator moved there", n.Name)
	case n.State == "no etcd":
		s.warn("%s is out of touch with etcd", n.Name)
	}
	if n.State != "down" && !n.ID.Supports(s.Store.ClusterVersion) {
		s.warn("%s runs a build that is too old for the store, and can serve nobody: stop it", n.Name)
	}
	for _, warning := range r.Warnings {
		s.warn("%s: %s", n.Name, warning)
	}
}

func (s *Status) addDatabase(named system.Database, pace int, members cluster.Status, reports map[rpc.ID]Report) {
	at := members.Databases[named.ID]
	r, reported := reports[at.Owner].Databases[named.ID]
	d := Database{
		Name: named.Name, ID: named.ID.String(), id: named.ID, State: "open", Owner: members.NameOf(at.Owner), Standby: members.NameOf(at.Standby),
		Load: at.Load, CachedBytes: reports[at.Owner].CachedBytes[named.ID], Pace: pace,
		Figures: figuresOf(r.Recent, r.Spending), CheckpointLagSeconds: round(r.CheckpointLag.Seconds()), Rates: r.Rates, HotRows: r.HotRows,
	}
	switch {
	case at.Owner == "":
		d.State = "closed"
	case !reported:
		d.State = "unknown"
	case !r.Warm:
		d.State = "warming"
	}
	s.Databases = append(s.Databases, d)
	for _, corruption := range r.Corruption {
		s.warn("%s: %s", d.Name, corruption)
	}
	for _, row := range r.HotRows {
		s.warn("%s: %v", d.Name, row)
		s.keyless[s.Warnings[len(s.Warnings)-1]] = fmt.Sprintf("%s: %v", d.Name, withoutKey(row))
	}
	if d.FailedCommits > 0 {
		s.warn("%s: %d commits have failed in the last %v", d.Name, d.FailedCommits, metrics.WaitsOver)
	}
	if p99 := r.Recent.Waits.Commits.Quantile(0.99); p99 > metrics.SlowCommit {
		s.warn("%s: commits are slow, with a p99 of %v; the cause is %v", d.Name, p99.Round(100*time.Millisecond), metrics.Blame(r.Recent.Waits))
	}
	if r.LongestLockWait > lockWaitWarning {
		s.warn("%s: a transaction has been waiting for a lock for %v; varve top says who holds it", d.Name, r.LongestLockWait.Round(time.Second))
	}
	if r.CheckpointLag > lagWarning {
		s.warn("%s: checkpoints are %v behind; see the log of %s", d.Name, r.CheckpointLag.Round(time.Second), d.Owner)
	}
}
