package parse

import (
	"slices"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Each statement on the left is one that the library's parser refuses or misreads.
func TestWhatTheParserLacks(t *testing.T) {
	for text, want := range map[string]string{
		"update t set a = a--1":                                "update t set a = a - -1",
		`delete from t where a like 'x\%' or a = "\_\n"`:       `delete from t where a like 'x\\%' or a = '\\_\n'`,
		"delete from t where a = n'x' and b is not unknown":    "delete from t where a = 'x' and b is not null",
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

func TestStandInsBecomeNodes(t *testing.T) {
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

func FuzzParse(f *testing.F) {
	f.Add("(select @a := b = c = d from t use key () for share) order by 1; create procedure p() begin select date 'x'; end")
	f.Fuzz(func(t *testing.T, text string) {
		NewCache(1<<20).Match(text, sqlparser.ParserOptions{})
		if _, rest, err := Parse(text, sqlparser.ParserOptions{}); err == nil && rest != "" && len(rest) >= len(text) {
			t.Errorf("%q: it took nothing", text)
		}
	})
}
