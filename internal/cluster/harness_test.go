package cluster_test

import (
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/etcd"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// rig is a cluster inside the test's process, with wires that can be cut. What
// needs a process to be killed or paused is in the top-level package test.
type rig struct {
	t      *testing.T
	store  *simstore.Store
	etcd   string
	nodes  map[string]*member
	edit   func(*server.Config)
	adding sync.Mutex // for nodes that start together
}

type member struct {
	*server.Process
	inbound, toEtcd *rpctest.Wire
}

// newRig starts the nodes a, b and c. The system database is on a, and the
// database d on b, with the table t(id, v) and its row (1 10).
func newRig(t *testing.T, edit func(*server.Config)) *rig {
	t.Parallel()
	return newLoneRig(t, edit)
}

// newLoneRig is for a test that changes the whole process, so that no other may run beside it.
func newLoneRig(t *testing.T, edit func(*server.Config)) *rig {
	server, err := etcd.Start(t.Context(), "127.0.0.1:0", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	r := &rig{t: t, store: simstore.New(simstore.NewMemory(), 1), etcd: strings.TrimPrefix(server.URL, "http://"), nodes: map[string]*member{}, edit: edit}
	t.Cleanup(r.store.Close)
	for _, name := range []string{"a", "b", "c"} {
		if err := r.start(name, "secret"); err != nil {
			t.Fatal(err)
		}
	}
	root := r.dial("a", "root@/")
	eventually(t, "all are up", func() bool { return strings.Count(root.run("call varve.nodes()"), " up ") == 3 })
	root.must("create database d", "call varve.move('d', 'b')",
		"create table d.t (id int primary key auto_increment, v int)", "insert into d.t values (1, 10)")
	return r
}

func (r *rig) start(name, secret string) (err error) {
	address, options := clustertest.FreeAddress(r.t), dbtest.Unpaced()
	options.Lease = 500 * time.Millisecond
	m := &member{inbound: rpctest.NewWire(r.t, address), toEtcd: rpctest.NewWire(r.t, r.etcd)}
	cfg := server.Config{
		Bucket: r.store.Bucket(name), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Options: options,
		MemoryBytes: 256 << 20, MaxConnections: 100,
		Logger: slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("node", name),
		Cluster: server.ClusterConfig{
			Etcd:   directory.Config{Endpoints: []string{m.toEtcd.Address}, Prefix: "/varve"},
			Secret: secret, PeerListen: address, PeerAddress: m.inbound.Address, Name: name, FailureTimeout: failureTimeout,
		},
	}
	if r.edit != nil {
		r.edit(&cfg)
	}
	if m.Process, err = server.Start(r.t.Context(), cfg); err == nil {
		r.adding.Lock()
		defer r.adding.Unlock()
		r.nodes[name] = m
		r.t.Cleanup(func() {
			r.store.SetOutage(name, simstore.NoOutage)
			m.inbound.Repair()
			m.toEtcd.Repair()
			m.Close()
		})
	}
	return err
}

// failureTimeout is long enough that a busy machine is not taken for a fault.
const failureTimeout = 2 * time.Second

// owner returns the node that a database is on according to another, or "" if it is closed.
func (r *rig) owner(asked, database string) (owner string) {
	rows, err := r.dial(asked, "root@/").QueryContext(r.t.Context(), "call varve.owners()")
	if err != nil {
		r.t.Fatal(err)
	}
	defer rows.Close()
	for rows.Next() {
		var name, found, other string
		rows.Scan(&name, &other, &found, &other, &other, &other)
		if name == database {
			owner = found
		}
	}
	return owner
}

type client struct {
	t *testing.T
	*sql.Conn
}

// tryDial takes a data source name without its address.
func (r *rig) tryDial(node, dsn string) (*client, error) {
	cfg, err := mysql.ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	cfg.Addr, cfg.Logger = r.nodes[node].MySQLAddr.String(), &mysql.NopLogger{}
	connector, _ := mysql.NewConnector(cfg)
	pool := sql.OpenDB(connector)
	pool.SetMaxIdleConns(0)
	conn, err := pool.Conn(r.t.Context())
	r.t.Cleanup(func() {
		if conn != nil {
			conn.Close()
		}
		pool.Close()
	})
	return &client{r.t, conn}, err
}

func (r *rig) dial(node, dsn string) *client {
	r.t.Helper()
	c, err := r.tryDial(node, dsn)
	if err != nil {
		r.t.Fatal(err)
	}
	return c
}

// run returns "ok", "error N", "disconnected", or rows such as "(1 a) (2 NULL)".
func (c *client) run(query string, args ...any) string {
	return render(c.QueryContext(c.t.Context(), query, args...))
}

func render(rows *sql.Rows, err error) string {
	var lines []string
	if err == nil {
		defer rows.Close()
		columns, _ := rows.Columns()
		for rows.Next() {
			cells := make([]any, len(columns))
			for i := range cells {
				cells[i] = new(cell)
			}
			rows.Scan(cells...)
			lines = append(lines, "("+strings.TrimSuffix(fmt.Sprintln(cells...), "\n")+")")
		}
		err = rows.Err()
	}
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return fmt.Sprint("error ", refusal.Number)
	} else if err != nil {
		return "disconnected"
	} else if lines == nil {
		return "ok"
	}
	return strings.Join(lines, " ")
}

type cell struct{ sql.NullString }

func (c *cell) String() string {
	if !c.Valid {
		return "NULL"
	}
	return c.NullString.String
}

func (c *client) must(queries ...string) *client {
	c.t.Helper()
	for _, query := range queries {
		if _, err := c.ExecContext(c.t.Context(), query); err != nil {
			c.t.Fatalf("%s: %v", query, err)
		}
	}
	return c
}

func (c *client) expect(want, query string, args ...any) {
	c.t.Helper()
	if got := c.run(query, args...); got != want {
		c.t.Errorf("%s: got %s, want %s", query, got, want)
	}
}

// start runs a statement in the background.
func (c *client) start(query string) <-chan string {
	outcome := make(chan string, 1)
	go func() { outcome <- c.run(query) }()
	return outcome
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
