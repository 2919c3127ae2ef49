package wire

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/variable"
)

// argument returns a parameter that the client declared with type sent, and the
// protocol library has decoded to v, with what the decoding lost put back.
func argument(sent querypb.Type, v *querypb.BindVariable, encoding variable.Encoding) sqltypes.Value {
	isText := sent == sqltypes.Char || sent == sqltypes.VarChar || sent == sqltypes.TypeJSON || sent == sqltypes.Enum || sent == sqltypes.Set
	switch {
	case v.Type == sqltypes.Null:
		return sqltypes.NULL
	case sent == sqltypes.Decimal:
		return sqltypes.MakeTrusted(sent, v.Value)
	case sent == sqltypes.Date, sent == sqltypes.Datetime, sent == sqltypes.Timestamp, sent == sqltypes.Time:
		return sqltypes.MakeTrusted(sent, []byte(padTime(string(v.Value), sent)))
	case isText && encoding != variable.UTF8:
		return sqltypes.NewVarChar(encoding.Decode(string(v.Value)))
	case isText && utf8.Valid(v.Value):
		// Only the BLOB types mean bytes, though some drivers send those as strings too.
		return sqltypes.MakeTrusted(sqltypes.VarChar, v.Value)
	}
	return sqltypes.MakeTrusted(v.Type, v.Value)
}

// padTime restores leading zeros. Without them 5 microseconds read as half a second.
func padTime(text string, sent querypb.Type) string {
	if text == " " && sent == sqltypes.Date {
		return "0000-00-00"
	} else if text == " " {
		return "0000-00-00 00:00:00"
	}
	var year, month, day, hour, minute, second, micros int
	var padded, sign string
	if n, _ := fmt.Sscanf(text, "%d-%d-%d", &year, &month, &day); n == 3 {
		padded = fmt.Sprintf("%04d-%02d-%02d", year, month, day)
		if _, text, _ = strings.Cut(text, " "); text == "" {
			return padded
		}
		padded += " "
	} else if strings.HasPrefix(text, "-") {
		sign, text = "-", text[1:]
	}
	n, _ := fmt.Sscanf(text, "%d:%d:%d.%d", &hour, &minute, &second, &micros)
	padded += fmt.Sprintf("%s%02d:%02d:%02d", sign, hour, minute, second)
	if n == 4 {
		padded += fmt.Sprintf(".%06d", micros)
	}
	return padded
}
