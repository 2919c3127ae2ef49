package importer_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

// finished is the last line of mydumper's metadata.
const finished = "Finished dump at: 2027-01-04 09:30:01\n"

func TestMydumpersDirectoryIsImportedOnlyIfItIsWhole(t *testing.T) {
	f := newFixture(t)
	const counts = "[source]\nFile = b.1\n[`old`.`mydumper_0`]\nreal_table_name=a.b\nrows = 3\n[`old`.`v`]\nrows = 0\nis_view = 1\n[`old`]\n"
	whole := directory{
		"metadata":                  counts + "# " + finished,
		"old.mydumper_0-schema.sql": "CREATE TABLE `a.b` (n int);\n",
		"old.mydumper_0.00000.sql":  "INSERT INTO `a.b` VALUES (1);\nINSERT INTO `a.b` VALUES (2);\n",
		"old.mydumper_0.00001.sql":  "INSERT INTO `a.b` VALUES (3);\n",
		"old.v-schema.sql":          "CREATE TABLE v (n int);\n",
		"old.v-schema.sql.md5":      "not SQL",
		"old.v-schema-view.sql":     "DROP TABLE v;\nCREATE VIEW v AS SELECT SUM(n) n FROM `a.b`;\n",
	}
	for refusal, changes := range map[string]directory{
		"":                      nil,
		"the directory has 2":   {"old.mydumper_0.00000.sql": "INSERT INTO `a.b` VALUES (1);\n"},
		"the directory has 1":   {"old.mydumper_0.00000.sql": gone},
		"the directory has 4":   {"old.mydumper_0.00002.sql": "INSERT INTO `a.b` VALUES (4);\n"},
		"wrote 5 rows":          {"metadata": finished, "old.mydumper_0-metadata": "5"},
		"old.v-schema.sql":      {"old.v-schema.sql": gone, "old.v-schema.sql.md5": gone, "old.v-schema-view.sql": gone},
		"old.v-schema-view.sql": {"old.v-schema-view.sql": gone},
		"file metadata":         {"metadata": gone},
		"cut short":             {"metadata": counts},
		"twice":                 {"old.mydumper_0.00001.sql.gz": ""},
		"half copied":           {"old.u.sql.part": ""},
		"unexpected EOF":        {"old-schema-post.sql.zst": ""},
	} {
		f.exec("drop database if exists shop")
		err := f.importDirectory(whole.with(changes), importer.Config{})
		if refusal == "" {
			f.must(err)
			f.expect("select n from shop.v", "6")
			continue
		}
		f.expectDatabases("")
		if err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("want %q, got %v", refusal, err)
		}
	}
}
