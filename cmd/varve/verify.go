//go:build !release

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/lab/verify"
	"github.com/varvedb/varve/internal/lab/verify/judge"
	"github.com/varvedb/varve/internal/lab/verify/nemesis"
)

func newVerifyCommand() *cobra.Command {
	var cfg verify.Config
	var review string
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise from outside, under load, while things fail",
		Long: `Start a store, etcd and nodes, each as its own process. Drive load while injecting faults drawn
from a seed, and record all that clients send and get back. Then destroy every node, read the
database from new ones, and judge the record against docs/promises.md. It exits with status 1 if
a promise was broken. The record, timeline.svg and the logs stay in --dir; the data too, if it failed.

With --server it uses a running cluster instead, whose nodes you injure yourself; list what you did in
faults.csv in --dir (start, end, name, detail) to have it on the timeline. It logs in as root
with $` + rootPasswordVariable + `, and leaves its databases behind. Judging takes about 1 KB of
memory for each transaction.

Faults: ` + strings.Join(nemesis.Names(), ", ") + `.

A drill stages one delicate situation step by step, with no other load: ` + strings.Join(nemesis.Drills("delicate"), ", ") + `.
In the partial ones, a node fails only in part: ` + strings.Join(nemesis.Drills("partial"), ", ") + `.`,
		Example: `  varve verify
  varve verify --rate 5000 --duration 30m --seed 7 --faults kill,pause,isolate
  varve verify --drills all
  varve verify --server a:3306,b:3306,c:3306 --store s3://scratch/varve --patience 2m
  varve verify --review /tmp/run/record.json.gz`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var verdict judge.Verdict
			if review != "" {
				verdict, err = verify.Review(review)
			} else {
				verdict, err = runVerify(cmd, cfg)
			}
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), verdict)
			if len(verdict.Findings) > 0 {
				return errors.New("a promise was broken")
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.DurationVar(&cfg.Duration, "duration", 3*time.Minute, "how long to go on starting faults")
	flags.Float64Var(&cfg.Rate, "rate", 500, "commits a second; reads come on top")
	flags.IntVar(&cfg.QuietTenants, "quiet-tenants", 8, "small databases to load and judge beside the main one, so that nodes have logs to share")
	flags.IntVar(&cfg.Replicas, "replicas", 0, "replicas to give each database; most sessions then read from them")
	flags.IntVar(&cfg.Shops, "shops", 4, "groups of clients that run an application's SQL in another database, beside long jobs and an attacker")
	// Off by default, as on a node: see pipelineVariable in internal/sql/variable/define.go.
	flags.BoolVar(&cfg.Pipelined, "pipelined", false, "have most sessions pipeline hot rows, and add transactions that queue for a few")
	// Off by default, as on a node: see DurableReadsOff in internal/sql/variable/define.go.
	flags.BoolVar(&cfg.BusyReads, "busy-reads", false, "only append, and read what was just written, so that commits are dated ahead")
	flags.BoolVar(&cfg.Provisional, "provisional-reads", false, "have most sessions set varve_durable_reads = 0, as --pipelined also does")
	// Off by default, as on a node: see the levels in internal/txn/hotrows.
	flags.Var((*levelFlag)(&cfg.HotRows), "hot-rows", "give the databases this level, add transactions that queue for a few rows, and hold plain reads to be durable")
	cmd.MarkFlagsMutuallyExclusive("hot-rows", "pipelined")
	cmd.MarkFlagsMutuallyExclusive("hot-rows", "provisional-reads")
	flags.BoolVar(&cfg.Crowded, "crowded", false, "keep to a few thousand keys, instead of more at higher rates")
	flags.Uint64Var(&cfg.Seed, "seed", 0, "seed of the faults and the load (default random)")
	flags.StringSliceVar(&cfg.Faults, "faults", nil, "`names` of the faults to draw from, or none (default all but long-outage)")
	flags.StringSliceVar(&cfg.Drills, "drills", nil, "`names` of drills, or all, delicate or partial, to run instead of the load and its faults")
	flags.StringVar(&cfg.Dir, "dir", "", "new `directory` for the record, the logs and the data (default a temporary one)")
	flags.DurationVar(&cfg.Patience, "patience", time.Minute, "how long service may take to come back")
	flags.DurationVar(&cfg.Lease, "lease", 2*time.Second, "the nodes' --lease")
	flags.IntVar(&cfg.Nodes, "nodes", 3, "nodes to start")
	flags.BoolVar(&cfg.Solo, "solo", false, "start no etcd, so that one node serves and the others wait to take over")
	// Off by default, as serve's --log-stores is.
	flags.BoolVar(&cfg.QuickLog, "quick-log", false, "start three log stores too, and add their faults")
	flags.StringVar(&cfg.Latency, "latency", "50ms-200ms", "`delay` of each request to the store")
	flags.StringArrayVar(&cfg.NodeFlags, "node-flag", nil, "one more `flag` for each node, as in --node-flag=--memory=4GiB")
	flags.StringVar(&cfg.Previous, "previous", "", "the previous release's `program`: nodes roll from it and back between faults, and finalise two thirds of the way through")
	flags.StringSliceVar(&cfg.Servers, "server", nil, "MySQL `addresses` of a running cluster")
	flags.StringVar(&cfg.StoreURL, "store", "", "`URL` of its store, to end with varve check")
	flags.StringVar(&cfg.Simstore, "simstore", "", "`URL` of its simulated store, to inject that store's faults")
	flags.StringVar(&review, "review", "", "run nothing, but judge this `record` again")
	for _, other := range []string{"drills", "previous", "server"} {
		cmd.MarkFlagsMutuallyExclusive("quick-log", other)
	}
	return cmd
}

func runVerify(cmd *cobra.Command, cfg verify.Config) (verdict judge.Verdict, err error) {
	if cfg.Rate <= 0 || cfg.Duration <= 0 || cfg.Nodes <= 0 || cfg.Patience <= 0 || cfg.Lease <= 0 {
		return verdict, usageError("--rate, --duration, --nodes, --patience and --lease must be positive")
	}
	for _, name := range cfg.Faults {
		if !slices.Contains(nemesis.Names(), name) && (name != verify.NoFaults || len(cfg.Faults) > 1) {
			return verdict, usageError("--faults: %q is not one of %s", name, strings.Join(nemesis.Names(), ", "))
		}
	}
	if group := nemesis.Drills(strings.Join(cfg.Drills, ",")); group != nil {
		cfg.Drills = group
	}
	for _, name := range cfg.Drills {
		if !slices.Contains(nemesis.Drills("all"), name) {
			return verdict, usageError("--drills: %q is not one of %s", name, strings.Join(nemesis.Drills("all"), ", "))
		}
		if cfg.Solo || len(cfg.Servers) > 0 || cfg.Nodes < 3 {
			return verdict, usageError("--drills needs a cluster of its own, with etcd and at least three nodes")
		}
	}
	if cfg.Previous != "" {
		if cfg.Solo || len(cfg.Servers) > 0 || len(cfg.Drills) > 0 {
			return verdict, usageError("--previous needs a cluster of its own, with etcd and no drills")
		}
		cfg.Shops = 0 // they import, which needs a finalised cluster
	}
	if !cmd.Flags().Changed("seed") {
		cfg.Seed = uint64(rand.Uint32())
	}
	if cfg.Binary, err = os.Executable(); err == nil && cfg.Dir == "" {
		cfg.Dir, err = os.MkdirTemp("", "varve-verify-")
	}
	if err != nil {
		return verdict, err
	}
	cfg.Dir, cfg.Password, cfg.Out = filepath.Clean(cfg.Dir), os.Getenv(rootPasswordVariable), cmd.OutOrStdout()
	return verify.Run(cmd.Context(), cfg)
}
