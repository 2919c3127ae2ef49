package seasons

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// maxSkew is how far a sound clock may be out.
const maxSkew = 20 * time.Second

// machine is one life of a node. It is also its own clock, and its own end of the
// line to the store, where it can be frozen.
type machine struct {
	objstore.Bucket
	clock.Clock
	world *world
	name  string
	skew  atomic.Int64 // a time.Duration

	env              *db.Env
	node             *hosting.Node
	system           *system.Cache
	lifecycleManager *lifecycle.Manager
	ctx              context.Context
	cancel           context.CancelFunc
	calls            sync.WaitGroup // that the driver has made of it

	trap           atomic.Pointer[trap]
	freeze         func()
	frozen, thawed chan struct{}
	dead           atomic.Bool
}

// trap freezes a machine just before or after a kind of request.
type trap struct {
	verb, kind string
	after      bool
}

func (w *world) boot() *machine {
	w.booted++
	m := &machine{world: w, name: fmt.Sprint("node", w.booted), Clock: clock.Runtime(), frozen: make(chan struct{}), thawed: make(chan struct{})}
	m.Bucket, m.freeze = w.store.Bucket(m.name), sync.OnceFunc(func() { close(m.frozen) })
	if w.storeTellsTime {
		m.Bucket = simstore.Dated{Bucket: m.Bucket, Now: time.Now}
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.skew.Store(int64(w.between(-maxSkew, maxSkew)))

	dice := w
	if w.alike != nil {
		dice = &world{Rand: rand.New(new(*w.alike))}
	}
	// A large cache is quicker, but hides the loss of what it holds from all but the audits.
	m.env = newEnv(m, oneOf[int64](dice, 32<<10, 4<<20, 4<<20, 4<<20), db.EnvConfig{
		Owner: m.name, MemtableBytes: oneOf[int64](dice, 256<<10, 8<<20), Logger: slog.New(alarm{m}), Sharing: drawSharing(dice),
	})
	if w.storeTellsTime { // a node hears it in probing the store, before it does anything else
		m.env.Store.List(m.ctx, "probe/", "", 1)
		m.env.Store.SyncClock(m.ctx, 0)
	}
	cfg := hosting.Config{Env: m.env, IdleAfter: oneOf(dice, 0, 5*time.Minute), Options: db.Options{
		Window: 4, MergeEvery: oneOf(dice, time.Second, 10*time.Second), CheckpointBytes: oneOf[int64](dice, 16<<10, 0),
		FoldPinsAt: 2,
		Sizes: checkpoint.Sizes{
			Shape:     btree.Shape{LeafBytes: oneOf(dice, 256, 1024), InteriorBytes: oneOf(dice, 256, 0)},
			PackBytes: oneOf(dice, 1<<10, 4<<10), ReleasePages: oneOf(dice, 4, 0),
		},
	}}
	cfg.Open = func(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
		if err := m.admit(id); err != nil {
			return nil, err
		}
		return db.Open(ctx, m.env, id, cfg.Options)
	}
	m.node = hosting.New(cfg)
	m.system = system.NewCache(system.Local{Opener: systemOwner{m}}, m.env.Clock)
	m.lifecycleManager = lifecycle.Start(lifecycle.Config{Env: m.env, Host: m.node, System: m.system, Retention: w.retention})
	return m
}

func drawSharing(dice *world) *sharedlog.Config {
	if !*shared {
		return nil
	}
	return &sharedlog.Config{Window: 4, RecordEvery: oneOf(dice, time.Second, 0), MinDatabases: oneOf(dice, 1, 1, 2)}
}

func newEnv(bucket objstore.Bucket, cacheBytes int64, cfg db.EnvConfig) *db.Env {
	pages, err := cache.New(cache.Config{MemoryBytes: cacheBytes})
	if err != nil {
		panic(err)
	}
	machine, _ := bucket.(clock.Clock) // an auditor has the true time
	cfg.Store, cfg.Cache = objstore.NewClient(bucket, objstore.Config{Clock: machine}), pages
	return db.NewEnv(cfg)
}

// admit lets only the active machine take databases. Others keep those that they have.
func (m *machine) admit(id base.DatabaseID) error {
	if active := m.world.active.Load(); active != m {
		return &base.Elsewhere{DB: id, Node: active.name}
	}
	return nil
}

// systemOwner reaches the system database wherever it is, as a cluster would.
type systemOwner struct{ from *machine }

func (o systemOwner) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if err := o.from.pass(); err != nil {
		return nil, err
	}
	return o.from.world.active.Load().node.Open(ctx, id)
}

// stop ends the machine: cleanly, unless it is dead.
func (m *machine) stop() {
	m.trap.Store(nil)
	m.cancel()
	m.lifecycleManager.Close()
	m.calls.Wait()
	m.node.Close()
	closing, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	m.env.Close(closing)
	m.system.Close()
	m.env.Cache.Close()
}

func (m *machine) Wall() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) }

var errDead = errors.New("the machine is dead")

func (m *machine) isFrozen() bool {
	select {
	case <-m.frozen:
		return true
	default:
		return false
	}
}

// pass holds a request for as long as the machine is frozen, whatever its deadline.
func (m *machine) pass() error {
	if m.isFrozen() {
		<-m.thawed
	}
	if m.dead.Load() {
		return errDead
	}
	return nil
}

func (m *machine) send(ctx context.Context, verb, name string, request func(context.Context) error) error {
	spring := func(after bool) {
		if t := m.trap.Load(); t != nil && t.verb == verb && t.after == after && strings.Contains(name, t.kind) && m.trap.CompareAndSwap(t, nil) {
			m.world.count("trapped: "+verb+" "+t.kind, 1)
			m.freeze()
		}
	}
	spring(false)
	if err := m.pass(); err != nil {
		return err
	}
	// A request that was on its way out goes, however long ago it was given up.
	if ctx.Err() != nil {
		ctx = context.WithoutCancel(ctx)
	}
	err := request(ctx)
	spring(true)
	return errors.Join(err, m.pass())
}

func (m *machine) Create(ctx context.Context, name string, data []byte) error {
	return m.send(ctx, "create", name, func(ctx context.Context) error { return m.Bucket.Create(ctx, name, data) })
}

func (m *machine) Delete(ctx context.Context, names []string) error {
	return m.send(ctx, "delete", names[0], func(ctx context.Context) error {
		if m.world.active.Load() != m && !strings.Contains(names[0], "/log/") {
			m.world.count("deletes by a zombie", 1)
		}
		return m.Bucket.Delete(ctx, names)
	})
}

func (m *machine) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if err := m.pass(); err != nil {
		return nil, err
	}
	return m.Bucket.Get(ctx, name, r)
}

func (m *machine) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if err := m.pass(); err != nil {
		return nil, err
	}
	return m.Bucket.List(ctx, prefix, after, limit)
}

// alarm is a machine's log. A machine that is in charge must never meet corruption.
type alarm struct{ *machine }

func (alarm) Enabled(context.Context, slog.Level) bool { return true }
func (a alarm) WithAttrs([]slog.Attr) slog.Handler     { return a }
func (a alarm) WithGroup(string) slog.Handler          { return a }

func (a alarm) Handle(_ context.Context, r slog.Record) error {
	r.Attrs(func(attr slog.Attr) bool {
		err, _ := attr.Value.Any().(error)
		if _, corruption := errors.AsType[*base.CorruptionError](err); corruption && a.world.active.Load() == a.machine && !a.isFrozen() {
			a.world.fail("damage: %s: %s: %v", a.name, r.Message, err)
		}
		if attr.Key == "orphans" {
			a.world.count("orphans swept", int(attr.Value.Int64()))
		}
		return true
	})
	return nil
}
