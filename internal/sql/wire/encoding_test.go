package wire_test

import (
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestLoadDataReadsAFileInItsCharacterSet(t *testing.T) {
	const latin1, utf8, whole = "caf\xe9 au lait\n", "café au lait\n", "(café au lait)"
	r := newRig(t, wire.Config{})
	defer mysql.DeregisterReaderHandler(t.Name())
	for _, test := range []struct{ database, column, file, clauses, want string }{
		{"latin1", "varchar(20)", latin1, "", whole},
		{"latin1", "varchar(20) character set utf8mb4", latin1, "", whole},
		{"latin1", "varchar(20)", utf8, "character set utf8mb4", whole},
		{"latin1", "blob", latin1, "", "(caf\xe9 au lait)"},
		{"latin1", "blob", latin1, "(@s) set s = @s", "(caf\xe9 au lait)"},
		{"latin1", "text", latin1, "(@s) set s = if(@s = s or @s = '', null, @s)", whole},
		{"utf8mb4", "text character set latin1", latin1, "character set binary", whole},
		{"utf8mb4", "enum('x', 'café au lait') character set latin1", latin1, "character set binary", whole},
		{"utf8mb4", "text", utf8, "character set binary", whole},
		{"utf8mb4", "int", "12\n", "character set binary", "(12)"},
		{"utf8mb4", "text", latin1, "character set binary (@s) set s = convert(@s using latin1)", whole},
		{"utf8mb4", "blob", latin1, "(@s) set s = @s", "(caf\xe9 au lait)"},
		{"utf8mb4", "text", latin1, "", "error 1300"},
		{"utf8mb4", "text", latin1, "character set binary", "error 1300"},
		{"utf8mb4", "text", utf8, "character set utf16", "error 1235"},
		{"latin1 set utf8mb4", "text", utf8, "", whole},
		{"latin1 set binary", "text character set utf8mb4", utf8, "", whole}, // as mysqlimport does
	} {
		c := r.dial("root@/d")
		var chosen string
		if test.database, chosen, _ = strings.Cut(test.database, " set "); chosen != "" {
			c.must("set character_set_database = '" + chosen + "'")
		}
		c.must("alter database d character set "+test.database, "drop table if exists f", "create table f (s "+test.column+")")
		mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader(test.file) })
		got := c.run("load data local infile 'Reader::" + t.Name() + "' into table f " + test.clauses)
		if got == "ok" {
			got = c.run("select s from f")
		}
		if got != test.want {
			t.Errorf("%+q: got %q (%v)", test, got, c.lastErr)
		}
	}
}

func TestALatin1ParameterIsNotCutAtItsFirstAccent(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d").must("create table f (u text, l text character set latin1, b blob)", "set sql_mode = ''", "set names latin1")
	c.expect("ok", "insert into f values (?, ?, ?)", "caf\xe9", "caf\xe9", "caf\xe9")
	r.dial("root@/d").expect("(café café 636166E9)", "select u, l, hex(b) from f")
}

func TestUseForgetsTheCharacterSetThatWasChosenForFiles(t *testing.T) {
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("café\n") })
	defer mysql.DeregisterReaderHandler(t.Name())
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table f (s text)", "set character_set_database = latin1", "use d")
	c.must("load data local infile 'Reader::" + t.Name() + "' into table f")
	c.expect("(café)", "select s from f")
}

// mydumper writes each value in its column's character set, after SET NAMES binary.
func TestBytesNameMembersInTheColumnsCharacterSet(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d").must("set sql_mode = ''", "set names binary", `create table f (id int primary key,
		e enum('a', 'é€') character set latin1, s set('é', 'b') character set latin1, w enum('a', 'é') character set utf16)`)
	c.must("insert into f values (1, '\xe9\x80', '\xe9,b', x'00e9'), (2, 'é€', 'é', 'é'), (3, '2', '2', 'a'), (4, '\xf1', '\xf1,b', 'x')")
	r.dial("root@/d").expect("(2 3 2) (2 1 2) (2 2 1) (0 2 0)", "select e + 0, s + 0, w + 0 from f order by id")
}

func TestDefaultsAreShownAlikeInEveryCharacterSet(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table f (l char(2) character set latin1 default 'é', u char(2) default 'ż')")
	const listed = "select column_default from information_schema.columns where table_name = 'f' order by ordinal_position"
	created := c.run("show create table f")
	for _, set := range []string{"binary", "latin1", "ascii"} {
		c.must("set names "+set, "set character_set_results = utf8mb4")
		c.expect(created, "show create table f")
		c.expect("(é) (ż)", listed)
	}
}

func TestBytesAreComparedWithMembersInTheColumnsCharacterSet(t *testing.T) {
	const members = "enum('a', 'é€', 'Ã©', 'é') collate latin1_bin"
	c := newRig(t, wire.Config{}).dial("root@/d").must(
		"create table f (id int primary key, e "+members+", k "+members+", s set('é', 'b') character set latin1, key (k))",
		"insert into f values (1, 1, 1, 1), (2, 2, 2, 2), (3, 3, 3, 3), (4, 4, 4, 0)", "set names binary")
	for _, column := range []string{"e", "k"} {
		for condition, want := range map[string]string{
			"= '\xe9\x80'": "(2)", "= 'é€'": "empty", "= 'é'": "(3)", "in ('a', '\xe9')": "(1) (4)", "<> '\xe9'": "(1) (2) (3)",
		} {
			c.expect(want, "select id from f where "+column+" "+condition+" order by id")
		}
		c.expect("(4)", "select id from f where "+column+" = ?", []byte("\xe9"))
	}
	c.expect("(3)", "select id from f where s = '\xe9,b'")
}

func TestValuesAreAssignedAlikeByInsertAndAlter(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d")
	for _, test := range []struct{ from, value, to, want string }{
		{"varbinary(4)", "x'e9'", "enum('a', 'é') character set latin1", "(2)"},
		{"varbinary(4)", "x'c3a9'", "enum('é', 'Ã©') collate latin1_bin", "(2)"},
		{"varbinary(4)", "x'e93f'", "enum('a', 'éż') character set latin1", "(2)"},
		{"varbinary(4)", "x'3f2c62'", "set('a', 'ż', 'b') character set ascii", "(6)"},
		{"double", "69.5e0", "year", "(2069)"},
		{"double", "1.5e0", "bit(8)", "(1)"},
		{"decimal(3, 1)", "69.5", "year", "(1970)"},
		{"datetime(1)", "timestamp '2024-12-31 23:59:59.6'", "bigint", "(20250101000000)"},
		{"time(1)", "time '-00:59:59.6'", "int", "(-10000)"},
	} {
		if strings.Contains(test.to, "ż") { // which a strict mode does not take as a member there
			c.must("set sql_mode = ''")
		}
		c.must("create table f (altered "+test.from+", inserted "+test.to+")", "insert into f values ("+test.value+", "+test.value+")",
			"alter table f modify altered "+test.to+", add added "+test.to+" default (coalesce("+test.value+"))",
			"alter table f add constant "+test.to+" default "+test.value, "set sql_mode = default")
		for _, column := range []string{"inserted", "altered", "added", "constant"} {
			want := test.want
			if column == "altered" && test.from == "double" { // which MySQL rounds only here
				want = map[string]string{"year": "(1970)", "bit(8)": "(2)"}[test.to]
			}
			if got := c.run("select " + column + " + 0 from f"); got != want {
				t.Errorf("%s %s as %s: got %s, want %s", column, test.value, test.to, got, want)
			}
		}
		c.must("drop table f")
	}
}

func TestLoadDataAllowsATerminatorAfterTheLastField(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table f (id int primary key, s text)")
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("1|a|\n2||\n3|c\n") })
	c.must("load data local infile 'Reader::" + t.Name() + "' replace into table f fields terminated by '|'")
	c.expect("empty", "show warnings")
	c.expect("(1 a) (2 ) (3 c)", "select * from f")
}
