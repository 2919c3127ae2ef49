package catalog

import (
	"reflect"
	"testing"

	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/value"
)

func TestAColumnsWholeTypeComesBack(t *testing.T) {
	described := func(spelling string) Type {
		_, d := describe(t, spelling)
		return d
	}
	utf8 := sortkey.CollationWithID(uint16(DefaultCollation))
	type pair struct {
		column Column
		want   value.Type
	}
	pairs := []pair{
		{Column{Type: described("tinyint(1)"), Nullable: true}, value.Type{Kind: value.KindInt, Bits: 8, Width: 1, Nullable: true}},
		{Column{Type: described("mediumint unsigned"), Zerofill: true, Width: 255, Extra: "auto_increment"}, value.Type{Kind: value.KindInt, Bits: 24, Unsigned: true, Zerofill: true, Width: 255}},
		{Column{Type: described("float"), Extra: "auto_increment[(255,30) unsigned]"}, value.Type{Kind: value.KindFloat, Precision: 255, Scale: 30, Fixed: true, Unsigned: true}},
		{Column{Type: described("double"), Extra: "[(0,0)]"}, value.Type{Kind: value.KindDouble, Fixed: true}},
		{Column{Type: described("decimal(65,30)"), Extra: "[ unsigned]", Zerofill: true}, value.Type{Kind: value.KindDecimal, Precision: 65, Scale: 30, Unsigned: true, Zerofill: true}},
		{Column{Type: described("bit(9)")}, value.Type{Kind: value.KindBit, Bits: 9}},
		{Column{Type: described("timestamp(3)")}, value.Type{Kind: value.KindTimestamp, Scale: 3}},
		{Column{Type: Type{Name: "TIME"}}, value.Type{Kind: value.KindTime, Scale: 6, Unpadded: true}},
		{Column{Type: Type{Name: "TIME", Size: 1}}, value.Type{Kind: value.KindTime}},
		{Column{Type: described("varchar(9) collate utf8mb4_0900_ai_ci")}, value.Type{Kind: value.KindVarChar, Length: 9, Collation: utf8}},
		{Column{Type: described("longblob")}, value.Type{Kind: value.KindBlob, Length: 1<<32 - 1, Collation: value.Binary}},
		{Column{Type: described("set('x','y') collate utf8mb4_0900_ai_ci")}, value.Type{Kind: value.KindSet, Members: value.NewMembers("x", "y"), Collation: utf8}},
		{Column{Type: described("point srid 0")}, value.Type{Kind: value.KindGeometry, Shape: value.Point, HasSRID: true}},
		{Column{Type: described("geometrycollection")}, value.Type{Kind: value.KindGeometry, Shape: value.GeometryCollection}},
		{Column{Type: described("year")}, value.Type{Kind: value.KindYear}},
		{Column{Type: described("date")}, value.Type{Kind: value.KindDate}},
		{Column{Type: described("datetime(6)")}, value.Type{Kind: value.KindDatetime, Scale: 6}},
		{Column{Type: described("enum('') collate utf8mb4_0900_ai_ci")}, value.Type{Kind: value.KindEnum, Members: value.NewMembers(""), Collation: utf8}},
		{Column{Type: described("char(0) collate utf8mb4_0900_ai_ci")}, value.Type{Kind: value.KindChar, Collation: utf8}},
		{Column{Type: described("tinytext collate utf8mb4_0900_ai_ci")}, value.Type{Kind: value.KindText, Length: 255, Collation: utf8}},
		{Column{Type: described("binary(2)")}, value.Type{Kind: value.KindBinary, Length: 2, Collation: value.Binary}},
		{Column{Type: described("varbinary(7)")}, value.Type{Kind: value.KindVarBinary, Length: 7, Collation: value.Binary}},
		{Column{Type: described("json")}, value.Type{Kind: value.KindJSON}},
		{Column{Type: described("vector(3)")}, value.Type{Kind: value.KindVector, Length: 3}},
	}
	for name, named := range namedTypes {
		if named.Kind == value.KindInt || named.Kind == value.KindGeometry {
			spelled, err := Type{Name: name}.SQL()
			if err != nil {
				t.Fatal(err)
			}
			pairs = append(pairs, pair{Column{Type: described(spelled.String())}, named})
		}
	}
	for _, p := range pairs {
		if got, err := p.column.ValueType(); err != nil || got != p.want {
			t.Errorf("%+v has the type %+v (%v), want %+v", p.column, got, err, p.want)
		}
		back := p.column
		back.SetValueType(value.Type{Kind: value.KindDouble, Fixed: true, Precision: 5, Zerofill: true, Nullable: !p.want.Nullable})
		back.SetValueType(p.want)
		if !reflect.DeepEqual(back, p.column) {
			t.Errorf("%+v came back as %+v", p.column, back)
		}
	}
	for _, unknown := range []Type{{Name: "TUPLE"}, {Name: "CHAR", Collation: "klingon_ci"}} {
		if _, err := (&Column{Type: unknown}).ValueType(); err == nil {
			t.Errorf("%+v has a type", unknown)
		}
	}
}
