package expr

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// Text returns a value that is not NULL as a client is sent it, before any change of character set.
func Text(env *Env, v value.Value, t sql.Type) (string, error) {
	if isUnread(v) && kindOf(t) == kindJSON { // which is stored as it is shown
		stored, err := row.Fetch(env.Ctx, v)
		return encodings.BytesToString(row.TextOf(stored)), err
	}
	v, err := fetch(env, v, t)
	if doc, ok := row.DocumentOf(v); ok && err == nil {
		err = env.afford(printedBytes(doc, 0, false))
	}
	if err != nil {
		return "", err
	}
	return datum{v, t}.text(), nil
}

// Encode returns a value in the form of the text protocol, and in the session's character set.
func Encode(env *Env, v value.Value, t sql.Type) (sqltypes.Value, error) {
	k := kindOf(t)
	if v.IsNull() {
		return sqltypes.NULL, nil
	} else if k == kindOpaque {
		boxed, err := row.Box(env.Ctx, t, v)
		if err != nil {
			return sqltypes.NULL, err
		}
		return t.SQL(env.Ctx, nil, boxed)
	}
	text, err := Text(env, v, t)
	raw := asBytes(text)
	if k == kindJSON { // even if it is described as bytes, it is converted as text. A utf8mb3 client can read it whole.
		if charset := env.Ctx.GetCharacterSetResults(); charset != sql.CharacterSet_Unspecified && !isHeldAsBytes(charset) {
			raw = asBytes(EncodeIn(charset, text))
		}
	} else if k == kindText || k.hasMembers() {
		charset := env.Ctx.GetCharacterSetResults()
		if charset != sql.CharacterSet_Unspecified && charset != sql.CharacterSet_binary {
			raw = asBytes(EncodeIn(charset, text))
		} else if own := collationOf(t).CharacterSet(); k.hasMembers() || isHeldAsBytes(own) {
			raw = asBytes(EncodeIn(own, text))
		} else { // the client reads it in the set of its column, so not even ascii has room for more
			raw = asBytes(env.encodeWhole(own, text))
		}
	}
	return sqltypes.MakeTrusted(t.Type(), raw), cmp.Or(err, env.takeRefusal())
}

// EncodeIn returns the bytes of text in a character set, with ? for each character that it lacks.
// The encoder's own EncodeReplaceUnknown may drop the last character after such a one.
func EncodeIn(charset sql.CharacterSetID, text string) string {
	raw, _ := encodeIn(charset, text)
	return raw
}

// encodeIn also returns the first character that the set lacks, or "".
func encodeIn(charset sql.CharacterSetID, text string) (raw, lacked string) {
	encoder := charset.Encoder()
	if charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_binary || encoder == nil || text == "" {
		return text, ""
	}
	out := make([]byte, 0, len(text))
	for rest := asBytes(text); len(rest) > 0; {
		_, n := utf8.DecodeRune(rest)
		encoded, ok := encoder.EncodeRune(rest[:n])
		if !ok {
			encoded, _ = encoder.EncodeRune([]byte{'?'})
			lacked = cmp.Or(lacked, encodings.BytesToString(rest[:n]))
		}
		out, rest = append(out, encoded...), rest[n:]
	}
	return encodings.BytesToString(out), lacked
}

// Decode returns as UTF-8 some text in a character set, or false if it is no such text.
func Decode(charset sql.CharacterSetID, raw string) (string, bool) {
	if charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_utf8mb3 || raw == "" {
		return raw, utf8.ValidString(raw)
	}
	return decodeFrom(charset, raw)
}

// decodeFrom is the reverse of EncodeIn. It returns false if raw is no text in that character set.
func decodeFrom(charset sql.CharacterSetID, raw string) (string, bool) {
	if charset == sql.CharacterSet_binary {
		return raw, true
	}
	text, ok := charset.Encoder().Decode(asBytes(inWholeUnits(unitOf(charset), raw)))
	return encodings.BytesToString(text), ok && utf8.Valid(text)
}

// unitOf returns the bytes in the shortest character of a set.
func unitOf(charset sql.CharacterSetID) int {
	return max(1, map[sql.CharacterSetID]int{sql.CharacterSet_utf16: 2, sql.CharacterSet_utf32: 4}[charset])
}

func inWholeUnits(unit int, raw string) string {
	return "\x00\x00\x00"[:(unit-len(raw)%unit)%unit] + raw
}

// raw returns the bytes of a value in its own character set. All text is held as UTF-8, so text that has been joined
// to that of a narrower set keeps all its characters until it comes here. If one would be lost, env has a refusal.
// What a client sends as utf8mb3 may hold more than it should, and keeps it.
// Tables keep values that are computed from these bytes, so a change to theirs needs an expression version.
func (x datum) raw(env *Env) string {
	k, charset, text := kindOf(x.t), collationOf(x.t).CharacterSet(), x.text()
	switch {
	case k != kindText && !k.hasMembers(), isHeldAsBytes(charset):
		return text
	case k.hasMembers(): // in MySQL the member itself has the question mark
		return EncodeIn(charset, text)
	case charset == sql.CharacterSet_ascii && env.Rules != OldTableRules && !env.narrowsLiteralsTo(charset): // its bytes are the same in UTF-8, which has room for the rest
		return text
	}
	return env.encodeWhole(charset, text)
}

// encodeWhole is EncodeIn, but a character that is lost leaves a refusal. An old table must be able to compute again what
// it has kept, so there it is a bad value instead, which fails only a strict write.
func (env *Env) encodeWhole(charset sql.CharacterSetID, text string) string {
	const message = "Illegal mix of collations: text in %s has the character %+q, which that set lacks; use CONVERT(... USING utf8mb4)"
	raw, lacked := encodeIn(charset, text)
	switch {
	case lacked == "":
	case env.Rules == OldTableRules:
		env.warn(errMixedCollations.Number, message, charset.Name(), lacked)
	case env.narrowsLiteralsTo(charset):
		env.warn(mysql.ERInvalidCharacterString, "Invalid %s character string: '%X'", charset.Name(), lacked)
	default:
		env.refusal = errMixedCollations.New(message, charset.Name(), lacked)
	}
	return raw
}

// narrowsLiteralsTo reports whether the session has asked for what it sends to be converted to another character set.
// MySQL then puts the question marks in the literal. Here they are only in its bytes, so that a column with room loses nothing.
func (env *Env) narrowsLiteralsTo(charset sql.CharacterSetID) bool {
	if env.Rules != QueryRules || env.Ctx.GetCollation().CharacterSet() != charset {
		return false
	}
	client, _ := env.Ctx.GetSessionVariable(env.Ctx, "character_set_client")
	name, _ := client.(string)
	return !strings.EqualFold(name, charset.Name())
}

// isHeldAsBytes reports whether a value of a character set is held as its own bytes.
func isHeldAsBytes(charset sql.CharacterSetID) bool {
	return charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_utf8mb3 || charset == sql.CharacterSet_binary
}

func (x datum) text() string {
	switch x.v.Form() {
	case value.FormBytes:
		return x.v.Text()
	case value.FormDocument:
		doc, _ := row.DocumentOf(x.v)
		return encodings.BytesToString(appendJSON(nil, doc, 0, false))
	case value.FormUint, value.FormInt:
		if kindOf(x.t).hasMembers() {
			n, _ := toInteger(x.v)
			return memberText(n.abs, x.t)
		}
	}
	var room [40]byte
	return string(AppendScalar(room[:0], x.v, x.t))
}

// AppendScalar appends the Text of a number, a date or a time, which is the same in every character set that a client can have.
// It takes no ENUM or SET. A BIT gives its bytes.
func AppendScalar(dst []byte, v value.Value, t sql.Type) []byte {
	switch k := kindOf(t); {
	case v.Form() == value.FormFloat && t.Type() == sqltypes.Float32:
		return append(dst, floatText(v.Float(), 32)...)
	case v.Form() == value.FormFloat:
		return append(dst, floatText(v.Float(), 64)...)
	case v.Form() == value.FormDatetime:
		return appendMoment(dst, v.Time(), k != kindDate, scaleOf(t))
	case v.Form() == value.FormDuration && t == types.Time && v.Micros()%1e6 == 0: // its digits are not known
		return appendSpan(dst, spanIn(v), 0)
	case v.Form() == value.FormDuration:
		return appendSpan(dst, spanIn(v), scaleOf(t))
	case k == kindDecimal && !isUnpadded(t):
		return appendDecimal(dst, value.Rescale(v, scaleOf(t), halfAway))
	case v.Form() == value.FormDecimal:
		return appendDecimal(dst, v)
	}
	switch n, _ := toInteger(v); t.Type() {
	case sqltypes.Bit:
		return append(dst, binary.BigEndian.AppendUint64(nil, n.abs)[8-(integerBits(t)+7)/8:]...)
	case sqltypes.Year:
		return appendPadded(dst, int(n.abs), len("yyyy"))
	default:
		return n.appendText(dst)
	}
}

// memberText spells a value of an ENUM or a SET.
func memberText(n uint64, t sql.Type) (text string) {
	if members, ok := t.(sql.EnumType); ok {
		text, _ = members.At(int(n))
	} else {
		text, _ = t.(sql.SetType).BitsToString(n)
	}
	return text
}

// floatText has an exponent only where MySQL does.
func floatText(f float64, bitSize int) string {
	if abs := math.Abs(f); abs == 0 {
		return "0"
	} else if abs >= 1e-15 && (abs < 1e15 || f != math.Trunc(f)) {
		return strconv.FormatFloat(f, 'f', -1, bitSize)
	}
	return strings.Replace(strconv.FormatFloat(f, 'e', -1, bitSize), "+", "", 1)
}

func appendPadded(dst []byte, n, width int) []byte {
	for limit := 10; width > 1; limit, width = limit*10, width-1 {
		if n < limit {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendInt(dst, int64(n), 10)
}

func appendClock(dst []byte, clock time.Duration, digits int) []byte {
	dst = appendPadded(dst, int(clock/time.Hour), 2)
	dst = appendPadded(append(dst, ':'), int(clock/time.Minute%60), 2)
	dst = appendPadded(append(dst, ':'), int(clock/time.Second%60), 2)
	if digits > 0 {
		dst = appendPadded(append(dst, '.'), int(clock%time.Second/timespan.Of(digits).Unit()), digits)
	}
	return dst
}

func momentText(t time.Time, timed bool, digits int) string {
	return string(appendMoment(make([]byte, 0, 32), t, timed, digits))
}

func appendMoment(dst []byte, t time.Time, timed bool, digits int) []byte {
	year, month, date := partial.Parts(t)
	dst = appendPadded(dst, year, 4)
	dst = appendPadded(append(dst, '-'), month, 2)
	dst = appendPadded(append(dst, '-'), date, 2)
	if timed {
		dst = appendClock(append(dst, ' '), clockOf(t), digits)
	}
	return dst
}

func appendSpan(dst []byte, span time.Duration, digits int) []byte {
	if span < 0 {
		dst = append(dst, '-')
	}
	return appendClock(dst, span.Abs(), digits)
}

// spell prints a constant as SQL. It cuts a very long one short.
func spell(v value.Value, t sql.Type) string {
	const most = 4096
	if isUnread(v) {
		return "<large value>"
	} else if v.IsNull() {
		return "NULL"
	}
	k, text := kindOf(t), datum{v, t}.text()
	text = text[:min(len(text), most)]
	switch {
	case k == kindBytes, k == kindBit, k == kindOpaque:
		return fmt.Sprintf("x'%x'", text)
	case k.isNumber():
		return text
	}
	return "'" + quoting.Replace(text) + "'"
}

func spellAll(all []Expr, separator string) string {
	texts := make([]string, len(all))
	for i, e := range all {
		texts[i] = e.String()
	}
	return strings.Join(texts, separator)
}
