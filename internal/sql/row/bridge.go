package row

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// Box and Unbox are the bridge between value.Value and go-mysql-server's boxed values, so that the statement path can
// move over one operator at a time. They go when the last one has moved. Neither changes the zone of a TIMESTAMP.

// Unbox returns the Value of a boxed one. It borrows the bytes of a string, which nobody modifies, and fetches nothing.
// The form follows the Go type, so the caller converts a boxed integer whose sign is not that of its SQL type.
func Unbox(v any) value.Value {
	switch v := v.(type) {
	case nil:
		return value.Null
	case bool:
		return value.Bool(v)
	case int:
		return value.Int(int64(v))
	case float32:
		return value.Float(float64(v))
	case float64:
		return value.Float(v)
	case *apd.Decimal:
		return value.Wide(v)
	case time.Time:
		return value.Time(v)
	case types.Timespan:
		return value.Duration(int64(v))
	case string:
		return value.Text(v)
	case []byte:
		return value.Bytes(v)
	case *Unparsed:
		return value.Bytes(v.stored)
	case interface{ blob() *large }:
		return value.InBlob(v.blob().ref, v.blob().blobs)
	case sql.JSONWrapper:
		return value.Parsed(boxedDocument{v})
	case types.GeometryValue:
		return value.Bytes(v.Serialize())
	}
	return unboxInteger(v)
}

func unboxInteger(v any) value.Value {
	k, n := toNumber(v)
	if k == unknown {
		panic(fmt.Sprintf("row: a value of type %T cannot be unboxed", v))
	} else if k >= kindUint8 {
		return value.Uint(uint64(n))
	}
	return value.Int(n)
}

type boxedDocument struct{ sql.JSONWrapper }

func (d boxedDocument) Stored(ctx context.Context) ([]byte, error) {
	return formatJSON(ctx, d.JSONWrapper)
}

// Box returns a value in the Go type that a Decoder gives to a column of type t. The result borrows nothing.
// It fails only if a document or a geometry is malformed.
func Box(ctx context.Context, t sql.Type, v value.Value) (any, error) {
	k := kinds[t.Type()]
	switch v.Form() {
	case value.FormNull:
		return nil, nil
	case value.FormInt:
		return k.fromNumber(v.Int()), nil
	case value.FormUint:
		return k.fromNumber(int64(v.Uint())), nil
	case value.FormDecimal:
		return v.Wide(), nil
	case value.FormFloat:
		if k == kindFloat32 {
			return float32(v.Float()), nil
		}
		return v.Float(), nil
	case value.FormDatetime:
		return v.Time(), nil
	case value.FormDuration:
		return types.Timespan(v.Micros()), nil
	case value.FormBlob:
		return k.fromBlob(v.Blob().Ref, v.Blob().Source), nil
	case value.FormDocument:
		if d, ok := v.Document().(boxedDocument); ok {
			return d.JSONWrapper, nil
		}
	}
	v, err := v.Fetch(ctx)
	if err != nil {
		return nil, err
	}
	return k.fromBytes(ctx, v.Bytes())
}
