package catalog

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// namedTypes has all that the name of a Type says.
var namedTypes = map[string]value.Type{
	"INT8": {Kind: value.KindInt, Bits: 8}, "UINT8": {Kind: value.KindInt, Bits: 8, Unsigned: true},
	"INT16": {Kind: value.KindInt, Bits: 16}, "UINT16": {Kind: value.KindInt, Bits: 16, Unsigned: true},
	"INT24": {Kind: value.KindInt, Bits: 24}, "UINT24": {Kind: value.KindInt, Bits: 24, Unsigned: true},
	"INT32": {Kind: value.KindInt, Bits: 32}, "UINT32": {Kind: value.KindInt, Bits: 32, Unsigned: true},
	"INT64": {Kind: value.KindInt, Bits: 64}, "UINT64": {Kind: value.KindInt, Bits: 64, Unsigned: true},

	"YEAR": {Kind: value.KindYear}, "BIT": {Kind: value.KindBit},
	"DECIMAL": {Kind: value.KindDecimal}, "FLOAT32": {Kind: value.KindFloat}, "FLOAT64": {Kind: value.KindDouble},
	"DATE": {Kind: value.KindDate}, "DATETIME": {Kind: value.KindDatetime}, "TIMESTAMP": {Kind: value.KindTimestamp}, "TIME": {Kind: value.KindTime},
	"ENUM": {Kind: value.KindEnum}, "SET": {Kind: value.KindSet},
	"CHAR": {Kind: value.KindChar}, "VARCHAR": {Kind: value.KindVarChar}, "TEXT": {Kind: value.KindText},
	"BINARY": {Kind: value.KindBinary}, "VARBINARY": {Kind: value.KindVarBinary}, "BLOB": {Kind: value.KindBlob},
	"JSON": {Kind: value.KindJSON}, "VECTOR": {Kind: value.KindVector},

	"GEOMETRY":           {Kind: value.KindGeometry},
	"POINT":              {Kind: value.KindGeometry, Shape: value.Point},
	"LINESTRING":         {Kind: value.KindGeometry, Shape: value.LineString},
	"POLYGON":            {Kind: value.KindGeometry, Shape: value.Polygon},
	"MULTIPOINT":         {Kind: value.KindGeometry, Shape: value.MultiPoint},
	"MULTILINESTRING":    {Kind: value.KindGeometry, Shape: value.MultiLineString},
	"MULTIPOLYGON":       {Kind: value.KindGeometry, Shape: value.MultiPolygon},
	"GEOMETRYCOLLECTION": {Kind: value.KindGeometry, Shape: value.GeometryCollection},
}

func nameOf(t value.Type) string {
	for name, named := range namedTypes {
		sameInt := named.Bits == t.Bits && named.Unsigned == t.Unsigned
		if named.Kind == t.Kind && named.Shape == t.Shape && (sameInt || t.Kind != value.KindInt) {
			return name
		}
	}
	panic(fmt.Sprintf("catalog: no column can have the type %+v", t))
}

// ValueType returns the column's whole type, of which parts are stored outside its Type.
func (c *Column) ValueType() (value.Type, error) {
	t, known := namedTypes[c.Type.Name]
	if !known {
		return t, fmt.Errorf("columns of type %s are not supported", c.Type.Name)
	}
	size, bounds := c.Type.Size, c.Bounds()
	t.Nullable, t.Zerofill, t.Members = c.Nullable, c.Zerofill, value.NewMembers(c.Type.Members...)
	t.Unsigned = t.Unsigned || strings.HasSuffix(bounds, "unsigned")
	switch t.Kind {
	case value.KindInt:
		t.Width = uint8(cmp.Or(c.Width, int(size)))
	case value.KindBit:
		t.Bits = uint8(size)
	case value.KindDecimal:
		t.Precision, t.Scale = uint8(size), c.Type.Scale
	case value.KindFloat, value.KindDouble:
		n, _ := fmt.Sscanf(bounds, "(%d,%d)", &t.Precision, &t.Scale)
		t.Fixed = n == 2
	case value.KindDate, value.KindDatetime, value.KindTimestamp:
		t.Scale = uint8(size)
	case value.KindTime:
		t.Scale, t.Unpadded = uint8(cmp.Or(size, timespan.MaxDigits+1)-1), size == 0
	default:
		t.Length = uint32(size)
	}
	if c.Type.SRID != nil {
		t.SRID, t.HasSRID = *c.Type.SRID, true
	}
	if t.Kind.HasCollation() {
		id, _ := ParseCollation(c.Type.Collation) // which gives 0 if it fails
		if t.Collation = sortkey.CollationWithID(uint16(id)); t.Collation == nil {
			return t, fmt.Errorf("the collation %q is not supported", c.Type.Collation)
		}
	}
	return t, nil
}

// Format returns the format of the table's rows.
func (t *Table) Format() (row.Format, error) {
	format := make(row.Format, len(t.Columns))
	for i, c := range t.Columns {
		typ, err := c.ValueType()
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", c.Name, err)
		}
		format[i] = value.StoredColumn{ID: c.ID, Type: typ, Virtual: c.Virtual, Fill: c.Fill}
	}
	return format, nil
}

// SetValueType is the inverse of ValueType. It drops what only an expression's type can have, such as HiddenPlaces.
func (c *Column) SetValueType(t value.Type) {
	c.Type = Type{Name: nameOf(t), Members: t.Members.Names()}
	c.Nullable, c.Zerofill, c.Width = t.Nullable, t.Zerofill, 0
	switch {
	case t.Kind == value.KindInt && t.Zerofill:
		c.Width = int(t.Width)
	case t.Kind == value.KindInt:
		c.Type.Size = int64(t.Width)
	case t.Kind == value.KindBit:
		c.Type.Size = int64(t.Bits)
	case t.Kind == value.KindDecimal:
		c.Type.Size, c.Type.Scale = int64(t.Precision), t.Scale
	case t.Kind.HasDate():
		c.Type.Size = int64(t.Scale)
	case t.Kind == value.KindTime && !t.Unpadded:
		c.Type.Size = int64(t.Scale) + 1
	default:
		c.Type.Size = int64(t.Length)
	}
	if t.HasSRID {
		c.Type.SRID = &t.SRID
	}
	if t.Collation != nil {
		c.Type.Collation = t.Collation.Name
	} else if t.Kind == value.KindVector {
		c.Type.Collation = value.Binary.Name // as TypeOf has always stored it
	}
	c.Extra, _, _ = strings.Cut(c.Extra, "[")
	if bounds := boundsOf(t); bounds != "" {
		c.Extra += "[" + bounds + "]"
	}
}

// boundsOf returns the Bounds of a column of that type.
func boundsOf(t value.Type) (bounds string) {
	if t.Fixed {
		bounds = fmt.Sprintf("(%d,%d)", t.Precision, t.Scale)
	}
	if t.Unsigned && t.Kind != value.KindInt {
		bounds += " unsigned"
	}
	return bounds
}
