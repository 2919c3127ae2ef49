package hosting_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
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
	solo := new(hosting.Solo)
	n := hosting.New(hosting.Config{Env: env, Options: dbtest.Unpaced(), Open: solo.Open})
	solo.Node = n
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

func TestNodesThatCannotHearEachOtherBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		a, _ := newNode(t, bucket, "deaf://a")
		b, _ := newNode(t, bucket, "deaf://b")
		began := time.Now()
		for range 6 {
			for _, n := range []*hosting.Node{a, b} {
				err := write(t, n)
				if errors.Is(err, base.ErrFenced) {
					err = write(t, n)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
		}
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("twelve takeovers took only %v", took)
		}
	})
}

// newAnsweringNode returns a node that others can ask about its claims.
func newAnsweringNode(t *testing.T, bucket objstore.Bucket) (*hosting.Node, *httptest.Server) {
	mux := http.NewServeMux()
	web := httptest.NewServer(mux)
	t.Cleanup(web.Close)
	n, _ := newNode(t, bucket, hosting.NewOwnerURL(web.Listener.Addr().String()))
	n.ServeClaims(mux)
	return n, web
}

func TestTenantsFollowTheSystemDatabase(t *testing.T) {
	bucket := simstore.NewMemory()
	a, _ := newAnsweringNode(t, bucket)
	b, _ := newAnsweringNode(t, bucket)
	if err := errors.Join(write(t, a), b.Create(t.Context(), base.SystemDatabase)); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Open(t.Context(), base.SystemDatabase); err != nil {
		t.Fatal(err)
	}
	if err := write(t, b); err != nil {
		t.Fatalf("b has the system database, but left a tenant with a: %v", err)
	}
	for range 2 {
		if err := write(t, a); !errors.Is(err, base.ErrFenced) {
			t.Fatalf("a took the tenant back: %v", err)
		}
	}
}

func TestAsksTheLastClaimant(t *testing.T) {
	bucket := simstore.NewMemory()
	a, aWeb := newAnsweringNode(t, bucket)
	b, _ := newAnsweringNode(t, bucket)
	if err := write(t, a); err != nil {
		t.Fatal(err)
	}
	if err := write(t, b); !errors.Is(err, base.ErrFenced) {
		t.Fatalf("b took a database that a serves: %v", err)
	}
	aWeb.Close()
	if err := write(t, b); err != nil {
		t.Fatalf("b did not take over from a silent node: %v", err)
	}
	for range 2 { // the first time a finds out, the second it asks b
		if err := write(t, a); !errors.Is(err, base.ErrFenced) {
			t.Fatalf("a went on after it was replaced: %v", err)
		}
	}
	b.Close()
	if err := write(t, a); err != nil {
		t.Fatalf("a did not reopen: %v", err)
	}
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

// Such a node commits nothing, so it neither holds on to a database nor takes one over.
func TestANodeThatCannotTellTheTimeMakesWay(t *testing.T) {
	bucket, mux := simstore.NewMemory(), http.NewServeMux()
	server := httptest.NewServer(mux)
	defer server.Close()
	storeClock := clock.NewFaulty(clock.System{})
	a, env := newNode(t, simstore.Dated{Bucket: bucket, Now: storeClock.Wall}, hosting.NewOwnerURL(server.Listener.Addr().String()))
	a.ServeClaims(mux)
	b, _ := newNode(t, bucket, "http://127.0.0.1:1/claims/b")
	if err := write(t, a); err != nil {
		t.Fatal(err)
	}
	storeClock.Set(time.Hour, 0)
	for err := error(nil); err == nil; _, err = env.CheckClock() {
		env.Store.List(t.Context(), "probe/", "", 1)
		time.Sleep(50 * time.Millisecond)
	}
	if err := write(t, b); err != nil {
		t.Fatalf("the other node could not take over: %v", err)
	}
	if _, err := (&hosting.Solo{Node: a}).Open(t.Context(), id); !errors.Is(err, db.ErrClockSkew) {
		t.Errorf("asked to take the database back, it gave %v", err)
	}
}

func TestOpenTenantsAreTakenAlongWithTheSystemDatabase(t *testing.T) {
	bucket := simstore.NewMemory()
	a, aWeb := newAnsweringNode(t, bucket)
	b, env := newNode(t, bucket, "http://127.0.0.1:1/claims/b")
	if err := errors.Join(write(t, a), a.Create(t.Context(), base.SystemDatabase)); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Open(t.Context(), base.SystemDatabase); err != nil {
		t.Fatal(err)
	}
	var before objstore.Stats
	for ask := range 10 {
		if _, err := b.Open(t.Context(), base.SystemDatabase); !errors.Is(err, base.ErrFenced) {
			t.Fatalf("b did not stand by: %v", err)
		}
		if ask == 0 {
			before = env.StoreFor(base.SystemDatabase).Stats()
		}
	}
	if after := env.StoreFor(base.SystemDatabase).Stats(); after != before {
		t.Errorf("standing by took the store's requests from %+v to %+v", before, after)
	}
	aWeb.Close()
	if _, err := b.Open(t.Context(), base.SystemDatabase); err != nil || !b.Holds(id) {
		t.Fatalf("b holds the tenant: %v; its system database gave %v", b.Holds(id), err)
	}
}
