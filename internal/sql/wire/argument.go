package wire

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// This file decodes the parameters of a COM_STMT_EXECUTE:
//
//	| flags uint8 | 1 uint32 | a bit for each NULL | types follow uint8 | (type uint8, flags uint8)... | values... |

var errMalformedExecute = sqlerr.WrongArguments.New("Incorrect arguments to COM_STMT_EXECUTE")

// arguments decodes what follows the statement's id. The parameters in ahead were sent as long data, and have no value here.
func (st *preparedStatement) arguments(message []byte, ahead longData, encoding variable.Encoding) ([]sqltypes.Value, error) {
	if ahead.stray {
		return nil, errStrayLongData
	}
	d := decoder{rest: message}
	d.take(1)
	if d.number(4) != 1 {
		return nil, errMalformedExecute
	} else if st.Params == 0 {
		return nil, nil
	}
	nulls := d.take(uint64(st.Params+7) / 8)
	if d.number(1) != 0 {
		st.types = d.types(st.fewTypes[:], st.Params)
	}
	if d.failed {
		return nil, errMalformedExecute
	}
	args := d.roomFor(st.Params)
	for i := range args {
		long, isLong := ahead.values[i]
		switch {
		case !isLong && nulls[i/8]&(1<<(i%8)) != 0:
		case st.types == nil:
			return nil, errMalformedExecute
		case isLong:
			args[i] = stringArgument(st.types[i], long, encoding)
		default:
			args[i] = d.value(st.types[i], encoding, len(message))
		}
	}
	if d.failed {
		return nil, errMalformedExecute
	}
	return args, nil
}

// roomFor returns so many arguments. If they are few, the digits of the integers among them share their allocation.
func (d *decoder) roomFor(count int) []sqltypes.Value {
	const few = 2
	if count > few {
		d.digits = make([]byte, 0, 8*min(count, 32))
		return make([]sqltypes.Value, count)
	}
	room := new(struct {
		values [few]sqltypes.Value
		digits [few * 8]byte
	})
	d.digits = room.digits[:0]
	return room.values[:count]
}

// integer takes the decoder's digits with an integer appended, and leaves it the room behind that.
func (d *decoder) integer(t querypb.Type, digits []byte) sqltypes.Value {
	d.digits = digits[len(digits):]
	return sqltypes.MakeTrusted(t, slices.Clip(digits))
}

// types uses room, if they fit. It returns nil if they are malformed.
func (d *decoder) types(room []querypb.Type, count int) []querypb.Type {
	const unsigned = 0x80
	types := slices.Grow(room[:0], count)[:count]
	for i := range types {
		code, flags := d.number(1), int64(0)
		if d.number(1)&unsigned != 0 {
			flags = int64(querypb.MySqlFlag_UNSIGNED_FLAG)
		}
		var err error
		if types[i], err = sqltypes.MySQLToType(int64(code), flags); err != nil || d.failed {
			d.failed = true
			return nil
		}
	}
	return types
}

func (d *decoder) value(sent querypb.Type, encoding variable.Encoding, messageBytes int) sqltypes.Value {
	if width := integerBytes(sent); width > 0 && sqltypes.IsUnsigned(sent) && sent != sqltypes.Year {
		return d.integer(sqltypes.Uint64, strconv.AppendUint(d.digits, d.number(width), 10))
	} else if width > 0 {
		spareBits := 64 - 8*width
		return d.integer(sqltypes.Int64, strconv.AppendInt(d.digits, int64(d.number(width))<<spareBits>>spareBits, 10))
	}
	switch sent {
	case sqltypes.Null:
		return sqltypes.NULL
	case sqltypes.Float32:
		return sqltypes.NewFloat64(float64(math.Float32frombits(uint32(d.number(4)))))
	case sqltypes.Float64:
		return sqltypes.NewFloat64(math.Float64frombits(d.number(8)))
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		return sqltypes.MakeTrusted(sent, d.date(sent != sqltypes.Date))
	case sqltypes.Time:
		return sqltypes.MakeTrusted(sent, d.time())
	}
	// Whatever keeps the value would keep the whole message, so it is copied unless it is nearly all of that.
	// A message of over inputBytes has memory of its own, which is never used again.
	raw := d.take(d.length())
	if len(raw) <= inputBytes || len(raw) < messageBytes-messageBytes/16 {
		raw = bytes.Clone(raw)
	}
	return stringArgument(sent, slices.Clip(raw), encoding)
}

// date reads as many of these as its length says:
//
//	| length uint8 | year uint16 | month | day | hour | minute | second | microseconds uint32 |
func (d *decoder) date(hasClock bool) []byte {
	size := d.number(1)
	d.failed = d.failed || size != 0 && size != 4 && size != 7 && size != 11
	parts := decoder{rest: d.take(size)} // those that are missing read as zero
	text := fmt.Appendf(nil, "%04d-%02d-%02d", parts.number(2), parts.number(1), parts.number(1))
	if size > 4 || size == 0 && hasClock {
		return d.appendClock(append(text, ' '), 0, &parts)
	}
	return text
}

// time does the same for:
//
//	| length uint8 | negative uint8 | days uint32 | hour | minute | second | microseconds uint32 |
func (d *decoder) time() (text []byte) {
	size := d.number(1)
	d.failed = d.failed || size != 0 && size != 8 && size != 12
	parts := decoder{rest: d.take(size)}
	if parts.number(1) != 0 {
		text = []byte("-")
	}
	return d.appendClock(text, parts.number(4), &parts)
}

func (d *decoder) appendClock(text []byte, days uint64, parts *decoder) []byte {
	text = fmt.Appendf(text, "%02d:%02d:%02d", 24*days+parts.number(1), parts.number(1), parts.number(1))
	if len(parts.rest) == 0 {
		return text
	}
	micros := parts.number(4)
	d.failed = d.failed || micros >= 1e6
	return fmt.Appendf(text, ".%06d", micros)
}

// stringArgument returns a parameter that has come as a string, and that the client declared with type sent.
func stringArgument(sent querypb.Type, raw []byte, encoding variable.Encoding) sqltypes.Value {
	isText := sent == sqltypes.Char || sent == sqltypes.VarChar || sent == sqltypes.TypeJSON || sent == sqltypes.Enum || sent == sqltypes.Set
	switch {
	case sent == sqltypes.Decimal:
		return sqltypes.MakeTrusted(sent, raw)
	case isText && encoding != variable.UTF8:
		return sqltypes.NewVarChar(encoding.Decode(string(raw)))
	case isText: // some drivers send bytes so too, which only the placeholder's context can tell
		return sqltypes.MakeTrusted(sqltypes.VarChar, raw)
	}
	return sqltypes.MakeTrusted(sqltypes.VarBinary, raw)
}
