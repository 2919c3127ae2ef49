// Package verify checks Varve's promises from outside, under load, while things
// fail. It uses only what a user has: the MySQL wire, the command line, and the
// simulated store's controls. See docs/promises.md.
//
// The workload's clients and the nemesis's faults write a record, which the judge
// reads once they have finished.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/lab/verify/anysql"
	"github.com/varvedb/varve/internal/lab/verify/judge"
	"github.com/varvedb/varve/internal/lab/verify/nemesis"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/timeline"
	"github.com/varvedb/varve/internal/lab/verify/workload"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Config describes a run.
type Config struct {
	Binary   string // the varve program
	Dir      string // new or empty
	Password string
	Seed     uint64
	Duration time.Duration
	Rate     float64
	// QuietTenants is how many small databases get load beside the main one.
	QuietTenants int
	// Shops is how many groups of clients run an application's SQL in another database. See package anysql.
	Shops       int
	Crowded     bool
	BusyReads   bool
	Replicas    int
	Pipelined   bool
	Provisional bool          // most sessions set varve_durable_reads = 0, as they also do with Pipelined
	HotRows     hotrows.Level // of the databases, if the sessions choose nothing
	Faults      []string
	Drills      []string // if any, they take the place of the load and the faults
	Lease       time.Duration
	Patience    time.Duration
	Out         io.Writer

	// For a cluster of our own.
	Nodes     int
	Solo      bool
	QuickLog  bool
	Latency   string
	NodeFlags []string
	Previous  string // an earlier release's program, from which the nodes are upgraded meanwhile

	// For a running one, which is used if Servers is set. The other two are optional.
	Servers  []string
	StoreURL string
	Simstore string
}

// NoFaults, alone in Config.Faults, leaves the cluster in peace.
const NoFaults = "none"

type run struct {
	Config
	record      *record.Writer
	cluster     *nemesis.Cluster // nil if it is not ours
	database    string
	quiet       quietTenants
	application *anysql.Application // nil if there are no shops
}

// Run makes a record, and judges it. An error means that it could not.
func Run(ctx context.Context, cfg Config) (judge.Verdict, error) {
	if entries, _ := os.ReadDir(cfg.Dir); len(entries) > 0 {
		return judge.Verdict{}, fmt.Errorf("%s is not empty", cfg.Dir)
	}
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return judge.Verdict{}, err
	}
	header := record.Header{Seed: cfg.Seed, Nodes: cfg.Servers, Lease: cfg.Lease, Patience: cfg.Patience}
	if len(cfg.Servers) == 0 {
		header.OneClock, header.EveryNode = true, !cfg.Solo
		for i := range cfg.Nodes {
			header.Nodes = append(header.Nodes, fmt.Sprint("node", i+1))
		}
	}
	path := filepath.Join(cfg.Dir, "record.json.gz")
	writer, err := record.Create(path, header)
	if err != nil {
		return judge.Verdict{}, err
	}
	r := &run{Config: cfg, record: writer, database: fmt.Sprint("verify", time.Now().UnixMilli())}
	fmt.Fprintf(cfg.Out, "seed %d, database %s, record %s\n", cfg.Seed, r.database, path)
	if err := errors.Join(r.perform(ctx, header), writer.Close()); err != nil {
		return judge.Verdict{}, err
	}
	verdict, err := Review(path)
	if err == nil && len(verdict.Findings) == 0 && r.cluster != nil {
		err = r.cluster.DeleteData()
	}
	return verdict, err
}

// Review judges a record, with any quiet tenants' and any faults.csv that lie beside it, and draws timeline.svg there.
func Review(path string) (judge.Verdict, error) {
	r, err := record.Load(path)
	if err != nil {
		return judge.Verdict{}, err
	}
	if err := r.LoadReported(filepath.Join(filepath.Dir(path), "faults.csv")); err != nil {
		return judge.Verdict{}, err
	}
	verdict := judge.Judge(r)
	if err := reviewQuietTenants(filepath.Dir(path), &verdict); err != nil {
		return verdict, err
	}
	return verdict, os.WriteFile(filepath.Join(filepath.Dir(path), "timeline.svg"), timeline.Draw(r), 0o644)
}

func (r *run) perform(ctx context.Context, header record.Header) error {
	nodes, err := r.nodes(ctx)
	if err != nil {
		return err
	}
	if r.cluster != nil {
		defer r.cluster.Close()
	}
	load, err := workload.New(workload.Config{
		Nodes: nodes, Password: r.Password, Database: r.database, Rate: r.Rate, Crowded: r.Crowded, Duration: r.Duration,
		Pipelined: r.Pipelined, Provisional: r.Provisional || r.Pipelined, HotRows: r.HotRows, BusyReads: r.BusyReads,
		Replicas: r.Replicas, Seed: r.Seed, Patience: r.Patience, Record: r.record,
	})
	if err != nil {
		return err
	}
	defer load.Close()
	if err := load.Prepare(ctx); err != nil {
		return fmt.Errorf("making the database (any logs are under %s): %w", r.Dir, err)
	}
	r.quiet, err = r.startQuietTenants(ctx, load.Config, header)
	defer r.quiet.close()
	if err != nil {
		return fmt.Errorf("making the quiet tenants (any logs are under %s): %w", r.Dir, err)
	}
	stopApplication, err := r.startApplication(ctx, load.Config)
	defer stopApplication()
	if err != nil {
		return fmt.Errorf("making the application's database (any logs are under %s): %w", r.Dir, err)
	}
	enemy := nemesis.Nemesis{Cluster: r.cluster, Store: service.Control{Endpoint: r.Simstore}, Load: load, Faults: r.Faults, Healthy: 1, Lease: r.Lease, Out: r.Out}
	if header.EveryNode {
		enemy.Healthy = len(nodes)
	}
	if err := r.drive(ctx, load, enemy); err != nil {
		return err
	}
	r.conclude(ctx, load)
	return ctx.Err()
}

// nodes starts a cluster, unless one was given.
func (r *run) nodes(ctx context.Context) (nodes []workload.Node, err error) {
	for _, address := range r.Servers {
		nodes = append(nodes, workload.Node{Address: address})
	}
	if nodes != nil {
		return nodes, nil
	}
	r.cluster, err = nemesis.StartCluster(ctx, nemesis.ClusterConfig{
		Binary: r.Binary, Previous: r.Previous, Dir: filepath.Join(r.Dir, "cluster"), Nodes: r.Nodes, Solo: r.Solo, QuickLog: r.QuickLog, Record: r.record,
		StoreFlags: []string{"--latency", r.Latency, "--seed", fmt.Sprint(r.Seed)},
		// Little memory makes for frequent checkpoints, and a short retention for collection.
		NodeFlags: append([]string{"--lease", r.Lease.String(), "--memory", "1GiB", "--retention", "1m"}, r.NodeFlags...),
	})
	if err != nil {
		return nil, err
	}
	r.Simstore, r.StoreURL = r.cluster.Endpoint, r.cluster.StoreURL
	for _, n := range r.cluster.Nodes {
		nodes = append(nodes, workload.Node{Address: n.Address, Dial: n.Clients.Dial})
	}
	return nodes, nil
}

// drive keeps up the load until the last round of faults is over.
func (r *run) drive(ctx context.Context, load *workload.Workload, enemy nemesis.Nemesis) error {
	if len(r.Drills) > 0 {
		return enemy.Drill(ctx, r.Drills)
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	finish := make(chan struct{})
	defer close(finish)
	clients.Go(func() { load.Run(ctx, finish) })
	clients.Go(func() { r.quiet.run(ctx, finish) })
	if r.application != nil {
		clients.Go(func() { r.application.Run(ctx, finish) })
	}
	if r.Simstore == "" || len(r.Faults) == 1 && r.Faults[0] == NoFaults {
		return clock.Sleep(ctx, r.Duration)
	}
	return enemy.Run(ctx, r.record.Now()+r.Duration)
}

// conclude reads what the store alone has kept, and has the store checked.
func (r *run) conclude(ctx context.Context, load *workload.Workload) {
	fmt.Fprintf(r.Out, "%7.1fs  the load has ended; reading everything back\n", r.record.Now().Seconds())
	load.RestoreWhole(ctx)
	if r.cluster != nil {
		r.cluster.Rebuild()
	}
	var others sync.WaitGroup
	others.Go(func() { r.auditQuietTenants(ctx) })
	others.Go(func() { r.auditApplication(ctx) })
	load.Audit(ctx)
	others.Wait()
	if r.Simstore != "" {
		r.checkNames(ctx, service.Control{Endpoint: r.Simstore})
	}
	if r.QuickLog {
		r.checkLogStores(ctx)
	}
	if r.StoreURL == "" {
		fmt.Fprintln(r.Out, "varve check was not run, since the store's URL was not given")
		return
	}
	fmt.Fprintf(r.Out, "\n%s\n", r.checkStore(ctx, load.Config))
}

// checkStore runs varve check on a workload's database, and returns what it printed.
func (r *run) checkStore(ctx context.Context, load workload.Config) []byte {
	check := exec.CommandContext(ctx, r.Binary, "check", load.Database, "--store", r.StoreURL)
	if r.cluster != nil {
		check.Env = r.cluster.Command("check").Env
	}
	var complaints strings.Builder
	check.Stderr = &complaints
	output, err := check.Output()
	if err != nil {
		load.Record.Alarm("varve check passes", "%v: %s%s", err, output, &complaints)
	}
	return output
}

// checkLogStores also wants the quick log to have been used, or the run would prove nothing of it.
func (r *run) checkLogStores(ctx context.Context) {
	var writes int64
	for _, store := range r.cluster.LogStoreControls() {
		writes += r.checkNames(ctx, store).ByKind["slot"].Puts
	}
	if writes == 0 {
		r.record.Alarm("commits go to the log stores", "none of them was sent a segment")
	}
}

func (r *run) checkNames(ctx context.Context, store service.Control) simstore.Stats {
	const rule = "nothing is overwritten"
	stats, err := store.Stats(ctx)
	if err != nil {
		r.record.Alarm(rule, "asking the store: %v", err)
	}
	for _, rewrite := range stats.WrittenTwice {
		if !rewrite.AfterDelete { // that is a delayed write, which lands as garbage
			r.record.Alarm(rule, "%s was written twice", rewrite.Name)
		}
	}
	return stats
}
