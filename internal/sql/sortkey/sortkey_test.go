package sortkey

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/sql/value/keypart"
)

func anyDecimal() *rapid.Generator[*apd.Decimal] {
	return rapid.Custom(func(t *rapid.T) *apd.Decimal {
		return apd.New(rapid.Int64().Draw(t, "coefficient"), rapid.Int32Range(-20, 20).Draw(t, "exponent"))
	})
}

// checkOrder checks that keys compare as values do, also with another part after them.
func checkOrder[T any](t *testing.T, typ sql.Type, values *rapid.Generator[T]) {
	t.Run(typ.String(), rapid.MakeCheck(func(t *rapid.T) {
		ctx := context.Background()
		c, ok := For(typ)
		if !ok {
			t.Fatal("no codec")
		}
		draw := func() (v any, part []byte) {
			if rapid.IntRange(0, 30).Draw(t, "null") != 7 {
				v = values.Draw(t, "value")
			}
			part, err := c.Append(ctx, nil, v, 0)
			if err != nil {
				t.Fatal(err)
			}
			if first, rest := Cut(append(part, 0xff, 0)); !bytes.Equal(first, part) || len(rest) != 2 {
				t.Fatalf("%x was cut to %x", part, first)
			}
			return v, part
		}
		a, x := draw()
		b, y := draw()
		want, err := typ.Compare(ctx, a, b)
		if a != nil && b != nil && c.whole != nil {
			checkKeysByCharacter(t, c, a.(string), b.(string))
			want = c.whole.Compare(a.(string), b.(string))
		} else if a != nil && b != nil && Pads(typ) {
			want, err = typ.Compare(ctx, fmt.Sprintf("%-4s", a), fmt.Sprintf("%-4s", b))
			below, above, _ := c.Unpadded().Locate(ctx, a, 0)
			old, _ := c.Unpadded().Append(ctx, nil, b, 0)
			if c.compare(a.(string), b.(string)) != want || want <= 0 && bytes.Compare(old, below) < 0 || want >= 0 && bytes.Compare(old, above) >= 0 {
				t.Fatalf("%q and %q compare %d, but the second's unpadded key is %x, and the first is at %x..%x", a, b, want, old, below, above)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if a == nil || b == nil {
			want = -want // go-mysql-server's Compare puts NULL last, and its sort puts it first
		}
		if got := bytes.Compare(x, y); got != want {
			t.Fatalf("%v and %v compare %d, but %x and %x compare %d", a, b, want, x, y, got)
		}
		if below, above, _ := c.Locate(ctx, a, 0); a != nil && (!bytes.Equal(below, x) || (bytes.Compare(y, above) >= 0) != (want < 0)) {
			t.Fatalf("%v is located at %x..%x", a, below, above)
		}
	}))
}

// checkKeysByCharacter checks that the keys of an outdated index keep the order that go-mysql-server gives.
func checkKeysByCharacter(t *rapid.T, c Codec, a, b string) {
	got := bytes.Compare(c.ByCharacter().appendString(nil, a, 0), c.ByCharacter().appendString(nil, b, 0))
	if c.pads {
		a, b = fmt.Sprintf("%-4s", a), fmt.Sprintf("%-4s", b)
	}
	if want, err := c.typ.Compare(context.Background(), a, b); err != nil || got != want {
		t.Fatalf("%q and %q compare %d (%v), but their keys by character compare %d", a, b, want, err, got)
	}
}

func TestKeysSortAsValuesCompare(t *testing.T) {
	checkOrder(t, types.Int8, rapid.Int8())
	checkOrder(t, types.Int16, rapid.Int16())
	checkOrder(t, types.Int32, rapid.Int32())
	checkOrder(t, types.Int64, rapid.Int64())
	checkOrder(t, types.Uint8, rapid.Uint8())
	checkOrder(t, types.Uint16, rapid.Uint16())
	checkOrder(t, types.Uint32, rapid.Uint32())
	checkOrder(t, types.Uint64, rapid.Uint64())
	checkOrder(t, types.Float32, rapid.Float32())
	checkOrder(t, types.Float64, rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{0, math.Copysign(0, -1)})))
	checkOrder(t, types.InternalDecimalType, anyDecimal())
	checkOrder(t, types.Year, rapid.Int16Range(1901, 2155))
	checkOrder(t, types.MustCreateBitType(64), rapid.Uint64())
	checkOrder(t, types.MustCreateEnumType([]string{"z", "a", "m"}, sql.Collation_Default), rapid.Uint16Range(1, 3))
	checkOrder(t, types.MustCreateSetType([]string{"z", "a", "m"}, sql.Collation_Default), rapid.Uint64Range(0, 7))
	checkOrder(t, types.Time, rapid.Map(rapid.Int64Range(-3e12, 3e12), func(n int64) types.Timespan { return types.Timespan(n) }))
	checkOrder(t, types.Date, rapid.Map(rapid.Int64Range(-700_000, 2_900_000), func(days int64) time.Time { return time.Unix(days*86400, 0).UTC() }))
	checkOrder(t, types.DatetimeMaxPrecision, rapid.Map(rapid.Int64Range(-6e16, 2e17), time.UnixMicro))
	checkOrder(t, types.LongBlob, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xbe, 0xbf, 0xc0, 0xfe, 0xff}), 0, 3))
}

func TestKeysSortAsEveryCollation(t *testing.T) {
	texts := rapid.StringOfN(rapid.OneOf(rapid.RuneFrom([]rune("\x00 aAáÄbßs中😀")), rapid.Rune()), 0, 3, -1)
	for all := sql.NewCollationsIterator(); ; {
		collation, ok := all.Next()
		if !ok {
			return
		}
		if typ, err := types.CreateString(sqltypes.VarChar, 10, collation.ID); err == nil && !types.IsBinaryType(typ) {
			checkOrder(t, typ, texts)
		}
	}
}

func TestLocateAFractionAmongIntegers(t *testing.T) {
	c, _ := For(types.Int64)
	rapid.Check(t, func(t *rapid.T) {
		bound, n := anyDecimal().Draw(t, "bound"), rapid.Int64().Draw(t, "n")
		if near, err := bound.Float64(); err == nil && math.Abs(near) < 1e15 {
			n = int64(near) + n%2
		}
		below, above, _ := c.Locate(context.Background(), bound, 0)
		part, order := keypart.AppendInt(nil, n), apd.New(n, 0).Cmp(bound)
		if (bytes.Compare(part, below) < 0) != (order < 0) || (bytes.Compare(part, above) >= 0) != (order > 0) {
			t.Fatalf("%v is located at %x..%x, and %d is %x", bound, below, above, n, part)
		}
		if got, ok := Integer(part); !ok || int64(got) != n {
			t.Fatalf("%d came back as %d", n, int64(got))
		}
	})
}
