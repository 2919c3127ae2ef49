package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// Type describes a column's type.
type Type struct {
	Name      string   `json:"name"`           // as in MySQL's protocol, or a kind of geometry
	Size      int64    `json:"size,omitempty"` // length, precision, display width or dimensions
	Scale     uint8    `json:"scale,omitempty"`
	Collation string   `json:"collation,omitempty"`
	Members   []string `json:"members,omitempty"` // of an ENUM or SET
	SRID      *uint32  `json:"srid,omitempty"`
}

var geometries = []sql.Type{
	types.GeometryType{}, types.PointType{}, types.LineStringType{}, types.PolygonType{},
	types.MultiPointType{}, types.MultiLineStringType{}, types.MultiPolygonType{}, types.GeomCollType{},
}

// TypeOf describes t. If t has no collation of its own, it takes the table's.
func TypeOf(t sql.Type, tableCollation sql.CollationID) (Type, error) {
	d := Type{Name: t.Type().String()}
	if collated, ok := t.(sql.TypeWithCollation); ok {
		d.Collation = collated.Collation().Name()
		if collated.Collation() == sql.Collation_Unspecified {
			d.Collation = tableCollation.Name()
		}
	}
	switch t := t.(type) {
	case sql.StringType:
		d.Size = t.MaxCharacterLength()
		if types.IsTextBlob(t) {
			d.Size = t.MaxByteLength()
		}
	case sql.DecimalType:
		d.Size, d.Scale = int64(t.Precision()), t.Scale()
	case sql.NumberType:
		d.Size = int64(t.DisplayWidth())
	case sql.DatetimeType:
		d.Size = int64(t.Precision())
	case timespan.Type: // 0 is for a TIME that keeps whatever digits it is given
		d.Size = int64(t.Digits) + 1
	case types.BitType:
		d.Size = int64(t.NumberOfBits())
	case types.VectorType:
		d.Size = int64(t.Dimensions)
	case interface{ Values() []string }:
		d.Members = t.Values()
	}
	if spatial, ok := t.(sql.SpatialColumnType); ok {
		d.Name = strings.ToUpper(t.String())
		if srid, defined := spatial.GetSpatialTypeSRID(); defined {
			d.SRID = &srid
		}
	}
	if t.Type() == sqltypes.Null { // as in CREATE TABLE t AS SELECT NULL
		d = Type{Name: sqltypes.Binary.String(), Collation: sql.Collation_binary.Name()}
	}
	_, err := d.SQL()
	return d, err
}

// DefaultCollation is that of a database which has stored none. It is MySQL's
// default, not go-mysql-server's, which tells 'a' from 'A'.
const DefaultCollation = sql.Collation_utf8mb4_0900_ai_ci

// ParseCollation returns the collation that a description names.
func ParseCollation(name string) (sql.CollationID, error) { return sql.ParseCollation("", name, false) }

func (t Type) base() query.Type { return query.Type(query.Type_value[t.Name]) }

// SQL is the inverse of TypeOf.
func (t Type) SQL() (sql.Type, error) {
	if i := slices.IndexFunc(geometries, func(g sql.Type) bool { return strings.EqualFold(g.String(), t.Name) }); i >= 0 {
		if t.SRID != nil {
			return geometries[i].(sql.SpatialColumnType).SetSRID(*t.SRID), nil
		}
		return geometries[i], nil
	}
	collation, err := ParseCollation(t.Collation)
	if err != nil {
		return nil, err
	}
	switch base := t.base(); base {
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text, sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob:
		return types.CreateString(base, t.Size, collation)
	case sqltypes.Decimal:
		return types.CreateColumnDecimalType(uint8(t.Size), t.Scale)
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		return types.CreateDatetimeType(base, int(t.Size))
	case sqltypes.Enum:
		return types.CreateEnumType(slices.Clone(t.Members), collation)
	case sqltypes.Set:
		return types.CreateSetType(slices.Clone(t.Members), collation)
	case sqltypes.Bit:
		return types.CreateBitType(uint8(t.Size))
	case sqltypes.Vector:
		return types.CreateVectorType(int(t.Size))
	case sqltypes.Time:
		if t.Size < 0 || t.Size > timespan.MaxDigits+1 {
			return nil, fmt.Errorf("a TIME cannot have size %d", t.Size)
		} else if t.Size > 0 {
			return timespan.Of(int(t.Size) - 1), nil
		}
		return types.Time, nil
	case sqltypes.Year:
		return types.Year, nil
	case sqltypes.TypeJSON:
		return types.JSON, nil
	default:
		if !sqltypes.IsIntegral(base) && !sqltypes.IsFloat(base) {
			return nil, fmt.Errorf("columns of type %s are not supported", t.Name)
		}
		return types.CreateNumberTypeWithDisplayWidth(base, int(t.Size))
	}
}

// The integer types, from narrow to wide.
var integerLadders = [][]query.Type{
	{sqltypes.Int8, sqltypes.Int16, sqltypes.Int24, sqltypes.Int32, sqltypes.Int64},
	{sqltypes.Uint8, sqltypes.Uint16, sqltypes.Uint24, sqltypes.Uint32, sqltypes.Uint64},
}

// Holds reports whether every value of old is also a value of t, stored and
// sorted the same way, so that a column can change from old to t as it stands.
func (t Type) Holds(old Type) bool {
	for _, ladder := range integerLadders {
		if from := slices.Index(ladder, old.base()); from >= 0 {
			return slices.Index(ladder, t.base()) >= from
		}
	}
	if t.Name != old.Name || t.Collation != old.Collation || t.Scale != old.Scale {
		return false
	}
	switch t.base() {
	case sqltypes.Enum, sqltypes.Set:
		return len(t.Members) >= len(old.Members) && slices.Equal(t.Members[:len(old.Members)], old.Members)
	case sqltypes.Time:
		return old.Size > 0 && t.Size >= old.Size || t.Size == old.Size
	case sqltypes.Binary, sqltypes.Vector: // these fill their size
		return t.Size == old.Size
	}
	return t.Size >= old.Size && (t.SRID == nil || old.SRID != nil && *t.SRID == *old.SRID)
}
