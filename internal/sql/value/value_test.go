package value

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
)

func mustPanic(t *testing.T, what string, f func()) {
	t.Helper()
	defer func() {
		if recover() == nil {
			t.Errorf("%s did not panic", what)
		}
	}()
	f()
}

func TestAValueKeepsItsFormWhateverItsBits(t *testing.T) {
	if size := reflect.TypeFor[Value]().Size(); size != 16 {
		t.Errorf("a Value has %d bytes", size)
	}
	for _, n := range []int64{0, -1, math.MinInt64, math.MaxInt64, int64(bytesTag)<<tagShift | 5} {
		forms := []Form{Int(n).Form(), Uint(uint64(n)).Form(), Float(float64(n)).Form(), Duration(n).Form()}
		if !slices.Equal(forms, []Form{FormInt, FormUint, FormFloat, FormDuration}) || Int(n).IsNull() {
			t.Errorf("%d has the forms %v", n, forms)
		}
		if Int(n).Int() != n || Uint(uint64(n)).Uint() != uint64(n) || Float(float64(n)).Float() != float64(n) || Duration(n).Micros() != n {
			t.Errorf("%d does not come back", n)
		}
		mustPanic(t, "reading a number as bytes", func() { Int(n).Bytes() })
	}
	for _, empty := range []Value{Text(""), Bytes(nil), Bytes([]byte("a")[1:])} {
		if empty.IsNull() || empty.Form() != FormBytes || empty.Text() != "" {
			t.Errorf("an empty string has the form %s", empty.Form())
		}
	}
	if !Null.IsNull() || Null.Form() != FormNull {
		t.Errorf("NULL has the form %s", Null.Form())
	}
	mustPanic(t, "reading NULL as bytes", func() { Null.Bytes() })
	mustPanic(t, "reading bytes as a blob", func() { Text("a").Blob() })
}

func TestTypesWithTheSameMembersAreEqual(t *testing.T) {
	enum := func(names ...string) Type { return Type{Kind: KindEnum, Members: NewMembers(names...)} }
	lists := [][]string{nil, {""}, {"", ""}, {"a", "bc"}, {"ab", "c"}, {"bc", "a"}, {"a\x00", "é", ""}}
	for i, a := range lists {
		if got := enum(a...).Members.Names(); !slices.Equal(got, a) {
			t.Errorf("%q came back as %q", a, got)
		}
		for j, b := range lists {
			if equal := enum(a...) == enum(slices.Clone(b)...); equal != (i == j) {
				t.Errorf("%q == %q is %t", a, b, equal)
			}
		}
	}
}

func TestIntRange(t *testing.T) {
	for typ, want := range map[Type][2]any{
		{Kind: KindInt, Bits: 24}:                 {int64(-8388608), uint64(8388607)},
		{Kind: KindInt, Bits: 64}:                 {int64(math.MinInt64), uint64(math.MaxInt64)},
		{Kind: KindInt, Bits: 64, Unsigned: true}: {int64(0), uint64(math.MaxUint64)},
		{Kind: KindBit, Bits: 1}:                  {int64(0), uint64(1)},
	} {
		if least, greatest := typ.IntRange(); [2]any{least, greatest} != want {
			t.Errorf("%+v: from %d to %d", typ, least, greatest)
		}
	}
}

func TestValuesPrint(t *testing.T) {
	values := []Value{Null, Int(math.MinInt64), Uint(math.MaxUint64), Decimal(-150, 2), Float(0.5), Datetime(Civil{Year: 1961}), Duration(-7), Text("a")}
	const want = `[NULL -9223372036854775808 18446744073709551615 -1.50 0.5 1961-00-00 00:00:00.000000 -7µs "a"]`
	if got := fmt.Sprint(values); got != want {
		t.Errorf("got %s", got)
	}
}
