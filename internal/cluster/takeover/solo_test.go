package takeover_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/takeover"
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
	solo := &takeover.Solo{Arbiter: takeover.Arbiter{Env: env}, Options: dbtest.Unpaced()}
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
	n, env := newNode(t, bucket, takeover.NewOwnerURL(web.Listener.Addr().String()))
	takeover.ServeClaims(mux, n, env)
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

// Such a node commits nothing, so it neither holds on to a database nor takes one over.
func TestANodeThatCannotTellTheTimeMakesWay(t *testing.T) {
	bucket, mux := simstore.NewMemory(), http.NewServeMux()
	server := httptest.NewServer(mux)
	defer server.Close()
	storeClock := clock.NewFaulty(clock.System{})
	a, env := newNode(t, simstore.Dated{Bucket: bucket, Now: storeClock.Wall}, takeover.NewOwnerURL(server.Listener.Addr().String()))
	takeover.ServeClaims(mux, a, env)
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
	if _, err := (&takeover.Solo{Arbiter: takeover.Arbiter{Node: a, Env: env}}).Open(t.Context(), id); !errors.Is(err, db.ErrClockSkew) {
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
