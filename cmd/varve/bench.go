//go:build !release

package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/bench/fernleaf"
	"github.com/varvedb/varve/internal/tool/check"
)

func newBenchCommand() *cobra.Command {
	cfg := fernleaf.Default(fernleaf.Mix)
	var asJSON, useTLS, provisional bool
	var generateIn string
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Sell photos through a stock MySQL driver, and check every answer",
		Long: `Sell photos through a stock MySQL driver, against Varve or any other MySQL server.

The mix is what an application sends. Four transactions in five are sales: lock a photo FOR UPDATE
(the most popular is in 5% of them), write back its counter, insert an order, credit the owner,
charge the buyer, COMMIT. A few insert an image too. The fifth is an ORM's edit of a customer.
As many reads go alongside: joins, pages of an index, and lookups. All share one pool.

By default a read of that counter waits until the last sale is durable, so one photo sells about ten
times a second, and the excess is refused. Bound the retries with --tries, or lift the limit with
--sale or --hot-rows. What is turned away is reported apart, and counts in no rate and no wait.
"Cooler sales" are those of all but the 23 most popular photos.

These vary a mix, so that a server is not judged by one shape of transaction. The waits of each are
among those of "transactions", and are also reported apart. Only sales with an image are left out.
  --images         sales that insert an image
  --plain-reads    sales that read their buyer and another photo, with no lock, while they hold their own
  --batches        transactions that add a like to ten photos in one UPDATE
  --other-writers  transactions that want the same popular photos in other ways, chosen from --writers:
    like        add one to the photo's likes, and set a time
    autocommit  do so outside a transaction
    load        read the whole photo with no lock, as an ORM does, and then like it
    lock        lock the photo as a sale does, and then like it
    balance     like it, and then read its owner's balance with no lock
    decline     lock it as a sale does, and leave it as it is
    count       a sale that adds one to the counter, and then reads it
    rollback    a sale that is rolled back, and made again

Requests arrive at random whether or not the server keeps up, and each wait counts from when the
request was due, retries included. Each run makes its own databases from a new seed, checks every
answer, balances the books at the end, and drops what it made.

Workloads:
  mix           as above
  one-row       the mix, with every sale of one photo: half lock it first, half update it first
  flooded-row   the mix, and --flood more sales a second of one photo, reported apart
  sales         a simple sale that locks nothing and never reads its counter, with 1,000 point reads a second
  hot-row       every simple sale is of the same photo
  read-counter  a simple sale reads the photo's counter, and writes back one more
  point-reads   only reads of photos, at --rate
  scans         ranges of the archive's index, then the whole archive
  vouchers      inserts with a random unique key
  stock         transactions take from one row WHERE stock > 0, until it has sold out
  load          only fill the tables, and keep them for a run with --loaded and the same --seed

To test terabytes on a small disk, varve simstore can compute rows instead of storing them. Give
--generated-photos or --generated-vouchers to three runs with one --seed: a load; then, with the node
stopped, one with --generate-in; then one with --loaded. scripts/bench does all that.

The password is taken from VARVE_ROOT_PASSWORD.`,
		Example: `  varve bench --sale call --server 127.0.0.1:3306 --metrics 127.0.0.1:8306
  varve bench --tries 3
  varve bench --hot-rows pipelined --distance 1ms --tls
  varve bench --hot-rows pipelined --other-writers 0.05 --plain-reads 0.05 --batches 0.002
  varve bench --workload sales --images 0.01 --json
  varve bench --archive-rows 10000000 --cold 0.05
  varve bench --rate 0 --connections 8000
  varve bench --server a:3306,b:3306 --databases 100 --photos 10000 --interval 1s --timeout 3s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				if cfg.Loaded {
					return usageError("--loaded needs the --seed of the run that loaded the tables")
				}
				cfg.Seed = uint64(rand.Uint32())
			}
			applyWorkloadDefaults(cmd.Flags(), &cfg)
			if provisional {
				cfg.SessionSetup = append(cfg.SessionSetup, "SET varve_durable_reads = 0")
			}
			if useTLS {
				cfg.TLS = &tls.Config{InsecureSkipVerify: true}
			}
			if err := cfg.Validate(); err != nil {
				return usageError("%w", err)
			}
			if generateIn != "" {
				return generate(cmd, cfg, generateIn)
			}
			return runBench(cmd, cfg, asJSON)
		},
	}
	addBenchFlags(cmd.Flags(), &cfg)
	cmd.Flags().StringVar(&generateIn, "generate-in", "", "only add the generated rows to a loaded database, in the simulated store with this `URL`")
	// Off by default, as on a node: see DurableReadsOff in internal/sql/variable/define.go.
	cmd.Flags().BoolVar(&provisional, "provisional-reads", false, "set varve_durable_reads = 0 in every session, so that no read waits for another transaction's commit")
	// Off by default, as on a node: see --tls-cert in serve.go.
	cmd.Flags().BoolVar(&useTLS, "tls", false, "encrypt the connections, to measure what that costs; the certificate is not checked")
	// It gains nothing, and is off because the main job has no such index. Turn it on to measure one: see journal/search-indexes.md.
	cmd.Flags().BoolVar(&cfg.FullText, "fulltext", false, "put a FULLTEXT index on the text that a mix's edits change")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON, with its timeline")
	return cmd
}

// applyWorkloadDefaults fills in the settings whose defaults depend on the workload.
func applyWorkloadDefaults(flags *pflag.FlagSet, cfg *fernleaf.Config) {
	usual := fernleaf.Default(cfg.Workload)
	if !flags.Changed("reads") {
		cfg.ReadRate = usual.ReadRate
	}
	if !flags.Changed("images") {
		cfg.ImageShare = usual.ImageShare
	}
}

func addBenchFlags(flags *pflag.FlagSet, cfg *fernleaf.Config) {
	flags.SortFlags = false
	flags.StringSliceVar(&cfg.Servers, "server", cfg.Servers, "`addresses` of the servers; connections go to those that answer")
	flags.StringVar(&cfg.User, "user", cfg.User, "`name` to log in with")
	flags.StringSliceVar(&cfg.MetricsAddrs, "metrics", nil, "the --http `addresses` of the nodes, to report their costs")
	flags.IntVar(&cfg.PID, "pid", 0, "process of another kind of server on this machine, to report its CPU")

	flags.StringVar((*string)(&cfg.Workload), "workload", string(cfg.Workload), "`name` of the workload")
	flags.StringVar((*string)(&cfg.Sale), "sale", string(cfg.Sale), "`form` of a mix's sale: interactive, call (one procedure) or packet (one text, from BEGIN to COMMIT)")
	flags.IntVar(&cfg.Tries, "tries", 0, "times that a mix offers a transaction which is refused; 0 is no limit")
	flags.StringVar(&cfg.HotRows, "hot-rows", "", "`level` to give each database, as \"varve hot-rows\" does")
	flags.StringSliceVar(&cfg.ReplicaServers, "replica-server", nil, "`addresses` that take the reads, in sessions that set varve_read_from = 'replica'")
	flags.Float64Var(&cfg.Rate, "rate", cfg.Rate, "arrivals a second; 0 keeps every connection busy, to find the ceiling")
	flags.Float64Var(&cfg.ReadRate, "reads", cfg.ReadRate, "reads a second alongside the transactions; 1000 unless the workload is a mix")
	flags.DurationVar(&cfg.Duration, "duration", cfg.Duration, "how long to measure")
	flags.DurationVar(&cfg.Warmup, "warmup", cfg.Warmup, "how long to run before that")
	flags.DurationVar(&cfg.Drain, "drain", cfg.Drain, "how long to go on with a backlog after that")
	flags.Float64Var(&cfg.ImageShare, "images", cfg.ImageShare, "`share` of transactions that insert an image after updating the photo; 0 unless the workload is a mix")
	flags.Var((*byteSize)(&cfg.ImageMin), "image-min", "smallest image")
	flags.Var((*byteSize)(&cfg.ImageMax), "image-max", "largest image; each doubling of size in between is equally likely")
	flags.Float64Var(&cfg.ColdShare, "cold", 0, "`share` of transactions that read any row of the archive after updating the photo")
	flags.Float64Var(&cfg.PlainReads, "plain-reads", 0, "`share` of a mix's sales that also read two rows without locking them")
	flags.Float64Var(&cfg.Batches, "batches", 0, "`share` of a mix's transactions that update ten photos at once")
	flags.Float64Var(&cfg.OtherWriters, "other-writers", 0, "`share` of a mix's transactions that write or lock a photo in other ways than a sale")
	flags.StringSliceVar(&cfg.Writers, "writers", cfg.Writers, "`kinds` of those, which are equally likely")
	flags.Float64Var(&cfg.FloodRate, "flood", cfg.FloodRate, "sales a second of the flooded row, on top of --rate")
	flags.DurationVar(&cfg.FloodHold, "flood-hold", cfg.FloodHold, "how long each of those works while it has the row locked")

	flags.IntVar(&cfg.Databases, "databases", cfg.Databases, "databases, which share the traffic with a Zipf skew")
	flags.Int64Var(&cfg.Photos, "photos", cfg.Photos, "photos in each database")
	flags.Int64Var(&cfg.Accounts, "accounts", cfg.Accounts, "accounts in each database")
	flags.Int64Var(&cfg.ArchiveRows, "archive-rows", 0, "rows of 1 KB in each database's archive")
	flags.Int64Var(&cfg.GeneratedPhotos, "generated-photos", 0, "photos of 512 bytes that the store computes; the traffic uses --photos of them, and --cold reads any")
	flags.Int64Var(&cfg.PhotoGap, "photo-gap", cfg.PhotoGap, "difference between the ids of the generated photos in use; 32 or more puts each in its own page")
	flags.Int64Var(&cfg.GeneratedVouchers, "generated-vouchers", 0, "vouchers that the store computes")
	flags.Var((*byteSize)(&cfg.StatementBytes), "statement-size", "size of each INSERT that fills a table, such as mariadb-dump's 1MB; 0 is 1,000 rows")
	flags.Uint64Var(&cfg.Seed, "seed", 0, "seed of the data and the traffic (default random)")
	flags.BoolVar(&cfg.Loaded, "loaded", false, "use the tables that --workload load left, with the same seed and sizes")
	flags.BoolVar(&cfg.Keep, "keep", false, "do not drop the databases")

	flags.IntVar(&cfg.Connections, "connections", cfg.Connections, "size of the pool; it takes rate times wait to keep up")
	flags.DurationVar(&cfg.Distance, "distance", 0, "time to add to every round trip, as if the server were that far away")
	flags.StringArrayVar(&cfg.SessionSetup, "session", nil, "`statement` for each connection to run first; may be repeated")
	flags.BoolVar(&cfg.Text, "text", false, "send statements as text instead of preparing them")
	flags.DurationVar(&cfg.Timeout, "timeout", cfg.Timeout, "silence after which to try another server")
	flags.DurationVar(&cfg.Patience, "patience", cfg.Patience, "how long one request may keep failing before the run does")
	flags.DurationVar(&cfg.Interval, "interval", cfg.Interval, "time between lines of progress")
}

func generate(cmd *cobra.Command, cfg fernleaf.Config, store string) error {
	if cfg.GeneratedPhotos == 0 && cfg.GeneratedVouchers == 0 {
		return usageError("--generate-in needs --generated-photos or --generated-vouchers")
	}
	return readStore(cmd.Context(), store, func(ctx context.Context, env *db.Env) error {
		id, err := check.Find(ctx, env, cfg.DatabaseName(0))
		if err != nil {
			return err
		}
		root, err := fernleaf.Generate(ctx, env, id, cfg)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "generated       %d keys, %s, in %d levels\n", root.Keys, humanize.Bytes(uint64(root.Bytes)), root.Level+1)
		}
		return err
	})
}

func runBench(cmd *cobra.Command, cfg fernleaf.Config, asJSON bool) error {
	debug.SetGCPercent(400) // the client's pauses would count against the server
	cfg.Password = os.Getenv(rootPasswordVariable)
	cfg.OnPhase = func(phase string) { fmt.Fprintln(cmd.ErrOrStderr(), phase) }
	cfg.OnTick = func(tick fernleaf.Tick) { fmt.Fprintln(cmd.ErrOrStderr(), tick) }
	report, err := fernleaf.Run(cmd.Context(), cfg)
	if err != nil {
		return err
	}
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	report.Print(cmd.OutOrStdout())
	return nil
}
