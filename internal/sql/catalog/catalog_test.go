package catalog

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"

	"github.com/varvedb/varve/internal/engine/kv"
)

func describe(t testing.TB, spelling string) (sql.Type, Type) {
	typ, err := planbuilder.ParseColumnTypeString(t.Context(), spelling)
	if err != nil {
		t.Fatal(err)
	}
	described, err := TypeOf(typ, sql.Collation_Default)
	if err != nil {
		t.Fatal(err)
	}
	return typ, described
}

func TestTypesComeBack(t *testing.T) {
	for _, spelling := range []string{
		"tinyint(1)", "mediumint unsigned", "float", "double", "decimal(65,30)", "bit(9)", "year", "time", "date", "datetime(3)", "timestamp(6)",
		"char(3) collate latin1_swedish_ci", "varchar(9) collate utf8mb4_0900_ai_ci", "binary(2)", "varbinary(7)", "tinytext", "mediumtext", "longblob",
		`enum('a''b','c\\d') collate utf8mb4_bin`, "set('x','y') collate utf8mb4_general_ci", "json", "geometry", "point srid 4326", "geometrycollection", "vector(3)",
	} {
		typ, described := describe(t, spelling)
		var stored Type
		if err := Decode(Encode(described), &stored); err != nil {
			t.Fatal(err)
		}
		if back, err := stored.SQL(); err != nil || back.String() != typ.String() || !stored.Holds(described) {
			t.Errorf("%s came back as %v (%v)", typ, back, err)
		}
	}
}

func TestHolds(t *testing.T) {
	for _, c := range []struct {
		from, to string
		want     bool
	}{
		{"int", "bigint", true}, {"bigint", "int", false}, {"int", "bigint unsigned", false},
		{"varchar(3)", "varchar(4)", true}, {"varchar(4)", "varchar(3)", false}, {"varchar(3)", "text", false},
		{"varchar(3)", "varchar(3) collate utf8mb4_general_ci", false}, {"binary(3)", "binary(4)", false}, {"blob", "longblob", true},
		{"decimal(5,2)", "decimal(6,2)", true}, {"decimal(5,2)", "decimal(6,3)", false}, {"datetime(3)", "datetime", false},
		{"enum('a')", "enum('a','b')", true}, {"enum('a')", "enum('b','a')", false}, {"point", "point srid 0", false}, {"float", "double", false},
	} {
		_, from := describe(t, c.from)
		if _, to := describe(t, c.to); to.Holds(from) != c.want {
			t.Errorf("%s holds %s: %v", c.to, c.from, !c.want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	_, typ := describe(f, "enum('a')")
	f.Add(Encode(Entry{Table: &Table{Columns: []Column{{Type: typ}}}}).Data())
	f.Fuzz(func(t *testing.T, data []byte) {
		var e Entry
		Stamp(kv.NewValue(data))
		if Decode(kv.NewValue(data), &e) == nil && e.Table != nil {
			for _, c := range e.Table.Columns {
				c.Type.SQL()
			}
		}
	})
}
