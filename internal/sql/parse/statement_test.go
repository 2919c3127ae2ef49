package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func mustParse(t *testing.T, text string) *Statement {
	t.Helper()
	s, err := Prepare(text, sqlparser.ParserOptions{})
	if err != nil {
		t.Fatalf("%.60s: %v", text, err)
	}
	return s
}

func TestLocks(t *testing.T) {
	for text, want := range map[string]string{
		"select * from a, b":                                "",
		"select * from A join b for update":                 " for update",
		"select * from a x, b y for update of y nowait":     " for update of y nowait",
		"select * from a lock in share mode":                " lock in share mode",
		"select 'for share' from a FOR SHARE":               " for share",
		"select * from a for /* c */ share nowait; -- done": " for share nowait",
	} {
		s := mustParse(t, text)
		if lock := s.AST.(*sqlparser.Select).Lock; lock.Type != want || (s.Kind == Read) != (want == "") || len(lock.Tables) > 1 {
			t.Errorf("%s: got %+v of kind %v, want %q", text, lock, s.Kind, want)
		}
	}
}

func TestBoundaries(t *testing.T) {
	for text, want := range map[string]any{
		"BEGIN":                       Begin{},
		"/* c */ begin work":          Begin{},
		"START TRANSACTION READ ONLY": Begin{ReadOnly: true},
		"start transaction /* only */ read write":                Begin{ReadWrite: true},
		"START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */": Begin{Snapshot: true},
		"start transaction with consistent snapshot, read only":  Begin{ReadOnly: true, Snapshot: true},
		"commit;":                            End{Keep: true},
		"commit and chain no release":        End{Keep: true, Chain: true},
		"rollback work and no chain release": End{Release: true},
	} {
		var got any
		switch ast := mustParse(t, text).AST.(type) {
		case *Begin:
			got = *ast
		case *End:
			got = *ast
		}
		if got != want {
			t.Errorf("%s: got %+v, want %+v", text, got, want)
		}
	}
}

func TestSplitsStatements(t *testing.T) {
	var got []string
	for rest := "begin; select ';' from a for share ;; select 2 for share;commit;"; rest != ""; {
		s, after, err := Parse(rest, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		got, rest = append(got, s.Text), after
	}
	if got, want := strings.Join(got, "|"), "begin|select ';' from a for share|select 2 for share|commit"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if _, err := ParseOne("select 1; drop table a", sqlparser.ParserOptions{}); !sqlerr.Syntax.Is(err) {
		t.Errorf("two statements passed for one: %v", err)
	}
}

func TestCountsPlaceholders(t *testing.T) {
	if s := mustParse(t, "(select ?, ':v9', '?' /* ? */) union select ? order by 1 limit ?"); s.Params != 3 {
		t.Errorf("counted %d", s.Params)
	}
}

func TestRefusesDepthThatWouldOverflowTheStack(t *testing.T) {
	for _, text := range []string{
		"select 1" + strings.Repeat("+1", 3_000_000),
		"select 1" + strings.Repeat("+1", 50_000),
		"select 1,1" + strings.Repeat(" union select 1,1", 20_000),
		"select 1 from a" + strings.Repeat(",a", 20_000),
	} {
		if _, err := ParseOne(text, sqlparser.ParserOptions{}); !sqlerr.TooDeep.Is(err) {
			t.Errorf("%.30s: %v", text, err)
		}
	}
	mustParse(t, "insert into a values (1,2)"+strings.Repeat(",(1,2)", 200_000))
	mustParse(t, "select 1 from a where i=1"+strings.Repeat(" or i=1", 5_000))
}

func TestTemplates(t *testing.T) {
	templates := NewCache(1 << 20)
	for text, want := range map[string]string{
		"select a1, `b 2` from t where id = 12 and s = 'x ? 3';":                 "select a1, `b 2` from t where id = ? and s = ?",
		"UPDATE t SET v=v-1 WHERE t.id=7":                                        "UPDATE t SET v=v-? WHERE t.id=?",
		"select 1, (select 2 from u where b = 3) from t where id = 1 order by 1": "select 1, (select 2 from u where b = 3) from t where id = ? order by 1",
		"/* trace 7 */ select a from t p join u on p.b = 1.5 limit 2, 3 -- x":    "select a from t p join u on p.b = ? limit ?, ?",
		"select a from t where b in (select 1 from u where c = 2 group by 1)":    "select a from t where b in (select 1 from u where c = ? group by 1)",
		`insert into t values ('it''s', "a\"b", now(6), _binary'x', -1)`:         "insert into t values (?, ?, now(6), _binary'x', -?)",
		"delete from t where a in (.5, 1e3, 0x10, x'10', 99999999999999999999)":  "delete from t where a in (.5, 1e3, 0x10, x'10', 99999999999999999999)",
		"select a from t where d > date '2027-01-04' and j->'$.a' = 'x' 'y'":     "select a from t where d > date '2027-01-04' and j->'$.a' = 'x' 'y'",
		"select a from t where id = 1; select 2":                                 "select a from t where id = ?, and then select 2",
		"select a from t where id = ?":                                           "",
		"show tables like 'a'":                                                   "",
	} {
		var got string
		s, _, rest := templates.Match(text, sqlparser.ParserOptions{})
		if s != nil {
			got = s.Text
		}
		if rest != "" {
			got += ", and then " + rest
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}
