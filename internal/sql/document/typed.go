package document

import (
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"time"
)

// Type is one of the types that MySQL's documents have, and JSON text lacks. The letters are stored.
type Type byte

const (
	// Signed is needed only above 32 bits, where MySQL parses a number in JSON text as Unsigned.
	Signed   Type = 's'
	Unsigned Type = 'u'
	Decimal  Type = 'n'
	Date     Type = 'd'
	Time     Type = 't'
	Datetime Type = 'm'
	Bit      Type = 'i'
	Blob     Type = 'b'
	// Timestamp differs from Datetime only in its name. It needs version.Release030.
	Timestamp Type = 'p'
)

var typeNames = map[Type]string{
	Signed: "INTEGER", Unsigned: "UNSIGNED INTEGER", Decimal: "DECIMAL", Date: "DATE", Time: "TIME", Datetime: "DATETIME", Timestamp: "TIMESTAMP", Bit: "BIT", Blob: "BLOB",
}

// String returns what JSON_TYPE calls t, or "" if t is no Type.
func (t Type) String() string { return typeNames[t] }

// Typed is a scalar that came from a SQL value, and keeps its type. A date that is put
// in a document prints as a string, but compares as a date and equals no string.
type Typed struct {
	Type Type
	// Value is the number or the string that it prints as.
	Value any
}

// Scalar returns what v prints as if it is Typed, and otherwise v.
func Scalar(v any) any {
	if typed, ok := v.(Typed); ok {
		return typed.Value
	}
	return v
}

// HasTypes reports whether anything in a document is Typed.
func HasTypes(doc any) bool {
	return AnyScalar(doc, func(v any) bool {
		_, typed := v.(Typed)
		return typed
	})
}

// AnyScalar reports whether something is true of any scalar in a document.
func AnyScalar(doc any, is func(any) bool) bool {
	switch doc := doc.(type) {
	case []any:
		return slices.ContainsFunc(doc, func(element any) bool { return AnyScalar(element, is) })
	case map[string]any:
		for _, member := range doc {
			if AnyScalar(member, is) {
				return true
			}
		}
		return false
	}
	return is(doc)
}

// MapScalars returns a copy of a document with each scalar replaced. It takes an object's
// members in the order of their names' bytes, so two calls meet the scalars in the same order.
func MapScalars(doc any, replace func(any) any) any {
	switch doc := doc.(type) {
	case []any:
		array := make([]any, len(doc))
		for i, element := range doc {
			array[i] = MapScalars(element, replace)
		}
		return array
	case map[string]any:
		object := make(map[string]any, len(doc))
		for _, name := range slices.Sorted(maps.Keys(doc)) {
			object[name] = MapScalars(doc[name], replace)
		}
		return object
	}
	return replace(doc)
}

func (t Typed) appendKey(dst []byte) []byte {
	text, isText := t.Value.(string)
	switch {
	case !isText:
		return AppendKey(dst, t.Value)
	case t.Type == Time:
		span, _ := time.ParseDuration(strings.Replace(strings.Replace(text, ":", "h", 1), ":", "m", 1) + "s")
		return AppendKey(append(dst, tagTime), int64(span))
	case t.Type == Bit || t.Type == Blob:
		prefix := strings.LastIndexByte(text, ':') + 1
		raw, _ := base64.StdEncoding.DecodeString(text[prefix:])
		text = text[:prefix] + string(raw)
	}
	tags := map[Type]byte{Date: tagDate, Datetime: tagMoment, Timestamp: tagMoment, Bit: tagBit, Blob: tagBlob}
	return appendText(append(dst, tags[t.Type]), text)
}
