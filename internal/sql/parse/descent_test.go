package parse

import (
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func TestSpellingsOfTheSameTree(t *testing.T) {
	for text, want := range map[string]string{
		"select 1 from a join b join c on x on y":              "select 1 from a join (b join c on x) on y",
		"delete from t where a = b like c":                     "delete from t where a = (b like c)",
		"delete from t where a + 1 member of (j) = 0":          "delete from t where `member of`(a + 1, j) = 0",
		"delete from t where match a, t.b against ('x')":       "delete from t where match (a, t.b) against ('x')",
		"set session sql_buffer_result = 1":                    "set @@session.sql_buffer_result = 1",
		"update t set a = a--1":                                "update t set a = a - -1",
		`delete from t where a like 'x\%' or a = "\_\n"`:       `delete from t where a like 'x\\%' or a = '\\_\n'`,
		"delete from t where a = n'x' and b is not unknown":    "delete from t where a = n'x' and b is not null",
		"delete from t where a = b = c and d":                  "delete from t where (a = b) = c and d",
		"delete from t where x and not a is null = b <> c":     "delete from t where x and not ((a is null) = b) != c",
		"delete from t where a between 1 and 2 = f(c in (1))":  "delete from t where (a between 1 and 2) = f(c in (1))",
		"update t set a = b = c = d, e = 1":                    "update t set a = (b = c) = d, e = 1",
		"delete from t where row(a, b) = row(1, 2)":            "delete from t where (a, b) = (1, 2)",
		"delete quick from t as x where x.a":                   "delete from t as x where x.a",
		"((select a from t)) order by a limit 1":               "select a from t order by a asc limit 1",
		"(select a from t limit 5) order by a":                 "select * from (select a from t limit 5) as `varve:query` order by a asc",
		"select a from t force key for join (i) use index (j)": "select a from t force index (i)",
		"select a from t ignore index for order by (i)":        "select a from t",
		"select a from t /*!99999 where b */ /*M! limit 1 */":  "select a from t",
		"update t set a = substr(b + 1 from 2 for 3)":          "update t set a = substr(b + 1, 2, 3)",
		"set names utf8mb4 collate utf8mb4_bin":                "set names utf8mb4, collation_connection = 'utf8mb4_bin'",
	} {
		if got, want := sqlparser.String(mustParse(t, text).AST), sqlparser.String(mustParse(t, want).AST); got != want {
			t.Errorf("%s\n got: %s\nwant: %s", text, got, want)
		}
	}
}

func TestNodesOfOurOwnArePrinted(t *testing.T) {
	for text, want := range map[string]string{
		"a > all (select b from u) or a = some ((select b from u) union (select c from u))": "a > all (select b from u) or a = any ((select b from u) union (select c from u))",
		"exists (select b from u) = 1":              "(exists (select b from u)) = 1",
		"f(@a := @b := 1 + g(2, 3), @'c' := 4) > 0": "f((@`a` := (@`b` := 1 + g(2, 3))), (@`c` := 4)) > 0",
		"a < timestamp '2027-01-04 10:00:00.25'":    "a < cast('2027-01-04 10:00:00.25' as datetime(2))",
	} {
		if got := sqlparser.String(mustParse(t, "delete from t where "+text).AST.(*sqlparser.Delete).Where.Expr); got != want {
			t.Errorf("%s\n got: %s\nwant: %s", text, got, want)
		}
	}
}

func TestSelectedExpressionsKeepTheirText(t *testing.T) {
	want := []string{"(id)", "1+  2", "@n := @n + 1", "a = ANY (select 1)", "trim(both from s)", "?"}
	query := mustParse(t, "select distinct(id),1+  2 , @n := @n + 1, a = ANY (select 1), trim(both from s), ? from t group by a with rollup").AST.(*sqlparser.Select)
	var got []string
	for _, item := range query.SelectExprs {
		got = append(got, item.(*sqlparser.AliasedExpr).InputExpression)
	}
	if _, rolls := query.GroupBy[1].(Rollup); !slices.Equal(got, want) || !rolls {
		t.Errorf("got %q and %v", got, query.GroupBy)
	}
}

func TestBodiesAreFoundInTheText(t *testing.T) {
	for text, want := range map[string]string{
		"create view v as /* c */ select a--1 from t; select 2":                        "select a--1 from t",
		"create view v as select 'a\\%' with check option":                             "select 'a\\%'",
		"create procedure p() begin select 1; select @a := 2; end; select 'never ends": "begin select 1; select @a := 2; end",
		"create trigger g before insert on t for each row set new.a = 1 ;select 2":     "set new.a = 1",
	} {
		s, _, err := Parse(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		ddl := s.AST.(*sqlparser.DDL)
		if got := s.Text[ddl.SubStatementPositionStart:ddl.SubStatementPositionEnd]; got != want {
			t.Errorf("%s: got %q", text, got)
		}
	}
}

// MySQL 8.4 says the same of each.
func TestAnErrorIsNearTheFirstTokenThatCannotFit(t *testing.T) {
	for text, want := range map[string]string{
		"select a from from t":     "near 'from t' at line 1",
		"select a\nfrom t order a": "near 'a' at line 2",
		"select a not b":           "near 'b' at line 1",
		"select (1 + 2":            "near '' at line 1",
		"select 'a":                "near ''a' at line 1",
		"insert into t values (1) on duplicate update a = 1":    "near 'update a = 1' at line 1",
		"create table t (a int check (a >), b int)":             "near '), b int)' at line 1",
		"create trigger g before insert on t for each row else": "near 'else' at line 1",
	} {
		if _, err := ParseOne(text, sqlparser.ParserOptions{}); !sqlerr.Syntax.Is(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

// The parser of release 0.2.0 never returned from this.
func TestATriggerWhoseBodyIsEndIsASyntaxError(t *testing.T) {
	if _, err := ParseOne("create trigger g before insert on t for each row end", sqlparser.ParserOptions{}); !sqlerr.Syntax.Is(err) {
		t.Errorf("got %v", err)
	}
}

// FuzzParse checks that no text makes the parser panic, and that the Text of a statement, which is
// what is stored and what is sent to other nodes, parses by itself to the same tree.
func FuzzParse(f *testing.F) {
	for i, r := range readRecord(f) {
		if i%4 == 0 {
			f.Add(r.text, byte(r.from))
		}
	}
	f.Fuzz(func(t *testing.T, text string, modes byte) {
		from := origin(modes) & (ansiQuotes | pipesAsConcat | prepared)
		NewCache(1<<20).Match(text, from.options())
		s, rest, err := parse(text, from)
		if err != nil {
			return
		} else if rest != "" && len(rest) >= len(text) {
			t.Fatalf("%q: it took nothing", text)
		}
		if again, err := parseOne(s.Text, from); err != nil || spellTree(again.AST) != spellTree(s.AST) {
			t.Fatalf("%q: its text %q parses otherwise: %v", text, s.Text, err)
		}
		if definesRoutine(s.AST) {
			s.Parts()
			s.WithoutPipes()
			for _, edited := range []string{s.Normalize().Apply(s.Text), s.DeclaringCollation(sql.Collation_Default)} {
				if _, err := parseOne(edited, from); err != nil {
					t.Fatalf("%q became %q: %v", text, edited, err)
				}
			}
		}
	})
}
