package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

func TestForeignKeysAreCheckedUnlessTheDumpTurnsThatOff(t *testing.T) {
	f := newFixture(t)
	const (
		tables  = "CREATE TABLE p (a int, b int, primary key (a, b)); CREATE TABLE c (a int, b int);"
		key     = "ALTER TABLE c ADD FOREIGN KEY (a, b) REFERENCES p (a, b);"
		parents = "INSERT INTO p VALUES (1, 2), (2, 1);"
		good    = "INSERT INTO c VALUES (1, 2), (9, NULL);"
		orphan  = "INSERT INTO c VALUES (1, 2), (1, 1);"
		off     = "/*!40014 SET @OLD=@@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS=0 */;"
		back    = "/*!40014 SET FOREIGN_KEY_CHECKS=@OLD */;"
	)
	large := "INSERT INTO c VALUES " + strings.Repeat("(1, 2),", 2000) + "(1, 1);"
	for _, refused := range []string{
		parents + orphan + key,
		key + parents + off + back + large,
		parents + off + orphan + back + key,
		parents + orphan + key + "RENAME TABLE c TO d;",
		parents + orphan + key + off,
	} {
		t.Logf("%.200s", refused)
		err := f.importText(tables + refused)
		if !strings.Contains(fmt.Sprint(err), "(a, b) = (1, 1)") {
			t.Errorf("the import ended with %v", err)
		}
		f.expectDatabases("")
	}
	for _, accepted := range []string{
		key + good + parents,
		"SET foreign_key_checks = 1;" + key + good + parents,
		off + parents + orphan + key + back,
		key + off + parents + orphan + back,
		parents + orphan + off + key + back,
	} {
		if err := f.importText(tables + accepted); err != nil {
			t.Errorf("%s: %v", accepted, err)
		}
		f.expect("select count(*) from shop.c", "2")
	}
}

// Its text is under SmallTableBytes, but with its indexes it is too much for one transaction on the fixture's node.
func TestASmallTableThatOverfillsATransactionIsImported(t *testing.T) {
	f := newFixture(t)
	var text strings.Builder
	text.WriteString("CREATE TABLE t (id int primary key, a int, b int, KEY (a), KEY (b), KEY (a, b), KEY (b, a)); INSERT INTO t VALUES (0, 0, 0)")
	const rows = 120_000
	for n := 1; n < rows; n++ {
		fmt.Fprintf(&text, ",(%d,%d,%d)", n, n*7%1000, n*13%9999)
	}
	text.WriteString("; CREATE TABLE u (id int); INSERT INTO u VALUES (1);")
	im, err := importer.New(f.Context(), importer.Config{Connect: f.connect, Database: "shop", Paths: []string{f.write("shop.sql", text.String())}, Connections: 1})
	f.must(err)
	f.must(im.Run(t.Context()))
	f.expect("select count(*) from shop.t force index (b) where b >= 0", fmt.Sprint(rows))
	f.expect("select count(*) from shop.u", "1")
}
