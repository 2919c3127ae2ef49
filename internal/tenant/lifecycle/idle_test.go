package lifecycle_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// brieflyOpenRig is a node that closes idle databases, as varve serve --idle-after does.
func brieflyOpenRig(t *testing.T, idleAfter time.Duration) *rig {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(func() { store.Close() })
	store.SetFaults(simstore.Typical())
	return brieflyOpenRigIn(t, dbtest.NewEnv(t, store.Bucket("node")), idleAfter)
}

func brieflyOpenRigIn(t *testing.T, env *db.Env, idleAfter time.Duration) *rig {
	r := &rig{t: t, ctx: t.Context(), node: hosting.New(hosting.Config{Env: env, IdleAfter: idleAfter})}
	r.must(r.node.Create(r.ctx, base.SystemDatabase))
	names := system.NewCache(system.Local{Opener: r.node}, env.Clock)
	r.Manager = lifecycle.Start(lifecycle.Config{Env: env, Host: r.node, System: names, Retention: retention})
	t.Cleanup(r.stop)
	return r
}

// A database gets a new image in place of the old one every hour. Long after the
// last, only one image should be left, however soon idle databases are closed.
func TestHistoryExpiresWhateverTheIdleLimit(t *testing.T) {
	const imageBytes, images = 100 << 10, 4
	for _, idleAfter := range []time.Duration{20 * time.Second, 100 * time.Millisecond} {
		t.Run(fmt.Sprint(idleAfter), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := brieflyOpenRig(t, idleAfter)
				id := r.create("shop").ID()
				for range images {
					m, err := r.node.Open(r.ctx, id)
					r.must(err)
					d, inUse := m.DB(), m.Begin(txn.Options{ReadOnly: true})
					upload, err := d.Upload(r.ctx, make([]byte, imageBytes))
					r.must(err)
					r.must(upload.Wait(r.ctx))
					r.must(second(d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue(nil, upload.Ref)}}})))
					upload.Release()
					inUse.Abort()
					time.Sleep(time.Hour)
				}
				time.Sleep(5 * retention)
				held := r.check(id)
				if kept := held.History.Bytes + held.Garbage.Bytes; kept >= imageBytes {
					t.Errorf("five retention periods after the last commit, %d bytes of history are kept; the horizon is %v, and there are %d manifests",
						kept, held.Horizon, held.Manifest)
				}
			})
		})
	}
}
