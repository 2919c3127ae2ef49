package row

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/value/field"
	"github.com/varvedb/varve/internal/sql/zone"
)

// kind is the Go type in which go-mysql-server holds the values of a column.
type kind uint8

const (
	unknown kind = iota

	// These are stored as numbers.
	kindInt8
	kindInt16
	kindInt32
	kindInt64
	kindUint8
	kindUint16
	kindUint32
	kindUint64
	kindFloat32
	kindFloat64
	kindTime
	kindTimespan

	// These are stored as bytes.
	kindDecimal
	kindGeometry
	kindVector

	// These are stored as bytes, or in a blob if they are large.
	kindString
	kindBytes
	kindJSON
	kindUnparsed // kindJSON, as a scan reads it
)

func (k kind) isNumber() bool   { return k < kindDecimal }
func (k kind) canBeLarge() bool { return k >= kindString }

var kinds = map[query.Type]kind{
	sqltypes.Int8: kindInt8, sqltypes.Int16: kindInt16, sqltypes.Int24: kindInt32, sqltypes.Int32: kindInt32, sqltypes.Int64: kindInt64,
	sqltypes.Uint8: kindUint8, sqltypes.Uint16: kindUint16, sqltypes.Uint24: kindUint32, sqltypes.Uint32: kindUint32, sqltypes.Uint64: kindUint64,
	sqltypes.Year: kindInt16, sqltypes.Enum: kindUint16, sqltypes.Set: kindUint64, sqltypes.Bit: kindUint64,
	sqltypes.Float32: kindFloat32, sqltypes.Float64: kindFloat64, sqltypes.Decimal: kindDecimal,
	sqltypes.Date: kindTime, sqltypes.Datetime: kindTime, sqltypes.Timestamp: kindTime, sqltypes.Time: kindTimespan,
	sqltypes.Char: kindString, sqltypes.VarChar: kindString, sqltypes.Text: kindString,
	sqltypes.Binary: kindBytes, sqltypes.VarBinary: kindBytes, sqltypes.Blob: kindBytes,
	sqltypes.TypeJSON: kindJSON, sqltypes.Geometry: kindGeometry, sqltypes.Vector: kindVector,
}

// toNumber returns the kind of v, and if that is stored as a number, the number.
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
	case float32:
		return kindFloat32, field.OfFloat32(v)
	case float64:
		return kindFloat64, field.OfFloat64(v)
	case time.Time:
		return kindTime, field.OfTime(v)
	case types.Timespan:
		return kindTimespan, int64(v)
	case *apd.Decimal:
		return kindDecimal, 0
	case string, largeString:
		return kindString, 0
	case []byte, largeBytes:
		return kindBytes, 0
	case *Unparsed:
		return kindUnparsed, 0
	case sql.JSONWrapper:
		return kindJSON, 0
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
	case kindFloat32:
		return field.Float32(n)
	case kindFloat64:
		return field.Float64(n)
	case kindTime:
		return field.Time(n)
	case kindTimespan:
		return types.Timespan(n)
	}
	return n
}

// toBytes returns the stored form of a value that is no number. It may alias v.
func toBytes(ctx context.Context, v any) ([]byte, error) {
	switch v := v.(type) {
	case string:
		return encodings.StringToBytes(v), nil
	case []byte:
		return v, nil
	case *apd.Decimal:
		return field.OfDecimal(v), nil
	case *Unparsed:
		return v.stored, nil
	case interface{ blob() *large }:
		return v.blob().read(ctx)
	case sql.JSONWrapper:
		return formatJSON(ctx, v)
	case types.GeometryValue:
		return v.Serialize(), nil
	}
	return nil, fmt.Errorf("a value of type %T cannot be stored", v)
}

// fromBytes copies what it keeps of b, which is part of a cached page.
func (k kind) fromBytes(ctx context.Context, b []byte) (any, error) {
	switch k {
	case kindString:
		return string(b), nil
	case kindDecimal:
		return field.ParseDecimal(b)
	case kindJSON:
		return ParseJSON(b)
	case kindUnparsed:
		return &Unparsed{stored: bytes.Clone(b)}, nil
	case kindGeometry:
		return parseGeometry(ctx, b)
	}
	return append([]byte{}, b...), nil
}

// Same reports whether two values of one column are stored alike. That is
// stricter than comparing equal: 'a' is not 'A'. It fetches no blob, so it may
// deny that a large value is the same as a copy of it: see SameContents.
func Same(ctx context.Context, a, b any) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	if x, y := asLarge(a), asLarge(b); x != nil || y != nil {
		return x != nil && y != nil && field.SameBlob(x.ref, y.ref)
	}
	if k, x := toNumber(a); k != unknown && k.isNumber() {
		other, y := toNumber(b)
		return k == other && x == y && (k != kindTime || !zone.OtherPass(a.(time.Time), b.(time.Time)))
	}
	if x, ok := a.(types.JSONDocument); ok {
		if y, ok := b.(types.JSONDocument); ok {
			return sameDocument(ctx, x.Val, y.Val)
		}
	}
	return sameBytes(ctx, a, b)
}

func sameBytes(ctx context.Context, a, b any) bool {
	x, errX := toBytes(ctx, a)
	y, errY := toBytes(ctx, b)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

// IsLarge reports whether a value is in a blob.
func IsLarge(v any) bool { return asLarge(v) != nil }

// SameContents is Same, but fetches a blob if the other value is just as long.
func SameContents(ctx context.Context, a, b any) (bool, error) {
	if !IsLarge(a) {
		a, b = b, a
	}
	if same := Same(ctx, a, b); same || !IsLarge(a) || b == nil {
		return same, nil
	} else if IsLarge(b) && asLarge(b).ref.Bytes != asLarge(a).ref.Bytes {
		return false, nil
	}
	y, err := toBytes(ctx, b)
	if err != nil || int64(len(y)) != asLarge(a).ref.Bytes {
		return false, err
	}
	x, err := toBytes(ctx, a)
	return err == nil && bytes.Equal(x, y), err
}
