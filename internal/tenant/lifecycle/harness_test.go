package lifecycle_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// rig is one node, without SQL.
type rig struct {
	*lifecycle.Manager
	t    testing.TB
	ctx  context.Context
	node *hosting.Node
	// bucket is the node's own, if withVault has made it.
	bucket objstore.Bucket
	// others has buckets by their URLs: see withVault.
	others *sync.Map
	// interloper, if it is set, acts once, just before the next tombstone of a stage is written.
	interloper atomic.Pointer[interloper]
	// beforeOpen, if it is set, runs once, just before the Manager next opens a database that is not the system's.
	beforeOpen atomic.Pointer[func()]
	// afterRead, if it is set, runs once, when the system database has next been read.
	afterRead atomic.Pointer[func()]
	// cannotWake fails hosting.Config.Wake.
	cannotWake atomic.Bool
}

type interloper struct {
	before system.Stage
	act    func()
}

type interruptible struct {
	system.Local
	*rig
}

func (s interruptible) Apply(ctx context.Context, change system.Change) error {
	i := s.interloper.Load()
	if i != nil && len(change.Bury) > 0 && change.Bury[0].Stage == i.before && s.interloper.CompareAndSwap(i, nil) {
		i.act()
	}
	return s.Local.Apply(ctx, change)
}

func (s interruptible) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	state, err := s.Local.Read(ctx, at)
	if act := s.rig.afterRead.Swap(nil); act != nil {
		(*act)()
	}
	return state, err
}

type pausable struct {
	*hosting.Node
	rig *rig
}

func (h pausable) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if id != base.SystemDatabase {
		if act := h.rig.beforeOpen.Swap(nil); act != nil {
			(*act)()
		}
	}
	return h.Node.Open(ctx, id)
}

func newRig(t testing.TB, env *db.Env, opts db.Options, retention time.Duration) *rig {
	r := &rig{t: t, ctx: t.Context()}
	r.node = hosting.New(hosting.Config{Env: env, Options: opts, Wake: r.wake})
	r.must(r.node.Create(r.ctx, base.SystemDatabase))
	names := system.NewCache(interruptible{system.Local{Opener: r.node}, r}, env.Clock)
	r.Manager = lifecycle.Start(lifecycle.Config{Env: env, Host: pausable{r.node, r}, System: names, Retention: retention})
	t.Cleanup(r.stop)
	return r
}

func (r *rig) wake(ctx context.Context, id base.DatabaseID) error {
	if r.cannotWake.Load() {
		return base.ErrNotCommitted
	}
	return r.System.Wake(ctx, id)
}

func (r *rig) stop() {
	r.Close()
	r.node.Close()
	r.System.Close()
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) state() *system.State {
	r.t.Helper()
	state, err := r.System.Refresh(r.ctx)
	r.must(err)
	return state
}

func (r *rig) create(name string) *db.DB {
	r.t.Helper()
	d := system.Database{Name: name, ID: base.NewDatabaseID()}
	r.must(r.node.Create(r.ctx, d.ID))
	r.must(r.System.Update(r.ctx, func(*system.State) (system.Change, error) { return system.Change{Link: []system.Database{d}}, nil }))
	return r.open(name)
}

func (r *rig) open(name string) *db.DB {
	r.t.Helper()
	d, ok := r.state().Lookup(name)
	if !ok {
		r.t.Fatalf("there is no database %s", name)
	}
	m, err := r.node.Open(r.ctx, d.ID)
	r.must(err)
	return m.DB()
}
