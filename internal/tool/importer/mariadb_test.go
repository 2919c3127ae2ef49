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

func TestJSONFunctionsOfAnUnknownServerAreImportedOnlyIfAccepted(t *testing.T) {
	f := newFixture(t)
	const table = "CREATE TABLE `t` (`id` int(11), `o` text GENERATED ALWAYS AS (json_object('zz',`id`,'a',2)) STORED);\n"
	path := f.write("shop.sql", table)
	f.expectRefusal(f.newImport(importer.Config{}, path).Run(t.Context()), "shop.sql", 1)
	named := f.write("named.sql", "CREATE TABLE `u` (`json` text COMMENT '`a` json');\n"+table)
	f.expectRefusal(f.newImport(importer.Config{}, named).Run(t.Context()), "named.sql", 2)
	f.must(f.newImport(importer.Config{AcceptMySQLsJSON: true}, path).Run(t.Context()))
	f.must(f.newImport(importer.Config{Replace: true}, f.write("typed.sql", "CREATE TABLE `u` (`doc` json);\n"+table)).Run(t.Context()))
}

func TestMariaDBsJSONFunctionsAreFoundHoweverTheyAreCalled(t *testing.T) {
	f := newFixture(t)
	for _, definition := range []string{
		"CREATE PROCEDURE p() PREPARE s FROM 'select json_object (1, 2)'",
		"CREATE FUNCTION f() RETURNS TEXT DETERMINISTIC RETURN `json_object`('b', 1, 'a', 2)",
		"CREATE VIEW v AS SELECT json_valid('1.')",
	} {
		path := f.write("shop.sql", "-- Server version\t10.11.6-MariaDB\n"+definition+";\n")
		if err := f.newImport(importer.Config{Replace: true}, path).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--accept-mysql-json") {
			t.Errorf("%s: got %v", definition, err)
		}
	}
}
