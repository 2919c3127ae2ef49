// Package sqltest builds SQL engines for tests.
package sqltest

import (
	"context"
	"log/slog"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// NewEngine returns an engine on a new, perfect store in memory. Root has no password.
func NewEngine(t testing.TB) *session.Engine {
	t.Helper()
	engine, _ := NewEngineOn(t, simstore.NewMemory())
	return engine
}

// NewEngineOn returns an engine, and its node, that last until the test ends. It
// starts with empty caches, and takes over each database that it is asked for.
func NewEngineOn(t testing.TB, bucket objstore.Bucket) (*session.Engine, *hosting.Node) {
	t.Helper()
	return NewEngineIn(t, dbtest.NewEnv(t, bucket))
}

// NewColdEngine is NewEngine with a cache too small to keep a page, so that all which has been checkpointed is read from the store.
func NewColdEngine(t testing.TB) (*session.Engine, *hosting.Node) {
	t.Helper()
	return NewEngineIn(t, dbtest.NewEnvWithCache(t, simstore.NewMemory(), 1))
}

// NewEngineIn is NewEngineOn for a node with other limits than the usual.
func NewEngineIn(t testing.TB, env *db.Env) (*session.Engine, *hosting.Node) {
	t.Helper()
	return NewEngineWith(t, env, dbtest.Unpaced(), "")
}

// NewEngineWith is NewEngineIn for databases with other options, such as a real node's pace and lease, and with a level for hot rows.
func NewEngineWith(t testing.TB, env *db.Env, options db.Options, level hotrows.Level) (*session.Engine, *hosting.Node) {
	t.Helper()
	host, cache := newNode(t, env, options)
	return newEngineAt(t, host, cache, session.Cluster{}, level), host
}

// NewForwardingEngine is NewEngineOn for two nodes, of which the second owns every database.
func NewForwardingEngine(t testing.TB, bucket objstore.Bucket) (front, owner *session.Engine, _ *hosting.Node) {
	t.Helper()
	return NewWatchedEngines(t, bucket, func(host tenant.Host) tenant.Host { return host })
}

// NewWatchedEngines is NewForwardingEngine with something between the owner and its node.
func NewWatchedEngines(t testing.TB, bucket objstore.Bucket, wrap func(tenant.Host) tenant.Host) (front, owner *session.Engine, _ *hosting.Node) {
	t.Helper()
	return newEnginePair(t, bucket, wrap, rpctest.Listen(t), rpctest.Listen(t))
}

// NewEnginesBetween is NewForwardingEngine over the caller's networks.
func NewEnginesBetween(t testing.TB, bucket objstore.Bucket, near, far *rpc.Network) (front, owner *session.Engine, _ *hosting.Node) {
	t.Helper()
	return newEnginePair(t, bucket, func(host tenant.Host) tenant.Host { return host }, near, far)
}

func newEnginePair(t testing.TB, bucket objstore.Bucket, wrap func(tenant.Host) tenant.Host, near, far *rpc.Network) (front, owner *session.Engine, _ *hosting.Node) {
	t.Helper()
	host, cache := newNode(t, dbtest.NewEnv(t, bucket), dbtest.Unpaced())
	owner = newEngine(t, wrap(host), cache, session.Cluster{Peers: far, Limits: forward.Limits{Sessions: 1000, RequestBytes: 64 << 20}})
	return newEngine(t, Absent{host, far.Self()}, cache, session.Cluster{Peers: near, Locate: func(base.DatabaseID) rpc.ID { return far.Self() }}), owner, host
}

// Absent is a host whose databases are all on another node.
type Absent struct {
	*hosting.Node
	Owner rpc.ID
}

func (a Absent) Open(_ context.Context, id base.DatabaseID) (*txn.Manager, error) {
	return nil, &base.Elsewhere{DB: id, Node: string(a.Owner)}
}

func newNode(t testing.TB, env *db.Env, options db.Options) (*hosting.Node, *system.Cache) {
	t.Helper()
	options.Sizes.Partition = catalog.Partition
	host := hosting.New(hosting.Config{Env: env, Options: options})
	t.Cleanup(host.Close)
	cache := system.NewCache(system.Local{Opener: host}, env.Clock)
	t.Cleanup(cache.Close)
	if err := host.Create(t.Context(), base.SystemDatabase); err != nil {
		t.Fatal(err)
	}
	if err := account.Bootstrap(t.Context(), cache, ""); err != nil {
		t.Fatal(err)
	}
	return host, cache
}

// WorkBytes is the working memory of each engine.
const WorkBytes = 256 << 20

func newEngine(t testing.TB, host tenant.Host, cache *system.Cache, cluster session.Cluster) *session.Engine {
	return newEngineAt(t, host, cache, cluster, "")
}

func newEngineAt(t testing.TB, host tenant.Host, cache *system.Cache, cluster session.Cluster, level hotrows.Level) *session.Engine {
	engine := session.NewEngine(session.Config{
		HotRows: level, Host: host, System: cache, Cluster: cluster, ReplayBytes: 16 << 20, WorkBytes: WorkBytes,
		Spill:  spill.Open(t.TempDir(), 16*WorkBytes),
		Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	t.Cleanup(engine.Close)
	return engine
}
