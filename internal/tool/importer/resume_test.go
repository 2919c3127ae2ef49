package importer_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/tool/importer"
)

// cut breaks the connection that first carries a statement with some text.
type cut struct {
	text      string
	delivered bool   // the server runs the statement, and only its reply is lost
	meanwhile func() // may be nil
	done      atomic.Bool
}

type cuttableConn struct {
	net.Conn
	cut *cut
}

func (c cuttableConn) Write(packet []byte) (int, error) {
	if !bytes.Contains(packet, []byte(c.cut.text)) || c.cut.done.Swap(true) {
		return c.Conn.Write(packet)
	}
	if c.cut.delivered {
		c.Conn.Write(packet)
		c.Conn.Read(make([]byte, 1))
	}
	c.Close()
	if c.cut.meanwhile != nil {
		c.cut.meanwhile()
	}
	return 0, io.EOF
}

// runThrough runs an import whose connections suffer a cut.
func (f *fixture) runThrough(c *cut, im *importer.Import) error {
	im.Connect = f.connectThrough(c)
	return im.Run(f.Context())
}

func (f *fixture) connectThrough(c *cut) func() (*sql.DB, error) {
	return f.connectWith(func(conn net.Conn) net.Conn { return cuttableConn{conn, c} })
}

func (f *fixture) connectWith(wrap func(net.Conn) net.Conn) func() (*sql.DB, error) {
	cfg := mysql.NewConfig()
	cfg.User, cfg.Net, cfg.Addr, cfg.Logger = "root", "tcp", f.address, &mysql.NopLogger{}
	cfg.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return wrap(conn), err
	}
	connector, err := mysql.NewConnector(cfg)
	f.must(err)
	return func() (*sql.DB, error) { return sql.OpenDB(connector), nil }
}

func TestAClippedValueIsRefusedThoughItsReplyIsLost(t *testing.T) {
	f := newFixture(t)
	const tooLong = "123456789012345678901"
	path := f.write("shop.sql", dump(1200, map[int]string{0: "(0,0,'" + tooLong + "',NULL)"}))
	err := f.runThrough(&cut{text: tooLong, delivered: true}, f.newImport(importer.Config{}, path))
	if _, bad := errors.AsType[*importer.BadInput](err); !bad {
		t.Errorf("the import ended with %v", err)
	}
	f.expectDatabases("")
}

func TestAResumedImportRefusesAFileThatHasChanged(t *testing.T) {
	f := newFixture(t)
	const night = "CREATE TABLE a (n int); INSERT INTO a VALUES (#); CREATE VIEW v AS SELECT 1; CREATE TABLE b (n int); INSERT INTO b VALUES (#);"
	for _, name := range []string{"shop.sql", "shop.sql.gz"} {
		path, next := f.write(name, strings.ReplaceAll(night, "#", "1")), f.write(name, strings.ReplaceAll(night, "#", "2"))
		f.must(os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)))
		err := f.runThrough(&cut{text: "CREATE VIEW", meanwhile: func() { os.Rename(next, path) }}, f.newImport(importer.Config{}, path))
		if bad, ok := errors.AsType[*importer.BadInput](err); !ok || !strings.Contains(bad.Error(), "changed or replaced") {
			t.Errorf("the import of %s ended with %v", name, err)
		}
		f.expectDatabases("")
	}
}

func TestAResumedImportTellsItsOwnRowsFromAnothers(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.t (id int primary key)")
	cfg := importer.Config{CSV: &importer.CSV{Table: "t", Separator: ','}}
	path := f.write("t.csv", "1\n2\n3\n")
	intrude := func() { f.exec("insert into shop.t values (100)") }

	f.must(f.runThrough(&cut{text: "FINISH", delivered: true, meanwhile: intrude}, f.newImport(cfg, path)))
	f.expect("select group_concat(id) from shop.t", "1,2,3,100")

	f.exec("truncate shop.t")
	err := f.runThrough(&cut{text: "FINISH", meanwhile: intrude}, f.newImport(cfg, path))
	if err == nil || !strings.Contains(err.Error(), "has rows") {
		t.Errorf("no row was imported, and the import ended with %v", err)
	}
}

// The first run's COMMIT is waiting for its upload when a second run finds the table still empty.
func TestASmallTableIsLoadedOnceThoughAnEarlierCommitIsLate(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (b longblob); INSERT INTO t VALUES ('"+strings.Repeat("x", 70_000)+"'); CREATE VIEW v AS SELECT 1;")
	var uploads atomic.Int32
	first, second := make(chan struct{}), make(chan struct{})
	f.onBlob.Store(new(func() {
		switch uploads.Add(1) {
		case 1:
			close(first)
			<-second
		case 2:
			close(second)
		}
	}))
	ended := make(chan error)
	var staging string
	for _, awaited := range []chan struct{}{first, second} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		im := f.newImport(importer.Config{}, path)
		im.SmallTableBytes, im.Retrying, staging = 1<<20, func(error) { stop() }, im.Into()
		im.Connect = f.connectThrough(&cut{text: "CREATE VIEW"}) // so that neither run renames the database
		go func() { ended <- im.Run(ctx) }()
		<-awaited
	}
	<-ended
	<-ended
	f.expect("select count(*) from "+staging+".t", "1")
}

func TestStatementsThatCannotBeRepeatedAreRefused(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (n int); INSERT INTO t VALUES (1);\nUPDATE t SET n = n + 1; CREATE VIEW v AS SELECT 1;")
	err := f.runThrough(&cut{text: "CREATE VIEW"}, f.newImport(importer.Config{}, path))
	if err == nil {
		f.expect("select n from shop.t", "2")
	} else if bad, ok := errors.AsType[*importer.BadInput](err); !ok || bad.Line != 2 {
		t.Error(err)
	}
}

func TestSettingsHoldInLaterFilesOnEveryConnection(t *testing.T) {
	f := newFixture(t)
	rows := strings.Repeat("('2020-01-01 01:00:00'),", 1000) + "(NULL);"
	f.must(f.newImport(importer.Config{},
		f.write("1.sql", "SET time_zone = '+01:00'; CREATE TABLE a (at timestamp null); INSERT INTO a VALUES (NULL);"),
		f.write("2.sql", "CREATE TABLE t (at timestamp null); INSERT INTO t VALUES "+rows)).Run(t.Context()))
	f.expect("select group_concat(distinct at) from shop.t", "2020-01-01 00:00:00")
}

func TestASettingIsNotDroppedWithOneThatIsIgnored(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "SET autocommit = 0, time_zone = '+01:00'; CREATE TABLE t (at timestamp); INSERT INTO t VALUES ('2020-01-01 01:00:00');")
	err := f.newImport(importer.Config{}, path).Run(t.Context())
	if _, bad := errors.AsType[*importer.BadInput](err); !bad {
		t.Errorf("the import ended with %v", err)
	}
}

// A resumed import would take the rows that the trigger has put in b for those of the dump.
func TestASmallTableMayNotHaveTriggersEither(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", `CREATE TABLE a (n int); CREATE TABLE b (n int);
		CREATE TRIGGER copy AFTER INSERT ON a FOR EACH ROW INSERT INTO b VALUES (NEW.n);
		INSERT INTO a VALUES (1); INSERT INTO b VALUES (2);`)
	if err := f.newImport(importer.Config{}, path).Run(t.Context()); err == nil {
		t.Error("the import fired a trigger")
	}
	f.expectDatabases("")
}

// The first run has done everything, but may have been killed before it could say so.
func TestAFinishedImportIsNotRepeatedOverLaterWrites(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
	run := func() error { return f.newImport(importer.Config{Replace: true}, path).Run(t.Context()) }
	f.must(run())
	f.exec("insert into shop.t values (2)")
	for range 2 {
		if err := run(); !errors.Is(err, importer.ErrRepeated) {
			t.Errorf("the same import ended with %v", err)
		}
		f.expect("select group_concat(id) from shop.t", "1,2")
		f.expectDatabases("shop")
	}

	f.exec("drop database shop")
	f.must(run())
	f.exec("insert into shop.t values (3)")
	f.must(os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	f.must(run())
	f.expect("select group_concat(id) from shop.t", "1")
}

// A restore to a time before the rename has the table of steps too, but not all the rows.
func TestACopyOfAnUnfinishedImportIsNotTakenForAFinishedOne(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	first := f.newImport(importer.Config{}, path)
	first.Connect = f.connectThrough(&cut{text: "COMMIT", meanwhile: interrupt})
	if first.Run(ctx) == nil {
		t.Fatal("the import was not interrupted")
	}
	f.exec("call varve.branch('" + first.Into() + "', 'shop')")

	if err := f.newImport(importer.Config{}, path).Run(t.Context()); !errors.Is(err, importer.ErrExists) {
		t.Errorf("without Replace, the import ended with %v", err)
	}
	f.must(f.newImport(importer.Config{Replace: true}, path).Run(t.Context()))
	f.expect("select count(*) from shop.t", "1")
	f.expectDatabases("shop")
}

// A killed run's request to rename may wait for any length of time, such as in a node that is paused.
func TestALateRenameFindsNoNewStagingDatabase(t *testing.T) {
	for _, before := range []string{"WHERE step = 0", "varve.database_id(?, ?)", "DROP DATABASE"} {
		f := newFixture(t)
		path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
		f.must(f.newImport(importer.Config{Replace: true}, path).Run(t.Context()))
		f.exec("insert into shop.t values (2)")

		again := f.newImport(importer.Config{Replace: true}, path)
		lateRename := func() { f.pool.Exec("call varve.replace_database(?, 'shop')", again.Into()) }
		if err := f.runThrough(&cut{text: before, meanwhile: lateRename}, again); !errors.Is(err, importer.ErrRepeated) {
			t.Errorf("with a rename before %s, the import ended with %v", before, err)
		}
		f.expect("select group_concat(id) from shop.t", "1,2")
		f.expectDatabases("shop")
	}
}

// pausedConn keeps back what is written after a rename has been prepared, as a paused node would, and tells its client that it is broken.
type pausedConn struct {
	net.Conn
	pause    func(wake func())
	prepared bool
	paused   atomic.Bool
}

func (c *pausedConn) Close() error {
	if c.paused.Load() {
		return nil
	}
	return c.Conn.Close()
}

func (c *pausedConn) Write(packet []byte) (int, error) {
	if c.paused.Load() {
		return 0, io.EOF
	} else if !c.prepared {
		c.prepared = bytes.Contains(packet, []byte("e_database("))
		return c.Conn.Write(packet)
	}
	c.paused.Store(true)
	packet = bytes.Clone(packet)
	c.pause(func() {
		c.Conn.Write(packet)
		c.Conn.Read(make([]byte, 1))
		c.Conn.Close()
	})
	return 0, io.EOF
}

// killAsItRenames runs an import up to its request to rename, and returns a function that lets the server run that request.
func (f *fixture) killAsItRenames(im *importer.Import) (wake func()) {
	ctx, kill := context.WithCancel(f.Context())
	defer kill()
	im.Retrying = func(error) { kill() }
	im.Connect = f.connectWith(func(conn net.Conn) net.Conn {
		return &pausedConn{Conn: conn, pause: func(run func()) { wake = run }}
	})
	if err := im.Run(ctx); err == nil || wake == nil {
		f.Fatalf("the import was not held at its rename: %v", err)
	}
	return wake
}

// Every import of the same files gives its staging database the same name.
func TestALateRenameLeavesANewImportAlone(t *testing.T) {
	for _, c := range []struct{ replace, resumed bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f, cfg := newFixture(t), importer.Config{Replace: c.replace}
		path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
		first := f.newImport(cfg, path)
		wake := f.killAsItRenames(first)
		if c.resumed {
			f.must(f.newImport(cfg, path).Run(f.Context()))
			f.exec("drop database shop")
		} else {
			f.exec("drop database " + first.Into())
		}

		again := f.newImport(cfg, path)
		lateRename := func() {
			wake()
			f.expectDatabases(again.Into())
		}
		if err := f.runThrough(&cut{text: "COMMIT", meanwhile: lateRename}, again); err != nil {
			t.Errorf("the import ended with %v", err)
		}
		f.expect("select count(*) from shop.t", "1")
	}
}

// This also shows that the request which the test above keeps back does reach the server.
func TestALateRenameFinishesItsOwnImport(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
	f.killAsItRenames(f.newImport(importer.Config{}, path))()
	f.expect("select count(*) from shop.t", "1")
}

// To drop a damaged database and import its dump again is one way to recover it.
func TestADamagedDatabaseCanBeImportedAgain(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
	f.must(f.newImport(importer.Config{}, path).Run(f.Context()))
	var id string
	var other any
	f.must(f.pool.QueryRow("call varve.history('shop')").Scan(&other, &id, &other, &other, &other, &other))
	f.exec("drop database shop")
	f.damaged.Store(new(id + "/manifest/fffffffffffffffe")) // the first

	f.must(f.newImport(importer.Config{}, path).Run(f.Context()))
	f.expect("select count(*) from shop.t", "1")
}

// Nor may the dropped database keep the dump from replacing another that has taken its name.
func TestADamagedDatabaseThatWasDroppedDoesNotStopAReplacement(t *testing.T) {
	for _, drop := range []string{"drop database shop", "drop database shop; create database shop"} {
		f := newFixture(t)
		path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
		run := func() error { return f.newImport(importer.Config{Replace: true}, path).Run(f.Context()) }
		f.must(run())
		var id string
		f.must(f.pool.QueryRow("call varve.database_id('shop')").Scan(&id))
		f.exec(drop)
		f.damaged.Store(new(id + "/manifest/fffffffffffffffe"))

		f.must(run())
		f.expect("select count(*) from shop.t", "1")
		if err := run(); !errors.Is(err, importer.ErrRepeated) {
			t.Errorf("the same import ended with %v", err)
		}
	}
}
