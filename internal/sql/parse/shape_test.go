package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func TestShapes(t *testing.T) {
	manyRows := strings.Repeat("(1, 'secret', NULL), ", 5000) + "(-2, 'x', 0x41)"
	for want, texts := range map[string][]string{
		"select a, t.b from t where id = ? and c > ?": {
			"SELECT a,t.b FROM t WHERE id=5 AND c > -1.5e3", "select a , t . b from t /* secret */ where id = 'secret' and c > ? -- secret",
			"select a, t.b from t where id = x'41' and c > \"secret\"",
		},
		"select ?, a - ?, count(*) from `T` limit ?":   {"select -1, a -1, COUNT(*) from `T` limit 10"},
		"select * from t where id in (...)":            {"select * from t where id in (1)", "select * from t where id IN(" + strings.Repeat("-1,", 3000) + "null)"},
		"select * from t where (a, b) in ((...))":      {"select * from t where (a, b) in ((1, 2), (3, 4), (5, 6))"},
		"select * from t where a in (select ? from u)": {"select * from t where a in (select 1 from u)"},
		"insert into t values (...)":                   {"insert into t values (1, 2, 3)", "insert into t values(1),(2)", "insert into t values " + manyRows},
		"insert into t values (?, ?, now())":           {"insert into t values (1, 1, now()), (2, 2, now()), (3, 3, now())"},
		"set @a = ?":                                   {"SET @a='secret'", "/*!40101 SET @a = 'secret' */"},
		"savepoint ?":                                  {"SAVEPOINT `s1400_x1`", "savepoint s2"},
		"prepare s from ?":                             {"prepare s from 'select \\'secret\\''"},
		"commit":                                       {"COMMIT", "commit /* secret */"},
		"create user 'a'@'%' identified ...":           {"create user 'a'@'%' identified by 'secret'", "create user 'a'@'%' identified with mysql_native_password as 'secret'"},
	} {
		for _, text := range texts {
			st, _ := Abridge(text, sqlparser.ParserOptions{})
			if st == nil {
				var err error
				if st, err = Prepare(text, sqlparser.ParserOptions{}); err != nil {
					t.Fatalf("%.100s: %v", text, err)
				}
			}
			if got := st.Shape(); got != want {
				t.Errorf("%.100s:\n got %s\nwant %s", text, got, want)
			}
		}
	}
}

func TestShapesAreBounded(t *testing.T) {
	for _, text := range []string{"select " + strings.Repeat("é", 60) + strings.Repeat(", a", 5000), "select 1 as `" + strings.Repeat("é", 50000) + "`"} {
		st, err := ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		if shape := st.Shape(); len(shape) > MaxShapeBytes+len("...") || !strings.HasSuffix(shape, "...") {
			t.Errorf("got %d bytes: %s", len(shape), shape)
		}
	}
}

func TestRedactedNamesAccountsButNoPasswords(t *testing.T) {
	for text, want := range map[string]string{
		"CREATE USER 'Ann'@'%' IDENTIFIED BY 'se,cret', bob identified by \"secret\"":  "CREATE USER 'Ann'@'%' IDENTIFIED ..., bob identified ...",
		"alter user root identified with caching_sha2_password by 'secret'":            "alter user root identified ...",
		"CREATE USER eve IDENTIFIED BY 'default' DEFAULT ROLE dba REQUIRE SSL":         "CREATE USER eve IDENTIFIED ... DEFAULT ROLE dba REQUIRE SSL",
		"ALTER USER eve IDENTIFIED BY 'secret' RETAIN CURRENT PASSWORD ACCOUNT UNLOCK": "ALTER USER eve IDENTIFIED ... RETAIN CURRENT PASSWORD ... ACCOUNT UNLOCK",
		"GRANT SUPER ON *.* TO " + strings.Repeat("ann, ", 500) + "eve":                "GRANT SUPER ON *.* TO " + strings.Repeat("ann, ", 500) + "eve",
		"GRANT SELECT, INSERT ON shop.* TO 'app'@'10.%'":                               "GRANT SELECT, INSERT ON shop.* TO 'app'@'10.%'",
	} {
		st, err := ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		if got := st.Redacted(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// FuzzShape checks that no text, parsed or not, makes the writer panic or run long.
func FuzzShape(f *testing.F) {
	f.Add("insert into t values (1, -2), ((3), +4)), (, in (-(-1), values(5)")
	f.Fuzz(func(t *testing.T, text string) {
		if shape := (&Statement{Text: text}).Shape(); len(shape) > MaxShapeBytes+len("...") {
			t.Errorf("%d bytes", len(shape))
		}
	})
}

// Fingerprints are sent to other nodes, which log them, and refuse statements by them.
func TestFingerprints(t *testing.T) {
	of := func(text string) *Statement {
		st, err := ParseOne(text, sqlparser.ParserOptions{})
		if err != nil {
			t.Fatal(err)
		}
		return st
	}
	for _, text := range []string{
		"/* the user's card */ UPDATE account SET card = 'secret' WHERE id = 1",
		"-- don't retry\nUPDATE account SET card = 'secret' WHERE id = 1",
		"UPDATE `o'brien` SET card = 'secret' WHERE id = 1",
		"/* token=secret */ SELECT 1",
	} {
		if got := of(text).Fingerprint(); strings.Contains(got, "secret") {
			t.Errorf("the fingerprint of %q is %q", text, got)
		}
	}
	for _, count := range []int{15, 500} {
		columns := "SELECT " + strings.Repeat("photo.some_column, ", count) + "photo.id FROM photo "
		lookup, retry := of(columns+"WHERE id = 1 /* request_id:ab12 */"), of(columns+"WHERE id = 2 /* request_id:cd34 */")
		if lookup.Fingerprint() != retry.Fingerprint() {
			t.Errorf("one statement has the fingerprints %q and %q", lookup.Fingerprint(), retry.Fingerprint())
		}
		if lookup.Fingerprint() == of(columns+"CROSS JOIN photo other ORDER BY RAND()").Fingerprint() {
			t.Errorf("with %d columns, a lookup by key and a cross join have the same fingerprint", count)
		}
		if shape := lookup.Shape(); strings.Contains(shape, "#") || !strings.HasPrefix(lookup.Fingerprint(), shape) {
			t.Errorf("the shape is %q", shape)
		}
	}
}
