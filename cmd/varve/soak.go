//go:build !release

package main

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/bench/soak"
	"github.com/varvedb/varve/internal/objstore"
)

// soakClients is more than the log admits at once, so that the engine, not the
// number of clients, decides how fast a backlog clears.
const soakClients = 150_000

func newSoakCommand() *cobra.Command {
	var storeURL string
	cfg := soak.Config{}
	cmd := &cobra.Command{
		Use:   "soak --store URL",
		Short: "Drive the storage engine alone, below SQL, and check that it loses nothing",
		Long: `Drive the storage engine alone, below SQL, with small commits at a steady rate.

It reports waits, checkpoint lag, memory and disk as it goes, with 128 MiB of memory cache and
256 MiB of disk cache. It then stops as a crash would, takes its database over with an empty
cache, and checks every key. It leaves that database in the store: use a scratch prefix.`,
		Example: `  AWS_ENDPOINT_URL=http://127.0.0.1:9000 varve soak --store s3://scratch --rate 20000 --duration 10m`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.PerSecond <= 0 || cfg.Duration <= 0 || cfg.Keys == 0 || cfg.Report <= 0 {
				return usageError("--rate, --duration, --keys and --report must be positive")
			}
			cfg.Seed, cfg.Workers = rand.Uint64(), soakClients
			return runSoak(cmd, storeURL, cfg)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&storeURL, "store", "", storeUsage+" (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("store"))
	flags.Float64Var(&cfg.PerSecond, "rate", 20_000, "commits a second")
	flags.DurationVar(&cfg.Duration, "duration", time.Minute, "how long to go on")
	flags.Uint64Var(&cfg.Keys, "keys", 1_000_000, "rows to choose from")
	flags.DurationVar(&cfg.Report, "report", 5*time.Second, "time between lines of progress")
	return cmd
}

func runSoak(cmd *cobra.Command, storeURL string, cfg soak.Config) error {
	bucket, err := reachStore(cmd.Context(), storeURL)
	if err != nil {
		return err
	}
	if err := objstore.NewClient(bucket, objstore.Config{}).Probe(cmd.Context()); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "varve-soak-")
	if err != nil {
		return err
	}
	var caches []*cache.Cache
	defer func() {
		for _, c := range caches {
			c.Close()
		}
		os.RemoveAll(dir)
	}()
	cfg.NewEnv = func() (*db.Env, error) {
		c, err := cache.New(cache.Config{MemoryBytes: 128 << 20, Dir: filepath.Join(dir, strconv.Itoa(len(caches))), DiskBytes: 256 << 20})
		if err != nil {
			return nil, err
		}
		caches = append(caches, c)
		return db.NewEnv(db.EnvConfig{Store: objstore.NewClient(bucket, objstore.Config{}), Cache: c}), nil
	}
	return soak.Run(cmd.Context(), cfg, cmd.OutOrStdout())
}
