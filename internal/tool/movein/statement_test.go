package movein

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/parse"
)

func TestAStatementIsAppliedPassedOverOrRefused(t *testing.T) {
	const asItIs, passedOver = "=", ""
	for _, c := range []struct{ current, text, want string }{
		{"shop", "/* migration 7 */ ALTER TABLE user ADD role INT", asItIs},
		{"shop", "ALTER TABLE other.t ADD n INT", passedOver},
		{"other", "ALTER TABLE `shop`.t RENAME COLUMN a TO b", asItIs},
		{"other", "ALTER TABLE shop.t RENAME u", "spans two"},
		{"other", "ALTER TABLE t ADD n INT, RENAME TO shop.t", "spans two"},
		{"shop", "RENAME TABLE a TO b, other.c TO a", "spans two"},
		{"other", "CREATE TABLE shop.t LIKE t", "spans two"},
		{"other", "ALTER TABLE t EXCHANGE PARTITION p WITH TABLE shop.t", "spans two"},
		{"other", "CREATE TABLE t LIKE shop.t", passedOver},
		{"other", "CREATE TABLE shop (id INT)", passedOver},
		{"other", "CREATE UNIQUE INDEX i USING BTREE ON shop.t (n)", asItIs},
		{"shop", "DROP INDEX i ON other.t", passedOver},
		{"other", "DROP TABLE IF EXISTS a, shop.b", "DROP TABLE IF EXISTS `b`"},
		{"shop", "DROP /*!40005 TEMPORARY */ TABLE IF EXISTS t", passedOver},
		{"", "TRUNCATE shop.event", asItIs},
		{"shop", "CREATE ALGORITHM=UNDEFINED DEFINER=user@localhost SQL SECURITY DEFINER VIEW v AS SELECT 1", asItIs},
		{"shop", "CREATE TABLE t (n INT) START TRANSACTION", "CREATE TABLE t (n INT)"},
		{"shop", "CREATE USER u", passedOver},
		{"shop", "GRANT ALL ON shop.* TO u", passedOver},
		{"shop", "DROP DATABASE other", passedOver},
		{"other", "DROP SCHEMA IF EXISTS shop", "dropped the database"},
		{"other", "ALTER DATABASE shop COLLATE latin1_bin", "ALTER DATABASE COLLATE latin1_bin"},
		{"shop", "ALTER DATABASE READ ONLY = 1", passedOver},
		{"shop", "SELECT shop.f()", "may write rows"},
		{"shop", "SET STATEMENT sql_mode = '' FOR DELETE FROM t", "may write rows"},
	} {
		got, err := statement{c.text, parse.Lex(c.text), c.current, func(name string) bool { return name == "shop" }}.ours()
		if got == c.text {
			got = asItIs
		}
		if err == nil && got != c.want || err != nil && (len(c.want) < 2 || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s, in %s: got %q and %v, want %q", c.text, c.current, got, err, c.want)
		}
	}
}

func TestMariaDBsWordsAreSpelledOut(t *testing.T) {
	const document = "LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin CHECK (json_valid(json))"
	for text, want := range map[string]string{
		"ALTER TABLE t ADD json JSON, DROP json, ADD KEY json (json(5))": "ALTER TABLE t ADD json " + document + ", DROP json, ADD KEY json (json(5))",
		"ALTER TABLE t CHANGE json json JSON":                            "ALTER TABLE t CHANGE json json " + document,
		"ALTER TABLE t ADD COLUMN json INT":                              "ALTER TABLE t ADD COLUMN json INT",
		"CREATE TABLE t (v TEXT) CHARSET=utf8mb4":                        "CREATE TABLE t (v TEXT) CHARSET=utf8mb4 COLLATE utf8mb4_general_ci",
		"ALTER TABLE t CHARSET utf8mb4 COLLATE utf8mb4_bin":              "ALTER TABLE t CHARSET utf8mb4 COLLATE utf8mb4_bin",
	} {
		if got := fromMariaDB(forTables.lex(text)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
