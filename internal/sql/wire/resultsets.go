package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

// This file encodes the parts of a result. Nothing here allocates, if the output has room.

// sendColumns leaves the fields alone, since sessions share a plan's.
func (c *client) sendColumns(fields ...*querypb.Field) {
	for _, field := range fields {
		c.endPacket(c.appendColumn(c.beginPacket(), field))
	}
}

func (c *client) appendColumn(out []byte, f *querypb.Field) []byte {
	for _, name := range [...]string{"def", f.Database, f.Table, f.OrgTable, f.Name, f.OrgName} {
		out = appendString(out, c.encodeName(name))
	}
	const fixedBytes = 12
	code, flags := sqltypes.TypeToMySQL(f.Type)
	if f.Flags != 0 {
		flags = int64(f.Flags)
	}
	out = binary.LittleEndian.AppendUint16(append(out, fixedBytes), uint16(f.Charset))
	out = binary.LittleEndian.AppendUint32(out, f.ColumnLength)
	out = binary.LittleEndian.AppendUint16(append(out, byte(code)), uint16(flags))
	return append(out, byte(f.Decimals), 0, 0)
}

// endColumns sends an EOF to a client that expects one there.
func (c *client) endColumns(flags uint16) {
	if !c.can(mysql.CapabilityClientDeprecateEOF) {
		c.endRows(flags, 0)
	}
}

// endRows sends an EOF, or the OK that stands for one, with some flags added to the status.
func (c *client) endRows(flags, warnings uint16) {
	le, out := binary.LittleEndian, c.beginPacket()
	if c.can(mysql.CapabilityClientDeprecateEOF) {
		c.endPacket(appendOK(out, mysql.EOFPacket, 0, 0, c.status|flags, warnings))
	} else {
		c.endPacket(le.AppendUint16(le.AppendUint16(append(out, mysql.EOFPacket), warnings), c.status|flags))
	}
}

func appendOK(out []byte, kind byte, affected, insertID uint64, status, warnings uint16) []byte {
	out = appendLength(appendLength(append(out, kind), affected), insertID)
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(out, status), warnings)
}

func appendLength(out []byte, n uint64) []byte {
	switch {
	case n < 0xfb:
		return append(out, byte(n))
	case n <= math.MaxUint16:
		return binary.LittleEndian.AppendUint16(append(out, 0xfc), uint16(n))
	case n < 1<<24:
		return append(out, 0xfd, byte(n), byte(n>>8), byte(n>>16))
	}
	return binary.LittleEndian.AppendUint64(append(out, 0xfe), n)
}

func appendString[T string | []byte](out []byte, s T) []byte {
	return append(appendLength(out, uint64(len(s))), s...)
}

// makeRoom grows out at most once for a row, since appending large values one by one would copy the first many times.
func makeRoom(out []byte, row []sqltypes.Value) []byte {
	const mostExtra = 13 // that a value takes beyond its text
	size := 2
	for _, v := range row {
		size += v.Len() + mostExtra
	}
	return slices.Grow(out, size)
}

func appendTextRow(out []byte, row []sqltypes.Value) ([]byte, error) {
	out = makeRoom(out, row)
	for _, v := range row {
		if v.IsNull() {
			out = append(out, mysql.NullValue)
		} else {
			out = appendString(out, v.Raw())
		}
	}
	return out, nil
}

// appendBinaryRow adds a zero, a bitmap of NULLs whose first two bits are unused, and the other values.
func appendBinaryRow(out []byte, row []sqltypes.Value) (_ []byte, err error) {
	const unusedBits = 2
	bitmap := len(out) + 1
	out = append(makeRoom(out, row), make([]byte, 1+(len(row)+unusedBits+7)/8)...)
	for i, v := range row {
		if v.IsNull() {
			out[bitmap+(i+unusedBits)/8] |= 1 << ((i + unusedBits) % 8)
		} else if out, err = appendBinary(out, v); err != nil {
			return nil, fmt.Errorf("encoding %v: %w", v, err)
		}
	}
	return out, nil
}

// integerBytes returns zero for any other type.
func integerBytes(t querypb.Type) int {
	switch t {
	case sqltypes.Int8, sqltypes.Uint8:
		return 1
	case sqltypes.Int16, sqltypes.Uint16, sqltypes.Year:
		return 2
	case sqltypes.Int24, sqltypes.Uint24, sqltypes.Int32, sqltypes.Uint32:
		return 4
	case sqltypes.Int64, sqltypes.Uint64:
		return 8
	}
	return 0
}

func appendBinary(out []byte, v sqltypes.Value) ([]byte, error) {
	le, text := binary.LittleEndian, v.Raw()
	if width := integerBytes(v.Type()); width > 0 {
		digits, negative := bytes.CutPrefix(text, []byte("-"))
		n, err := strconv.ParseUint(string(digits), 10, 64)
		if negative {
			n = -n
		}
		return le.AppendUint64(out, n)[:len(out)+width], err
	}
	switch v.Type() {
	case sqltypes.Float32:
		f, err := strconv.ParseFloat(string(text), 32)
		return le.AppendUint32(out, math.Float32bits(float32(f))), err
	case sqltypes.Float64:
		f, err := strconv.ParseFloat(string(text), 64)
		return le.AppendUint64(out, math.Float64bits(f)), err
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp: // see decoder.date
		part, micros := timeParts(text)
		whole := le.AppendUint16(make([]byte, 0, 11), uint16(part[0]))
		whole = append(whole, byte(part[1]), byte(part[2]), byte(part[3]), byte(part[4]), byte(part[5]))
		return appendShortest(out, le.AppendUint32(whole, micros), 7, 4, 0), nil
	case sqltypes.Time: // see decoder.time
		part, micros := timeParts(text)
		whole := make([]byte, 1, 12)
		if bytes.HasPrefix(text, []byte("-")) {
			whole[0] = 1
		}
		whole = append(le.AppendUint32(whole, part[0]/24), byte(part[0]%24), byte(part[1]), byte(part[2]))
		return appendShortest(out, le.AppendUint32(whole, micros), 8, 0), nil
	}
	return appendString(out, text), nil
}

// appendShortest cuts a date or a time to the least of some falling lengths that leaves out only zeros.
// Drivers tell the zero date, and that there is no fraction, by a value's length.
func appendShortest(out, whole []byte, lengths ...int) []byte {
	needed := len(bytes.TrimRight(whole, "\x00"))
	for _, length := range lengths {
		if length >= needed {
			whole = whole[:length]
		}
	}
	return appendString(out, whole)
}

// timeParts returns the numbers in a date or a time, without a sign.
func timeParts(text []byte) (parts [6]uint32, micros uint32) {
	whole, fraction, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("-")), []byte("."))
	i := 0
	for _, b := range whole {
		if '0' <= b && b <= '9' {
			parts[i] = 10*parts[i] + uint32(b-'0')
		} else {
			i = min(i+1, len(parts)-1)
		}
	}
	for i := range 6 {
		micros *= 10
		if i < len(fraction) {
			micros += uint32(fraction[i] - '0')
		}
	}
	return parts, micros
}
