package binlog

import (
	"bytes"
	"math"
	"math/bits"
	"reflect"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// column is how a table's map describes a column, and how its values are written.
type column struct {
	kind      query.Type
	collation sql.CollationID // zero if it has none
	encoding
}

type encoding struct {
	code     byte
	metadata []byte
	append   func(dst []byte, v any) []byte // takes what package row decodes
}

func newColumn(stored catalog.Type, t sql.Type) column {
	c := column{kind: t.Type()}
	if collated, ok := t.(sql.TypeWithCollation); ok {
		c.collation = collated.Collation()
	}
	if text, ok := t.(sql.StringType); ok {
		c.encoding = stringEncoding(text, stored.Size)
	} else if c.encoding, ok = fixedEncodings[c.kind]; !ok {
		c.encoding = sizedEncoding(c.kind, stored)
	}
	return c
}

var fixedEncodings = map[query.Type]encoding{
	sqltypes.Int8: {mysql.TypeTiny, nil, integer(1)}, sqltypes.Uint8: {mysql.TypeTiny, nil, integer(1)},
	sqltypes.Int16: {mysql.TypeShort, nil, integer(2)}, sqltypes.Uint16: {mysql.TypeShort, nil, integer(2)},
	sqltypes.Int24: {mysql.TypeInt24, nil, integer(3)}, sqltypes.Uint24: {mysql.TypeInt24, nil, integer(3)},
	sqltypes.Int32: {mysql.TypeLong, nil, integer(4)}, sqltypes.Uint32: {mysql.TypeLong, nil, integer(4)},
	sqltypes.Int64: {mysql.TypeLongLong, nil, integer(8)}, sqltypes.Uint64: {mysql.TypeLongLong, nil, integer(8)},

	sqltypes.Float32: {mysql.TypeFloat, []byte{4}, func(dst []byte, v any) []byte { return le.AppendUint32(dst, math.Float32bits(v.(float32))) }},
	sqltypes.Float64: {mysql.TypeDouble, []byte{8}, func(dst []byte, v any) []byte { return le.AppendUint64(dst, math.Float64bits(v.(float64))) }},
	sqltypes.Year:    {mysql.TypeYear, nil, func(dst []byte, v any) []byte { return append(dst, byte(max(v.(int16)-1900, 0))) }},
	sqltypes.Date:    {mysql.TypeDate, nil, func(dst []byte, v any) []byte { return appendDate(dst, v.(time.Time)) }},

	sqltypes.TypeJSON: {mysql.TypeJSON, []byte{4}, func(dst []byte, v any) []byte { return appendSized(dst, encodeJSON(v.(types.JSONDocument).Val), 4) }},
	sqltypes.Geometry: {mysql.TypeGeometry, []byte{4}, func(dst []byte, v any) []byte { return appendSized(dst, v.(types.GeometryValue).Serialize(), 4) }},
	sqltypes.Vector:   {mysql.TypeBlob, []byte{4}, func(dst []byte, v any) []byte { return appendSized(dst, v.([]byte), 4) }},
}

func integer(bytes int) func([]byte, any) []byte {
	return func(dst []byte, v any) []byte {
		n := reflect.ValueOf(v)
		if n.CanInt() {
			return appendLittle(dst, uint64(n.Int()), bytes)
		}
		return appendLittle(dst, n.Uint(), bytes)
	}
}

// appendSized appends a length of so many bytes, and the data.
func appendSized(dst, data []byte, lengthBytes int) []byte {
	return append(appendLittle(dst, uint64(len(data)), lengthBytes), data...)
}

// bytesFor returns how many it takes to count up to n.
func bytesFor(n int64) int { return max(1, (bits.Len64(uint64(n))+7)/8) }

func stringEncoding(t sql.StringType, size int64) (e encoding) {
	collation, lengthBytes := t.Collation(), min(bytesFor(size), 4)
	if types.IsTextBlob(t) {
		e.code, e.metadata = mysql.TypeBlob, []byte{byte(lengthBytes)}
	} else {
		size *= collation.CharacterSet().MaxLength()
		lengthBytes = min(bytesFor(size), 2)
		e.code, e.metadata = mysql.TypeVarchar, le.AppendUint16(nil, uint16(min(size, math.MaxUint16)))
	}
	if t.Type() == sqltypes.Char || t.Type() == sqltypes.Binary { // two bits of the size hide in the type
		e.code, e.metadata = mysql.TypeString, []byte{mysql.TypeString ^ byte(size>>8<<4), byte(size)}
	}
	e.append = func(dst []byte, v any) []byte {
		if text, ok := v.(string); ok {
			return appendSized(dst, encodeText(text, collation), lengthBytes)
		} else if t.Type() == sqltypes.Binary { // readers pad it again
			return appendSized(dst, bytes.TrimRight(v.([]byte), "\x00"), lengthBytes)
		}
		return appendSized(dst, v.([]byte), lengthBytes)
	}
	return e
}

// encodeText converts text, which is stored as UTF-8, to its column's character set.
func encodeText(text string, collation sql.CollationID) []byte {
	charset := collation.CharacterSet()
	if charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_utf8mb3 {
		return encodings.StringToBytes(text)
	}
	return charset.Encoder().EncodeReplaceUnknown(encodings.StringToBytes(text))
}

func sizedEncoding(kind query.Type, t catalog.Type) encoding {
	size := int(t.Size)
	switch kind {
	case sqltypes.Decimal:
		return encoding{mysql.TypeNewDecimal, []byte{byte(size), t.Scale}, func(dst []byte, v any) []byte { return appendDecimal(dst, v.(*apd.Decimal), size, int(t.Scale)) }}
	case sqltypes.Bit:
		return encoding{mysql.TypeBit, []byte{byte(size % 8), byte(size / 8)}, func(dst []byte, v any) []byte { return appendBig(dst, v.(uint64), (size+7)/8) }}
	case sqltypes.Enum:
		bytes := bytesFor(int64(len(t.Members)))
		return encoding{mysql.TypeString, []byte{mysql.TypeEnum, byte(bytes)}, integer(bytes)}
	case sqltypes.Set:
		bytes := (len(t.Members) + 7) / 8
		if bytes > 4 {
			bytes = 8
		}
		return encoding{mysql.TypeString, []byte{mysql.TypeSet, byte(bytes)}, integer(bytes)}
	case sqltypes.Datetime:
		return encoding{mysql.TypeDateTime2, []byte{byte(size)}, func(dst []byte, v any) []byte { return appendDatetime(dst, v.(time.Time), size) }}
	case sqltypes.Timestamp:
		return encoding{mysql.TypeTimestamp2, []byte{byte(size)}, func(dst []byte, v any) []byte { return appendTimestamp(dst, v.(time.Time), size) }}
	}
	digits := size - 1 // of a TIME: see catalog.TypeOf
	if size == 0 {
		digits = timespan.MaxDigits
	}
	return encoding{mysql.TypeTime2, []byte{byte(digits)}, func(dst []byte, v any) []byte { return appendTime(dst, int64(v.(types.Timespan)), digits) }}
}

// bytesOfDigits is the size of a group of up to nine decimal digits.
var bytesOfDigits = [...]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}

// appendDecimal writes groups of nine digits, counted outwards from the point. The first bit is
// flipped, and so is every bit of a negative number.
func appendDecimal(dst []byte, d *apd.Decimal, precision, scale int) []byte {
	const group = 9
	var space [96]byte
	whole, fraction, _ := strings.Cut(strings.TrimLeft(encodings.BytesToString(d.Append(space[:0], 'f')), "-0"), ".")
	start, point := len(dst), precision-scale
	for at := 0; at < precision; {
		digits := min(group, precision-at)
		if at < point {
			digits = (point-at-1)%group + 1
		}
		var n uint64
		for end := at + digits; at < end; at++ {
			n *= 10
			if i := at - point; i < 0 && -i <= len(whole) {
				n += uint64(whole[len(whole)+i] - '0')
			} else if i >= 0 && i < len(fraction) {
				n += uint64(fraction[i] - '0')
			}
		}
		if d.Sign() < 0 {
			n = ^n
		}
		dst = appendBig(dst, n, bytesOfDigits[digits])
	}
	dst[start] ^= 0x80
	return dst
}
