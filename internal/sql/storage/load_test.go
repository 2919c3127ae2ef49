package storage_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/sql/session"
)

// A transaction holds about 33,000 rows of this table.
const (
	wideTable = "create table t (id int auto_increment primary key, u int unique, at timestamp null, s longtext)"
	loadWide  = "load data local infile 'f' into table t (id, u) set at = from_unixtime(1e9 + u), s = repeat('x', if(u % 17000 = 1, 300000, 4000))"
	fileRows  = 36_000
)

// pause is the part of a file at which something happens.
type pause func() error

func (p pause) Read([]byte) (int, error) {
	if err := p(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// sender returns a client whose file has fileRows lines, a pause, and then some more.
func (f *fixture) sender(meanwhile pause, more string) *client {
	var lines strings.Builder
	for u := range fileRows {
		fmt.Fprintf(&lines, "\\N\t%d\n", max(u, 1)) // the second is a duplicate
	}
	return f.connectWith(session.Conn{ReadFile: func(string) (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(strings.NewReader(lines.String()), meanwhile, strings.NewReader(more))), nil
	}})
}

func TestAFileTooLargeForATransactionLoadsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec(wideTable)
		c := f.sender(func() error {
			f.awaitPhase("receiving rows", 1)
			f.expect("select count(*) from t", "0")
			return nil
		}, "900000\t50000\n\\N\t50001\n")
		c.exec("set time_zone = '+05:00'")
		c.expect(loadWide, "ok 36001")
		c.expect("select @@warning_count", "1")
		f.crash()
		f.expect("select count(*), sum(length(s) = 300000), sum(unix_timestamp(at) = 1e9 + u), max(id) from t", "36001 | 3 | 36001 | 900001")
		f.exec("insert into t (u) values (-1)")
		f.expect("select id > 900001 from t where u = -1", "1")
		f.expectNoJob()
	})
}

func TestALargeFileThatFailsLeavesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		before, meanwhile, more string
		cut                     error
		want, rows              string
	}{
		"late duplicate": {more: "\\N\t7\n", want: "error 50005", rows: "0"},
		"cut off":        {cut: io.ErrUnexpectedEOF, want: "error 1105", rows: "0"},
		"table has rows": {before: "insert into t (u) values (-1)", want: "error 50005", rows: "1"},
		"transaction":    {before: "begin", want: "error 50005", rows: "0"},
		"altered":        {meanwhile: "alter table t add c int", want: "error 1213", rows: "0"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.exec(wideTable)
				c := f.sender(func() error {
					if test.meanwhile != "" {
						f.exec(test.meanwhile)
					}
					return test.cut
				}, test.more)
				if test.before != "" {
					c.exec(test.before)
				}
				c.expect(loadWide, test.want)
				c.exec("commit")
				f.expect("select count(*) from t", test.rows)
				f.expectNoJob()
			})
		})
	}
}

func TestARowThatIsInsertedDuringALargeLoadIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec(wideTable)
		var inserted func() string
		f.sender(func() error {
			inserted = f.inBackground("insert into t (u) values (-1)")
			synctest.Wait()
			return nil
		}, "").expect(loadWide, "ok 35999")
		if got := inserted(); got != "ok 1" {
			t.Fatal(got)
		}
		f.expect("select count(*), min(u) from t", "36000 | -1")
		f.expectNoJob()
	})
}

func TestATakeoverDuringALargeLoadLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.exec(wideTable)
		got := f.sender(func() error {
			f.crash()
			f.expect("select count(*) from t", "0")
			return nil
		}, "").answer(loadWide)
		if !strings.HasPrefix(got, "error") {
			t.Fatal(got)
		}
		f.expect("select count(*) from t", "0")
		f.expectNoJob()
	})
}

func TestALargeLoadKeepsItsForeignKeys(t *testing.T) {
	for more, want := range map[string]string{"": "ok 36000", "\\N\t50000\n": "error 50005"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create table p (id int primary key)", "insert into p values (0)",
				"create table t (id int, u int, p int, s text, foreign key (p) references p (id))")
			f.sender(func() error { return nil }, more).expect("load data local infile 'f' into table t (id, u) set p = u div 50000, s = repeat('x', 4000)", want)
			f.expectNoJob()
		})
	}
}

// Moving the rows to an import would undo what the function has written, and hide them from what it reads.
func TestALargeLoadIsRefusedIfItsFunctionUsesTables(t *testing.T) {
	for name, test := range map[string]struct{ body, want, rows string }{
		"writes":   {"if u = 9 then insert into log values (u); end if; return u", "error 50005", "0"},
		"reads":    {"if u = 35000 then return (select -count(*) from t); end if; return u", "error 50005", "0"},
		"computes": {"return u", "ok 35999", "35999"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.exec(wideTable, "alter table t add v int", "create table log (u int)",
					"create function f(u int) returns int deterministic begin "+test.body+"; end")
				f.sender(func() error { return nil }, "").expect(loadWide+", v = f(u)", test.want)
				f.expect("select count(*) from t", test.rows)
				f.expect("select count(*) from log", "0")
				f.expectNoJob()
			})
		})
	}
}
