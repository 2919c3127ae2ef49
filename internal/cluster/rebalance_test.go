package cluster_test

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/etcd"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/txn"
)

// second is a second of placement's time, and settling is ample for a database to be moved again.
const (
	second   = 10 * time.Millisecond
	settling = 5 * 60 * second
)

// crowd is three nodes without SQL, and nine equally busy databases that all begin on the first.
type crowd struct {
	t       *testing.T
	nodes   []*cluster.Cluster
	tenants []*tenant
	stop    func()
}

type tenant struct {
	id      base.DatabaseID
	commits int
	tenures atomic.Int32
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCrowd(t *testing.T) *crowd { return newCrowdWith(t, func(int, *txn.Manager) {}) }

// newCrowdWith calls opened for each database, before any can move.
func newCrowdWith(t *testing.T, opened func(int, *txn.Manager)) *crowd {
	t.Parallel()
	server, err := etcd.Start(t.Context(), "127.0.0.1:0", t.TempDir())
	must(t, err)
	t.Cleanup(server.Close)
	c, bucket := &crowd{t: t}, simstore.NewMemory()
	for i := range 3 {
		c.nodes = append(c.nodes, join(t, strconv.Itoa(i), server.URL, bucket))
	}
	c.nodes[0].Serve()
	for i := range 9 {
		d := &tenant{id: base.NewDatabaseID()}
		must(t, c.nodes[0].Create(t.Context(), d.id))
		manager, err := c.nodes[0].Open(t.Context(), d.id)
		must(t, err)
		opened(i, manager)
		c.tenants = append(c.tenants, d)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { c.read(ctx) })
	for _, d := range c.tenants {
		load.Go(func() { c.write(ctx, d) })
	}
	c.stop = func() {
		cancel()
		load.Wait()
	}
	t.Cleanup(c.stop)
	c.nodes[1].Serve()
	c.nodes[2].Serve()
	return c
}

func join(t *testing.T, name, etcd string, bucket objstore.Bucket) *cluster.Cluster {
	listener, env := rpctest.Listener(t), dbtest.NewEnv(t, bucket)
	self := placement.Node{ID: rpc.NewID(listener.Addr().String()), Name: name, CacheBytes: 1 << 40, Capacity: placement.Amounts{placement.CPU: 100}}
	env.Owner, env.Logger = "/"+string(self.ID), slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name)
	n, err := cluster.Join(t.Context(), cluster.Config{
		Node: hosting.Config{Env: env, Options: dbtest.Unpaced()}, Self: self, Listener: listener, Secret: "secret",
		Etcd: directory.Config{Endpoints: []string{etcd}, Prefix: "/varve"}, FailureTimeout: failureTimeout, ReportEvery: second,
		Renumbered: func() {},
	})
	must(t, err)
	t.Cleanup(n.Close)
	return n
}

// read gives every database the same load, however slow the machine is.
func (c *crowd) read(ctx context.Context) {
	for clock.Sleep(ctx, second) == nil {
		for _, n := range c.nodes {
			for _, manager := range n.All() {
				for range 50 {
					manager.Begin(txn.Options{ReadOnly: true}).Abort()
				}
			}
		}
	}
}

// write counts in a database, wherever that is, and wants to find its last count there each time.
func (c *crowd) write(ctx context.Context, d *tenant) {
	var last *txn.Manager
	for clock.Sleep(ctx, 5*second) == nil {
		for _, n := range c.nodes {
			manager := n.Opened(d.id)
			if manager == nil {
				continue
			}
			switch err := d.count(context.WithoutCancel(ctx), c.t, manager); {
			case errors.Is(err, base.ErrUnknownOutcome):
				c.t.Errorf("a planned move left a commit in doubt: %v", err)
				return
			case err == nil && manager != last:
				last = manager
				d.tenures.Add(1)
			}
		}
	}
}

func (d *tenant) count(ctx context.Context, t *testing.T, manager *txn.Manager) error {
	key, found := []byte("count"), 0
	_, err := manager.Run(ctx, txn.Options{}, func(tx *txn.Txn) error {
		value, err := tx.Get(ctx, key, txn.Access{})
		if err != nil {
			return err
		} else if value.Exists() {
			found, _ = strconv.Atoi(string(value.Data()))
		}
		return tx.Put(ctx, key, kv.NewValue([]byte(strconv.Itoa(found+1))))
	})
	if err == nil {
		if found != d.commits {
			t.Errorf("database %v had %d commits, but shows %d", d.id, d.commits, found)
		}
		d.commits = found + 1
	}
	return err
}

func TestAnOverloadedNodeShedsDatabasesAndThenAllStay(t *testing.T) {
	c := newCrowd(t)
	eventually(t, "no node has 1.45 times its share", func() bool {
		return c.nodes[0].Len() <= 4 && len(c.nodes[1].All())+len(c.nodes[2].All()) >= 5
	})
	time.Sleep(settling + settling/2) // so that all are free to move again
	c.stop()
	moved := 0
	for _, d := range c.tenants {
		moved += int(d.tenures.Load()) - 1
		if d.tenures.Load() > 2 {
			t.Errorf("database %v has had %d owners", d.id, d.tenures.Load())
		}
	}
	if moved < 5 || moved > 6 {
		t.Errorf("%d databases were written on a second node", moved)
	}
}

func TestTheLoadIsNotEvenedAtAClientsCost(t *testing.T) {
	t.Parallel()
	const anchored = 7
	for name, anchor := range map[string]func(*txn.Manager) (end func()){
		"a lock": func(m *txn.Manager) func() {
			m.DB().AddHolder()
			return m.DB().RemoveHolder
		},
		"a dump":      func(m *txn.Manager) func() { return m.Begin(txn.Options{ReadOnly: true, Dated: true}).Abort },
		"a long read": func(m *txn.Manager) func() { return m.Begin(txn.Options{ReadOnly: true}).Abort },
	} {
		t.Run(name, func(t *testing.T) {
			ends := map[*txn.Manager]func(){}
			c := newCrowdWith(t, func(i int, m *txn.Manager) {
				if i < anchored {
					ends[m] = anchor(m)
				}
			})
			moved := func() int { return len(c.nodes[1].All()) + len(c.nodes[2].All()) }
			eventually(t, "the free databases have moved", func() bool { return moved() >= len(c.tenants)-anchored })
			time.Sleep(settling) // in which the others would follow
			for m := range ends {
				if err := m.DB().Err(); err != nil {
					t.Errorf("database %v was taken from its client: %v", m.DB().ID(), err)
				}
			}
			for _, end := range ends {
				end()
			}
			eventually(t, "more follow", func() bool { return moved() > len(c.tenants)-anchored })
		})
	}
}

func TestASlowNodeKeepsOnlyWhatAnOperatorPutThere(t *testing.T) {
	c := newCrowd(t)
	slow, pinned := c.nodes[0], c.tenants[0].id
	must(t, slow.Move(t.Context(), pinned, slow.Peers.Self()))
	slow.Directory.Announce(func(n *placement.Node) { n.Slow = true })
	eventually(t, "the others have the rest", func() bool { return len(c.nodes[1].All())+len(c.nodes[2].All()) >= 8 })
	if slow.Opened(pinned) == nil {
		t.Error("the operator's move was undone")
	}
	slow.Directory.Announce(func(n *placement.Node) { n.Slow = false })
	eventually(t, "it has work again", func() bool { return len(slow.All()) > 1 })
}

func TestTheDemandOfAClosedDatabaseIsKnownToAll(t *testing.T) {
	c := newCrowd(t)
	c.stop()
	id, demand := base.NewDatabaseID(), placement.Amounts{placement.CPU: 700}
	eventually(t, "another node knows the demand of a closed database", func() bool {
		c.nodes[0].Directory.SetDemand(t.Context(), id, demand)
		return c.nodes[1].Directory.Demand(id) == demand
	})
}

// The target of a move to even the load warms first, and an operator may act meanwhile.
func TestAnOperatorsMoveOutranksOneToEvenTheLoad(t *testing.T) {
	c := newCrowd(t)
	c.stop()
	id, first, chosen := c.tenants[0].id, c.nodes[0].Peers.Self(), c.nodes[1].Peers.Self()
	must(t, c.nodes[0].Move(t.Context(), id, chosen))
	eventually(t, "the target has heard", func() bool { return c.nodes[2].Directory.Assignment(id).Owner == chosen })
	if err := c.nodes[2].Relieve(t.Context(), id, first); err == nil || c.nodes[1].Opened(id) == nil {
		t.Errorf("it has been taken away: %v", err)
	}
}
