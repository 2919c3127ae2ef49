package backups

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var sizes = checkpoint.Sizes{Shape: btree.Shape{LeafBytes: 256, InteriorBytes: 256}, PackBytes: 2 << 10}

// machine is one life of a node. It has a store of its own, and one other.
type machine struct {
	env    *db.Env
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup
	db     *db.DB

	// fuse counts down the steps of a copy: just before and just after each request. At zero the copy freezes.
	fuse           atomic.Int64
	blow           func()
	blown, thawed  chan struct{}
	replaced, dead atomic.Bool
}

// line is a machine's way to a store. One that is not fused freezes only when the machine is replaced, so that no commit is in doubt.
type line struct {
	objstore.Bucket
	*machine
	fused bool
}

var errDead = errors.New("the machine is dead")

func (l line) pass() error {
	if l.fused && l.fuse.Add(-1) == 0 {
		l.blow()
	}
	if l.replaced.Load() || l.fused && l.hasBlown() {
		<-l.thawed
	}
	if l.dead.Load() {
		return errDead
	}
	return nil
}

// send lets a request that was on its way out go, however long ago it was given up.
func (l line) send(ctx context.Context, request func(context.Context) error) error {
	if err := l.pass(); err != nil {
		return err
	}
	if ctx.Err() != nil {
		ctx = context.WithoutCancel(ctx)
	}
	err := request(ctx)
	if died := l.pass(); died != nil {
		return died
	}
	return err
}

func (l line) Create(ctx context.Context, name string, data []byte) error {
	return l.send(ctx, func(ctx context.Context) error { return l.Bucket.Create(ctx, name, data) })
}

func (l line) Delete(ctx context.Context, names []string) error {
	return l.send(ctx, func(ctx context.Context) error { return l.Bucket.Delete(ctx, names) })
}

func (l line) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if err := l.pass(); err != nil {
		return nil, err
	}
	return l.Bucket.Get(ctx, name, r)
}

func (m *machine) hasBlown() bool {
	select {
	case <-m.blown:
		return true
	default:
		return false
	}
}

// newEnv has a small cache, which does not hide the loss of an object.
func newEnv(own, other objstore.Bucket, cfg db.EnvConfig) *db.Env {
	pages, err := cache.New(cache.Config{MemoryBytes: 128 << 10})
	if err != nil {
		panic(err)
	}
	cfg.Store, cfg.Cache, cfg.Clock = objstore.NewClient(own, objstore.Config{}), pages, clock.Runtime()
	cfg.OpenStore = func(context.Context, string) (objstore.Bucket, error) { return other, nil }
	return db.NewEnv(cfg)
}

// boot fuses a machine's own line too, unless that leads to the source's store.
func (w *world) boot(own *simstore.Store, other objstore.Bucket) *machine {
	w.booted++
	m, cfg := &machine{blown: make(chan struct{}), thawed: make(chan struct{})}, db.EnvConfig{Owner: fmt.Sprint("node", w.booted), MemtableBytes: 64 << 20}
	m.blow = sync.OnceFunc(func() { close(m.blown) })
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if w.sharesLogs && own == w.home {
		cfg.Sharing = &sharedlog.Config{Window: 4, MinDatabases: 1}
	}
	m.env = newEnv(line{own.Bucket(cfg.Owner), m, own != w.home}, line{other, m, true}, cfg)
	return m
}

func (m *machine) open(id base.DatabaseID) (err error) {
	m.db, err = db.Open(m.ctx, m.env, id, db.Options{Window: 4, Sizes: sizes})
	return err
}

func (m *machine) stop() {
	m.cancel()
	m.calls.Wait()
	if m.db != nil {
		m.db.Abort()
	}
	m.env.Close(m.ctx)
	m.env.Cache.Close()
}

// call reports whether work ended before the fuse blew.
func (m *machine) call(work func() error) (ended bool, _ error) {
	done := make(chan error, 1)
	m.calls.Go(func() { done <- work() })
	select {
	case err := <-done:
		return true, err
	case <-m.blown:
		return false, nil
	}
}

// discard freezes a machine. With no pause it then dies, and otherwise it wakes as a zombie, and carries on.
func (w *world) discard(m *machine, pause time.Duration) {
	m.replaced.Store(true)
	m.dead.Store(pause == 0)
	w.zombies.Go(func() {
		time.Sleep(pause)
		close(m.thawed)
		time.Sleep(min(pause, 5*time.Minute))
		m.stop()
	})
}

func (w *world) collect(m *machine, retention time.Duration) {
	d := m.db
	collector := gc.New(m.env, d.ID())
	policy := gc.Policy{
		Retention: retention, Grace: time.Minute, Open: func(context.Context) (*db.DB, error) { return d, nil },
		Gone: func(context.Context, []base.DatabaseID) ([]base.DatabaseID, error) { return nil, nil },
	}
	m.calls.Go(func() {
		for d.Err() == nil && clock.Sleep(m.ctx, retention/8) == nil {
			_, err := collector.Round(m.ctx, d, policy)
			if !m.replaced.Load() && !m.hasBlown() && m.ctx.Err() == nil {
				w.judge("collecting", err)
			}
		}
	})
}
