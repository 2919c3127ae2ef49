package importer_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/tool/importer"
)

// fixture is a node, which can be replaced by another on the same address.
type fixture struct {
	*testing.T
	bucket  objstore.Bucket
	node    *server.Process
	address string
	pool    *sql.DB
	// onBlob, unless it is nil, is called before a blob is stored.
	onBlob atomic.Pointer[func()]
	// damaged, unless it is nil, is part of the names of the objects that read as garbage.
	damaged atomic.Pointer[string]
}

type watchedBucket struct {
	objstore.Bucket
	f *fixture
}

func (b watchedBucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if part := b.f.damaged.Load(); part != nil && strings.Contains(name, *part) {
		return []byte("garbage"), nil
	}
	return b.Bucket.Get(ctx, name, r)
}

func (b watchedBucket) Create(ctx context.Context, name string, data []byte) error {
	if hook := b.f.onBlob.Load(); hook != nil && strings.Contains(name, "/blob/") {
		(*hook)()
	}
	return b.Bucket.Create(ctx, name, data)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, address: "127.0.0.1:0"}
	f.bucket = watchedBucket{simstore.NewMemory(), f}
	f.start()
	t.Cleanup(func() { f.node.Close() })
	var err error
	f.pool, err = f.connect()
	f.must(err)
	t.Cleanup(func() { f.pool.Close() })
	f.pool.SetMaxIdleConns(0)
	return f
}

func (f *fixture) start() {
	var err error
	f.node, err = server.Start(f.Context(), server.Config{
		Bucket: f.bucket, Listen: f.address, HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, MaxConnections: 100,
		Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	f.must(err)
	f.address = fmt.Sprint("127.0.0.1:", f.node.MySQLAddr.(*net.TCPAddr).Port)
}

func (f *fixture) connect() (*sql.DB, error) {
	return sql.Open("mysql", "root@tcp("+f.address+")/?multiStatements=true")
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) exec(queries string) {
	f.Helper()
	_, err := f.pool.Exec(queries)
	f.must(err)
}

func (f *fixture) expect(query, want string) {
	f.Helper()
	var got string
	if err := f.pool.QueryRow(query).Scan(&got); err != nil {
		got = err.Error()
	}
	if got != want {
		f.Errorf("%s\n got: %q\nwant: %q", query, got, want)
	}
}

func (f *fixture) expectDatabases(want string) {
	f.Helper()
	f.expect("select coalesce(group_concat(schema_name), '') from information_schema.schemata where schema_name like 'shop%'", want)
}

func (f *fixture) write(name, text string) string {
	path, data := filepath.Join(f.TempDir(), name), []byte(text)
	if strings.HasSuffix(name, ".gz") {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		w.Write(data)
		w.Close()
		data = packed.Bytes()
	}
	f.must(os.WriteFile(path, data, 0o600))
	return path
}

// newImport cuts small chunks, so that a few thousand rows are a large table.
func (f *fixture) newImport(cfg importer.Config, paths ...string) *importer.Import {
	cfg.Connect, cfg.Database, cfg.Paths, cfg.Connections = f.connect, "shop", paths, 3
	cfg.ChunkBytes, cfg.SmallTableBytes = 2<<10, 6<<10
	cfg.ListingLag = time.Millisecond
	im, err := importer.New(f.Context(), cfg)
	f.must(err)
	return im
}

const header = `/*M!999999\- enable the sandbox mode */
-- a comment; with 'a quote
/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;
/*!40103 SET TIME_ZONE='+01:00' */;
DROP DATABASE IF EXISTS ` + "`other`" + `; CREATE DATABASE /*!32312 IF NOT EXISTS*/ other /*!40100 DEFAULT CHARACTER SET utf8mb4 */; USE other;
DROP TABLE IF EXISTS t;
CREATE TABLE t (id int auto_increment primary key, code int not null, s varchar(20), at timestamp null, check (code >= 0), unique (code), key (s));
LOCK TABLES t WRITE;
/*!40000 ALTER TABLE t DISABLE KEYS */;
`

// firstRowLine is the line of row 0 in a dump. Each row has one.
const firstRowLine = 11

// dump has rows 0 to n-1 of t, except that replaced has the text of some.
func dump(n int, replaced map[int]string) string {
	var text strings.Builder
	text.WriteString(header + "INSERT INTO `t` VALUES\n")
	for i := range n {
		row, ok := replaced[i]
		if !ok {
			row = fmt.Sprintf(`(%d,%d,"it's ""%d\";",'2020-01-01 01:00:00')`, i, i*7919%1_000_003, i%10)
		}
		switch {
		case i == n-1:
			text.WriteString(row + ";\n")
		case i%500 == 499:
			text.WriteString(row + "; insert into `t` values\n")
		default:
			text.WriteString(row + ",\n")
		}
	}
	return text.String() + `UNLOCK TABLES;
DELIMITER ;;
/*!50003 CREATE*/ /*!50003 TRIGGER bump BEFORE INSERT ON t FOR EACH ROW BEGIN -- don't
  SET NEW.code = NEW.code + 1; END */;;
DELIMITER ;
CREATE TABLE keyless (n int, b longblob, foreign key (n) references t (id));
INSERT INTO keyless VALUES (1, NULL), (1, '` + strings.Repeat("x", 70_000) + `'), (1, NULL);
CREATE VIEW v AS SELECT count(*) AS n FROM t;
/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;
`
}

func (f *fixture) expectDump(rows int) {
	f.Helper()
	f.expectDatabases("shop")
	for _, index := range []string{"primary", "code", "s"} {
		f.expect("select concat(count(*), ' ', sum(id)) from shop.t force index ("+index+") where id >= 0 and code >= 0 and s > ''", fmt.Sprint(rows, rows*(rows-1)/2))
	}
	f.expect("select concat(s, at, code) from shop.t where id = 13", `it's "3";2020-01-01 00:00:00102947`)
	f.expect("select group_concat(coalesce(length(b), 0)) from shop.keyless", "0,70000,0")
	f.exec("insert into shop.t (code) values (2000000)")
	f.expect(fmt.Sprint("select id >= ", rows, " from shop.t where code = 2000001"), "1")
	f.expect("select n from shop.v", fmt.Sprint(rows+1))
}

func TestADumpBecomesADatabase(t *testing.T) {
	f := newFixture(t)
	f.exec("create database other")
	for _, rows := range []int{20, 3000} {
		path := f.write("shop.sql.gz", dump(rows, nil))
		f.must(f.newImport(importer.Config{Replace: true}, path).Run(t.Context()))
		f.expectDump(rows)
		if err := f.newImport(importer.Config{}, path).Run(t.Context()); !errors.Is(err, importer.ErrExists) {
			t.Errorf("importing over a database: %v", err)
		}
	}
	f.exec("create table other.untouched (id int)")
}

func TestBadInputIsNamedAndLeavesNothing(t *testing.T) {
	f := newFixture(t)
	for _, rows := range []int{80, 1200} {
		at := rows - 9
		for row, want := range map[string]string{
			`(5000,7919,'',NULL)`:                        "Duplicate entry '7919' for key 't.code'",
			`(2,5000,'',NULL)`:                           "Duplicate entry '2' for key 't.PRIMARY'",
			`(5000,-1,'',NULL)`:                          "Check constraint",
			`(5000,5000,'')`:                             "Column count",
			`(5000,5000,'' '' x,NULL)`:                   "syntax",
			`(5000,5000,'123456789012345678901',NULL)`:   "--allow-warnings",
			`(5000,5000,'',NULL) ON DUPLICATE KEY x`:     "a row is followed by",
			`(5000,5000,'',NULL); INSERT INTO a.b SET x`: "takes only INSERT",
		} {
			path := f.write("shop.sql", dump(rows, map[int]string{at: row}))
			err := f.newImport(importer.Config{}, path).Run(t.Context())
			bad, ok := errors.AsType[*importer.BadInput](err)
			if !ok || bad.Place != (importer.Place{File: path, Line: firstRowLine + at}) || !strings.Contains(err.Error(), want) {
				t.Errorf("with %s at line %d: %v", row, firstRowLine+at, err)
			}
			f.expectDatabases("")
		}
	}
	whole := dump(1200, nil)
	err := f.newImport(importer.Config{}, f.write("cut.sql", whole[:strings.Index(whole, "(1000,")+3])).Run(t.Context())
	if want := fmt.Sprintf("cut.sql:%d: the file ends inside this row", firstRowLine+1000); err == nil || !strings.HasSuffix(err.Error(), want) {
		t.Errorf("with half a file: %v", err)
	}
	f.expectDatabases("")
}

func TestCSV(t *testing.T) {
	f := newFixture(t)
	f.exec(`create database shop; use shop; create table parent (id int primary key); insert into parent values (1);
		create table t (id int auto_increment primary key, n int unique, s text, p int default 1, foreign key (p) references parent (id))`)
	cfg := importer.Config{CSV: &importer.CSV{Table: "t", Separator: ',', Null: `\N`, Header: true}}
	first := "\xef\xbb\xbfs,n\r\n\"a,\"\"b\"\"\r\nc\",-1\r\n\\N,-2\n\"\\N\",-3\n,-4\nit's \\,-5\n"
	var second strings.Builder
	second.WriteString("n,s")
	for n := range 2000 {
		fmt.Fprintf(&second, "\n%d,x", n)
	}
	for text, want := range map[string]string{
		first + "x,y\n":          `a.csv:8: "y" in column n is not a number`,
		first + "x,1999\n":       "b.csv:2001: Duplicate entry '1999' for key 't.n', which the row at ",
		first + "x\n":            "a.csv:8: Column count",
		first + "\"x\"y,-6\n":    "a.csv:8: a closing quote",
		first + "\"x,-6\ny,-7\n": "a.csv:8: the file ends inside",
		"n,p\n-1,2\n":            "foreign key constraint fails",
	} {
		err := f.newImport(cfg, f.write("a.csv", text), f.write("b.csv", second.String())).Run(t.Context())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
		f.expect("select count(*) from shop.t", "0")
	}
	paths := []string{f.write("a.csv", first), f.write("b.csv", second.String())}
	f.must(f.newImport(cfg, paths...).Run(t.Context()))
	f.expect("select concat(count(*), ' ', count(distinct id), ' ', sum(p)) from shop.t", "2005 2005 2005")
	f.expect("select group_concat(coalesce(s, 'null') order by n desc separator '|') from shop.t where n < 0", "a,\"b\"\r\nc|null|\\N||it's \\")
	f.exec("insert into shop.t (n) values (5000)")
	if err := f.newImport(cfg, paths...).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "has rows") {
		t.Errorf("importing twice: %v", err)
	}
}

// The first blob is a run of t, which is stored when all its chunks have been sent.
func (f *fixture) whenRowsAreStored(do func()) (done <-chan struct{}) {
	reached, finished := make(chan struct{}, 1), make(chan struct{})
	f.onBlob.Store(new(func() {
		if f.onBlob.Swap(nil) != nil {
			reached <- struct{}{}
			time.Sleep(100 * time.Millisecond)
		}
	}))
	go func() {
		defer close(finished)
		<-reached
		do()
	}()
	return finished
}

func TestAnImportOutlastsItsNode(t *testing.T) {
	f := newFixture(t)
	replaced := f.whenRowsAreStored(func() {
		f.node.Close()
		f.start()
	})
	err := f.newImport(importer.Config{}, f.write("shop.sql", dump(3000, nil))).Run(t.Context())
	<-replaced
	f.must(err)
	f.expectDump(3000)
}

func TestTheSameFilesResumeAnImport(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", dump(3000, nil))
	ctx, interrupt := context.WithCancel(t.Context())
	f.whenRowsAreStored(interrupt)
	first := f.newImport(importer.Config{}, path)
	if err := first.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	f.expectDatabases(first.Into())
	f.must(f.newImport(importer.Config{}, path).Run(t.Context()))
	f.expectDump(3000)
}

// A mysqldump that fails leaves a file that is empty, or that ends between two statements.
func TestAnUnfinishedDumpReplacesNothing(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.precious (id int)")
	const begun = "-- MariaDB dump 10.19\nCREATE TABLE t (id int);\n"
	for _, text := range []string{"", "SET NAMES utf8mb4;", begun, "-- MySQL dump 10.13\nCREATE TABLE t (id int);\n"} {
		err := f.newImport(importer.Config{Replace: true}, f.write("shop.sql", text)).Run(t.Context())
		if _, bad := errors.AsType[*importer.BadInput](err); !bad {
			t.Errorf("%q: %v", text, err)
		}
		f.expect("select count(*) from shop.precious", "0")
	}
	f.must(f.newImport(importer.Config{Replace: true}, f.write("1.sql", begun), f.write("2.sql", "-- Dump completed on 2027-01-04")).Run(t.Context()))
}

func TestEveryByteIsImportedAsItIs(t *testing.T) {
	f := newFixture(t)
	var all []byte
	for b := range 256 {
		all = append(all, byte(b))
	}
	escaped := strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\n", `\n`).Replace(string(all))
	f.must(f.newImport(importer.Config{}, f.write("shop.sql", "CREATE TABLE t (b blob); CREATE TABLE u (b blob); INSERT INTO t VALUES (_binary '"+escaped+"'), ('"+escaped+"');")).Run(t.Context()))
	quoted := `"` + strings.ReplaceAll(string(all), `"`, `""`) + `"`
	f.must(f.newImport(importer.Config{CSV: &importer.CSV{Table: "u", Separator: ','}}, f.write("u.csv", quoted)).Run(t.Context()))
	f.expect("select group_concat(distinct hex(b)) from (select b from shop.t union all select b from shop.u) x", fmt.Sprintf("%X", all))
}
