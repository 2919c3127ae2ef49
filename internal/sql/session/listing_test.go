package session_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// watched is a node that calls a function before it opens a database.
type watched struct {
	*hosting.Node
	opening func(base.DatabaseID) error
}

func (w *watched) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if err := w.opening(id); err != nil {
		return nil, err
	}
	return w.Node.Open(ctx, id)
}

// listed is a session on a node with the databases d, e and f, none of which it has looked into. Each has one table.
type listed struct {
	*session.Session
	host  *watched
	ids   map[string]system.Database
	names *system.Cache
	hear  func()            // has the node take note of changed names
	drop  func(name string) // returns once the database has closed
}

func newListed(t *testing.T) listed {
	other, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	dropper := rootSession(t, other)
	for _, name := range []string{"d", "e", "f"} {
		runnerOn(t, dropper)("create database "+name, "create table "+name+".t (v int)")
	}
	cache := system.NewCache(system.Local{Opener: host}, clock.System{})
	l := listed{names: cache, host: &watched{host, func(base.DatabaseID) error { return nil }}}
	engine := session.NewEngine(session.Config{Host: l.host, System: cache, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()})
	t.Cleanup(cache.Close)
	t.Cleanup(engine.Close)
	l.Session = rootSession(t, engine)
	cache.CatchUp(t.Context())
	l.ids = cache.Last().WithSystem()
	l.hear = func() { runnerOn(t, rootSession(t, engine))("show databases") }
	l.drop = func(name string) {
		if _, err := dropper.Query("drop database " + name); err != nil {
			t.Error(err)
		}
		host.Released(t.Context(), l.ids[name].ID)
		l.hear()
	}
	return l
}

const countTables = "(select count(*) from information_schema.tables where table_schema in (%s))"

func TestAListingLeavesOutADatabaseThatIsDroppedAsItOpens(t *testing.T) {
	l := newListed(t)
	var once sync.Once
	l.host.opening = func(id base.DatabaseID) (err error) {
		if id == l.ids["d"].ID {
			once.Do(func() {
				l.drop("d")
				err = base.ErrClosed
			})
		}
		return err
	}
	got := runnerOn(t, l.Session)("begin", "insert into f.t values (1)", fmt.Sprintf("select "+countTables, "'d', 'e', 'f'"))
	if n := got.Wire.Rows[0][0].ToString(); n != "2" {
		t.Errorf("%s tables are listed", n)
	}
}

func TestAListingStartsOverIfADatabaseIsRenamedAsItOpens(t *testing.T) {
	l := newListed(t)
	var once sync.Once
	l.host.opening = func(id base.DatabaseID) (err error) {
		if d := l.ids["d"]; id == d.ID {
			once.Do(func() {
				if err := l.names.Update(t.Context(), func(*system.State) (system.Change, error) {
					return system.Change{Unlink: []system.Database{d}, Link: []system.Database{{Name: "g", ID: id}}}, nil
				}); err != nil {
					t.Error(err)
				}
				l.hear()
				err = base.ErrClosed
			})
		}
		return err
	}
	got := runnerOn(t, l.Session)("select count(*) from information_schema.tables where table_name = 't'")
	if n := got.Wire.Rows[0][0].ToString(); n != "3" {
		t.Errorf("%s tables are listed", n)
	}
}

func TestAListingStartsOverIfADatabaseThatItHasReadIsDropped(t *testing.T) {
	l := newListed(t)
	var once sync.Once
	l.host.opening = func(id base.DatabaseID) error {
		if id == l.ids["f"].ID {
			once.Do(func() { l.drop("d") })
		}
		return nil
	}
	got := runnerOn(t, l.Session)(fmt.Sprintf("select "+countTables+" + "+countTables, "'d', 'e'", "'f'"))
	if n := got.Wire.Rows[0][0].ToString(); n != "2" {
		t.Errorf("%s tables are listed", n)
	}
}

// stream runs a query, drops a database when the first rows are sent, and returns the first column of all the rows.
func (l listed) stream(t *testing.T, query, dropped string) (got string, _ error) {
	st, args, _, err := l.Parse(query, false)
	if err != nil {
		t.Fatal(err)
	}
	receive := func(batch *session.Result) error {
		if got == "" {
			l.drop(dropped)
		}
		for _, row := range batch.Wire.Rows {
			got += row[0].ToString()
		}
		return nil
	}
	last, err := l.Execute(st, args, receive)
	if err == nil {
		err = receive(last)
	}
	return got, err
}

// wideListing has rows that are too large to be kept back.
const wideListing = "select table_schema, repeat(table_name, 15000000) from information_schema.tables where table_name = 't'"

// When the first rows are sent, f has only been opened.
func TestAListingThatHasSentRowsLeavesOutADatabaseThatItHasNotRead(t *testing.T) {
	if got, err := newListed(t).stream(t, wideListing, "f"); err != nil || got != "de" {
		t.Errorf("it lists %q: %v", got, err)
	}
}

// When the first rows are sent, d has been read once.
func TestAListingShowsOneStateOfADatabaseThatIsDropped(t *testing.T) {
	got, err := newListed(t).stream(t, wideListing+" union all "+wideListing, "d")
	if !sqlerr.NotCommitted.Is(err) && (err != nil || got != "defdef") {
		t.Errorf("it lists %q: %v", got, err)
	}
}

func TestAListingInASnapshotFailsOnceItsDatabaseIsDropped(t *testing.T) {
	l := newListed(t)
	runnerOn(t, l.Session)("use d", "start transaction with consistent snapshot", "select * from t")
	l.drop("d")
	if _, err := l.Query(fmt.Sprintf("select "+countTables, "'d'")); !sqlerr.NotCommitted.Is(err) {
		t.Errorf("it gives %v", err)
	}
}

// The transaction uses no rows, so it belongs to no database, and only the stamp that it keeps shows what it has read.
func TestAListingFailsOnceIfTheCurrentDatabaseThatItsTransactionReadIsDropped(t *testing.T) {
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		l, listing := newListed(t), fmt.Sprintf("select "+countTables, "'d'")
		run := runnerOn(t, l.Session)
		run("use d", begin, listing)
		l.drop("d")
		if _, err := l.Query(listing); !sqlerr.NotCommitted.Is(err) {
			t.Errorf("after %s, the second listing gives %v", begin, err)
		}
		if n := run(listing, "rollback", begin, listing).Wire.Rows[0][0].ToString(); n != "0" {
			t.Errorf("after %s, a retry lists %s tables", begin, n)
		}
		run("commit")
	}
}

// The transaction has written to e, so its query cannot start over when d, which it has just read, is dropped.
func TestAListingInATransactionOutlastsADrop(t *testing.T) {
	l := newListed(t)
	var once sync.Once
	l.host.opening = func(id base.DatabaseID) error {
		if id == l.ids["f"].ID {
			once.Do(func() { l.drop("d") })
		}
		return nil
	}
	runnerOn(t, l.Session)("begin", "insert into e.t values (1)")
	if _, err := l.Query(fmt.Sprintf("select "+countTables+" + "+countTables, "'d'", "'f'")); err != nil {
		t.Error(err)
	}
}

func TestAListingOfSeveralBatchesOutlastsADrop(t *testing.T) {
	if got, err := newListed(t).stream(t, strings.Replace(wideListing, "15000000", "300000", 1), "d"); err != nil || got != "def" {
		t.Errorf("it lists %q: %v", got, err)
	}
}
