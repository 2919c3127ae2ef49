package importer_test

import (
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

func TestKnownBugAnUnmarkedDumpOfMariaDBChangesItsJSON(t *testing.T) {
	f := newFixture(t)
	path := f.write("shop.sql", "CREATE TABLE `t` (`id` int(11), `o` text GENERATED ALWAYS AS (json_object('zz',`id`,'a',2)) STORED);\n")
	if f.newImport(importer.Config{}, path).Run(t.Context()) == nil {
		// Shows as: has not been named
		t.Error("JSON_OBJECT has not been named")
	}
}
