package document

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// A key begins with one of these, which are in MySQL's order of types.
const (
	tagEnd byte = iota // of an array or an object
	tagNull
	tagNegative
	tagZero
	tagPositive
	tagString
	tagObject
	tagArray
	tagFalse
	tagTrue
	tagDate
	tagTime
	tagMoment
	tagOpaque
	tagBit
	tagBlob
)

// AppendKey appends bytes that sort as MySQL sorts documents, and are the same
// for equal ones. No key is the beginning of another.
func AppendKey(dst []byte, v any) []byte {
	switch v := v.(type) {
	case nil:
		return append(dst, tagNull)
	case bool:
		if v {
			return append(dst, tagTrue)
		}
		return append(dst, tagFalse)
	case string:
		return appendText(append(dst, tagString), v)
	case []any:
		dst = append(dst, tagArray)
		for _, element := range v {
			dst = AppendKey(dst, element)
		}
		return append(dst, tagEnd)
	case map[string]any: // MySQL leaves their order open
		dst = append(dst, tagObject)
		for _, name := range slices.Sorted(maps.Keys(v)) {
			dst = AppendKey(append(append(dst, tagString), invert(appendText(nil, name))...), v[name])
		}
		return append(dst, tagEnd)
	case Typed:
		return v.appendKey(dst)
	case float32:
		return AppendKey(dst, float64(v))
	case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, float64, *apd.Decimal:
		if d, _, err := apd.NewFromString(fmt.Sprint(v)); err == nil {
			return appendNumber(dst, d)
		}
	}
	return appendText(append(dst, tagOpaque), fmt.Sprint(v))
}

func appendText(dst []byte, text string) []byte {
	return append(append(dst, strings.ReplaceAll(text, "\x00", "\x00\xff")...), 0, 0)
}

// appendNumber writes where the point is, and then the digits.
func appendNumber(dst []byte, d *apd.Decimal) []byte {
	if d.IsZero() {
		return append(dst, tagZero)
	}
	const bias = 1 << 31
	digits := d.Coeff.String()
	magnitude := binary.BigEndian.AppendUint32(nil, uint32(bias+int64(len(digits))+int64(d.Exponent)))
	magnitude = append(append(magnitude, strings.TrimRight(digits, "0")...), 0)
	if d.Negative {
		return append(append(dst, tagNegative), invert(magnitude)...)
	}
	return append(append(dst, tagPositive), magnitude...)
}

func invert(b []byte) []byte {
	for i := range b {
		b[i] = ^b[i]
	}
	return b
}

// Compare orders two documents, as their keys do.
func Compare(a, b any) int {
	if x, ok := a.(string); ok {
		if y, ok := b.(string); ok {
			return strings.Compare(x, y)
		}
	} else if x, ok := exactFloat(a); ok {
		if y, ok := exactFloat(b); ok {
			return cmp.Compare(x, y)
		}
	}
	return bytes.Compare(AppendKey(nil, a), AppendKey(nil, b))
}

// exactFloat returns a number as a float, if it is in the range in which a float holds every integer.
func exactFloat(v any) (f float64, ok bool) {
	f, ok = v.(float64)
	if n, isInteger := v.(int64); isInteger {
		f, ok = float64(n), true
	}
	return f, ok && math.Abs(f) < 1<<53
}

// Contains is JSON_CONTAINS. That may take quadratic time, so it gives up, with false, once ctx is done.
func Contains(ctx context.Context, target, candidate any) bool {
	switch target := target.(type) {
	case map[string]any:
		members, ok := candidate.(map[string]any)
		for name, wanted := range members {
			if held, found := target[name]; !found || !Contains(ctx, held, wanted) {
				return false
			}
		}
		return ok
	case []any:
		const worthHashing = 8
		all := asArray(candidate)
		var held map[string]bool
		if len(all) >= worthHashing {
			held = keysOf(target)
		}
		for _, wanted := range all {
			found := held != nil && held[string(AppendKey(nil, wanted))] ||
				slices.ContainsFunc(target, func(v any) bool { return Contains(ctx, v, wanted) })
			if !found || ctx.Err() != nil {
				return false
			}
		}
		return true
	}
	return isScalar(candidate) && Compare(target, candidate) == 0
}

func isScalar(v any) bool {
	switch v.(type) {
	case []any, map[string]any:
		return false
	}
	return true
}

// Overlaps is JSON_OVERLAPS.
func Overlaps(a, b any) bool {
	first, firstIsObject := a.(map[string]any)
	if second, ok := b.(map[string]any); ok && firstIsObject {
		for name, left := range first {
			if right, found := second[name]; found && Compare(left, right) == 0 {
				return true
			}
		}
		return false
	}
	held := keysOf(asArray(a))
	return slices.ContainsFunc(asArray(b), func(v any) bool { return held[string(AppendKey(nil, v))] })
}

func keysOf(array []any) map[string]bool {
	keys := make(map[string]bool, len(array))
	for _, v := range array {
		keys[string(AppendKey(nil, v))] = true
	}
	return keys
}
