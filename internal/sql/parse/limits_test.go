package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func TestWhatIsTooDeep(t *testing.T) {
	r := strings.Repeat
	sum := "1" + r("+1", 20_000)
	for text, refused := range map[string]bool{
		"explain select " + sum:                                         true,
		"insert into t values (" + sum + ")":                            true,
		"create table t (a int default (" + sum + "))":                  true,
		"create procedure p() begin select " + sum + "; end":            true,
		"create procedure p() " + r("begin ", 5000) + r("end; ", 5000):  true,
		"select " + r("'a' ", 20_000):                                   false,
		"select " + r(`'a'"b"`, 20_000):                                 false,
		"select /* ' */ " + r(`'\'' `, 20_000):                          false,
		"select " + r(`'x''"y' "'" `, 20_000):                           false,
		r("select a + a as a from (", 40) + "select 1 a" + r(") d", 40): false,
		"select " + r("not ", 3_000_000) + "1":                          true,
		"select 1 " + r("For\tNOT\x00", 1_500_000):                      true,
		"select /*!50000 " + r("for\n", 3_000_000) + "*/":               true,

		"select " + r("(", 11_000) + "1" + r(")", 11_000):                                             true,
		"insert into t select " + r("(select ", 300) + "1" + r(")", 300):                              true,
		"insert into t " + r("(", 300) + "select 1" + r(") union select 1", 300):                      true,
		"select " + r("(", 3000) + "a" + r(") not in (select 1)", 3000):                               true,
		"select " + r("a not in (1, ", 3000) + "a" + r(")", 3000):                                     true,
		"select 1 where " + r("(abs(a) and ", 4000) + "a" + r(")", 4000):                              false,
		"select " + r("(with a as (select 1) select ", 190) + "abs(1" + r(",1", 10_000) + r(")", 191): false,
		"select " + r("(with a as (select 1) select ", 60) + "abs(1" + r(",1", 1000) + r(")", 61):     false,
		"select " + r("(", 9000) + "1" + r(")", 9000):                                                 false,
		"select " + r("abs(", 1000) + "1" + r(")", 1000):                                              false,
		"select 1 where " + r("(", 4000) + "a" + r(" or a in (select 1))", 4000) + "; select 2":       false,

		"insert into t values " + r(`('', 'it''s', 'a "b" ', ' '), `, 20_000) + "(1)": false,
		"select '" + r(`{"a": "b", "c": ""} `, 20_000) + "'":                          false,
		"select '" + r(`a''b `, 20_000) + "'":                                         false,
		"select '" + r("\x00", 100_000) + "'":                                         false,
		"select '" + r("not for you ", 20_000) + "'":                                  false,
		"select 1 where " + r("a between 1 and 2 or ", 1000) + "0":                    false,
	} {
		TreeBytes(text, sqlparser.ParserOptions{}) // a session calls this before the parser
		if _, _, err := Parse(text, sqlparser.ParserOptions{}); refused != sqlerr.TooDeep.Is(err) || !refused && err != nil {
			t.Errorf("%.60s: got %.100v", text, err)
		}
	}
}

func TestAZeroByteOutsideAStringIsASyntaxError(t *testing.T) {
	if _, _, err := Parse("select 'a'"+strings.Repeat("\x00b\x00 ", 20_000), sqlparser.ParserOptions{}); !sqlerr.Syntax.Is(err) {
		t.Errorf("got %.100v", err)
	}
}

// KILL cannot stop the parser, so its work must be in proportion to the text. Allocations measure that work without a clock.
func TestALongUnionIsParsedInLinearTime(t *testing.T) {
	for _, start := range []string{"insert into t ", "create view v as "} {
		work := func(queries int) float64 {
			text := start + "select 1, 2" + strings.Repeat(" union all select 1, 2", queries)
			return testing.AllocsPerRun(1, func() { mustParse(t, text) })
		}
		if short, long := work(200), work(800); long > 5*short {
			t.Errorf("%s: %v allocations for 200 queries, and %v for 800", start, short, long)
		}
	}
}

func TestManyQueriesAreParsedLikeAFew(t *testing.T) {
	many := "select 1 + 1" + strings.Repeat(" union all select 2", 64)
	s, rest, err := Parse(many+" for share; select 3", sqlparser.ParserOptions{})
	if err != nil || s.Text != many+" for share" || rest != "select 3" {
		t.Errorf("got %v, and the rest %q", err, rest)
	}
	if _, _, err := Parse(many+" from from t", sqlparser.ParserOptions{}); !sqlerr.Syntax.Is(err) || !strings.Contains(err.Error(), "near 'from t'") {
		t.Errorf("got %v", err)
	}
}
