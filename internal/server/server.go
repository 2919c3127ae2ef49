// Package server puts a node together: store, caches, databases, SQL and HTTP.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/quicklog"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/server/status"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

const (
	// probeLimit is how long the store has to answer before the log says that it does not.
	probeLimit = 10 * time.Second
	// longestProbeLimit is enough for the slowest store that does not count as down.
	longestProbeLimit = 4 * time.Minute
	// logCloseLimit bounds the clean-up of shared logs at the end. After that it is left to GC.
	logCloseLimit = 3 * time.Second
)

// Config is a node's settings.
//
// CacheDir, RootPassword, TLS and RequireTLS are off by default: see their flags and variable in cmd/varve/serve.go.
// For RacedReads see objstore.Config, and for IdleAfter hosting.Config.
type Config struct {
	Bucket       objstore.Bucket
	Listen, HTTP string
	CacheDir     string
	CacheBytes   int64 // zero, as for the next, fits it to the disk
	SpillBytes   int64 // under CacheDir too, beside the cache
	MemoryBytes  int64
	RacedReads   uint // extra GETs a second for each database
	Options      db.Options
	Retention    time.Duration // the default to record in a new store
	Migrate      bool          // a store that is too old to serve. Off by default: see --migrate in cmd/varve/serve.go.
	// SharedLog lets the node's databases write to one log.
	// The flag is on by default: see db.EnvConfig.Sharing.
	SharedLog bool
	// HotRows is for the databases that have no level of their own.
	// Off by default: see package hotrows.
	HotRows hotrows.Level
	// BackupStores, unless it is empty, confines backups and recoveries.
	// Off by default: see --backup-stores in cmd/varve/serve.go.
	BackupStores []string
	// LogStores are for the cluster to take on, unless it has made a choice before.
	// Off by default: see --log-stores in cmd/varve/serve.go.
	LogStores []string
	// OpenLogStore is stores.Open, unless a test gives another.
	OpenLogStore func(ctx context.Context, url string) (objstore.Bucket, error)

	RootPassword string // for a new store
	TLS          *tls.Config
	RequireTLS   bool
	// AutoTLS offers MySQL clients a placeholder certificate if TLS is nil. The flag is on by default.
	AutoTLS bool
	// CertificateExpiries, if it is not nil, returns when each of the node's certificates expires, by whom it is shown to.
	CertificateExpiries func() map[string]time.Time
	MaxConnections      int
	// MaxPerDatabase bounds the sessions on one database, forwarded ones included.
	MaxPerDatabase int
	// QueueHotRows turns load shedding off in the databases that this node serves.
	// Off by default: see shedVariable in internal/sql/variable/define.go.
	QueueHotRows bool
	IdleAfter    time.Duration
	// StopPatience is how long running statements get when the node stops. Zero means a minute.
	StopPatience time.Duration
	// StartPatience is how long a node that is starting bears the store's rejections. Zero means 20 s.
	StartPatience time.Duration
	// TrustClock has the node time its leases by its own clock alone.
	// Off by default: see --trust-clock in cmd/varve/serve.go.
	TrustClock bool
	Cluster    ClusterConfig
	Clock      clock.Clock // the machine's, unless a test gives another
	Logger     *slog.Logger
}

func (c Config) sharing() *sharedlog.Config {
	if !c.SharedLog {
		return nil
	}
	return &sharedlog.Config{Lease: c.Options.Lease, Window: c.Options.Window, Pace: sharedlog.PaceFor(c.Options.Pace)}
}

// Process is a running node.
type Process struct {
	MySQLAddr, HTTPAddr net.Addr

	cfg              Config
	store            *objstore.Client
	forks            *address.ForkReader
	logStores        *logstore.Pool
	logKeeper        *quicklog.Keeper
	cache            *cache.Cache
	env              *db.Env
	tenants          *quota.Shares
	node             *hosting.Node
	cluster          *cluster.Cluster    // nil if it serves alone
	suspensions      *suspension.Monitor // likewise
	solo             *takeover.Solo      // nil if it is in a cluster
	soloOusted       context.Context     // likewise
	spares           *takeover.Spares
	host             host // the cluster, or else the node
	system           *system.Cache
	lifecycleManager *lifecycle.Manager
	backups          backupPolicy
	engine           *session.Engine
	server           *wire.Server
	logins           *account.Throttle // for MySQL clients and the status page alike

	storeID    string // the nonce of the system database's first manifest
	cacheBytes int64  // what the larger of its caches can hold
	monitor    *metrics.Monitor
	gatherer   *status.Gatherer
	webLogins  accountSync
	grants     atomic.Pointer[grantIndex]

	named     atomic.Bool // system has been set, so the log may use it
	started   atomic.Bool // it has served, or is waiting for the store or its turn
	hasSQL    atomic.Bool // engine has been set
	ready     atomic.Bool
	displaced atomic.Bool // it is in no cluster, and another node says that it has the system database
	closers   []func()

	clockWanted chan struct{} // a statement has found the clock due for a check
}

type host interface {
	tenant.Host
	lifecycle.Host
}

// rejectionPatience is how long a 403 or a 400 counts as an outage. It is longer than a statement waits
// for the store, so that clients get the error that they know to retry. A job waits for all of it.
const rejectionPatience = 5 * time.Minute

// Start returns when the node serves clients. If another node serves the store,
// that is not until the other has stopped; if the store is out, not until it is back.
func Start(ctx context.Context, cfg Config) (*Process, error) {
	cfg.Options.Pace = cmp.Or(cfg.Options.Pace, wal.DefaultPace)
	cfg.Options.Window = cmp.Or(cfg.Options.Window, cfg.Options.Pace.Window())
	cfg.Options.Sizes.Partition = catalog.Partition
	cfg.fitDisk()
	p := &Process{cfg: cfg, clockWanted: make(chan struct{}, 1)}
	p.store = objstore.NewClient(cfg.Bucket, objstore.Config{
		Clock: cfg.Clock, RacedReads: float64(cfg.RacedReads), RejectionPatience: rejectionPatience, Logger: cfg.Logger,
		LastingName: layout.Manifest(base.SystemDatabase, 1),
	})
	p.onClose(p.store.Close)
	p.forks = &address.ForkReader{Store: p.store}
	if !cfg.TrustClock {
		p.onClose(p.store.Clock().Convene(p.store.Witness()))
	}
	p.inBackground(p.probeInSilence)
	p.cfg.Logger = slog.New(naming{Handler: cfg.Logger.Handler(), names: p.databaseNames})
	p.logins = account.NewThrottle(p.cfg.Logger)
	if err := p.start(ctx); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close answers the statements that are running, and hands every database back.
func (p *Process) Close() {
	if err := context.Cause(p.Ousted()); err != nil && p.ready.Swap(false) {
		p.cfg.Logger.Error("stopping at once: this node's --store is a copy of the cluster's, and what it has committed is only in that copy", "err", err)
	} else if p.ready.Load() {
		p.cfg.Logger.Info("stopping: handing databases over, and answering the statements under way")
		defer p.cfg.Logger.Info("stopped")
		p.windDown()
	}
	for _, closer := range slices.Backward(p.closers) {
		closer()
	}
	p.closers = nil
}

// Ousted ends if the node must be closed, because it has a copy of its cluster's store. Its cause says so.
func (p *Process) Ousted() context.Context {
	if p.cluster == nil {
		return cmp.Or(p.soloOusted, context.Background())
	}
	return p.cluster.Ousted()
}

func (p *Process) onClose(closer func()) { p.closers = append(p.closers, closer) }

// inBackground runs a task until the node closes, which waits for it to return.
func (p *Process) inBackground(task func(context.Context)) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	p.onClose(func() {
		stop()
		running.Wait()
	})
}

func (p *Process) start(ctx context.Context) error {
	shares, err := divideMemory(p.cfg)
	if err != nil {
		return err
	}
	if err := p.openLogStores(ctx); err != nil {
		return err
	}
	mysqlListener, err := p.listen(p.cfg.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	httpListener, err := p.listen(p.cfg.HTTP)
	if err != nil {
		return fmt.Errorf("--http: %w", err)
	}
	p.MySQLAddr, p.HTTPAddr = mysqlListener.Addr(), httpListener.Addr()

	// HTTP outlives the databases, so that other nodes can ask about them to the end.
	web, mux := p.newWeb()
	p.onClose(func() { web.Close() })
	p.serveWeb(web, httpListener)
	if err := p.startNode(ctx, mux, shares); err != nil {
		return err
	}

	if err := p.awaitSystem(ctx, mysqlListener); err != nil {
		return err
	}
	if err := p.logKeeper.Start(ctx); err != nil {
		return err
	}
	if err := p.startSQL(mysqlListener, shares); err != nil {
		return err
	}
	p.webLogins.begin(p.engine.Sync) // so that a node which has had no client still has accounts in an outage
	if p.cluster != nil {
		p.cluster.Peers.Complete()
		p.cluster.Serve()
	}
	p.startClockWatch()
	p.started.Store(true)
	p.ready.Store(true)
	p.cfg.Logger.Info("serving", "mysql", p.MySQLAddr.String(), "http", p.HTTPAddr.String())
	return nil
}

func (p *Process) listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		p.onClose(func() { listener.Close() })
	}
	return listener, err
}

func (p *Process) startNode(ctx context.Context, mux *http.ServeMux, shares memoryShares) (err error) {
	cfg := p.cfg
	machine, err := quota.OpenRuntime()
	if err != nil {
		return err
	}
	p.onClose(func() { machine.Close() })
	p.tenants = quota.New(quota.Limits{Sessions: cfg.MaxPerDatabase})
	p.cache, err = cache.New(cache.Config{
		MemoryBytes: shares.pages, ReadAheadBytes: shares.readAhead, Dir: cfg.CacheDir, DiskBytes: cfg.CacheBytes, Logger: cfg.Logger,
		AwaitTurn: p.tenants.Spare(machine).Await,
	})
	if err != nil {
		return err
	}
	p.onClose(func() { p.cache.Close() })
	p.cacheBytes = shares.pages
	if cfg.CacheDir != "" {
		p.cacheBytes = cfg.CacheBytes
	}
	env := db.NewEnv(db.EnvConfig{
		Store: p.store, Cache: p.cache, Owner: takeover.NewOwnerURL(advertise(p.HTTPAddr)),
		MemtableBytes: shares.memtables, UploadBytes: shares.uploads, Logger: cfg.Logger, Version: new(version.Gate),
		Sharing: cfg.sharing(), LogStores: p.logStores, OpenStore: p.openOtherStore, DueBackups: p.dueBackups,
	})
	p.onClose(func() {
		closing, cancel := context.WithTimeout(context.Background(), logCloseLimit)
		defer cancel()
		env.Close(closing)
	})
	p.env = env
	if err := p.awaitStore(ctx, env); err != nil {
		return err
	}
	p.inBackground(p.watchAtomicity)
	nodeCfg := hosting.Config{Env: env, Options: cfg.Options, IdleAfter: cfg.IdleAfter, MaxOpen: int(cfg.MemoryBytes / openDatabaseBytes), Wake: p.wake}
	if len(cfg.Cluster.Etcd.Endpoints) == 0 {
		if err := p.checkAddress(ctx, false, nil); err != nil {
			return err
		}
		p.standAlone(nodeCfg, mux)
	} else if err := p.joinCluster(ctx, nodeCfg); err != nil {
		return err
	}
	p.named.Store(true)
	p.newLogKeeper()
	p.spares = takeover.ServeClaims(mux, p.node, env)
	p.comparer().Serve(mux)
	p.lifecycleManager = lifecycle.Start(lifecycle.Config{
		Env: env, Host: p.host, System: p.system, Retention: cfg.Retention, Placed: p.placedHere,
		HasLeftovers: storage.HasLeftovers, Clean: p.clean,
		Grants: p.grantsOn, Roster: rosterOf, AccountName: account.NameOfExported,
		Address: objstore.AddressHash(cfg.Bucket), Sizes: cfg.Options.Sizes, Switches: catalog.Jobs,
	})
	p.onClose(p.lifecycleManager.Close)
	p.backups = backupPolicy{p.lifecycleManager.NewKeeper(lifecycle.Identity{Cluster: p.storeID, Adoption: p.forks.Adoption}), p.node, p.system}
	p.inBackground(p.backups.keeper.Run)
	p.startMonitor(mux, env)
	p.startStatus()
	p.addAdminPages(mux)
	p.followPaces()
	p.inBackground(p.purgeDropped)
	return nil
}

// clean fails until the node serves SQL, with an error that has the collector ask again in its next round.
func (p *Process) clean(ctx context.Context, id base.DatabaseID) error {
	if !p.hasSQL.Load() {
		return base.ErrClosed
	}
	return p.engine.Clean(ctx, id)
}

// reader returns a new name for this process. Of its listeners, HTTP's is closed last.
func (p *Process) reader() system.Reader { return system.NewReader(p.HTTPAddr.String()) }

// advertise returns the address at which other machines can reach a listener.
func advertise(addr net.Addr) string {
	if tcp := addr.(*net.TCPAddr); tcp.IP.IsUnspecified() {
		if host, err := os.Hostname(); err == nil {
			return net.JoinHostPort(host, fmt.Sprint(tcp.Port))
		}
	}
	return addr.String()
}

// persist repeats a step of starting until the store is there for it. A node that gave
// up in an outage would stay down after it, until somebody started it again. A rejection may be
// brief too, but it is also what wrong credentials get, so it is borne only for StartPatience.
func (p *Process) persist(ctx context.Context, step func(context.Context) error) error {
	var complained, rejectedSince time.Time
	patience := cmp.Or(p.cfg.StartPatience, 20*time.Second)
	for {
		err := step(ctx)
		mayPass := slices.ContainsFunc(passing, func(class error) bool { return errors.Is(err, class) })
		rejected := !mayPass && errors.Is(err, objstore.ErrRejected)
		if !rejected {
			rejectedSince = time.Time{}
		} else if rejectedSince.IsZero() {
			rejectedSince = time.Now()
			p.cfg.Logger.Warn("the store rejects this node; check the credentials, the bucket and its policy", "giving_up_in", patience, "err", err)
		}
		if ctx.Err() != nil || !mayPass && (!rejected || time.Since(rejectedSince) >= patience) {
			return cmp.Or(ctx.Err(), err)
		}
		p.started.Store(true)
		standingBy, pause := errors.Is(err, base.ErrFenced), time.Second
		if standingBy && p.cluster == nil {
			pause = standbyEvery
		}
		switch {
		case standingBy && complained.IsZero():
			p.cfg.Logger.Info("standing by until the system database is free", "because", err)
			complained = time.Now()
		case !standingBy && !rejected && time.Since(complained) > time.Minute:
			p.cfg.Logger.Warn(`cannot start yet, and will keep trying; "varve doctor" tests the way to the store`, "err", err)
			complained = time.Now()
		}
		if err := clock.Sleep(ctx, pause); err != nil {
			return ctx.Err()
		}
	}
}

// passing lists the errors that may clear up by themselves: those of a store that is out, of a system database that another node
// has or had, or of a clock that has yet to be set.
var passing = []error{
	context.DeadlineExceeded, base.ErrFenced, base.ErrClosed, base.ErrNoLease, base.ErrNotCommitted, base.ErrUnknownOutcome, db.ErrClockSkew,
}

// awaitStore repeats probeStore, and says so if that takes long.
func (p *Process) awaitStore(ctx context.Context, env *db.Env) error {
	defer time.AfterFunc(probeLimit, func() {
		if !p.started.Swap(true) { // or else a try has failed, and said why
			p.cfg.Logger.Warn(`cannot start yet, as the store is out, or slow to pass its test; "varve doctor" tests the way to it`)
		}
	}).Stop()
	return p.persist(ctx, func(ctx context.Context) error { return p.probeStore(ctx, env) })
}

// probeStore tests the store, gives it a system database if it is new, and learns which store it is.
func (p *Process) probeStore(ctx context.Context, env *db.Env) error {
	if err := p.store.AwaitAnswer(ctx); err != nil {
		return fmt.Errorf("testing the store: %w", err)
	}
	ctx, cancel := context.WithTimeout(objstore.Patiently(ctx), longestProbeLimit)
	defer cancel()
	if err := p.store.ProbeAll(ctx); err != nil {
		return fmt.Errorf("testing the store: %w", err)
	}
	if err := p.store.SyncClock(ctx, 0); err != nil {
		return fmt.Errorf("asking the store for the time: %w", err)
	}
	if _, err := env.CheckClock(); err != nil {
		return err
	}
	if err := db.Create(ctx, env, base.SystemDatabase); err != nil {
		return err
	}
	first, err := manifest.Read(ctx, p.store, base.SystemDatabase, 1)
	if err == nil {
		p.storeID = first.Nonce
	}
	return err
}

// awaitSystem repeats openSystem. Clients may queue for a node that is about to serve, but not for a spare, whose turn may never come.
func (p *Process) awaitSystem(ctx context.Context, clients net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.Ousted(), cancel)()
	err := p.persist(ctx, func(ctx context.Context) error {
		err := p.openSystem(ctx)
		if err != nil && p.solo != nil && p.solo.IsSpare() {
			hangUp(clients.(*net.TCPListener))
		}
		return err
	})
	return cmp.Or(context.Cause(p.Ousted()), err)
}

func (p *Process) openSystem(ctx context.Context) error {
	state, err := p.readSystem(ctx)
	if err != nil {
		return err
	}
	if !p.MySQLAddr.(*net.TCPAddr).IP.IsLoopback() {
		if err := p.checkRootPassword(state.Accounts); err != nil {
			return err
		}
	}
	if err := account.Bootstrap(ctx, p.system, p.cfg.RootPassword); err != nil {
		return err
	}
	if err := p.recordRetention(ctx); err != nil {
		return err
	}
	return version.Supported.CheckServes(p.system.Last().ClusterVersion()) // a new store starts old if an old node is starting on it too
}

func (p *Process) checkRootPassword(accounts system.Accounts) error {
	if accounts.Version == 0 && p.cfg.RootPassword == "" {
		return fmt.Errorf("refusing to listen on %v without a root password: set VARVE_ROOT_PASSWORD, or listen on 127.0.0.1", p.MySQLAddr)
	}
	if account.RootIsOpen(accounts) {
		return fmt.Errorf("refusing to listen on %v, as root has no password in this store: "+
			"listen on 127.0.0.1 and run ALTER USER root IDENTIFIED BY '...' first", p.MySQLAddr)
	}
	return nil
}

func (p *Process) startSharing() error {
	machine, err := quota.OpenRuntime()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	p.onClose(stop)
	go func() {
		defer machine.Close()
		p.tenants.Dispatch(ctx, machine)
	}()
	return nil
}

func (p *Process) startSQL(listener net.Listener, shares memoryShares) (err error) {
	cfg := p.cfg
	if err := p.startSharing(); err != nil {
		return err
	}
	p.engine = session.NewEngine(session.Config{
		Host: p.host, System: p.system, Commands: p.commands(), Cluster: p.sqlCluster(shares), Now: p.statementTime,
		Shares: p.tenants, Retention: cfg.Retention, ReplayBytes: shares.replay, WorkBytes: shares.work, Logger: cfg.Logger,
		HotRows:      cfg.HotRows,
		QueueHotRows: cfg.QueueHotRows,
		Activity:     p.gatherer.Activity, StatisticsBytes: shares.statistics,
		Spill: openSpill(cfg), Store: p.lifecycleManager.Env.Store,
	})
	p.onClose(p.engine.Close)
	p.engine.Feeds().Forks = p.forks.Read
	p.hasSQL.Store(true)
	p.inBackground(p.forgetDropped)
	watching, stop := context.WithCancel(context.Background())
	go watchMemory(watching, p.engine.Thin, func() { shed(p.engine, p.lifecycleManager.Env.Overdrawn()) })
	p.onClose(stop)
	if cfg.TLS == nil && cfg.AutoTLS {
		placeholder, err := certificate.Placeholder()
		if err != nil {
			return err
		}
		cfg.TLS = &tls.Config{Certificates: []tls.Certificate{placeholder}}
	}
	p.server, err = wire.Start(listener, wire.Config{
		Engine: p.engine, TLS: cfg.TLS, RequireTLS: cfg.RequireTLS,
		PacketBytes: shares.packets, LargestPacket: cfg.MemoryBytes / 4, SpareBytes: spareForPackets(cfg.MemoryBytes),
		MaxConnections: cfg.MaxConnections, Logins: p.logins, Digests: account.RootsDigests(p.system.Last().Accounts, cfg.RootPassword), Logger: cfg.Logger,
	})
	if err == nil {
		p.onClose(p.server.Close)
	}
	return err
}
