package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/storage"
)

// fixture is a node with one database, d, and a session on it.
type fixture struct {
	*client
	bucket objstore.Bucket
	engine *session.Engine
}

func newFixture(t testing.TB) *fixture { return newFixtureOn(t, simstore.NewMemory()) }

func newFixtureOn(t testing.TB, bucket objstore.Bucket) *fixture {
	f := &fixture{client: &client{t: t}, bucket: bucket}
	f.start("create database d")
	return f
}

func (f *fixture) start(first ...string) {
	f.engine, _ = sqltest.NewEngineOn(f.t, f.bucket)
	f.client = f.connect()
	f.exec(first...)
}

func (f *fixture) connect() *client { return f.connectWith(session.Conn{}) }

func (f *fixture) connectWith(conn session.Conn) *client {
	c := &client{f.t, f.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, conn)}
	f.t.Cleanup(c.Close)
	c.Library().SetCurrentDatabase("d")
	return c
}

func (f *fixture) db() *db.DB { return f.database().Manager().DB() }

func (f *fixture) database() *storage.Database { return f.databaseNamed("d") }

func (f *fixture) databaseNamed(name string) *storage.Database {
	f.t.Helper()
	f.exec("use d")
	d, err := f.engine.Open(sql.NewContext(f.t.Context(), sql.WithSession(f.Library())), name)
	if err != nil {
		f.t.Fatal(err)
	}
	return d
}

// crash stops the database where it is, and starts another node with an empty cache.
func (f *fixture) crash() {
	f.db().Abort()
	f.start()
}

// crashWithCache is crash, to a node whose cache has so many bytes.
func (f *fixture) crashWithCache(bytes int64) {
	f.db().Abort()
	f.engine, _ = sqltest.NewEngineIn(f.t, dbtest.NewEnvWithCache(f.t, f.bucket, bytes))
	f.client = f.connect()
}

func (f *fixture) checkpoint() {
	f.t.Helper()
	if err := f.db().Checkpoint(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) report() storage.Report {
	f.t.Helper()
	d := f.db()
	snapshot, err := d.Latest()
	if err != nil {
		f.t.Fatal(err)
	}
	defer snapshot.Close()
	report, err := storage.Verify(f.t.Context(), snapshot, d.ReadBlob)
	if err != nil {
		f.t.Fatal(err)
	}
	return report
}

// verify waits until all garbage has been reaped, and fails if anything is amiss meanwhile.
func (f *fixture) verify() storage.Report {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if report := f.report(); report.Problems != nil {
			f.t.Fatal(strings.Join(report.Problems, "\n"))
		} else if report.Jobs == 0 {
			return report
		}
	}
	f.t.Fatal("a job was never reaped")
	return storage.Report{}
}

type client struct {
	t testing.TB
	*session.Session
}

func (c *client) exec(queries ...string) {
	c.t.Helper()
	for _, query := range queries {
		if _, err := c.Query(query); err != nil {
			c.t.Fatalf("%.300s: %v", query, err)
		}
	}
}

// answer returns a statement's rows, a line each, or how many it changed, or its error's number.
func (c *client) answer(query string) string {
	result, err := c.Query(query)
	if err != nil {
		return fmt.Sprint("error ", sqlerr.Translate(err).Num)
	}
	if result.Wire.Fields == nil {
		return fmt.Sprint("ok ", result.Wire.RowsAffected)
	}
	lines := make([]string, len(result.Wire.Rows))
	for i, row := range result.Wire.Rows {
		values := make([]string, len(row))
		for j, v := range row {
			values[j] = v.ToString()
			if v.IsNull() {
				values[j] = "NULL"
			}
		}
		lines[i] = strings.Join(values, " | ")
	}
	return strings.Join(lines, "\n")
}

func (c *client) expect(query, want string) {
	c.t.Helper()
	if got := c.answer(query); got != want {
		c.t.Fatalf("%.300s\n got: %.1000s\nwant: %.1000s", query, got, want)
	}
}

// load inserts rows 1 to n, whose values are what format makes of each one's number.
func (c *client) load(table string, n int, format func(i int) string) {
	c.t.Helper()
	for first := 1; first <= n; first += 1000 {
		var rows []string
		for i := first; i < first+1000 && i <= n; i++ {
			rows = append(rows, "("+format(i)+")")
		}
		c.exec("insert into " + table + " values " + strings.Join(rows, ","))
	}
}
