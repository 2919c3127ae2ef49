package session_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

var (
	oddLiterals = []string{
		"NULL", "null", "0", "-0", "00", "007", "1", "-1", "127", "128", "-128", "-129", "255", "256", "32767", "32768", "-32769", "65535", "65536",
		"2147483647", "2147483648", "-2147483649", "4294967295", "4294967296", "9223372036854775807", "9223372036854775808",
		"-9223372036854775808", "-9223372036854775809", "18446744073709551615", "18446744073709551616", "20240229", "20240229235959",
		"0.0", "-0.0", "0.3", "1.5", "-1.5", "2.", "-2.", ".5", "99.995", "1e2", "-1E-2", "-0e0", "1e+39", "1e999", "0." + strings.Repeat("3", 70),
		strings.Repeat("9", 70), "0x41", "0x", "0x123", "0XfF", "''", "'0'", "' 1'", "'1x'", "'a'", "'a,b'", "'A  '", "'é'", "'\xff'", "'😀'",
		`'it''s'`, `'\''`, `'\\'`, `'\0\n\r\t\b\Z\"\%\_\q'`, `'\é'`, "'),('", "';'", "'\n'", `'{"a": 9007199254740993}'`, "'2024-02-29'", "'2023-02-29'",
		"'0000-00-00'", "'2024-02-29 23:59:59.9999995'", "'2024-02-29 12:00:00+05:00'", "'-838:59:59'", "'a rather long piece of text'",
	}
	// The rest are not for the fast path, which must know that.
	otherValues = []string{"default", "true", "1+1", "- 1", "--1", "-'1'", "-0x1", "'a' 'b'", `"a"`, "x'41'", "_binary 'a'", "1a", "1e", "1.2.3", "nullx", "/**/1", "", "1,1", "'", "?"}

	// Each column comes with values that it takes, so that most statements get far.
	loadColumns = []struct{ definition, usual string }{
		{"tinyint", "5"}, {"int unsigned not null", "70000"}, {"bigint", "-5000000000"}, {"bigint unsigned", "5"}, {"decimal(6,2)", "-12.34"},
		{"double", "1e3"}, {"float", "1.25"}, {"bit(9)", "300"}, {"year", "2024"}, {"char(4)", "'ab '"}, {"varchar(8) not null default 'd'", `'a\'b'`},
		{"varchar(8) character set latin1", "'é'"}, {"varbinary(8)", "0x00ff"}, {"text", "'text'"}, {"blob", "'\x01'"}, {"json", "'[1]'"},
		{"enum('a', '0') not null", "'a'"}, {"set('a', 'b')", "'b'"}, {"date", "'2024-01-01'"}, {"datetime(3)", "'2024-01-01 01:01:01.0015'"},
		{"timestamp null", "'2024-01-01 01:01:01'"}, {"time", "'01:02:03'"}, {"int check (# <> 1)", "2"}, {"int default (7 + 1)", "NULL"},
		{"int unique", "NULL"}, {"int, foreign key (#) references parent (id)", "1"}, {"int as (7) stored", "7"},
	}
)

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// outcome is all that a client can learn of a statement.
func outcome(t *testing.T, s *session.Session, query string) string {
	result, err := s.Query(query)
	if err != nil {
		if sqlerr.Internal.Is(err) {
			t.Errorf("%.100s...: %v", query, err)
		}
		return sqlerr.Translate(err).Error()
	}
	text := fmt.Sprintf("%q %v", result.Wire.Rows, []any{result.Wire.RowsAffected, result.Wire.InsertID, result.Wire.Info, s.Library().GetLastQueryInfo().LastInsertId.Load()})
	for _, warning := range s.Library().Warnings() {
		text += fmt.Sprint("\n", *warning)
	}
	return text
}

// randomLoad returns statements that make a table, and an INSERT for it.
func randomLoad(random *rand.Rand) (setUp []string, insert string) {
	a, b := pick(random, loadColumns...), pick(random, loadColumns...)
	key := pick(random, "int primary key", "int primary key auto_increment", "int auto_increment unique", "int")
	setUp = []string{
		"drop table if exists t",
		"set sql_mode = " + pick(random, "default", "default", "''", "'NO_AUTO_VALUE_ON_ZERO'", "'ANSI_QUOTES'"),
		"set time_zone = " + pick(random, "'+00:00'", "'+03:00'") + ", foreign_key_checks = " + pick(random, "0", "1"),
		fmt.Sprintf("create table t (id %s, a %s, b %s)", key, strings.ReplaceAll(a.definition, "#", "a"), strings.ReplaceAll(b.definition, "#", "b")),
		pick(random, "do 0", "do 0", "create trigger w before insert on t for each row set @seen = concat(new.a)",
			"create trigger w after insert on t for each row set @seen = new.id"),
	}
	columns := pick(random, "", "", "(id, a, b)", "(`b`,`id`)", "(a)", "(a, nope)")
	message := map[string][]int{"(`b`,`id`)": {2, 0}, "(a)": {1}, "(a, nope)": {1, 2}}[columns]
	if message == nil {
		message = []int{0, 1, 2}
	}
	var rows []string
	for i, n := 0, 20+random.IntN(10); i < n; i++ {
		var values []string
		for _, column := range message {
			value := []string{fmt.Sprint(1000 + 100*i), a.usual, b.usual}[column]
			switch dice := random.IntN(400); {
			case dice == 0:
				value = pick(random, otherValues...)
			case dice < 12:
				value = pick(random, oddLiterals...)
			case dice < 24 && column == 0:
				value = pick(random, "NULL", "0", "1000")
			}
			values = append(values, value)
		}
		rows = append(rows, "("+strings.Join(values, pick(random, ",", " ,\t"))+")")
	}
	rows[0] += strings.Repeat(" ", 1000) // long enough
	return setUp, pick(random, "insert into", "INSERT  INTO", "insert ignore into", "insert ignore", "replace into") + " `t` " + columns +
		pick(random, "values ", " VALUES\n", " values") + strings.Join(rows, pick(random, ",", ",\n")) +
		pick(random, "", "", "", "", ";", " ;\n", "; do 1", ",", " on duplicate key update id = id + 1", " returning id")
}

func TestStatementsAfterALongInsertAreKept(t *testing.T) {
	s := newSession(t, sqltest.NewEngine(t), "d")
	insert := "insert into keyless (a, b) values (1, ';')" + strings.Repeat(", (1, ';')", 200)
	if st, _, rest, err := s.Parse(insert+" ;; select ';'; ", true); err != nil || st.Rows == nil || st.Text != insert || rest != "select ';'" {
		t.Errorf("the rest is %q: %v", rest, err)
	}
}

func TestLongInsertsAreTheSameWithoutTheParser(t *testing.T) {
	fast, plain := newSession(t, sqltest.NewEngine(t), "d"), newSession(t, sqltest.NewEngine(t), "d")
	seed, rounds, abridged := rand.Uint64(), 400, 0
	random := rand.New(rand.NewPCG(seed, 0))
	for range rounds {
		setUp, insert := randomLoad(random)
		for _, query := range append(setUp, "insert ignore into parent (id) values (1)") {
			fast.Query(query)
			plain.Query(query)
		}
		if st, _, _, _ := fast.Parse(insert, false); st != nil && st.Rows != nil {
			abridged++
		}
		// The comment leaves it all to the parser, and the blanks give errors the same positions.
		verb, rest, _ := strings.Cut(insert, " ")
		for _, pair := range [][2]string{{verb + "      " + rest, verb + " /**/ " + rest}, {"select *, @seen from t", "select *, @seen from t"}} {
			if got, want := outcome(t, fast, pair[0]), outcome(t, plain, pair[1]); got != want {
				t.Fatalf("seed %d: %q\n%s\n got: %s\nwant: %s", seed, setUp, insert, got, want)
			}
		}
	}
	if abridged < rounds/3 {
		t.Errorf("only %d of %d statements took the fast path", abridged, rounds)
	}
}

func TestALongInsertTakesHexadecimalsAsNumbers(t *testing.T) {
	s := newSession(t, sqltest.NewEngine(t), "d")
	outcome(t, s, "create table t (a decimal(6,2))")
	outcome(t, s, "insert into t values (0x31)"+strings.Repeat(", (0x31)", 200))
	if got := outcome(t, s, "select distinct a from t"); !strings.Contains(got, "49.00") {
		t.Errorf("0x31 was stored as %s", got)
	}
}
