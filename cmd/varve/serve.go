package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// rootPasswordVariable is unset by default, which leaves root without a password.
// Gain: root has a password, and so the node may listen beyond loopback. Not measured.
// Off because a built-in password would be known to everybody.
// Turn it on at the first start on any store that is not just for trying Varve out.
// Journal: none; see docs/security.md.
const rootPasswordVariable = "VARVE_ROOT_PASSWORD"

type serveOptions struct {
	server.Config
	store, tlsCert, tlsKey string
	cluster                clusterOptions
	logLevel               slog.Level
	logFormat              string
	longQueryTime          time.Duration
	drainOnStop            time.Duration
	askNTP                 bool
}

func newServeCommand() *cobra.Command {
	options := serveOptions{Config: server.Config{MemoryBytes: 8 << 30, Options: db.Options{Pace: wal.DefaultPace, WholeBytes: db.DefaultWholeBytes}}}
	cmd := &cobra.Command{
		Use:   "serve --store URL",
		Short: "Serve a store's databases to MySQL clients",
		Long: `Serve a store's databases to MySQL clients. Each is opened when it is first used.

The store is all that must last: the cache directory may be lost at any time. AWS_* variables
work as usual, AWS_ENDPOINT_URL too. VARVE_ROOT_PASSWORD sets root's password on a new store;
without one, the node listens only on loopback. If another node is serving the store, this one
waits, tells it the time, and takes over when it stops answering.

With --etcd, the node is one of a cluster instead. Any node then takes any client, and forwards
its statements to the node that owns the database. See docs/cluster.md.

SIGTERM lets running statements finish, and hands the databases back so that the next node need
not wait for their leases. SIGHUP reads the certificates and their keys again.`,
		Example: `  varve serve --store s3://fernleaf/varve --cache-dir /var/cache/varve
  varve serve --store file://data --memory 1GiB
  VARVE_ROOT_PASSWORD=secret varve serve --store s3://fernleaf/varve --listen :3306 \
      --tls-cert node.crt --tls-key node.key --require-tls
  VARVE_CLUSTER_SECRET=... varve serve --store s3://fernleaf/varve --listen :3306 \
      --etcd http://etcd1:2379,http://etcd2:2379 --peer-listen :7306`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runServe(cmd.Context(), cmd.OutOrStdout(), options)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.store, "store", "", storeUsage+" (required)")
	// Gain: a commit waits for stores that answer in 5 ms, and not for the main store's 50-200. docs/quick-log.md has the figures.
	// Off because it needs three more buckets, which only the operator can create.
	// Turn it on wherever such stores exist, and clients wait for their commits.
	// Journal: journal/quick-log.md and journal/log-stores.md.
	flags.Var((*logStoresFlag)(&options.LogStores), "log-stores", "three quick stores in three zones, for the log alone; a cluster that has never chosen any takes them on, and then only \"varve log-stores\" changes them")
	flags.StringVar(&options.Listen, "listen", "127.0.0.1:3306", "`address` for MySQL clients; port 0 picks a free one")
	flags.StringVar(&options.HTTP, "http", "127.0.0.1:8306", "`address` of the status page, /metrics, /healthz and /readyz; other nodes ask there before they take over")
	// Gain: a page that memory has lost is read from disk, not from the store: 16 µs if the kernel has it cached,
	// against 50-200 ms (the cache alone, on an earlier build). Large sorts, groups and joins spill there, instead of
	// failing with 3170. No run compares a whole node with and without it.
	// Off because only the operator knows which disk is meant for it. The image and the systemd unit set it.
	// Turn it on on every production node.
	// Journal: journal/cache.md, and journal/executor.md for spilling.
	flags.StringVar(&options.CacheDir, "cache-dir", "", "`directory` of the disk cache (default none)")
	flags.Var((*byteSize)(&options.CacheBytes), "cache-size", "most that the disk cache may take; by default two thirds of the room under --cache-dir, up to 200GiB")
	flags.Var((*byteSize)(&options.SpillBytes), "spill-size", "most that the temporary files of sorts and joins may take under --cache-dir; one database gets half; by default a third of the cache's default, up to 64GiB")
	flags.Var((*byteSize)(&options.MemoryBytes), "memory", "memory to stay within, caches included")
	flags.DurationVar(&options.Options.Lease, "lease", 2*time.Second, "how long reads go on without the store, on a node that has a peer, and so how long a failover waits")
	options.Retention = system.DefaultRetention
	flags.Var((*retentionFlag)(&options.Retention), "retention", "how far back databases can be restored; a new store records it, and then only \"varve retain\" changes it")
	// Gain: a store that a build before release 0.2.0 wrote can be served.
	// Off because it cannot be undone, and tables that store computed values then take no new rows until "varve upgrade".
	// Turn it on for one start, with every older node stopped. On any other store it does nothing.
	// Journal: journal/upgrades.md.
	flags.BoolVar(&options.Migrate, "migrate", false, "migrate a store that a build before release 0.2.0 wrote; stop every older node first, and run \"varve upgrade\" afterwards")
	// The opt-in is a pace above the default.
	// Gain: at 5,000 commits/s on a simulated store of 50-200 ms, a pace of 200 had a p99 of 130 ms, against 156 at the
	// default of 100 (one run each, on two earlier builds).
	// Off because it doubles the bill for the log, from $1,290 to $2,550 a month at that load.
	// Turn it on for a busy database whose waits are worth that, preferably for it alone, with "varve pace".
	// Journal: journal/log-pace.md and journal/a-stated-budget.md.
	flags.Var((*paceFlag)(&options.Options.Pace), "pace", "most log `requests` a second for each database, unless \"varve pace\" has set its own; each is $13 a month")
	flags.BoolVar(&options.SharedLog, "shared-log", true, "let the node's databases write to one log, which is quicker and cheaper than one each")
	flags.UintVar(&options.RacedReads, "raced-reads", objstore.DefaultRacedReads, "most extra `requests` a second that each database may spend to shorten cache misses; each is $1 a month")
	// Off by default: see the levels in internal/txn/hotrows.
	flags.Var((*levelFlag)(&options.HotRows), "hot-rows", "durable (the default), locked or pipelined, for databases with no level of their own; \"varve help hot-rows\" says what each gives up")
	flags.IntVar(&options.MaxConnections, "max-connections", 20000, "most clients at once")
	flags.IntVar(&options.MaxPerDatabase, "max-database-connections", 10000, "most of them, and of other nodes' clients, on one database")
	// Off by default: see shedVariable in internal/sql/variable/define.go.
	flags.BoolVar(&options.QueueHotRows, "queue-hot-rows", false, "never turn a transaction away from a hot row, even if the row's queue takes every connection")
	flags.DurationVar(&options.IdleAfter, "idle-after", 5*time.Minute, "how long an unused database stays open; 0 for ever")
	// Gain: with --tls-key, clients can tell the node from an impostor.
	// The cost was not measured; varve bench --tls is for that.
	// Off because it needs a certificate, which only the operator can supply.
	// Turn it on whenever clients connect over a network.
	// Journal: none; see docs/security.md.
	flags.StringVar(&options.tlsCert, "tls-cert", "", "PEM `file` of the certificate chain to offer clients")
	flags.StringVar(&options.tlsKey, "tls-key", "", "PEM `file` of its private key")
	flags.BoolVar(&options.AutoTLS, "auto-tls", true, "without --tls-cert, offer clients a self-signed certificate, as MySQL does; many will send a password only over TLS")
	// Gain: no client can send statements in the clear by mistake. Not measured.
	// Off because it needs --tls-cert, and turns away every client that is not set up for TLS.
	// Turn it on with --tls-cert, once all clients use TLS.
	// Journal: none; see docs/security.md.
	flags.BoolVar(&options.RequireTLS, "require-tls", false, "turn away clients that do not use TLS")
	// Gain: wrong dates from the store shift no commit time, and stop commits only until NTP's next two samples.
	// Off only under a systemd unit that filters system calls, since the usual filter would kill the node for asking.
	// Turn it on once the unit allows adjtimex, as deploy/varve.service does.
	// Journal: journal/clocks.md.
	flags.BoolVar(&options.askNTP, "ask-ntp", clock.MayAskNTP(), "prefer this machine's clock to the store's while the kernel says that NTP keeps it; "+
		"off by default under a systemd unit that filters system calls")
	// Gain: no request waits for a witness, which costs a trip to a peer or, on a node that has none, to the store.
	// Off because a machine that is frozen with its clocks stopped would then answer stale reads, and admit dropped accounts.
	// Turn it on if the monotonic clock runs through every pause, as it does on bare metal.
	// Journal: journal/a-lease-timed-by-a-witness.md.
	flags.BoolVar(&options.TrustClock, "trust-clock", false, "answer without asking a peer or the store for the time; safe only if this machine's monotonic clock runs through every pause")
	options.cluster.addFlags(flags)
	// Gain: each database moves to a warm cache, as with varve drain, and the machine needs no account's password. Not measured.
	// Off because a node then takes this much longer than 90 s to stop, and a supervisor that does not allow for that kills it.
	// Turn it on in a cluster, and lengthen the supervisor's wait by as much, as deploy/kubernetes.yaml does.
	// Journal: journal/staff-privileges.md.
	flags.DurationVar(&options.drainOnStop, "drain-on-stop", 0, "how long the node may spend draining itself after SIGTERM, before the 90 s that it takes to stop")
	flags.DurationVar(&options.longQueryTime, "long-query-time", variable.DefaultSlowAfter, "how long a statement of this node's clients may take before it is logged as slow")
	// Gain: an account with SUPER cannot send the data anywhere else, nor have a node open any other address or directory. Not measured.
	// Off because only the operator knows where backups go, and SUPER can drop or replace every database anyway.
	// Turn it on, alike on every node, if anybody has SUPER who may not log in to the nodes' machines.
	// Journal: journal/backups.md.
	flags.StringSliceVar(&options.BackupStores, "backup-stores", nil, "`URLs` within which backups and recoveries must stay; by default they may name any store")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	flags.StringVar(&options.logFormat, "log-format", "text", "`format` of the log, on standard error: text or json")
	addLabFlags(cmd, &options)
	return cmd
}

// trustsClock is true of a store on this machine too, since a successor would be frozen along with the node.
func (o serveOptions) trustsClock() bool {
	return o.TrustClock || strings.HasPrefix(o.store, "file://")
}

func runServe(ctx context.Context, out io.Writer, options serveOptions) (err error) {
	if options.store == "" {
		return usageError("--store is required; to try Varve without a store, run: varve dev")
	}
	if lease := options.Options.Lease; lease <= 0 || lease > manifest.MaxLease {
		return usageError("--lease must be positive, and at most %v", manifest.MaxLease)
	}
	if options.MemoryBytes < server.MinMemoryBytes {
		return usageError("--memory must be at least %s", humanize.IBytes(server.MinMemoryBytes))
	}
	if options.longQueryTime < 0 || variable.SetSlowAfter(options.longQueryTime) != nil {
		return usageError("--long-query-time must be between 0 and a year")
	}
	if err := abortOnCrash(); err != nil {
		return err
	}
	cfg := options.Config
	if options.askNTP && cfg.Clock == nil {
		cfg.Clock = clock.NTP{}
	}
	cfg.TrustClock = options.trustsClock()
	cfg.RootPassword = os.Getenv(rootPasswordVariable)
	log := newLogQueue(os.Stderr)
	defer log.flush()
	if cfg.Logger, err = options.newLogger(log); err != nil {
		return err
	}
	slog.SetDefault(cfg.Logger)
	var pairs keyPairs
	if cfg.TLS, err = options.loadTLS(&pairs); err != nil {
		return err
	}
	if cfg.Cluster, err = options.cluster.load(&pairs); err != nil {
		return err
	}
	cfg.Cluster.CrashReporter = crashReporter
	cfg.CertificateExpiries = pairs.expiries
	pairs.reloadOnHangup(ctx, cfg.Logger)
	if cfg.Bucket, err = openStore(ctx, options.store); err != nil {
		return err
	}
	store, _, _ := strings.Cut(options.store, "?") // an endpoint's URL could hold a password
	cfg.Logger.Info("starting", "version", version.String(), "store", store, "memory", (*byteSize)(&cfg.MemoryBytes).String())
	server.TuneRuntime(cfg.MemoryBytes)
	go server.GovernCores(ctx)
	process, err := server.Start(ctx, cfg)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return adviseOnStart(err)
	}
	fmt.Fprintf(out, "varve: serving MySQL on %v and HTTP on %v\n", process.MySQLAddr, process.HTTPAddr)
	select {
	case <-ctx.Done():
		process.Drain(options.drainOnStop)
	case <-process.Ousted().Done():
	}
	return errors.Join(stopInTime(process.Close), context.Cause(process.Ousted()))
}

func adviseOnStart(err error) error {
	if errors.Is(err, logstore.ErrUnfit) {
		return advise(err, `"varve doctor --store URL --log-stores URLS" tests them. See docs/quick-log.md.`)
	} else if errors.Is(err, objstore.ErrNotAtomic) || errors.Is(err, objstore.ErrBadListing) {
		return advise(err, askDoctor)
	} else if base.IsCorruption(err) {
		return advise(err, `Put the object back. Otherwise start a node on a new store, and run "varve recover" from a backup, or by ID from this store. See docs/corruption.md.`)
	}
	return err
}

// stopLimit keeps a node within the 90 s that it has to end in. Each step of stopping has a limit, but
// together they can take longer. To exit in the middle of one is as safe as to be killed.
const stopLimit = 85 * time.Second

func stopInTime(stop func()) error {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stop()
	}()
	select {
	case <-stopped:
		return nil
	case <-time.After(stopLimit):
		return fmt.Errorf("gave up stopping cleanly after %v; no acknowledged commit is lost, but the next owners may wait for leases", stopLimit)
	}
}

func (o serveOptions) newLogger(out *logQueue) (*slog.Logger, error) {
	settings := &slog.HandlerOptions{Level: o.logLevel}
	var logger *slog.Logger
	switch o.logFormat {
	case "text":
		logger = slog.New(slog.NewTextHandler(out, settings))
	case "json":
		logger = slog.New(slog.NewJSONHandler(out, settings))
	default:
		return nil, usageError("--log-format: want text or json, not %q", o.logFormat)
	}
	out.onLoss = func(lines int) { logger.Warn("the log was not being read, so some of it was dropped", "lines", lines) }
	return logger, nil
}

func (o serveOptions) loadTLS(pairs *keyPairs) (*tls.Config, error) {
	if o.tlsCert == "" && o.tlsKey == "" && !o.RequireTLS {
		return nil, nil
	}
	if o.tlsCert == "" || o.tlsKey == "" {
		return nil, usageError("TLS needs both --tls-cert and --tls-key")
	}
	pair, err := pairs.load("clients", o.tlsCert, o.tlsKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{GetCertificate: pair.forServer}, nil
}

// retentionFlag is a duration that may be in days.
type retentionFlag time.Duration

func (r *retentionFlag) Type() string { return "duration" }
func (r *retentionFlag) String() string {
	return strings.Replace(time.Duration(*r).String(), "h0m0s", "h", 1)
}

func (r *retentionFlag) Set(text string) error {
	retention, err := lifecycle.ParseRetention(text)
	*r = retentionFlag(retention)
	return err
}

// byteSize is a flag such as 8GiB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }
func (b *byteSize) String() string {
	if *b == 0 {
		return "0" // which the help does not show as a default
	}
	return humanize.IBytes(uint64(*b))
}

func (b *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return errors.New("want a size such as 512MiB or 8GiB")
	}
	*b = byteSize(n)
	return nil
}
