package binlog

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/partial"
)

// The types of MySQL's binary JSON. That of a large object or array follows the small one's, and an unsigned integer's the signed one's.
const (
	jsonObject  = 0
	jsonArray   = 2
	jsonLiteral = 4
	jsonInt16   = 5
	jsonUint16  = 6
	jsonInt32   = 7
	jsonUint32  = 8
	jsonInt64   = 9
	jsonUint64  = 10
	jsonDouble  = 11
	jsonString  = 12
	jsonOpaque  = 15
)

type jsonValue struct {
	kind byte
	data []byte
}

// encodeJSON takes what row.ParseJSON returns.
func encodeJSON(doc any) []byte {
	v := jsonOf(doc)
	return append([]byte{v.kind}, v.data...)
}

func jsonOf(doc any) jsonValue {
	switch v := doc.(type) {
	case nil:
		return jsonValue{jsonLiteral, []byte{0}}
	case bool:
		if v {
			return jsonValue{jsonLiteral, []byte{1}}
		}
		return jsonValue{jsonLiteral, []byte{2}}
	case string:
		return jsonValue{jsonString, append(binary.AppendUvarint(nil, uint64(len(v))), v...)}
	case float64:
		if v == math.Trunc(v) && math.Abs(v) < 1<<53 {
			return jsonOf(int64(v))
		}
		return jsonValue{jsonDouble, le.AppendUint64(nil, math.Float64bits(v))}
	case *apd.Decimal: // see row.WholeDouble
		f, _ := v.Float64()
		return jsonValue{jsonDouble, le.AppendUint64(nil, math.Float64bits(f))}
	case int64:
		if v > math.MaxUint32 { // see document.Signed
			return unsignedJSON(uint64(v))
		}
		return signedJSON(v)
	case uint64:
		return unsignedJSON(v)
	case document.Typed:
		return typedJSON(v)
	case []any:
		return container(jsonArray, nil, v)
	case map[string]any:
		names := slices.SortedFunc(maps.Keys(v), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
		members := make([]any, len(names))
		for i, name := range names {
			members[i] = v[name]
		}
		return container(jsonObject, names, members)
	}
	panic(fmt.Sprintf("binlog: a document holds a %T", doc))
}

func signedJSON(n int64) jsonValue {
	switch n {
	case int64(int16(n)):
		return jsonValue{jsonInt16, le.AppendUint16(nil, uint16(n))}
	case int64(int32(n)):
		return jsonValue{jsonInt32, le.AppendUint32(nil, uint32(n))}
	}
	return jsonValue{jsonInt64, le.AppendUint64(nil, uint64(n))}
}

func unsignedJSON(n uint64) jsonValue {
	switch {
	case n <= math.MaxUint16:
		return jsonValue{jsonUint16, le.AppendUint16(nil, uint16(n))}
	case n <= math.MaxUint32:
		return jsonValue{jsonUint32, le.AppendUint32(nil, uint32(n))}
	}
	return jsonValue{jsonUint64, le.AppendUint64(nil, n)}
}

func typedJSON(t document.Typed) jsonValue {
	switch v := t.Value.(type) {
	case int64:
		return signedJSON(v)
	case *apd.Decimal:
		scale := max(0, -int(v.Exponent))
		precision := scale + max(1, int(v.NumDigits())+int(v.Exponent))
		return opaque(mysql.TypeNewDecimal, appendDecimal([]byte{byte(precision), byte(scale)}, v, precision, scale))
	case string:
		return opaqueOf(t.Type, v)
	}
	return jsonOf(t.Value)
}

// opaqueOf takes the text that a value prints as.
func opaqueOf(t document.Type, text string) jsonValue {
	code, layout := byte(mysql.TypeDateTime), time.DateTime
	switch t {
	case document.Bit, document.Blob: // base64:typeCODE:DATA
		number, encoded, _ := strings.Cut(strings.TrimPrefix(text, "base64:type"), ":")
		named, _ := strconv.Atoi(number)
		data, _ := base64.StdEncoding.DecodeString(encoded)
		return opaque(byte(named), data)
	case document.Time:
		span, _ := time.ParseDuration(strings.Replace(strings.Replace(text, ":", "h", 1), ":", "m", 1) + "s")
		return opaque(mysql.TypeTime, le.AppendUint64(nil, uint64(packTime(span.Microseconds()))))
	case document.Timestamp:
		code = mysql.TypeTimestamp
	case document.Date:
		code, layout = mysql.TypeDate, time.DateOnly
	}
	var packed int64 // of the zero date, which does not parse
	if moment, err := time.Parse(layout, text); err == nil {
		packed = packDatetime(moment)
	} else if year, month, day := 0, 0, 0; !strings.HasPrefix(text, "0000-00-00") {
		fmt.Sscanf(text, "%d-%d-%d", &year, &month, &day)
		packed = packDatetime(partial.Date(year, month, day))
	}
	return opaque(code, le.AppendUint64(nil, uint64(packed)))
}

func opaque(code byte, data []byte) jsonValue {
	return jsonValue{jsonOpaque, append(binary.AppendUvarint([]byte{code}, uint64(len(data))), data...)}
}

// container has offsets of two bytes if they reach, and otherwise of four.
func container(kind byte, names []string, members []any) jsonValue {
	values := make([]jsonValue, len(members))
	for i, member := range members {
		values[i] = jsonOf(member)
	}
	if data := layOut(names, values, 2); len(data) <= math.MaxUint16 {
		return jsonValue{kind, data}
	}
	return jsonValue{kind + 1, layOut(names, values, 4)}
}

// layOut returns
//
//	| count | size | offset, length uint16 of each name | type, offset of each value | names | values |
//
// A literal or an integer takes the place of its offset, if it fits there.
func layOut(names []string, values []jsonValue, width int) []byte {
	headBytes := 2*width + len(names)*(width+2) + len(values)*(1+width)
	var entries []byte
	out := make([]byte, headBytes)
	for _, name := range names {
		entries = le.AppendUint16(appendLittle(entries, uint64(len(out)), width), uint16(len(name)))
		out = append(out, name...)
	}
	for _, v := range values {
		entries = append(entries, v.kind)
		if v.kind >= jsonLiteral && v.kind <= jsonUint32 && len(v.data) <= width {
			entries = append(append(entries, v.data...), make([]byte, width-len(v.data))...)
		} else {
			entries, out = appendLittle(entries, uint64(len(out)), width), append(out, v.data...)
		}
	}
	copy(out, append(appendLittle(appendLittle(nil, uint64(len(values)), width), uint64(len(out)), width), entries...))
	return out
}
