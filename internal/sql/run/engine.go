package run

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/replica"
	"github.com/varvedb/varve/internal/sql/runahead"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Config is what an Engine needs.
type Config struct {
	Host   tenant.Host
	System *system.Cache
	// Retention is how far back AS OF reaches, in a database that has none of its own.
	Retention time.Duration
	// HotRows is the level where neither the session nor the database has chosen.
	// Off by default: see package hotrows.
	HotRows hotrows.Level
	// ReplayBytes bounds the memory, over all sessions, that keeps large
	// statements for replay. A transaction that gets none cannot be replayed.
	ReplayBytes int64
	// WorkBytes bounds, over all sessions, what statements hold and what sessions keep.
	// Half as much again is for results on their way from other nodes to clients.
	WorkBytes int64
	// Spill is where statements put what outgrows their share of that. If it is nil, they fail instead.
	// Off by default: see --cache-dir in cmd/varve/serve.go.
	Spill *spill.Dir
	// Commands are the procedures of the schema "varve", by lower-case name.
	Commands map[string]Command
	// Shares divides the node between its tenants. If it is nil, none has any limit.
	//
	// Gain: beside a flood of sales, a quiet tenant's p99 was 263 ms with the regulator and 462 ms without (one pair of
	// runs, on a busy machine and an earlier, stricter regulator).
	// The zero value is off because the caller has to run the regulator.
	// Turn it on wherever tenants share a node. varve serve always does.
	// Journal: journal/noisy-neighbours.md.
	Shares  *quota.Shares
	Cluster Cluster
	// QueueHotRows turns load shedding off, whatever a session's varve_shed_hot_rows says.
	// Off by default: see shedVariable in internal/sql/variable/define.go.
	QueueHotRows bool
	// Activity is behind the VARVE tables of information_schema. If it is nil, they show only this node's statements.
	Activity ActivitySource
	// StatisticsBytes bounds the memory that statistics of statements take.
	StatisticsBytes int64
	// Store, unless it is nil, reserves the tag of UUID_SHORT().
	Store *objstore.Client
	// Now gives the time of day at the start of a statement. The default is the machine's.
	Now    func() time.Time
	Logger *slog.Logger
}

// Engine is what a node's sessions share.
type Engine struct {
	log           *slog.Logger
	system        *system.Cache
	store         *objstore.Client
	catalog       *tenant.Catalog
	grants        *account.Tables
	globals       *variable.Globals
	plans         *planner.Cache
	commands      map[string]Command
	cluster       Cluster
	replicas      *replica.Catalog // nil outside a cluster
	forwarded     *forward.Server  // nil outside a cluster
	shares        *quota.Shares
	locks         lockset.Node
	memory        *sql.MemoryManager
	replayBudget  *semaphore.Weighted
	workMemory    *workmem.Pool
	shadows       *runahead.Pool
	replyMemory   *workmem.Pool // see Session.AdmitReply
	cachesDropped time.Time     // by DropCaches, which is for one goroutine
	now           func() time.Time
	spill         *spill.Dir
	rehearsing    atomic.Bool
	operatorBytes atomic.Int64
	retention     time.Duration
	queueHotRows  bool
	snapshots     past.Cache

	hotRows hotrows.Level

	recorder *activity.Recorder
	activity *activityReader

	processes *process.List
	lastID    atomic.Uint32
	swept     atomic.Uint64 // the catalog's version when sessions were last checked against accounts

	feeds  feed.Service
	counts counts
}

// counts are behind Stats.
type counts struct{ commits, restarts, conflicts atomic.Uint64 }

// Stats counts what an engine has done since it started.
type Stats struct {
	Commits   uint64 // of transactions that wrote
	Restarts  uint64 // times that a transaction was run again after a conflict
	Conflicts uint64 // that clients were told of
	Plans     uint64 // made because none was cached
	Passes    uint64 // that shadows have made, to run ahead of statements
	WorkBytes int64  // in use now, of Config.WorkBytes
}

// NewEngine returns an engine. The caller closes cfg.System and cfg.Host after it.
func NewEngine(cfg Config) *Engine {
	variable.Define()
	variable.ShowReadOnlyFrom(cfg.System)
	e := &Engine{
		retention: cfg.Retention,
		now:       cfg.Now,
		log:       cfg.Logger,
		system:    cfg.System, store: cfg.Store,
		globals:      variable.NewGlobals(cfg.System, cfg.Logger),
		cluster:      cfg.Cluster,
		shares:       cmp.Or(cfg.Shares, quota.New(quota.Limits{})),
		memory:       sql.NewMemoryManager(sql.ProcessMemory),
		hotRows:      cfg.HotRows,
		queueHotRows: cfg.QueueHotRows,
		replayBudget: semaphore.NewWeighted(cfg.ReplayBytes),
		workMemory:   workmem.NewPool(cfg.WorkBytes),
		shadows:      runahead.NewPool(cfg.WorkBytes / 8),
		replyMemory:  workmem.NewPool(cfg.WorkBytes / 2),
	}
	if e.now == nil {
		e.now = sql.Now
	}
	e.recorder = activity.NewRecorder(max(int(cfg.StatisticsBytes/activity.ShapeBytes), activity.MaxShapesPerDatabase), cfg.Logger)
	e.activity = &activityReader{source: cfg.Activity, recorder: e.recorder, reading: semaphore.NewWeighted(maxActivityReads)}
	e.processes = process.NewList()
	e.commands = map[string]Command{"cancel_job": {Args: 2, ForTenants: true, Run: e.cancelJob}}
	maps.Copy(e.commands, cfg.Commands)
	e.spill = cfg.Spill
	e.SetOperatorBytes(cfg.WorkBytes / operatorsInWorkBytes)
	e.grants = account.NewTables()
	e.catalog = tenant.NewCatalog(cfg.Host, cfg.System, e.Grants())
	e.plans = planner.NewCache(e.catalog, cacheBytes(cfg.WorkBytes))
	e.locks.Catalog, e.locks.Grants, e.locks.Processes, e.locks.Peers = e.catalog, e.grants, e.processes, cfg.Cluster.Peers
	e.feeds = feed.Service{Catalog: e.catalog, System: e.system, Grants: e.grants, Memory: e.workMemory, Peers: cfg.Cluster.Peers, Retention: cfg.Retention}
	if cfg.Cluster.Roster != nil {
		// A node may draw the number of one that has died, whose forwarded writes still pin locks by their connection IDs.
		e.lastID.Store(rand.Uint32())
	}
	if cfg.Cluster.Peers != nil {
		e.servePeers()
		e.feeds.Serve()
	}
	return e
}

// cacheBytes is the size of the cache of parsed statements, and of that of plans.
func cacheBytes(workBytes int64) int64 { return min(max(workBytes/8, 16<<20), 256<<20) }

// Open returns a database that this node owns, or can take.
func (e *Engine) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	return e.catalog.Open(ctx, name)
}

// Grants returns the accounts as of the last Sync.
func (e *Engine) Grants() *account.Tables { return e.grants }

// Accounts returns what Grants was loaded from, or something earlier.
func (e *Engine) Accounts() system.Accounts { return e.catalog.Accounts() }

// Stats returns the engine's counters.
func (e *Engine) Stats() Stats {
	return Stats{Commits: e.counts.commits.Load(), Restarts: e.counts.restarts.Load(), Conflicts: e.counts.conflicts.Load(), Plans: e.plans.Planned.Load(), Passes: e.shadows.Passes.Load(), WorkBytes: e.workMemory.Used() + e.replyMemory.Used()}
}

// DrainForwarded stops accepting statements from other nodes, and returns when those that it has accepted have been answered, or ctx ends.
func (e *Engine) DrainForwarded(ctx context.Context) {
	if e.forwarded != nil {
		e.forwarded.Drain(ctx)
	}
}

// Close stops the engine's background work. Close its own clients' sessions first.
func (e *Engine) Close() {
	if e.forwarded != nil {
		e.forwarded.Close()
	}
	e.snapshots.Close()
	e.catalog.Close()
}

// Processes lists the sessions on this node, forwarded ones included.
func (e *Engine) Processes() *process.List { return e.processes }

// Sync makes names, accounts and global variables less than system.MaxAge old, or fails.
//
// It disconnects the clients of accounts that have been dropped. They would keep their locks.
func (e *Engine) Sync(ctx context.Context) error {
	err := e.catalog.Sync(ctx)
	e.globals.Adopt()
	if version := uint64(e.catalog.Version()); e.swept.Load() != version && e.swept.Swap(version) != version {
		for p := range e.processes.All {
			if p.Connected() && p.Principal.Dropped() {
				p.Kill()
			}
		}
	}
	return err
}
