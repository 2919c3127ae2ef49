//go:build !release

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/varvedb/varve/internal/lab/bench/fernleaf"
	"github.com/varvedb/varve/internal/lab/bench/generated"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
)

type simstoreOptions struct {
	listen, dir   string
	profile       string
	sync          bool
	seed          uint64
	faults        simstore.Faults
	clientOutages map[string]string
}

func newSimstoreCommand() *cobra.Command {
	options := simstoreOptions{faults: simstore.Typical()}
	cmd := &cobra.Command{
		Use:   "simstore --dir DIR",
		Short: "Run a simulated S3 service that is slow, stale and unreliable on demand",
		Long: `Run a simulated S3 service that keeps its objects in a directory.

By default it is slow and limited like S3, but never wrong: a request takes 50-200 ms, and moving
its body at 90 MB/s comes on top, so a 9 MB PUT takes 150-300 ms. A share is a probability from
0 to 1. A delay is fixed (1s) or uniform in a range (50ms-200ms).

Buckets need not be created. Any credentials are accepted, so keep it off untrusted networks;
the access key id tells clients apart. Faults can be changed while it runs, under the names of
their flags, at /_simstore/faults. Counts and costs are at /_simstore/stats.`,
		Example: `  varve simstore --dir /tmp/store
  varve simstore --dir /tmp/store --throttled 0.02 --slow 0.01 --stale-listings 0s-5s
  curl -X PATCH 127.0.0.1:9000/_simstore/faults -d '{"client-outages": {"node1": "black-hole"}}'
  curl 127.0.0.1:9000/_simstore/stats`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				options.seed = rand.Uint64()
			}
			if err := options.applyProfile(cmd.Flags()); err != nil {
				return err
			}
			return runSimstore(cmd.Context(), cmd.OutOrStdout(), options)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.listen, "listen", "127.0.0.1:9000", "`address` to serve on; port 0 picks a free one")
	flags.StringVar(&options.dir, "dir", "", "`directory` of the objects (required)")
	// Gain: the objects survive power loss, and not only kill -9. The cost was not measured.
	// Off because tests kill processes, not the machine, and syncs would add the disk's delays to the simulated ones.
	// Turn it on when the simulated store's objects must outlast a crash of its machine.
	// Journal: journal/simulated-store.md.
	flags.BoolVar(&options.sync, "sync", false, "sync every write, to survive power loss as well as kill -9")
	flags.Uint64Var(&options.seed, "seed", 0, "seed of the faults (default random)")
	flags.StringVar(&options.profile, "profile", "typical", "`kind` of latency: typical, quick (5 ms), zonal (median 5 ms, p99 10) or correlated (one for each quarter second)")
	addFaultFlags(flags, &options)
	return cmd
}

// applyProfile sets the latencies that no flag has set.
func (o *simstoreOptions) applyProfile(flags *pflag.FlagSet) error {
	profiles := map[string]simstore.Faults{"typical": simstore.Typical(), "quick": simstore.Quick(), "zonal": simstore.Zonal(), "correlated": simstore.Correlated()}
	profile, found := profiles[o.profile]
	if !found {
		return usageError("unknown profile %q: want typical, quick, zonal or correlated", o.profile)
	}
	if !flags.Changed("latency") {
		o.faults.Latency, o.faults.Skewed = profile.Latency, o.faults.Skewed || profile.Skewed
	}
	if !flags.Changed("latency-period") {
		o.faults.LatencyPeriod = profile.LatencyPeriod
	}
	return nil
}

func addFaultFlags(flags *pflag.FlagSet, options *simstoreOptions) {
	f := &options.faults
	delay := func(d *simstore.Delay, name, usage string) { flags.TextVar(d, name, d, usage) }
	bandwidth := func(b *simstore.Bandwidth, name, usage string) { flags.TextVar(b, name, b, usage) }
	share := func(p *float64, name, usage string) { flags.Float64Var(p, name, *p, "`share` of "+usage) }

	delay(&f.Latency, "latency", "`delay` of a whole round trip, bandwidth aside")
	flags.BoolVar(&f.Skewed, "skewed", false, "take the range of --latency for the median and the p99 of a log-normal distribution")
	delay(&f.LatencyPeriod, "latency-period", "`time` for which all requests share one latency; 0 gives each its own")
	share(&f.Slow, "slow", "requests that take --slow-by longer")
	delay(&f.SlowBy, "slow-by", "extra `delay` of a slow request")
	bandwidth(&f.ConnectionBandwidth, "connection-bandwidth", "`bytes` a second for each request, on top of latency; 0 is no limit")
	bandwidth(&f.TotalBandwidth, "total-bandwidth", "`bytes` a second for all requests together, such as a link of 300Mbit; 0 is no limit")
	flags.IntVar(&f.PrefixWrites, "prefix-writes", f.PrefixWrites, "writes a second to one directory before 503 SlowDown; 0 is no limit")
	flags.IntVar(&f.PrefixReads, "prefix-reads", f.PrefixReads, "reads a second from one directory before 503 SlowDown; 0 is no limit")
	flags.IntVar(&f.PartitionWrites, "partition-writes", 0, "writes a second to one partition, of which a new store has one; 0 is no limit")
	flags.IntVar(&f.PartitionReads, "partition-reads", 0, "reads a second from one partition; 0 is no limit")
	delay(&f.SplitAfter, "split-after", "`time` for which a partition throttles before it splits in two; 0 is for ever")
	flags.StringVar(&f.SickAddress, "sick-address", "", "`IP` of this machine at which every request gets a 503")
	share(&f.FailedDeletes, "failed-deletes", "a multi-delete's keys that get SlowDown")
	share(&f.Throttled, "throttled", "requests that get 503 SlowDown whatever their rate")
	share(&f.Failed, "failed", "requests that get a 500")
	share(&f.Conflicts, "conflicts", "conditional PUTs that get a 409")
	share(&f.LostReplies, "lost-replies", "requests that take effect and lose their reply")
	share(&f.Late, "late", "writes and deletes that fail, then take effect after --late-by")
	delay(&f.LateBy, "late-by", "`delay` of a late write")
	share(&f.Truncated, "truncated", "GETs whose body is cut short")
	share(&f.Corrupted, "damaged", "GETs with a bit of the body flipped")
	delay(&f.StaleListings, "stale-listings", "`delay` until listings show a write or a delete")
	delay(&f.StaleOverwrites, "stale-overwrites", "`delay` until reads show an overwrite")
	delay(&f.StaleDeletes, "stale-deletes", "`delay` until reads show a delete")
	delay(&f.Cached404s, "cached-404s", "`delay` until a name that was found missing is looked up again")
	flags.StringVar((*string)(&f.Dates), "dates", string(f.Dates), "date replies as this `service` does: s3, gcs or azure")
	flags.StringVar((*string)(&f.Outage), "outage", "", "cut off all clients in this `way`: refuse, black-hole, one-way, no-reads or no-writes")
	flags.StringToStringVar(&options.clientOutages, "client-outages", nil, "cut off some clients: `key=way`,... by access key id")
	flags.BoolVar(&f.IgnoreConditions, "ignore-conditions", false, "be a bad store: ignore If-None-Match")
	flags.BoolVar(&f.RacyCreates, "racy-creates", false, "be a bad store: let creates that overlap in their latency all win")
	flags.BoolVar(&f.ForbidMissing, "forbid-missing", false, "be an unfit store: answer 403 for a missing object")
	flags.BoolVar(&f.UnorderedListings, "unordered-listings", false, "be an unfit store: reverse each page of a listing")
	flags.BoolVar(&f.ExpiryRule, "expiry-rule", false, "be an unfit store: report a lifecycle rule that deletes every object")
}

func runSimstore(ctx context.Context, out io.Writer, options simstoreOptions) error {
	if options.dir == "" {
		return usageError("--dir is required")
	}
	options.faults.ClientOutages = map[string]simstore.Outage{}
	for client, outage := range options.clientOutages {
		options.faults.ClientOutages[client] = simstore.Outage(outage)
	}
	if err := options.faults.Validate(); err != nil {
		return usageError("%w", err)
	}
	disk, err := simstore.OpenDisk(options.dir, options.sync)
	if err != nil {
		return err
	}
	defer disk.Close()
	bucket, err := generated.NewBucket(ctx, disk, fernleaf.Generator)
	if err != nil {
		return err
	}
	store := simstore.New(bucket, options.seed)
	defer store.Close()
	store.SetFaults(options.faults)

	listener, err := net.Listen("tcp", options.listen)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "simstore: listening on http://%s with %d objects, seed %d\n", listener.Addr(), store.Stats().Objects, options.seed)
	return service.Serve(ctx, listener, store)
}
