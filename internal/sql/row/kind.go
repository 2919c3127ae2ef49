package row

import (
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// kind is the Go type in which go-mysql-server holds the values of a column, where the form of a Value leaves a choice.
type kind uint8

const (
	unknown kind = iota

	kindInt8
	kindInt16
	kindInt32
	kindInt64
	kindUint8
	kindUint16
	kindUint32
	kindUint64

	kindGeometry
	kindString
	kindJSON
)

var kinds = map[query.Type]kind{
	sqltypes.Int8: kindInt8, sqltypes.Int16: kindInt16, sqltypes.Int24: kindInt32, sqltypes.Int32: kindInt32, sqltypes.Int64: kindInt64,
	sqltypes.Uint8: kindUint8, sqltypes.Uint16: kindUint16, sqltypes.Uint24: kindUint32, sqltypes.Uint32: kindUint32, sqltypes.Uint64: kindUint64,
	sqltypes.Year: kindInt16, sqltypes.Enum: kindUint16, sqltypes.Set: kindUint64, sqltypes.Bit: kindUint64,
	sqltypes.Char: kindString, sqltypes.VarChar: kindString, sqltypes.Text: kindString,
	sqltypes.TypeJSON: kindJSON, sqltypes.Geometry: kindGeometry,
}

// toNumber returns the kind of an integer, and its bits. The kind of any other value is unknown.
func toNumber(v any) (kind, int64) {
	switch v := v.(type) {
	case int8:
		return kindInt8, int64(v)
	case int16:
		return kindInt16, int64(v)
	case int32:
		return kindInt32, int64(v)
	case int64:
		return kindInt64, v
	case uint8:
		return kindUint8, int64(v)
	case uint16:
		return kindUint16, int64(v)
	case uint32:
		return kindUint32, int64(v)
	case uint64:
		return kindUint64, int64(v)
	}
	return unknown, 0
}

func (k kind) fromNumber(n int64) any {
	switch k {
	case kindInt8:
		return int8(n)
	case kindInt16:
		return int16(n)
	case kindInt32:
		return int32(n)
	case kindUint8:
		return uint8(n)
	case kindUint16:
		return uint16(n)
	case kindUint32:
		return uint32(n)
	case kindUint64:
		return uint64(n)
	}
	return n
}
