package row

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// A stored document is the text that a client sees. If any of its scalars is a document.Typed, then a zero
// byte follows, and a letter for each scalar in the order of document.MapScalars:
//
//	{"id": 7, "on": "2027-01-04", "to": "Ann"} \0 u d .
const (
	endOfText = 0
	untyped   = '.'
)

// formatJSON is storedDocument for one of go-mysql-server's.
func formatJSON(ctx context.Context, doc sql.JSONWrapper) ([]byte, error) {
	root, err := doc.ToInterface(ctx)
	if err != nil {
		return nil, err
	}
	return storedDocument(root)
}

// sameDocument reports whether two documents are stored alike. It formats only the scalars that leave a doubt, such as 1 and 1.0.
func sameDocument(ctx context.Context, a, b any) bool {
	same := func(a, b any) bool { return sameDocument(ctx, a, b) }
	switch x := a.(type) {
	case map[string]any:
		if y, ok := b.(map[string]any); ok {
			return maps.EqualFunc(x, y, same)
		}
	case []any:
		if y, ok := b.([]any); ok {
			return slices.EqualFunc(x, y, same)
		}
	case float64:
		if y, ok := b.(float64); ok && math.Float64bits(x) == math.Float64bits(y) {
			return true
		}
	case nil, bool, string:
		if a == b {
			return true
		}
	}
	return formattedAlike(ctx, a, b)
}

func formattedAlike(ctx context.Context, a, b any) bool {
	x, errX := formatJSON(ctx, types.JSONDocument{Val: a})
	y, errY := formatJSON(ctx, types.JSONDocument{Val: b})
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

// exactInFloat is the first integer whose successor a float64 cannot hold. Below it, a whole float64 stands for an integer.
const exactInFloat = 1 << 53

// WithoutTypes returns a value as it would be read back if documents were stored as plain text, as they were
// in release 0.1.0. Then a zero has no sign either, as that release would drop it from
// the entry of an index. It returns false if that is the value itself.
func WithoutTypes(ctx context.Context, v any) (_ any, changed bool, err error) {
	doc, ok := v.(types.JSONDocument)
	if !ok || !document.HasTypes(doc.Val) && !document.AnyScalar(doc.Val, isNegativeZero) {
		return v, false, nil
	}
	doc.Val = document.MapScalars(doc.Val, func(v any) any {
		if isNegativeZero(v) {
			return WholeDouble(0)
		}
		return v
	})
	stored, err := formatJSON(ctx, doc)
	if err == nil {
		doc, err = ParseJSON(TextOf(stored))
	}
	return doc, true, err
}

// ParseJSON reads a stored document. go-mysql-server's parser makes a float of
// every number, which would round an id that JSON_OBJECT had kept exact.
func ParseJSON(stored []byte) (types.JSONDocument, error) {
	text, letters, typed := bytes.Cut(stored, []byte{endOfText})
	r := jsonReader{rest: text, rawNumbers: typed}
	v := r.value(0)
	if r.err != nil {
		return types.JSONDocument{}, r.err
	} else if !typed {
		return types.JSONDocument{Val: v}, nil
	}
	scalars := 0
	v = document.MapScalars(v, func(v any) any {
		scalars++
		if scalars > len(letters) {
			return nil
		}
		return restoreType(v, document.Type(letters[scalars-1]))
	})
	if scalars != len(letters) {
		return types.JSONDocument{}, fmt.Errorf("a document has %d scalars, and types for %d", scalars, len(letters))
	}
	return types.JSONDocument{Val: v}, nil
}

// restoreType takes a scalar as the reader gives it.
func restoreType(v any, t document.Type) any {
	number, isNumber := v.(json.Number)
	switch {
	case t == untyped && isNumber:
		f, _ := number.Float64()
		return exactNumber([]byte(number), f)
	case t == untyped:
		return v
	case isNumber && t == document.Signed:
		v, _ = number.Int64()
	case isNumber && t == document.Unsigned:
		v, _ = strconv.ParseUint(string(number), 10, 64)
	case isNumber:
		v, _, _ = apd.NewFromString(string(number))
	}
	return document.Typed{Type: t, Value: v}
}

// KeepIntegers parses v if it is JSON text that may hold an integer too long for a float, or a double that would pass for an integer.
// It returns anything else as it is.
func KeepIntegers(v any) any {
	text, _ := v.([]byte)
	if s, ok := v.(string); ok {
		text = []byte(s)
	}
	if needsCare(text) && json.Valid(text) {
		if doc, err := ParseJSON(text); err == nil {
			return doc
		}
	}
	return v
}

func needsCare(text []byte) bool {
	const exactDigits = 15
	digits := 0
	for _, c := range text {
		if digits > 0 && marksDouble(c) {
			return true
		} else if c < '0' || c > '9' {
			digits = 0
		} else {
			digits++
			if digits > exactDigits {
				return true
			}
		}
	}
	return false
}

// exactNumber returns a number as a document holds it, given its text and the nearest float.
func exactNumber(text []byte, f float64) any {
	if f > -exactInFloat && f < exactInFloat {
		if f == math.Trunc(f) && slices.ContainsFunc(text, marksDouble) {
			return WholeDouble(f)
		}
		return f
	}
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return n
	}
	if n, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		return n
	}
	return f
}

func marksDouble(c byte) bool { return c == '.' || c == 'e' || c == 'E' }

// WholeDouble returns a whole number, smaller than exactInFloat, as a document holds a double. A float would print as an integer.
func WholeDouble(f float64) *apd.Decimal {
	d := apd.New(int64(f)*10, -1)
	d.Negative = math.Signbit(f)
	return d
}

func isNegativeZero(v any) bool {
	d, ok := v.(*apd.Decimal)
	return ok && d.Negative && d.IsZero()
}
