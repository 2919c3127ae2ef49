package kin

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var key = sync.OnceValues(func() (*rpc.Key, error) { return rpc.NewKey("secret", "") })

const work rpc.Method[struct{}, bool] = "work"

type node struct {
	*Prover
	id     rpc.ID
	ousted context.Context
	// careless means that it asks for no proof, as a node of 0.2.0 does not.
	careless bool
}

// start returns a node that has served since a day, or is starting if that is 0.
func start(t *testing.T, bucket objstore.Bucket, day int, careless bool) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	key, keyErr := key()
	if err := errors.Join(err, keyErr); err != nil {
		t.Fatal(err)
	}
	ousted, oust := context.WithCancelCause(context.Background())
	n := &node{id: rpc.NewID(listener.Addr().String()), ousted: ousted, careless: careless}
	peers := rpc.Listen(listener, rpc.Config{Self: n.id, Key: key, FailureTimeout: time.Minute, Admit: n.admit})
	store := objstore.NewClient(bucket, objstore.Config{})
	t.Cleanup(store.Close)
	t.Cleanup(peers.Close)
	n.Prover = Start(t.Context(), Config{Peers: peers, Store: store, Limit: time.Hour, Patience: time.Hour, Oust: oust})
	if day > 0 {
		n.merge(family{Since: time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)})
	}
	work.Serve(peers, func(context.Context, rpc.ID, struct{}) (bool, error) { return true, nil })
	return n
}

func (n *node) admit(ctx context.Context, peer rpc.ID, service string) error {
	if service != string(work) || n.careless {
		return nil
	}
	return n.Prove(ctx, peer)
}

func (n *node) worksWith(t *testing.T, other *node) bool {
	done, _ := work.Call(t.Context(), n.cfg.Peers, other.id, struct{}{})
	return done
}

func TestTheLaterFamilyIsOustedWhoeverCalls(t *testing.T) {
	for name, c := range map[string]struct {
		copyDay             int
		copyCalls, careless bool
	}{
		"the copy calls":                 {2, true, false},
		"the copy is called":             {2, false, false},
		"a starting copy calls":          {0, true, false},
		"a starting copy is called":      {0, false, false},
		"the copy calls without a proof": {2, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := simstore.NewMemory()
			founder, newest := start(t, store, 1, false), start(t, store, 3, false)
			copied := start(t, simstore.NewMemory(), c.copyDay, c.careless)
			if !newest.worksWith(t, founder) {
				t.Fatal("nodes with one store do not work together")
			}
			caller, callee := newest, copied
			if c.copyCalls {
				caller, callee = copied, newest
			}
			if caller.worksWith(t, callee) {
				t.Error("nodes with two stores work together")
			}
			if !errors.Is(context.Cause(copied.ousted), ErrWrongStore) || newest.ousted.Err() != nil {
				t.Errorf("the copy: %v; the original: %v", context.Cause(copied.ousted), context.Cause(newest.ousted))
			}
		})
	}
}

func TestTheKinOfKinNeedNoContest(t *testing.T) {
	store := simstore.NewMemory()
	a, b, c := start(t, store, 0, false), start(t, store, 0, false), start(t, store, 0, false)
	if !b.worksWith(t, a) || !c.worksWith(t, a) {
		t.Fatal("nodes with one store do not work together")
	}
	Contest.Serve(c.cfg.Peers, func(context.Context, rpc.ID, string) (bool, error) { return false, errors.New("no store") })
	if !b.worksWith(t, c) || !c.worksWith(t, b) {
		t.Error("they needed the store")
	}
}

func TestAStartingNodeOustsNobody(t *testing.T) {
	a, b := start(t, simstore.NewMemory(), 0, false), start(t, simstore.NewMemory(), 0, false)
	if a.worksWith(t, b) || b.worksWith(t, a) {
		t.Error("nodes with two stores work together")
	}
	if err := errors.Join(context.Cause(a.ousted), context.Cause(b.ousted)); err != nil {
		t.Error(err)
	}
}
