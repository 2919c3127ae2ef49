package differential

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// loader gives the same files to Varve and to MySQL, whose table t has the same columns.
type loader struct {
	*testing.T
	ours, theirs client
	addresses    map[*client]string
	file         string
	columns      string
	loads        int
	refusals     int // of loads that MySQL took
}

// newLoader fails the test if Varve refuses more than a share of the files that MySQL takes.
func newLoader(t *testing.T, percent int) *loader {
	l := &loader{T: t, ours: client{name: "Varve", unrounded: true}, theirs: client{name: "MySQL", unrounded: true}}
	l.addresses = map[*client]string{&l.theirs: needMySQL(t), &l.ours: startVarve(t, simstore.NewMemory()).address}
	l.connect(&l.theirs, "create database d", "set global local_infile = 1")
	l.connect(&l.ours, "create database d")
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader(l.file) })
	t.Cleanup(func() {
		l.ours.close()
		l.theirs.close()
		if l.refusals*100 > l.loads*percent {
			t.Errorf("Varve refused %d of %d files that MySQL took", l.refusals, l.loads)
		}
	})
	return l
}

func (l *loader) connect(c *client, setup ...string) {
	c.connect(l.T, l.addresses[c], append(setup, "use d", "set time_zone = '+02:00', sql_mode = 'STRICT_TRANS_TABLES,NO_ZERO_IN_DATE'")...)
}

func (l *loader) exec(texts ...string) {
	for _, text := range texts {
		for _, c := range []*client{&l.ours, &l.theirs} {
			if _, err := c.conn.ExecContext(l.Context(), text); err != nil {
				l.Fatalf("%s: %v", text, err)
			}
		}
	}
}

func (l *loader) create(columns string) {
	l.columns = columns
	l.exec("drop table if exists t", "create table t (n int auto_increment primary key, "+columns+")")
}

// load returns the table's rows, and the number of the error if there was one.
func (l *loader) load(c *client, text string) (rows string, code uint16) {
	_, err := c.conn.ExecContext(l.Context(), text)
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		code = refusal.Number
		c.close() // the driver has hung up
		l.connect(c)
	} else if err != nil {
		l.Fatalf("%s: %v", text, err)
	}
	result, err := c.conn.QueryContext(l.Context(), "select a, b, c from t order by n")
	if err == nil {
		rows, err = c.readRows(result, true)
	}
	if err != nil {
		l.Fatalf("%s, after %q and %s: %v", c.name, l.file, text, err)
	}
	return momentForm.ReplaceAllStringFunc(rows, func(text string) string {
		if moment, _ := time.Parse(time.DateTime+"Z07:00", text+"+02:00"); time.Since(moment).Abs() < time.Hour {
			return "now"
		}
		return text
	}), code
}

var momentForm = regexp.MustCompile(`\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(\.\d+)?`)

// compare wants MySQL's rows, or else no rows and one of the refusals.
func (l *loader) compare(file, how, clauses string, refusals ...uint16) {
	l.file = file
	l.loads++
	text := fmt.Sprintf("load data local infile 'Reader::%s' %s into table t %s", l.Name(), how, clauses)
	if _, err := l.theirs.conn.ExecContext(l.Context(), "flush tables t"); err != nil { // or MySQL remembers the NULL that an earlier load gave a NOT NULL column
		l.Fatal(err)
	}
	got, ourCode := l.load(&l.ours, text)
	want, theirCode := l.load(&l.theirs, text)
	if theirCode == notText && ourCode == 0 { // MySQL wants to be told that a file has bytes for a BLOB
		want, theirCode = l.load(&l.theirs, strings.Replace(text, "table t", "table t character set binary", 1))
	}
	l.exec("delete from t")
	switch {
	case got == want && (ourCode == 0) == (theirCode == 0):
	case got == "" && slices.Contains(refusals, ourCode):
		l.refusals++
	default:
		l.Errorf("%q %s into (%s) %s\nVarve: %s (error %d)\nMySQL: %s (error %d)", file, how, l.columns, clauses, got, ourCode, want, theirCode)
	}
}

const (
	notNull, unsupported, surplus, truncated, wrongValue, notText = 1048, 1235, 1262, 1265, 1292, 1300
	textColumns                                                   = "a varchar(40), b varchar(40) default 'paid', c varchar(40) not null default 'due'"
)

func TestLoadDataDividesAFileAsMySQLDoes(t *testing.T) {
	l := newLoader(t, 10)
	l.create(textColumns)
	for file, clauses := range map[string]string{
		"1\n2,x\n3,x,\n4,":              "fields terminated by ','",
		"1,x,1,\"y\n2,x,2\n3,x,3\n":     `fields terminated by ',' enclosed by '"'`,
		"a,b,c\r\n1,\"x\"\"\",\"\"\r\n": `fields terminated by ',' optionally enclosed by '"' escaped by '"' lines terminated by '\r\n' ignore 1 lines`,
		"head\n>1,x,1\n>2,x,2\n":        "fields terminated by ',' lines starting by '>' ignore 1 lines",
		"1\x01x\x01\"y\"\x02":           "fields terminated by 0x01 enclosed by x'22' lines terminated by b'10'",
	} {
		l.compare(file, "", clauses+" (a, b, c)")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Log("seed", seed)
		r := rand.New(rand.NewPCG(seed, 0))
		l.create(pick(r, []string{textColumns, "a blob, b varbinary(40) default 'paid', c text"}))
		for range 200 {
			clauses, marks := drawFormat(r)
			var file strings.Builder
			for range 1 + r.IntN(24) {
				file.WriteString(pick(r, pick(r, [][]string{marks, marks, {"x", "y", "N", "n", "0", "NULL", " ", "é", "\r", "\n", `"`, `\`, ",", "|"}})))
			}
			if r.IntN(20) == 0 {
				file.WriteString(pick(r, []string{"\xe9", "\xfc"}) + pick(r, marks) + "x" + pick(r, marks) + "y")
			}
			l.compare(file.String(), pick(r, []string{"", "", "", "ignore", "replace"}), clauses, unsupported, surplus, notText)
		}
	}
}

// drawFormat returns the clauses that follow a table's name, and the texts that have a meaning under them.
func drawFormat(r *rand.Rand) (clauses string, marks []string) {
	mark := func(choices ...string) string {
		marks = append(marks, pick(r, choices))
		return "'" + strings.ReplaceAll(marks[len(marks)-1], `\`, `\\`) + "'"
	}
	clauses = fmt.Sprintf("%s fields terminated by %s enclosed by %s escaped by %s lines starting by %s terminated by %s ignore %d lines %s",
		pick(r, []string{"", "", "character set latin1", "character set binary"}),
		mark(",", ",", "\t", ", ", "||"), mark("", `"`, `"`), mark(`\`, `\`, `\`, "", "", `"`), mark("", "", "", ">", "xy"),
		mark("\n", "\n", "\n", "\n", "\r\n", "\r\n", "|", ",\n", ",", ""), pick(r, []int{0, 0, 0, 0, 1, 2}),
		pick(r, []string{"(a, b, c)", "(a, b, c)", "(c, b)", "(b)", "(a, @v, @w) set b = @w, c = concat(a, @v)"}))
	clauses = strings.ReplaceAll(clauses, "@", fmt.Sprint("@v", r.Uint32())) // MySQL keeps a variable's character set from its last use
	return clauses, append(marks, marks[0], marks[1], marks[4])
}

var (
	loadedTypes = []string{"int", "tinyint unsigned", "bigint", "decimal(5,2)", "double", "float", "double(5,1)", "date", "datetime", "timestamp", "timestamp(3)",
		"time", "year", "bit(8)", "enum('a','1','')", "set('a','b')", "json", "char(3)", "varchar(3) charset latin1", "binary(3)", "tinytext", "point"}
	loadedValues = []string{"", " ", `\N`, "NULL", "1", "0", "-1", " 1", "1 ", "1\r", "1.5", "2.5", "-0.4", "1,5", "1e2", "1e400", "+3", "0x1F", "12abc", "a", "A ", "a,b", "a, b", "b,c",
		"true", "300", "99999999999999999999", "$5", ".", "NaN", "\ufeff1", "éé€x", "😀", `{"a":1}`, `\0`,
		"2024-03-04", "2024-03-04\r", "2024-3-4 5:6:7", "2024-03-04 05:06:07\r", "2024-03-04T05:06:07.6", "2024-03-04T05:06:07Z", "2024-03-04 05:06:07+02:00",
		"2024-03-04 05:06:07+02", "2024-03-04 05:06:07 +0200", "2024-03-04 05:06:07 UTC", "2024-03-04 5:06 PM", "2024-03-04 5:06PM", "2024-03-04 5 PM", "2024-03-04 5:06:07 PM",
		"2024-03-04 05 06 07", "2024-03-04 noon", "2024-03-04 05:06:07,5", "2024-12-31 23:59:59.9", "03/04/2024", "03/04/24", "3/4/24 5:06", "4-Mar-24", "20240304", "20240304T050607", "20240304 050607",
		"2024-02-30", "2024-03", "0000-00-00", "12:30", "12:30:00\r", "5:06 PM", "25:61:00", "1 12:30", "1709528767"}
)

func TestLoadDataStoresMySQLsValues(t *testing.T) {
	l := newLoader(t, 10)
	for _, kind := range loadedTypes {
		l.create(fmt.Sprintf("a int, b %s null, c %[1]s not null", kind))
		for _, value := range loadedValues {
			l.compare("1\t"+value+"\t"+value+"\n", "", "(a, b, c)", unsupported)
			l.compare("1\t"+value+"\t"+value+"\n", "replace", "(a, b, c)", unsupported, truncated, wrongValue)
		}
	}
}

func TestLoadDataReadsTimesAsMySQLDoes(t *testing.T) {
	l := newLoader(t, 80) // most of these are in no form that a program writes
	l.create("a timestamp not null, b datetime, c date")
	l.compare("\\N\t2024-03-04 5:06 PM\t2024-03-04T23:06:07.000Z\n", "", "(a, b, c)")
	for _, common := range []string{"", "NULL", "2024-03-04", "2024/3/4 5:06", "20240304", "2024-03-04 17:06:07.25\r", "2024-03-04T17:06:07+01:00", "2024-03-04 17:06:07 UTC"} {
		l.compare(strings.Repeat(common+"\t", 3), "", "(a, b, c)")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for _, kind := range []string{"datetime(3)", "time(3)"} {
			l.create("a " + kind + ", b int, c int")
			for range 60 {
				day := pick(r, []string{"2024-03-04", "2024-03-04", "2024/3/4", "24.03.04", "2024:03:04", "04-03-2024", "20240304", "240304", "2024-02-30", "2024 03 04"})
				day = pick(r, []string{"", day, day + " ", day + " ", day + " ", day + "T", day + ", ", day + "_"})
				if kind == "time(3)" && r.IntN(2) == 0 {
					day = pick(r, []string{"", "", "", "-", "1 "})
				}
				clock := pick(r, []string{"", "5", "5:06", "17:06:07", "17:06:07", "17:06:07.25", "17.06.07", "170607", "17h06", "24:00:00"})
				l.compare(day+clock+pick(r, []string{"", "", "", "", "\r", "Z", " PM", "pm", " UTC", "+01", "+0100", "-01:00", " +01:00", "+15:00", "-00:00", ",5", "."})+"\n", "", "(a)", unsupported)
			}
		}
	}
}

func TestLoadDataFillsMissingFieldsAsMySQLDoes(t *testing.T) {
	l := newLoader(t, 10)
	columns := []string{"int default 5", "int default (a + 1)", "char(3) default 'x'", "text default ('x')", "binary(2) default 'x'", "enum('x','y') default 'y'", "json default ('[]')",
		"decimal(3,1) default 1", "year default 2001", "timestamp default current_timestamp", "timestamp default '2020-01-01'", "datetime default current_timestamp"}
	for _, column := range slices.Concat(columns, loadedTypes) {
		for _, null := range []string{" null", " not null"} {
			l.create("a int, b " + column + null + ", c blob")
			for range 2 {
				for _, c := range [][2]string{{"", "(a)"}, {"", "(a, b)"}, {"replace", "(a, b)"}, {"", "(a, @b) set b = @b"}, {"", "(a, b) set c = b"}} {
					l.compare("1\n", c[0], c[1], notNull)
					l.compare("1\t\\N\n", c[0], c[1], notNull)
				}
				l.exec("drop trigger if exists copies", "create trigger copies before insert on t for each row set new.c = new.b")
				l.columns += " and a trigger"
			}
		}
	}
}
