package hosting_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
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

func TestACallerThatRetriesAfterAPauseHearsOfAMissingObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		dead, _ := newNode(t, bucket, "a")
		dead.StartOpening(id)
		time.Sleep(time.Second) // or its first archive may have the commit
		if err := write(t, dead); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second) // for the closing segment
		dead.Abort(id)
		deleted := map[string][]byte{}
		entries, _ := bucket.List(ctx, layout.EpochPrefix(id, 1), "", objstore.MaxBatch)
		for _, e := range entries {
			data, _ := bucket.Get(ctx, e.Name, objstore.Range{})
			if s, err := wal.DecodeSegment(data); err == nil && len(s.Groups) > 0 {
				deleted[e.Name] = data
				bucket.Delete(ctx, []string{e.Name})
			}
		}
		n, _ := newNode(t, bucket, "b")
		write(t, n)
		for range 3 {
			time.Sleep(time.Minute)
			if err := write(t, n); !base.IsCorruption(err) || !strings.Contains(err.Error(), layout.EpochPrefix(id, 1)) {
				t.Errorf("a retry gave %v", err)
			}
		}
		for name, data := range deleted {
			bucket.Create(ctx, name, data)
		}
		time.Sleep(time.Minute)
		if err := write(t, n); err != nil {
			t.Errorf("once it was put back: %v", err)
		}
	})
}
