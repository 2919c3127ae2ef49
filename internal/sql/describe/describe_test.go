package describe_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/txn"
)

// gate is a host that opens no database until so many have been asked for.
type gate struct {
	tenant.Host
	together int32
	asked    atomic.Int32
	opened   chan struct{}
}

func (g *gate) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if g.asked.Add(1) == g.together {
		close(g.opened)
	}
	select {
	case <-g.opened:
		return g.Host.Open(ctx, id)
	case <-time.After(time.Minute):
		return nil, fmt.Errorf("only %d databases were asked for at once", g.asked.Load())
	}
}

func connect(t *testing.T, engine *session.Engine) (query func(string) string) {
	s := engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	t.Cleanup(s.Close)
	return func(text string) string {
		t.Helper()
		result, err := s.Query(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		return fmt.Sprint(len(result.Wire.Rows), " rows")
	}
}

// TestOnlyWhatIsAskedAboutIsOpened runs each query on nodes that have opened nothing yet.
func TestOnlyWhatIsAskedAboutIsOpened(t *testing.T) {
	const databases = 6
	bucket := simstore.NewMemory()
	engine, node := sqltest.NewEngineOn(t, bucket)
	query := connect(t, engine)
	for i := range databases {
		query(fmt.Sprintf("create database d%d", i))
		query(fmt.Sprintf("create table d%d.t (id int primary key, p int, foreign key (p) references t (id))", i))
	}
	node.Close()
	for _, c := range []struct {
		text         string
		opened, rows int32
	}{
		{"show databases like 'd_'", 0, databases},
		{"select schema_name from information_schema.schemata", 0, databases + 2},
		{"select * from information_schema.schemata where schema_name = 'd1'", 1, 1},
		{"select * from information_schema.tables where table_schema = 'D1'", 1, 1},
		{"select * from information_schema.columns where table_schema in ('d1', 'd2', 'none') and table_name = 't'", 2, 4},
		{"select * from information_schema.statistics where table_schema = 'd1' or table_schema = concat('d', 2)", 2, 4},
		{"select * from information_schema.tables where table_schema like '%1' and table_name like 't%'", 1, 1},
		{"select * from information_schema.tables where lower(table_schema) = 'd2'", 1, 1},
		{"select * from information_schema.tables where table_schema between 'd1' and 'd3' and table_schema <> 'd2'", 2, 2},
		{"select * from information_schema.tables where table_schema like 'd1%' or table_name = 't'", databases, databases},
		{"select * from information_schema.key_column_usage where referenced_table_schema is null", databases, databases},
		{"show procedure status where db = 'd1'", 1, 0},
		{`select 1 from information_schema.referential_constraints r join information_schema.key_column_usage k
			using (constraint_schema, constraint_name) where k.table_schema = 'd3'`, 1, 1},
		{`select 1 from information_schema.tables t left join information_schema.columns c
			on c.table_schema = t.table_schema and c.table_name = t.table_name where t.table_schema = 'd3'`, 1, 2},
		{"select * from information_schema.tables where table_name = 't'", databases, databases},
	} {
		for _, route := range []string{"at the owner", "at another node"} {
			g := &gate{together: c.opened, opened: make(chan struct{})}
			asked, owner, node := sqltest.NewWatchedEngines(t, bucket, func(host tenant.Host) tenant.Host {
				g.Host = host
				return g
			})
			if route == "at the owner" {
				asked = owner
			}
			if got := connect(t, asked)(c.text); got != fmt.Sprint(c.rows, " rows") || g.asked.Load() != c.opened {
				t.Errorf("%s, %s: %s from %d databases, want %d from %d", c.text, route, got, g.asked.Load(), c.rows, c.opened)
			}
			node.Close()
		}
	}
}

// TestEverythingCanBeRead finds a row that has the wrong length or a value of the wrong type.
func TestEverythingCanBeRead(t *testing.T) {
	s := sqltest.NewEngine(t).NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	texts := []string{
		"create database d", "use d", "create table t (id int auto_increment primary key, p point srid 0, n int, check (n > 0), key ((n + 1)), foreign key (n) references t (id))",
		"create view v as select * from t", "create trigger g before insert on t for each row set new.n = 1", "create procedure p(a int) select a",
		"create role r", "create user u", "grant r to u", "grant select on d.* to u", "grant insert on d.t to u", "grant execute on procedure d.p to u",
	}
	for subject := range strings.SplitSeq(`full columns from v,index from t,full tables from information_schema,table status from mysql,open tables,triggers,events,
		schemas,procedure status,function status,global variables,variables,global status,session status,collation,charset,errors,full processlist,
		create table information_schema.tables,create table mysql.user,create database d,grants,grants for u,storage engines,plugins,privileges,master status,
		slave status,replicas`, ",") {
		texts = append(texts, "show "+subject)
	}
	for i := 0; i < len(texts); i++ {
		result, err := s.Query(texts[i])
		if err != nil {
			t.Errorf("%s: %v", texts[i], err)
		} else if _, database, lists := strings.Cut(texts[i], " from "); lists && strings.Contains(texts[i], " table") {
			for _, table := range result.Rows {
				texts = append(texts, fmt.Sprintf("select distinct * from %s.%s order by 1", database, table[0]))
			}
		}
	}
}

// renewals is a store that, once it is armed, holds each write to a log until so many databases have sent one.
type renewals struct {
	objstore.Bucket
	together int
	armed    atomic.Bool
	lonely   atomic.Bool // a write gave up waiting for the others

	mu      sync.Mutex
	senders map[string]bool
	all     chan struct{}
}

func (r *renewals) Create(ctx context.Context, name string, data []byte) error {
	if database, _, isLog := strings.Cut(name, "/log/"); isLog && r.armed.Load() && database != base.SystemDatabase.String() {
		r.mu.Lock()
		if !r.senders[database] && len(r.senders) == r.together-1 {
			close(r.all)
		}
		r.senders[database] = true
		r.mu.Unlock()
		select {
		case <-r.all:
		case <-time.After(10 * time.Second):
			r.lonely.Store(true)
		}
	}
	return r.Bucket.Create(ctx, name, data)
}

// A reply waits for the lease of every database that it has read, and an idle one has let that lapse.
func TestLeasesAreRenewedSideBySide(t *testing.T) {
	t.Parallel()
	bucket := &renewals{Bucket: simstore.NewMemory(), together: 3, senders: map[string]bool{}, all: make(chan struct{})}
	engine, _ := sqltest.NewEngineOn(t, bucket)
	query := connect(t, engine)
	for i := range bucket.together {
		query(fmt.Sprintf("create database d%d", i))
		query(fmt.Sprintf("create table d%d.t (id int)", i))
	}
	bucket.armed.Store(true)
	query(fmt.Sprintf("select sleep(%f + count(*) / 1000) from information_schema.tables", 2*dbtest.Unpaced().Lease.Seconds()))
	bucket.armed.Store(false)
	if bucket.lonely.Load() {
		t.Error("one database renewed its lease before another had begun to")
	}
}

// Adminer reads every one of these contexts, and fails if it is missing.
func TestShowPrivilegesHasMySQLsContexts(t *testing.T) {
	s := sqltest.NewEngine(t).NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	result, err := s.Query("show privileges")
	if err != nil {
		t.Fatal(err)
	}
	contexts := map[string]string{}
	for _, row := range result.Wire.Rows {
		contexts[row[0].ToString()] = row[1].ToString()
	}
	for privilege, want := range map[string]string{
		"File": "File access on server", "Create routine": "Databases", "Execute": "Functions,Procedures",
		"Grant option": "Databases,Tables,Functions,Procedures", "Select": "Tables", "Usage": "Server Admin",
	} {
		if contexts[privilege] != want {
			t.Errorf("%s has the context %q, want %q", privilege, contexts[privilege], want)
		}
	}
}
