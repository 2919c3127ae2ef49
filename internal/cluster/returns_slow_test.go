//go:build slow

package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// createOn makes enough databases on a node that each of the others is likely to be the successor of one.
func (r *rig) createOn(node string) (names []string) {
	admin := r.dial("a", "root@/")
	for i := range 12 {
		name := fmt.Sprint("e", i)
		admin.must("create database "+name, "create table "+name+".t (v int)", "insert into "+name+".t values (0)", "call varve.move('"+name+"', '"+node+"')")
		names = append(names, name)
	}
	return names
}

func (r *rig) losePower(names ...string) {
	for _, name := range names {
		r.store.SetOutage(name, simstore.BlackHole)
		r.nodes[name].inbound.Cut()
	}
}

func TestSlowANodeStartsWithoutEtcd(t *testing.T) {
	r := newRig(t, nil)
	r.loseEtcd()
	open := r.dial("a", "root@/d").must("begin", "update t set v = 11")
	noEtcd := func(cfg *server.Config) { cfg.Cluster.Etcd.Endpoints = []string{clustertest.FreeAddress(t)} }
	r.edit = noEtcd
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	through := r.dial("z", "root@/d")
	through.expect("(10)", "select v from t")
	open.must("commit") // so z has left d where it was
	through.expect("(11)", "select v from t")

	r.edit = func(cfg *server.Config) {
		noEtcd(cfg)
		cfg.Bucket = elsewhere{cfg.Bucket}
	}
	if err := r.start("x", "secret"); err != nil {
		t.Errorf("by another address of the same store: %v", err)
	}
	if err := r.start("y", "guess"); !errors.Is(err, rpc.ErrWrongSecret) {
		t.Errorf("with a wrong secret: %v", err)
	}
	r.edit = func(cfg *server.Config) {
		noEtcd(cfg)
		cfg.Bucket = r.backup()
	}
	if err := r.start("restored", "secret"); !errors.Is(err, cluster.ErrWrongStore) {
		t.Errorf("with a copy: %v", err)
	}
}

func TestSlowANewNodeReplacesEveryMachineAndEtcd(t *testing.T) {
	r := newRig(t, nil)
	r.losePower("a", "b", "c")
	r.edit = func(cfg *server.Config) { cfg.Cluster.Etcd.Endpoints = []string{clustertest.FreeAddress(t)} }
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	r.awaitCommit("z", "d")
}

func TestSlowTheLastNodeTakesOverWithoutEtcd(t *testing.T) {
	r := newRig(t, nil)
	r.loseEtcd()
	r.losePower("a", "b")
	r.awaitCommit("c", "d")
}

// seesBeacons is a bucket that counts the beacons that its node finds.
type seesBeacons struct {
	objstore.Bucket
	found *atomic.Int64
}

func (b seesBeacons) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, part)
	if err == nil && strings.HasSuffix(name, "-beacon") {
		b.found.Add(1)
	}
	return data, err
}

// Node c hears nobody and has no etcd, just as if the others had lost power. But they are at work.
func TestSlowANodeThatIsCutOffLeavesAWorkingClusterAlone(t *testing.T) {
	var found atomic.Int64
	r := newRig(t, func(cfg *server.Config) {
		if cfg.Cluster.Name == "c" {
			cfg.Bucket = seesBeacons{cfg.Bucket, &found}
		}
	})
	r.dial("a", "root@/").must("call varve.move('mysql', 'b')")
	r.nodes["a"].Close()
	loner := r.dial("c", "root@/")
	open := r.dial("b", "root@/d").must("begin", "update t set v = 11")
	r.nodes["c"].toEtcd.Cut()
	r.nodes["c"].inbound.Cut()
	admin := r.dial("b", "root@/")
	eventually(t, "b has lost c, and c has lost etcd", func() bool {
		return !strings.Contains(admin.run("call varve.nodes()"), "(c ") && strings.Contains(loner.run("call varve.nodes()"), "(c no etcd")
	})
	r.nodes["b"].inbound.Cut()
	loner.expect("error 50001", "select v from d.t")
	open.must("commit")
	if found.Load() == 0 {
		t.Error("it was not a beacon that held c back")
	}
}

func TestSlowARescuerIsRescuedWithoutEtcd(t *testing.T) {
	r := newRig(t, nil)
	r.dial("a", "root@/").must("call varve.move('mysql', 'a')")
	names := r.createOn("c")
	r.loseEtcd()
	for _, node := range []string{"c", "b"} {
		r.store.SetOutage(node, simstore.Refuse)
		for _, name := range names {
			r.awaitCommit("a", name)
		}
	}
}

func TestSlowANewNodeRescuesAClusterThatIsCutOff(t *testing.T) {
	for _, outage := range []simstore.Outage{simstore.Refuse, simstore.NoWrites} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			r := newRig(t, nil)
			for name := range r.nodes {
				r.store.SetOutage(name, outage)
			}
			started := make(chan error, 1)
			go func() { started <- r.start("z", "secret") }()
			eventually(t, "it has started", func() bool { return len(started) > 0 })
			if err := <-started; err != nil {
				t.Fatal(err)
			}
			r.awaitCommit("z", "d")
		})
	}
}

func TestSlowAStartingNodeDoesNotKeepADrainedOneFromRescuing(t *testing.T) {
	r := newRig(t, nil)
	names := r.createOn("b")
	r.dial("c", "root@/").must("call varve.drain('c')", "call varve.move('mysql', 'b')")
	r.nodes["a"].Close()
	r.store.SetOutage("b", simstore.NoWrites)
	var clients []*client
	for _, name := range names {
		clients = append(clients, r.dial("c", "root@/"+name))
	}
	started := make(chan error, 1)
	go func() { started <- r.start("a", "secret") }()
	for i, c := range clients {
		eventually(t, names[i]+" commits", func() bool { return c.run("update t set v = v + 1") == "ok" })
	}
	if err := <-started; err != nil {
		t.Error(err)
	}
}

// lateCreates is a bucket that takes every create, but only after a delay.
type lateCreates struct {
	objstore.Bucket
	delay *atomic.Int64
}

func (b lateCreates) Create(ctx context.Context, name string, data []byte) error {
	if err := clock.Sleep(ctx, time.Duration(b.delay.Load())); err != nil {
		return err
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestSlowAnIdleNodeDoesNotStayCutOffFromASlowStore(t *testing.T) {
	var delay atomic.Int64
	r := newRig(t, func(cfg *server.Config) {
		cfg.Bucket, cfg.Cluster.FailureTimeout = lateCreates{cfg.Bucket, &delay}, 800*time.Millisecond
	})
	delay.Store(int64(4 * time.Second))
	defer delay.Store(0)
	if err := r.start("z", "secret"); err != nil {
		t.Fatal(err)
	}
	time.Sleep(30 * time.Second) // for any stall to count
	admin := r.dial("a", "root@/")
	eventually(t, "all are up", func() bool { return strings.Count(admin.run("call varve.nodes()"), " up ") == 4 })
}
