package importer_test

import (
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

// docs/import.md: "If the command was interrupted between the two, running it again only drops that table".
func TestKnownBugAnImportThatAnEarlierBuildRenamedIsFinished(t *testing.T) {
	// Shows as: the import ended with the database exists
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE t (id int primary key); INSERT INTO t VALUES (1);")
	first := f.newImport(importer.Config{}, path)
	f.killAsItRenames(first)()
	f.exec("delete from shop." + first.Into() + " where step = 0") // which earlier builds did not record

	if err := f.newImport(importer.Config{}, path).Run(f.Context()); err != nil {
		t.Errorf("the import ended with %v", err)
	}
	f.expect("select group_concat(table_name) from information_schema.tables where table_schema = 'shop'", "t")
}
