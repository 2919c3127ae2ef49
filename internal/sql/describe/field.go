package describe

import (
	"cmp"
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// AnyDecimals is the protocol's word for a value that has no fixed number of places.
const AnyDecimals = 31

// Field returns the protocol's description of a column of a result. Drivers choose
// from it the type that an application gets.
func Field(ctx *sql.Context, result plan.Result) *querypb.Field {
	c := resultColumn(result)
	field := c.field(ctx)
	field.Table = result.Alias
	if view := result.View; view.Name != "" {
		field.Database, field.OrgTable, field.OrgName = view.Database, view.Name, view.Column
	} else if result.Table != nil {
		of := result.Table.Schema()
		field.Database, field.OrgTable, field.OrgName = of.Database, of.Name, of.Columns[result.Ordinal].Name
	}
	if result.Table == nil {
		markComputed(field, result.Value)
		if field.Type == sqltypes.TypeJSON && result.Value.Computed && !result.Value.Materialized { // only a column's document is described as bytes
			field.Charset = uint32(collationSent(ctx, sql.Collation_utf8mb4_bin))
		}
	}
	if padding := result.Value.Padding; padding.Fixed && sqltypes.IsFloat(field.Type) {
		field.Decimals = uint32(padding.Places)
	}
	return field
}

// markComputed makes the changes by which MySQL describes an expression otherwise than a column of its type.
func markComputed(field *querypb.Field, c *expr.Column) {
	if field.Charset == uint32(sql.Collation_binary) {
		field.Flags |= uint32(querypb.MySqlFlag_BINARY_FLAG)
	}
	if sqltypes.IsText(field.Type) || sqltypes.IsBinary(field.Type) {
		field.Decimals = AnyDecimals
	}
	if literal, ok := c.Of.(*expr.Literal); ok && sqltypes.IsIntegral(field.Type) && !literal.Value.IsNull() {
		field.ColumnLength = uint32(len(literal.Value.String()))
	} else if expr.IsCondition(c.Of) {
		field.ColumnLength = 1
	} else if field.Type == sqltypes.Int8 && c.Computed {
		field.ColumnLength = uint32(len("-128")) // even of a TINYINT(1), so drivers do not take it for a boolean
	} else if field.Type == sqltypes.Int64 || field.Type == sqltypes.Uint64 || field.Type == sqltypes.Float64 {
		field.ColumnLength++ // MySQL always leaves room for a sign
	}
}

// PlainField is Field for a column that is no plan's.
func PlainField(ctx *sql.Context, c *sql.Column) *querypb.Field {
	return Field(ctx, plan.Result{Name: c.Name, Value: &expr.Column{T: c.Type, Null: c.Nullable}})
}

func (c column) field(ctx *sql.Context) *querypb.Field {
	base := c.t.Type()
	field := &querypb.Field{Name: c.Name, Type: base, Charset: uint32(sql.Collation_binary), Flags: c.flags()}
	precision, scale := c.digits()
	characters, _ := c.length()
	length, fraction := int64(0), max(c.fractionDigits(), 0)
	switch {
	case c.isText():
		sent := collationSent(ctx, c.collation())
		field.Charset, length = uint32(sent), max(characters, 0)*sent.CharacterSet().MaxLength()
	case characters >= 0:
		length = characters
	case base == sqltypes.Bit:
		length = int64(precision)
	case precision >= 0:
		length, field.Decimals = int64(c.width()), uint32(scale)
		if scale < 0 {
			field.Decimals = AnyDecimals
		}
	default:
		length = cmp.Or(widthsOfTimes[base], math.MaxUint32) + int64(fraction+min(fraction, len(".")))
		field.Decimals = uint32(fraction)
	}
	field.ColumnLength = uint32(min(length, math.MaxUint32))
	return field
}

var widthsOfTimes = map[querypb.Type]int64{
	sqltypes.Year: int64(len("2027")), sqltypes.Date: int64(len(time.DateOnly)), sqltypes.Time: int64(len("-838:59:59")),
	sqltypes.Datetime: int64(len(time.DateTime)), sqltypes.Timestamp: int64(len(time.DateTime)),
}

// collationSent returns a collation of the character set in which text reaches the client. It is
// the connection's if that fits, since a driver knows at least the one that it asked for.
func collationSent(ctx *sql.Context, own sql.CollationID) sql.CollationID {
	switch results := ctx.GetCharacterSetResults(); results {
	case sql.CharacterSet_Unspecified:
		return own
	case ctx.GetCollation().CharacterSet():
		return ctx.GetCollation()
	default:
		return results.DefaultCollation()
	}
}

func (c column) flags() (flags uint32) {
	base := c.t.Type()
	primary, unique, leads, indexed := c.keys()
	isTime := widthsOfTimes[base] > 0 && base != sqltypes.Year
	isLarge := c.isBlob() || base == sqltypes.TypeJSON || base == sqltypes.Geometry
	isBytewise := c.isText() && c.collation() == c.collation().CharacterSet().BinaryCollation()
	set := func(is bool, flag querypb.MySqlFlag) {
		if is {
			flags |= uint32(flag)
		}
	}
	set(!c.Nullable, querypb.MySqlFlag_NOT_NULL_FLAG)
	set(primary, querypb.MySqlFlag_PRI_KEY_FLAG)
	set(unique, querypb.MySqlFlag_UNIQUE_KEY_FLAG)
	set(leads, querypb.MySqlFlag_MULTIPLE_KEY_FLAG)
	set(indexed, querypb.MySqlFlag_PART_KEY_FLAG)
	set(isLarge, querypb.MySqlFlag_BLOB_FLAG)
	set(c.unsigned() || base == sqltypes.Year || base == sqltypes.Bit, querypb.MySqlFlag_UNSIGNED_FLAG)
	set(c.Zerofill || base == sqltypes.Year, querypb.MySqlFlag_ZEROFILL_FLAG)
	set(sqltypes.IsBinary(base) || isTime || isLarge && !c.isText() || isBytewise, querypb.MySqlFlag_BINARY_FLAG)
	set(base == sqltypes.Enum, querypb.MySqlFlag_ENUM_FLAG)
	set(base == sqltypes.Set, querypb.MySqlFlag_SET_FLAG)
	set(c.AutoIncrement, querypb.MySqlFlag_AUTO_INCREMENT_FLAG)
	set(c.table != nil && needsValue(c.table.Stored().Columns[c.ordinal]), querypb.MySqlFlag_NO_DEFAULT_VALUE_FLAG)
	set(base == sqltypes.Timestamp && (c.OnUpdate != "" || c.defaultKind() == clockDefault), querypb.MySqlFlag_TIMESTAMP_FLAG)
	set(base == sqltypes.Timestamp && c.OnUpdate != "", querypb.MySqlFlag_ON_UPDATE_NOW_FLAG)
	return flags
}

func needsValue(c catalog.Column) bool {
	return !c.Nullable && c.Default == "" && !c.AutoIncrement && c.Generated == ""
}

// PaddingOf returns the padding that a field declares for its numbers.
func PaddingOf(field *querypb.Field) (p expr.Padding) {
	if field.Flags&uint32(querypb.MySqlFlag_ZEROFILL_FLAG) != 0 {
		p.Width = int(field.ColumnLength)
	}
	if field.Decimals != AnyDecimals && sqltypes.IsFloat(field.Type) {
		p.Fixed, p.Places = true, int(field.Decimals)
	}
	return p
}
