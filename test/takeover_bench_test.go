package test

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore/service"
)

// These benchmarks time failovers of real processes. Each run has a new store and new nodes, and
// checks afterwards that every acknowledged insert is there. scripts/bench-failover runs them.

var (
	measured = flag.String("varve", "../bin/varve", "the build that the failover benchmarks measure")
	keepLogs = flag.String("logs", "", "a `directory` to which they copy the nodes' logs")
)

var stores = []struct {
	name   string
	faults map[string]any
}{
	{"sound", map[string]any{"latency": "50ms-200ms"}},
	{"rough", map[string]any{"latency": "50ms-200ms", "throttled": 0.02, "slow": 0.01, "stale-listings": "10s"}},
}

// onEachStore reports the seconds that run returns.
func onEachStore(b *testing.B, run func(*trial) time.Duration) {
	for _, store := range stores {
		b.Run(store.name, func(b *testing.B) {
			for b.Loop() {
				t := newTrial(b, store.faults)
				b.ReportMetric(run(t).Seconds(), "s")
				b.ReportMetric(0, "ns/op")
				t.close()
			}
		})
	}
}

// BenchmarkFailoverOfABusyDatabase has 600 connections insert as fast as they can, which is about 5,000 a second.
func BenchmarkFailoverOfABusyDatabase(b *testing.B) {
	for _, fault := range []struct {
		name   string
		injure func(*localcluster.Process)
	}{{"kill", (*localcluster.Process).Kill}, {"pause", (*localcluster.Process).Pause}} {
		b.Run(fault.name, func(b *testing.B) {
			onEachStore(b, func(t *trial) time.Duration {
				t.startCluster()
				tenants := t.createTenants(1)
				execute(b, t.root(), "CALL varve.move('db0', 'node1')")
				t.slowTheStore()
				t.insert(tenants[0], 600, 0, t.nodes[1].MySQL, t.nodes[2].MySQL)
				return t.injure(tenants, 3*time.Second, func() { fault.injure(t.nodes[0].Process) })
			})
		})
	}
}

// BenchmarkFailoverOfANode kills a node that has the system database and a third of 420 tenants, which insert at uneven rates.
func BenchmarkFailoverOfANode(b *testing.B) {
	onEachStore(b, func(t *trial) time.Duration {
		t.startCluster()
		tenants := t.createTenants(420)
		execute(b, t.root(), "CALL varve.move('mysql', 'node1')")
		t.slowTheStore()
		for i, d := range tenants {
			t.insert(d, 1+20/(i+1), time.Duration(i)*5*time.Millisecond, t.nodes[1+i%2].MySQL)
		}
		owners := t.tenantOwners()
		lost := slices.DeleteFunc(tenants, func(d *tenantLoad) bool { return owners[d.name] != "node1" })
		t.b.ReportMetric(float64(len(lost)), "databases")
		return t.injure(lost, 0, t.nodes[0].Kill)
	})
}

// BenchmarkFailoverWithoutEtcd pauses one of two nodes, for good or until the other is in the middle of its takeover.
func BenchmarkFailoverWithoutEtcd(b *testing.B) {
	for _, fault := range []string{"pause", "wake"} {
		b.Run(fault, func(b *testing.B) {
			onEachStore(b, func(t *trial) time.Duration {
				first, err := t.rig.StartNode(t.ctx, "node1")
				must(b, err)
				t.nodes = []*localcluster.Node{first}
				tenants, second := t.createTenants(1), clustertest.FreeAddress(b)
				t.slowTheStore()
				t.workers.Go(func() { t.rig.StartNode(t.ctx, "node2", "--listen", second) }) // which returns only once it serves
				t.insert(tenants[0], 100, 0, first.MySQL, second)
				return t.injure(tenants, 10*time.Second, func() {
					first.Pause()
					if fault == "wake" {
						time.AfterFunc(2500*time.Millisecond+rand.N(4*time.Second), first.Resume)
					}
				})
			})
		})
	}
}

// BenchmarkInformationSchema asks root's question about one, or all, of 400 databases that are closed.
func BenchmarkInformationSchema(b *testing.B) {
	for _, q := range []struct {
		name, where string
		rows        int
	}{{"one", "table_schema = 'db123'", 2}, {"like", "table_schema LIKE 'db12_'", 20}, {"all", "table_name = 't'", 800}} {
		b.Run(q.name, func(b *testing.B) {
			onEachStore(b, func(t *trial) time.Duration {
				t.flags = []string{"--idle-after", "2s"}
				t.startCluster()
				t.createTenants(400)
				t.awaitAllClosed()
				t.flags = []string{"--idle-after", "10s"}
				t.restartCluster(0)
				time.Sleep(5 * time.Second) // a node that has just started may open databases to collect their garbage
				t.awaitAllClosed()
				t.slowTheStore()
				root, rows := t.root(), 0
				must(b, root.Ping())
				began := time.Now()
				must(b, root.QueryRow("SELECT COUNT(*) FROM information_schema.columns WHERE "+q.where).Scan(&rows))
				if rows != q.rows {
					b.Errorf("got %d rows, want %d", rows, q.rows)
				}
				return time.Since(began)
			})
		})
	}
}

// BenchmarkStartTogether kills all three nodes and starts them again, with clients waiting. It also reports the most that one then has of 420 tenants.
func BenchmarkStartTogether(b *testing.B) {
	const outage = 5 * time.Second
	onEachStore(b, func(t *trial) time.Duration {
		t.startCluster()
		tenants := t.createTenants(420)
		t.slowTheStore()
		for i, d := range tenants {
			t.insert(d, 1, time.Second, t.nodes[i%3].MySQL)
		}
		took := t.injure(tenants, 0, func() { t.restartCluster(outage) }) - outage
		counts, most := map[string]int{}, 0
		for _, owner := range t.tenantOwners() {
			counts[owner]++
			most = max(most, counts[owner])
		}
		t.b.ReportMetric(float64(most), "most-on-one")
		return took
	})
}

// trial is one run. Its store has no latency until slowTheStore.
type trial struct {
	b      *testing.B
	faults map[string]any
	rig    *localcluster.Rig
	etcd   *localcluster.Etcd
	nodes  []*localcluster.Node
	flags  []string // for the cluster's nodes, besides the usual

	ctx       context.Context
	stop      context.CancelFunc
	workers   sync.WaitGroup
	injuredAt atomic.Pointer[time.Time]
	injured   chan struct{}
}

// tenantLoad is what the clients of one database have been told.
type tenantLoad struct {
	name    string
	servers []string
	nextID  atomic.Int64

	mu           sync.Mutex
	acknowledged []int64
	// Of inserts that began after the fault: when the latest was acknowledged, and the first after the last stall.
	latest, resumed time.Time
}

// stall is how long without a commit counts as an interruption.
const stall = 1500 * time.Millisecond

func newTrial(b *testing.B, faults map[string]any) *trial {
	r, err := localcluster.Start(b.Context(), *measured, b.TempDir(), "--latency", "0s")
	must(b, err)
	b.Cleanup(r.Kill)
	t := &trial{b: b, faults: faults, rig: r, injured: make(chan struct{})}
	t.ctx, t.stop = context.WithCancel(b.Context())
	return t
}

func (t *trial) close() {
	t.stop()
	t.rig.Kill()
	t.workers.Wait()
	logs, _ := filepath.Glob(t.rig.Path("node*.log"))
	for i := 0; i < len(logs) && *keepLogs != ""; i++ {
		text, _ := os.ReadFile(logs[i])
		must(t.b, os.WriteFile(filepath.Join(*keepLogs, fmt.Sprint(time.Now().Format("150405-"), filepath.Base(logs[i]))), text, 0o644))
	}
}

func (t *trial) slowTheStore() {
	must(t.b, service.Control{Endpoint: t.rig.Endpoint}.Patch(t.ctx, t.faults))
}

func (t *trial) startCluster() {
	var err error
	t.etcd, err = t.rig.StartEtcd(t.ctx, "127.0.0.1:0")
	must(t.b, err)
	for range names {
		t.nodes = append(t.nodes, &localcluster.Node{MySQL: clustertest.FreeAddress(t.b)})
	}
	t.startNodes()
	time.Sleep(time.Second) // until all have heard that all serve
}

func (t *trial) startNodes() {
	var group errgroup.Group
	for i, name := range names {
		group.Go(func() (err error) {
			time.Sleep(time.Duration(i) * 300 * time.Millisecond) // as machines would
			t.nodes[i], err = t.rig.StartNode(t.ctx, name, append(append(t.etcd.Join(name), t.flags...), "--memory", "2GiB", "--listen", t.nodes[i].MySQL)...)
			return err
		})
	}
	must(t.b, group.Wait())
}

// restartCluster loses every node's cache.
func (t *trial) restartCluster(after time.Duration) {
	for _, n := range t.nodes {
		n.Kill()
		must(t.b, os.RemoveAll(n.CacheDir))
	}
	time.Sleep(after)
	t.startNodes()
}

func (t *trial) root() *sql.DB { return clustertest.Connect(t.b, t.nodes[len(t.nodes)-1].MySQL, "") }

func (t *trial) createTenants(n int) (tenants []*tenantLoad) {
	var group errgroup.Group
	group.SetLimit(32)
	root := t.root()
	for i := range n {
		name := fmt.Sprint("db", i)
		tenants = append(tenants, &tenantLoad{name: name})
		group.Go(func() error {
			_, err := root.Exec("CREATE DATABASE " + name + "; CREATE TABLE " + name + ".t (id BIGINT PRIMARY KEY, v VARCHAR(100))")
			return err
		})
	}
	must(t.b, group.Wait())
	return tenants
}

func (t *trial) tenantOwners() map[string]string {
	rows, err := t.root().Query("CALL varve.owners()")
	must(t.b, err)
	defer rows.Close()
	owners := map[string]string{}
	for rows.Next() {
		var name, owner, other string
		must(t.b, rows.Scan(&name, &other, &owner, &other, &other, &other))
		owners[name] = owner
	}
	delete(owners, "mysql")
	return owners
}

func (t *trial) awaitAllClosed() {
	for slices.ContainsFunc(slices.Collect(maps.Values(t.tenantOwners())), func(owner string) bool { return owner != "" }) {
		time.Sleep(time.Second)
	}
}

// insert starts clients, spread over servers. Each rests between inserts, but the fault cuts that short.
func (t *trial) insert(d *tenantLoad, clients int, rest time.Duration, servers ...string) {
	d.servers = servers
	for i := range clients {
		pool, injured := clustertest.Connect(t.b, servers[i%len(servers)], d.name), t.injured
		t.workers.Go(func() {
			for t.ctx.Err() == nil {
				id, afterFault, pause := d.nextID.Add(1), t.injuredAt.Load() != nil, rest
				_, err := pool.ExecContext(t.ctx, fmt.Sprintf("INSERT INTO t VALUES (%d, '%x')", id, rand.Uint64()))
				if err == nil {
					d.acknowledge(id, afterFault)
				} else {
					pause = 50 * time.Millisecond
				}
				if afterFault {
					pause = min(pause, stall/3)
				}
				select {
				case <-time.After(pause):
				case <-injured:
					injured = nil
				}
			}
		})
	}
}

func (d *tenantLoad) acknowledge(id int64, afterFault bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acknowledged = append(d.acknowledged, id)
	if !afterFault {
		return
	}
	if time.Since(d.latest) > stall {
		d.resumed = time.Now()
	}
	d.latest = time.Now()
}

// injure lets the load run through a merge or two, makes a fault, and returns how long it
// was until the last of the tenants resumed commits, and then kept committing for steady.
func (t *trial) injure(tenants []*tenantLoad, steady time.Duration, fault func()) (longest time.Duration) {
	time.Sleep(12*time.Second + rand.N(10*time.Second))
	began := time.Now()
	// An insert that is sent after this cannot be acknowledged by the injured node.
	time.AfterFunc(20*time.Millisecond, func() {
		t.injuredAt.Store(&began)
		close(t.injured)
	})
	fault()
	for _, d := range tenants {
		for ; ; time.Sleep(10 * time.Millisecond) {
			d.mu.Lock()
			resumed, latest := d.resumed, d.latest
			d.mu.Unlock()
			if !resumed.IsZero() && latest.Sub(resumed) >= steady {
				longest = max(longest, resumed.Sub(began))
				break
			}
			if time.Since(began) > 3*time.Minute {
				t.b.Fatalf("%s has not resumed", d.name)
			}
		}
	}
	t.audit(tenants)
	return longest
}

func (t *trial) audit(tenants []*tenantLoad) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, d := range tenants {
		group.Go(func() error { return d.audit(t) })
	}
	must(t.b, group.Wait())
}

func (d *tenantLoad) audit(t *trial) error {
	d.mu.Lock()
	acknowledged := slices.Clone(d.acknowledged)
	d.mu.Unlock()
	var stored []int64
	var err error
	// The last node that answers will do. Without etcd only one does.
	for _, server := range slices.Backward(d.servers) {
		if stored, err = readIDs(clustertest.Connect(t.b, server, d.name)); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	for _, id := range acknowledged {
		if _, found := slices.BinarySearch(stored, id); !found {
			return fmt.Errorf("%s has lost row %d", d.name, id)
		}
	}
	return nil
}

func readIDs(pool *sql.DB) (ids []int64, _ error) {
	defer pool.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	rows, err := pool.QueryContext(ctx, "SELECT id FROM t ORDER BY id")
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		var id int64
		if err := rows.Scan(&id); err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, rows.Err()
}
