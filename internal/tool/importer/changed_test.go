package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/tool/importer"
)

// MySQL 8.4 stores the same values, with note 1265.
func TestAnImportSaysWhereADumpsValuesWereRounded(t *testing.T) {
	for _, rows := range []int{10, 2000} { // a small table and a large one
		f := newFixture(t)
		var dump strings.Builder
		dump.WriteString("CREATE TABLE t (id int primary key, price decimal(8,2));\nINSERT INTO t VALUES\n")
		for id := range rows {
			fmt.Fprintf(&dump, "(%d, 1.500),\n", id)
		}
		dump.WriteString("(-1, 1.235),\n(-2, -1.235);\n")
		var told []importer.Change
		im := f.newImport(importer.Config{Changed: func(c importer.Change) { told = append(told, c) }}, f.write("dump.sql", dump.String()))
		f.must(im.Run(t.Context()))
		f.expect("select group_concat(price order by id) from shop.t where id <= 0", "-1.24,1.24,1.50")
		changes, unknown := im.Changes()
		if len(changes) != 1 || len(told) != 1 || unknown != 0 || changes[0].Line != rows+3 || !strings.Contains(changes[0].String(), "'price'") {
			t.Errorf("of %d rows it says %v, has told of %v, and does not know of %d", rows, changes, told, unknown)
		}
	}
}
