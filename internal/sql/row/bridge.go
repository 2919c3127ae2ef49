package row

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/value"
)

// Box and Unbox are the bridge between value.Value and go-mysql-server's boxed values, which variables, routines,
// some functions and the bounds of searches still use. Neither changes the zone of a TIMESTAMP.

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
	case uint:
		return value.Uint(uint64(v))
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
	case interface{ blob() *large }:
		return value.InBlob(v.blob().ref, v.blob())
	case types.JSONDocument:
		return Document(v.Val)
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

// Box returns a value in the Go type that go-mysql-server has for type t. It borrows the bytes of a string.
// It fails only if a document or a geometry is malformed.
func Box(ctx context.Context, t sql.Type, v value.Value) (any, error) {
	switch v.Form() {
	case value.FormNull:
		return nil, nil
	case value.FormInt, value.FormUint:
		return boxInteger(kinds[t.Type()], v), nil
	case value.FormDecimal:
		return v.Wide(), nil
	case value.FormFloat:
		if t.Type() == sqltypes.Float32 {
			return float32(v.Float()), nil
		}
		return v.Float(), nil
	case value.FormDatetime:
		return v.Time(), nil
	case value.FormDuration:
		return types.Timespan(v.Micros()), nil
	case value.FormBlob:
		return kinds[t.Type()].wrap(largeOf(v)), nil
	case value.FormDocument:
		doc, err := Parse(ctx, v)
		return types.JSONDocument{Val: doc}, err
	}
	switch k := kinds[t.Type()]; k {
	case kindString:
		return v.Text(), nil
	case kindJSON:
		doc, err := Parse(ctx, v)
		return types.JSONDocument{Val: doc}, err
	case kindGeometry:
		return parseGeometry(ctx, v.Bytes())
	}
	return v.Bytes(), nil
}

// BoxFetched is Box, but reads a large value.
func BoxFetched(ctx context.Context, t sql.Type, v value.Value) (any, error) {
	boxed, err := Box(ctx, t, v)
	if err != nil {
		return nil, err
	}
	return sql.UnwrapAny(ctx, boxed)
}

// UnboxAll is Unbox for a row.
func UnboxAll(boxed []any) value.Row {
	r := make(value.Row, len(boxed))
	for i, v := range boxed {
		r[i] = Unbox(v)
	}
	return r
}

// boxInteger takes a wider Go type than the kind's if it must.
func boxInteger(k kind, v value.Value) any {
	if units, _, ok := v.Scaled(); ok && k != unknown && k <= kindUint64 && (units >= 0 || k < kindUint8) {
		boxed := k.fromNumber(units)
		if _, kept := toNumber(boxed); kept == units {
			return boxed
		}
	}
	if v.Form() == value.FormUint {
		return v.Uint()
	}
	return v.Int()
}

// BlobReader lets a large value be the Source of its own value.Blob, which so keeps its place in a ReadAhead.
func (l *large) BlobReader(base.BlobRef) base.ChunkReader { return l.fetch }

func largeOf(v value.Value) *large {
	blob := v.Blob()
	if l, ok := blob.Source.(*large); ok {
		return l
	}
	if blob.Memo.Load() == nil {
		blob.Memo.CompareAndSwap(nil, &large{ref: blob.Ref, blobs: blob.Source, fetch: blob.Read})
	}
	return blob.Memo.Load().(*large)
}

// Fetch reads a value of FormBlob, once the session has room for it.
func Fetch(ctx context.Context, v value.Value) ([]byte, error) { return largeOf(v).read(ctx) }

// Slice is Fetch for a part of the value.
func Slice(ctx context.Context, v value.Value, wanted Extent) ([]byte, error) {
	return largeBytes{largeOf(v)}.Slice(ctx, wanted)
}
