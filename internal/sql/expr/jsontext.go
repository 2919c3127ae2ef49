package expr

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// A document is held as nil, a bool, a string, a number, a document.Typed, an []any or a map[string]any.
// A number that is parsed is a float64, unless that would lose digits. Since a whole float64 so stands for
// an integer, a double such as 1.0 is held as a decimal. Documents are immutable, and share parts.

// maxDepth is how deep MySQL lets a document be.
const maxDepth = 100

var (
	errTooDeep = sqlerr.Code{Number: 3157, State: "22032"}.New("The JSON document exceeds the maximum depth of %d", maxDepth)
	errNullKey = sqlerr.Code{Number: 3158, State: "22032"}.New("JSON documents may not contain NULL member names")
)

// parsedBytes bounds the memory that parsing takes. Each value follows one of a few punctuation characters.
func parsedBytes(text string) int64 {
	count := func(punctuation string) int64 { return int64(strings.Count(text, punctuation)) }
	return 3*int64(len(text)) + 4*cellBytes*(count(",")+count("[")+count(":")) + 12*cellBytes*count("{")
}

// DocumentBytes estimates the memory that v takes once it is parsed as JSON. It is 0 if v has been parsed.
func DocumentBytes(env *Env, v value.Value) (int64, error) {
	if v.Form() == value.FormDocument {
		return 0, nil
	}
	text, err := fetchString(env, v)
	return parsedBytes(text), err
}

// IsJSONText is json.Valid, but refuses what is not Unicode, for which Go's parser would silently put U+FFFD.
func IsJSONText(text string) bool {
	if !json.Valid(asBytes(text)) || !utf8.ValidString(text) {
		return false
	}
	const escapeBytes = len(`\u0000`)
	escaped := func(text string) rune { // or 0, if text begins with no such escape
		if !strings.HasPrefix(text, `\u`) {
			return 0
		}
		unit, _ := strconv.ParseUint(text[len(`\u`):escapeBytes], 16, 16)
		return rune(unit)
	}
	for i := strings.IndexByte(text, '\\'); i >= 0; i = strings.IndexByte(text, '\\') {
		switch first := escaped(text[i:]); {
		case !utf16.IsSurrogate(first):
			text = text[i+len(`\n`):]
		case utf16.DecodeRune(first, escaped(text[i+escapeBytes:])) == utf8.RuneError:
			return false
		default:
			text = text[i+2*escapeBytes:]
		}
	}
	return true
}

// checkUnicode refuses a string that no document can hold.
func checkUnicode(text string) error {
	if utf8.ValidString(text) {
		return nil
	}
	return sqlerr.Code{Number: 1300, State: "HY000"}.New("Invalid utf8mb4 character string: '%.32X'", text)
}

// parseDocument returns false if text is not JSON.
func parseDocument(env *Env, text string) (doc any, ok bool, err error) {
	if !IsJSONText(text) {
		return nil, false, nil
	} else if err := env.afford(parsedBytes(text)); err != nil {
		return nil, false, err
	}
	parsed, err := row.ParseJSON(asBytes(text))
	if err == nil {
		err = CheckDepth(parsed.Val)
	}
	return parsed.Val, err == nil && isFinite(parsed.Val), err
}

// CheckDepth refuses a document that is deeper than MySQL allows.
func CheckDepth(doc any) error {
	if depthOf(doc) > maxDepth {
		return errTooDeep
	}
	return nil
}

// parts yields the elements of an array, or the members of an object in no order.
func parts(doc any) iter.Seq[any] {
	if object, ok := doc.(map[string]any); ok {
		return maps.Values(object)
	}
	array, _ := doc.([]any)
	return slices.Values(array)
}

// depthOf counts the arrays and objects that are nested.
func depthOf(doc any) (depth int) {
	switch doc := doc.(type) {
	case []any:
		for _, element := range doc {
			depth = max(depth, depthOf(element))
		}
	case map[string]any:
		for _, member := range doc {
			depth = max(depth, depthOf(member))
		}
	default:
		return 0
	}
	return depth + 1
}

func isFinite(doc any) bool {
	return !document.AnyScalar(doc, func(v any) bool {
		f, _ := v.(float64)
		return math.IsInf(f, 0)
	})
}

// member returns a value as a part of a document. A string is not parsed.
func (x datum) member() any {
	switch k := kindOf(x.t); {
	case x.v.IsNull():
		return nil
	case k == kindFloat:
		if f := x.float(nil); f != math.Trunc(f) || math.Abs(f) >= 1<<53 {
			return f
		} else if f == 0 {
			return row.WholeDouble(f) // a decimal would lose the sign
		}
		return rescale(x.decimal(nil), 1, halfAway)
	case k == kindDecimal && hasHiddenPlaces(x.t) && placesIn(x.v) > scaleOf(x.t): // a document shows them
		return document.Typed{Type: document.Decimal, Value: x.decimal(nil)}
	case k == kindDecimal:
		return document.Typed{Type: document.Decimal, Value: rescale(x.decimal(nil), min(scaleOf(x.t), ownPlaces(x.v, x.t)), halfAway)}
	case k == kindSigned && int64(x.bits(nil)) > math.MaxUint32:
		return document.Typed{Type: document.Signed, Value: int64(x.bits(nil))}
	case k == kindSigned:
		return int64(x.bits(nil))
	case k == kindUnsigned, k == kindYear:
		return document.Typed{Type: document.Unsigned, Value: x.bits(nil)}
	case k == kindDate:
		return document.Typed{Type: document.Date, Value: x.text()}
	case k == kindSpan:
		return document.Typed{Type: document.Time, Value: datum{x.v, timespan.Of(timespan.MaxDigits)}.text()}
	case k == kindMoment:
		return document.Typed{Type: document.Datetime, Value: datum{x.v, types.DatetimeMaxPrecision}.text()}
	case k == kindBit:
		return document.Typed{Type: document.Bit, Value: x.opaque()}
	case k == kindBytes:
		return document.Typed{Type: document.Blob, Value: x.opaque()}
	}
	if doc, ok := row.DocumentOf(x.v); ok {
		return doc
	}
	return unpinned(x.text())
}

// opaque returns how bytes print in a document: the protocol's number for their type, and then lines of base 64.
func (x datum) opaque() string {
	const varchar, tinyBlob, mediumBlob, longBlob = 15, 249, 250, 251
	code, _ := sqltypes.TypeToMySQL(x.t.Type())
	switch x.t.Type() {
	case sqltypes.VarBinary:
		code = varchar
	case sqltypes.Blob:
		sizes := map[int64]int64{1<<8 - 1: tinyBlob, 1<<24 - 1: mediumBlob, 1<<32 - 1: longBlob}
		code = cmp.Or(sizes[x.t.(sql.StringType).MaxByteLength()], code)
	}
	return row.InLines(fmt.Sprintf("base64:type%d:%s", code, base64.StdEncoding.EncodeToString(asBytes(x.text()))))
}

// printedBytes bounds the text of a document that has so many others around it.
func printedBytes(doc any, depth int, pretty bool) (bytes int64) {
	bytes = int64(len(", "))
	if pretty {
		bytes += 2 * int64(1+2*depth) // its indentation, and that of its end
	}
	switch doc := document.Scalar(doc).(type) {
	case string:
		bytes += int64(len(`""`) + len(doc))
		for _, b := range asBytes(doc) {
			if b < ' ' || b == '"' || b == '\\' {
				bytes += int64(len(`u0000`))
			}
		}
	case []any:
		for i := 0; i < len(doc) && bytes <= MaxValueBytes; i++ {
			bytes += printedBytes(doc[i], depth+1, pretty)
		}
	case map[string]any:
		for key, member := range doc {
			if bytes <= MaxValueBytes {
				bytes += printedBytes(key, 0, false) + printedBytes(member, depth+1, pretty)
			}
		}
	default:
		var scratch [32]byte
		bytes += int64(len(appendJSON(scratch[:0], doc, 0, false)))
	}
	return bytes + int64(len("[]"))
}

// appendJSON prints a document as MySQL does.
func appendJSON(dst []byte, doc any, depth int, pretty bool) []byte {
	doc = document.Scalar(doc)
	switch doc := doc.(type) {
	case nil:
		return append(dst, "null"...)
	case bool:
		return strconv.AppendBool(dst, doc)
	case string:
		return document.AppendQuoted(dst, doc)
	case *apd.Decimal: // whose zero may have a sign
		return doc.Append(dst, 'f')
	case float64:
		if doc == math.Trunc(doc) && math.Abs(doc) < 1<<53 {
			return strconv.AppendInt(dst, int64(doc), 10)
		}
	case []any:
		return appendList(dst, "[]", len(doc), depth, pretty, func(dst []byte, i int) []byte {
			return appendJSON(dst, doc[i], depth+1, pretty)
		})
	case map[string]any:
		keys := document.AppendNames(nil, doc)
		return appendList(dst, "{}", len(keys), depth, pretty, func(dst []byte, i int) []byte {
			return appendJSON(append(document.AppendQuoted(dst, keys[i]), ": "...), doc[keys[i]], depth+1, pretty)
		})
	}
	return append(dst, scalarOf(doc).text()...)
}

func appendList(dst []byte, brackets string, n, depth int, pretty bool, appendPart func([]byte, int) []byte) []byte {
	breakLine := func(depth int) {
		dst = append(dst, '\n')
		for range depth {
			dst = append(dst, "  "...)
		}
	}
	dst = append(dst, brackets[0])
	for i := range n {
		if i > 0 {
			dst = append(dst, ',')
		}
		if pretty {
			breakLine(depth + 1)
		} else if i > 0 {
			dst = append(dst, ' ')
		}
		dst = appendPart(dst, i)
	}
	if pretty && n > 0 {
		breakLine(depth)
	}
	return append(dst, brackets[1])
}
