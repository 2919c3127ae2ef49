package importer_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

func TestMariaDBsJSONFunctionsAreImportedOnlyIfAccepted(t *testing.T) {
	f := newFixture(t)
	const definitions = "\nCREATE TABLE t (doc LONGTEXT CHECK (json_valid(doc)));\n/*!50001 CREATE VIEW v AS SELECT json_value(doc, '$.paid') AS paid FROM t */;\n"
	path := f.write("shop.sql", "-- Server version\t10.11.6-MariaDB-log"+definitions)
	f.expectRefusal(f.newImport(importer.Config{}, path).Run(t.Context()), "shop.sql", 3)
	uncommented := f.write("bare.sql", strings.Replace(definitions, "(doc)", "(`doc`)", 1))
	f.expectRefusal(f.newImport(importer.Config{}, uncommented).Run(t.Context()), "bare.sql", 3)
	f.must(f.newImport(importer.Config{AcceptMySQLsJSON: true}, path).Run(t.Context()))
	f.must(f.newImport(importer.Config{Replace: true}, f.write("other.sql", "-- Server version\t8.4.2"+definitions)).Run(t.Context()))
}
