package hosting_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/txn"
)

var id = base.NewDatabaseID()

func newNode(t *testing.T, bucket objstore.Bucket, owner string) (*hosting.Node, *db.Env) {
	env := dbtest.NewEnv(t, bucket)
	env.Owner = owner
	n := hosting.New(hosting.Config{Env: env, Options: dbtest.Unpaced()})
	t.Cleanup(n.Close)
	if err := n.Create(t.Context(), id); err != nil {
		t.Fatal(err)
	}
	return n, env
}

func write(t *testing.T, n *hosting.Node) error {
	m, err := n.Open(t.Context(), id)
	if err == nil {
		_, err = m.Run(t.Context(), txn.Options{}, func(tx *txn.Txn) error {
			return tx.Put(t.Context(), []byte("k"), kv.NewValue(nil))
		})
	}
	return err
}

func TestOpensOnceAndClosesCleanly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, env := newNode(t, simstore.NewMemory(), "a")
		var group sync.WaitGroup
		for range 10 {
			group.Go(func() {
				if err := write(t, n); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if m, _ := n.Open(t.Context(), id); m.DB().Stats().Epoch != 1 {
			t.Errorf("opened %d times", m.DB().Stats().Epoch)
		}
		n.Close()
		if claim, err := db.LastOwner(t.Context(), env, id); err != nil || !claim.Released {
			t.Errorf("after Close: %+v, %v", claim, err)
		}
		if err := write(t, n); !errors.Is(err, base.ErrClosed) {
			t.Errorf("write after Close: %v", err)
		}
	})
}

func TestOpenAfterReleaseGivesTheNextTenure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newNode(t, simstore.NewMemory(), "a")
		for range 10 {
			released, err := n.Open(t.Context(), id)
			n.Release(id)
			if next, err2 := n.Open(t.Context(), id); err != nil || err2 != nil || next == released {
				t.Fatalf("got the tenure that is closing, or %v, %v", err, err2)
			}
		}
	})
}
