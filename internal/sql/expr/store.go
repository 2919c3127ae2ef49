package expr

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

var (
	errOutOfRange = sqlerr.Code{Number: 1264, State: "22003"}
	errTruncated  = sqlerr.Code{Number: 1265, State: "01000"}
	errTooLong    = sqlerr.Code{Number: 1406, State: "22001"}
)

// Misfit says why a value had to be changed in order to be stored.
type Misfit struct {
	code    sqlerr.Code
	problem string
}

func (m *Misfit) Error() string { return m.problem }

// At returns the MySQL error for a misfit in a column and a row, counted from 1.
func (m *Misfit) At(column string, row int) error {
	return m.code.New("%s for column '%s' at row %d", m.problem, column, row)
}

// Warn gives the warning that stands for that error with IGNORE, or outside strict mode.
func (m *Misfit) Warn(env *Env, column string, row int) {
	if m.code == errTooLong {
		m = truncated
	}
	if !env.quiet {
		env.Ctx.Warn(m.code.Number, "%s for column '%s' at row %d", m.problem, column, row)
	}
}

var (
	outOfRange = &Misfit{errOutOfRange, "Out of range value"}
	truncated  = &Misfit{errTruncated, "Data truncated"}
	tooLong    = &Misfit{errTooLong, "Data too long"}
)

func incorrect(code sqlerr.Code, what string, x datum) *Misfit {
	return &Misfit{code, fmt.Sprintf("Incorrect %s value: '%.128s'", what, x.text())}
}

func unless(fits bool, misfit *Misfit) *Misfit {
	if fits {
		return nil
	}
	return misfit
}

// Store converts a value of one type for a column or a variable of another, by MySQL's rules of
// assignment. If the value does not fit, it returns the nearest that does, together with a
// *Misfit, and the caller decides between an error and a warning. A large value that needs no
// conversion is not fetched.
func Store(env *Env, v value.Value, from, to sql.Type) (_ value.Value, err error) {
	if v.IsNull() || isUnread(v) && fitsUnread(v.Blob().Ref.Bytes, from, to) {
		return v, nil
	}
	if v, err = fetch(env, v, from); err != nil {
		return value.Null, err
	}
	x := datum{v, from}
	var misfit *Misfit
	beyond := x.isBeyond(to)
	if beyond && env.Rules != OldTableRules { // an old table must go on computing what it has kept
		x = datum{value.Int(0), types.Int64}
	}
	switch kindOf(to) {
	case kindNull: // the column of a recursion that begins with a bare NULL has room for nothing else
		v, misfit = value.Null, tooLong
	case kindSigned, kindUnsigned:
		v, misfit = x.storeInteger(to)
	case kindDecimal:
		v, misfit = x.storeDecimal(to.(sql.DecimalType))
	case kindFloat:
		v, misfit = x.storeFloat(to)
	case kindYear:
		if kindOf(from) == kindFloat && !beyond {
			x = x.withoutFraction()
		}
		v, misfit = x.storeYear(env)
	case kindBit:
		v, misfit = x.storeBit(env, to)
	case kindText, kindBytes:
		return x.storeString(env, to.(sql.StringType))
	case kindEnum, kindSet:
		v, misfit = x.storeMember(to)
	case kindDate, kindMoment:
		v, misfit = x.storeMoment(env, to)
	case kindSpan:
		v, misfit = x.storeSpan(env, to)
	case kindJSON:
		return x.storeDocument(env)
	case kindOpaque:
		v, err = x.storeOpaque(env, to)
	}
	if env.refusal != nil {
		return value.Null, env.takeRefusal()
	} else if beyond {
		return v, outOfRange
	} else if misfit != nil {
		return v, misfit
	}
	return v, err
}

// storeOpaque has go-mysql-server check a geometry or a vector.
func (x datum) storeOpaque(env *Env, to sql.Type) (value.Value, error) {
	boxed, err := row.Box(env.Ctx, x.t, x.v)
	if err == nil {
		err = row.CheckGeometry(env.Ctx, to, boxed)
	}
	if err == nil {
		boxed, _, err = to.Convert(env.Ctx, boxed)
	}
	if err != nil {
		return value.Null, err
	}
	return row.Unbox(boxed), nil
}

// isBeyond reports whether x is out of a type's range before it is rounded or taken for its bits, which could bring it in.
func (x datum) isBeyond(to sql.Type) bool {
	if x.v.Form() > value.FormFloat {
		return false
	}
	switch from, target := kindOf(x.t), kindOf(to); {
	case from == kindDecimal && (target == kindUnsigned || target == kindYear || target == kindBit):
		return signOf(x.v) < 0
	case from == kindFloat && target == kindYear:
		return x.float(nil) < 0 || x.float(nil) > 2155
	}
	return false
}

// StoreScalar is Store for a member of a document that is neither an array nor an object.
func StoreScalar(env *Env, member any, to sql.Type) (value.Value, error) {
	switch v := member.(type) {
	case nil, string:
		return Store(env, row.Unbox(v), types.LongText, to)
	case []byte:
		return Store(env, value.Bytes(v), types.LongBlob, to)
	}
	if k := kindOf(to); k == kindText || k == kindBytes {
		return Store(env, value.Text(string(appendJSON(nil, member, 0, false))), types.LongText, to)
	} else if f, ok := member.(float64); ok && k == kindFloat {
		return Store(env, value.Float(f), types.Float64, to)
	}
	x := datum{asDecimal(scalarOf(member).exact(nil)), anyDecimal()}
	if x.isBeyond(to) { // unlike a DECIMAL, it is made an integer before its sign is tested
		if n, fits := x.whole(nil); fits && n.abs <= 1<<63 {
			return Store(env, value.Int(int64(n.bits())), types.Int64, to)
		}
	}
	return Store(env, x.v, x.t, to)
}

func fitsUnread(mostBytes int64, from, to sql.Type) bool {
	if kindOf(from) != kindOf(to) {
		return false
	} else if kindOf(to) == kindJSON {
		return true
	}
	charset := collationOf(to).CharacterSet()
	if charset == sql.CharacterSet_utf16 || charset == sql.CharacterSet_utf32 { // the blob is in UTF-8, which may be shorter
		mostBytes *= charset.MaxLength()
	}
	return types.IsTextBlob(to) && mostBytes <= to.(sql.StringType).MaxByteLength() &&
		(charset == sql.CharacterSet_utf8mb4 || charset == collationOf(from).CharacterSet())
}

// storedNumber returns x as a number, and what is wrong with it if it is a string that is not quite one.
func (x datum) storedNumber(what string) (datum, *Misfit) {
	n := datum{x.number(), types.Null}
	text, isText := asString(n.v)
	if !isText {
		return n, nil
	}
	number, rest := cutNumber(text)
	n.v = value.Text(number)
	if number == "" {
		return n, incorrect(sqlerr.WrongString, what, x)
	}
	return n, unless(rest == "", truncated)
}

func (x datum) storedWhole() (n integer, fits bool, misfit *Misfit) {
	if n, ok := toInteger(x.v); ok {
		return n, true, nil
	} else if raw, _ := asString(x.v); isHexadecimal(x.t) && len(strings.TrimLeft(raw, "\x00")) > 8 {
		return integer{abs: math.MaxUint64}, false, nil
	} else if kindOf(x.t) == kindText {
		if abs, err := strconv.ParseUint(raw, 10, 64); err == nil { // as in most fields of a file
			return integer{abs: abs}, true, nil
		}
	}
	x, misfit = x.inWholeSeconds().storedNumber("integer")
	if _, isText := asString(x.v); isText {
		x.v = x.exact(nil)
	}
	n, fits = x.whole(nil)
	return n, fits, misfit
}

func (x datum) storeInteger(to sql.Type) (value.Value, *Misfit) {
	n, fits, misfit := x.storedWhole()
	unsigned := kindOf(to) == kindUnsigned
	n, inRange := n.clamp(integerBits(to), unsigned)
	if !fits || !inRange {
		misfit = outOfRange
	}
	v, _ := n.as(unsigned)
	return v, misfit
}

func (x datum) storeDecimal(to sql.DecimalType) (value.Value, *Misfit) {
	n, misfit := x.storedNumber("decimal")
	if misfit == truncated {
		misfit = incorrect(sqlerr.WrongString, "decimal", x)
	}
	d, fits := fitDecimal(n.exact(nil), to)
	return d, cmp.Or(unless(fits, outOfRange), misfit)
}

// NoteRounding gives MySQL's note if stored is a DECIMAL that Store, without a misfit, has had to round v for.
func NoteRounding(env *Env, v value.Value, from sql.Type, stored value.Value, column string, row int) {
	if !env.quiet && WasRounded(v, from, stored) {
		env.Ctx.Session.Warn(RoundingNote(column, row))
	}
}

// WasRounded is the test that NoteRounding makes.
func WasRounded(v value.Value, from sql.Type, stored value.Value) bool {
	if stored.Form() != value.FormDecimal || isUnread(v) || v.IsNull() {
		return false
	}
	if v.Form() >= value.FormBytes && kindOf(from) == kindJSON {
		doc, _ := row.Parse(context.Background(), v) // as Store has done already
		v = row.Document(doc)
	}
	n, _ := datum{v, from}.storedNumber("decimal")
	return value.CompareExact(n.exact(nil), stored) != 0
}

// HasMorePlaces reports whether a DECIMAL lacks places for the value of e, which it evaluates again in silence.
func HasMorePlaces(env *Env, e Expr, than sql.Type) bool {
	defer func(quiet bool, bad error) { env.quiet, env.badValue = quiet, bad }(env.quiet, env.badValue)
	env.quiet = true
	v, err := evalWhole(env, e)
	if err != nil || v.IsNull() {
		return false
	}
	d := datum{v, e.Type()}.exact(nil)
	return value.CompareExact(value.Rescale(d, scaleOf(than), halfAway), d) != 0
}

// RoundingNote returns the note that NoteRounding gives.
func RoundingNote(column string, row int) *sql.Warning {
	return &sql.Warning{Level: "Note", Code: errTruncated.Number, Message: fmt.Sprintf("Data truncated for column '%s' at row %d", column, row)}
}

// IsRoundingNote reports whether a condition is from NoteRounding.
func IsRoundingNote(w *sql.Warning) bool { return w.Level == "Note" && w.Code == errTruncated.Number }

func (x datum) storeFloat(to sql.Type) (value.Value, *Misfit) {
	n, misfit := x.storedNumber("double")
	if text, ok := asString(n.v); ok && misfit == nil {
		_, err := strconv.ParseFloat(text, 64)
		misfit = unless(err == nil, outOfRange)
	}
	f := n.float(nil)
	if to.Type() == sqltypes.Float64 {
		return value.Float(f), misfit
	}
	return value.Float(float64(float32(max(min(f, math.MaxFloat32), -math.MaxFloat32)))), cmp.Or(unless(math.Abs(f) <= math.MaxFloat32, outOfRange), misfit)
}

func (x datum) storeYear(env *Env) (value.Value, *Misfit) {
	if kindOf(x.t).isTemporal() {
		t, isDate := asTime(x.v)
		if !isDate {
			t = x.moment(env).Time
		}
		year, _, _ := partial.Parts(t)
		x = datum{value.Int(int64(year)), types.Int64}
	}
	n, _, misfit := x.storedWhole()
	text, isText := asString(x.number())
	switch {
	case misfit != nil && misfit != truncated, n.abs == 0 && (!isText || len(text) == len("0000")):
		return value.Int(0), misfit
	case !n.negative && n.abs < 100:
		return value.Int(int64(fullYear(int(n.abs)))), misfit
	case n.negative || n.abs < 1901 || n.abs > 2155:
		return value.Int(0), outOfRange
	}
	return value.Int(int64(n.abs)), misfit
}

func (x datum) storeBit(env *Env, to sql.Type) (value.Value, *Misfit) {
	var n uint64
	var fits bool
	var misfit *Misfit
	if kindOf(x.t) == kindFloat {
		x = x.withoutFraction()
	}
	if _, ok := x.asString(); ok {
		raw := x.raw(env)
		n, fits = bigEndian(raw), len(strings.TrimLeft(raw, "\x00")) <= 8
	} else {
		var whole integer
		whole, fits, _ = x.storedWhole()
		n = whole.bits()
		if kindOf(x.t) == kindFloat { // which MySQL makes a signed integer first
			n, fits, misfit = x.bits(nil), true, unless(fits && x.float(nil) >= math.MinInt64, outOfRange)
		}
	}
	if largest := uint64(math.MaxUint64) >> (64 - integerBits(to)); !fits || n > largest {
		return value.Uint(largest), tooLong
	}
	return value.Uint(n), misfit
}

func (x datum) storeMember(to sql.Type) (value.Value, *Misfit) {
	var n uint64
	var found bool
	count := len(to.(interface{ Values() []string }).Values())
	largest := uint64(math.MaxUint64) >> (64 - min(count, 64))
	if kindOf(to) == kindEnum {
		largest = uint64(count)
	}
	if x.t.Equals(to) || kindOf(x.t).isNumber() {
		whole, fits, _ := x.withoutFraction().storedWhole()
		whole, inRange := whole.clamp(64, !whole.negative)
		n = whole.bits()
		found = fits && inRange && n <= largest && (n > 0 || kindOf(to) == kindSet || x.t.Equals(to))
	} else if n, found = findMembers(x.memberNames(to), to); !found {
		text := x.text()
		if kindOf(to) == kindEnum {
			text = strings.TrimRight(text, " ")
		}
		if number, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimLeft(text, " "), "+"), 10, 64); err == nil && number <= largest && (number > 0 || kindOf(to) == kindSet) {
			n, found = number, true
		}
	}
	if kindOf(to) == kindSet {
		return value.Uint(n & largest), unless(found, truncated)
	} else if !found {
		return value.Uint(0), truncated
	}
	return value.Uint(uint64(n)), nil
}

// memberNames returns x as text for an ENUM or a SET. Bytes that name no member in its character set may still do so in UTF-8.
func (x datum) memberNames(to sql.Type) string {
	raw := x.text()
	if !decodesMembers(x.t, to) {
		return raw
	}
	if text, valid := Decode(collationOf(to).CharacterSet(), raw); valid {
		text = restoreMembers(text, to)
		if _, found := findMembers(text, to); found {
			return text
		}
	}
	return raw
}

// decodesMembers reports whether one type is of bytes, and those of the other's members may differ from their UTF-8.
func decodesMembers(from, to sql.Type) bool {
	if kindOf(from) != kindBytes || !kindOf(to).hasMembers() {
		return false
	}
	charset := collationOf(to).CharacterSet()
	return mustDecode(from, collationOf(to)) || charset != sql.CharacterSet_utf8mb4 && charset != sql.CharacterSet_binary &&
		slices.ContainsFunc(to.(interface{ Values() []string }).Values(), func(m string) bool { return !fitsIn(charset, value.Text(m)) })
}

// restoreMembers is for members that were declared with a character that their set lacks. Their bytes, and so
// some dumps, have a question mark in its place.
func restoreMembers(text string, t sql.Type) string {
	if !strings.Contains(text, "?") {
		return text
	}
	charset, members, names := collationOf(t).CharacterSet(), t.(interface{ Values() []string }).Values(), []string{text}
	if kindOf(t) == kindSet {
		names = strings.Split(text, ",")
	}
	for i, name := range names {
		raw := EncodeIn(charset, name)
		if j := slices.IndexFunc(members, func(m string) bool { return EncodeIn(charset, m) == raw }); j >= 0 && !slices.Contains(members, name) {
			names[i] = members[j]
		}
	}
	return strings.Join(names, ",")
}

// withoutFraction truncates a number, as MySQL does for an ENUM or a SET, and with a double for a YEAR or a BIT. For an integer column it rounds.
// MySQL first makes a DECIMAL a double. That is followed only while a double has room for every bit of a SET.
func (x datum) withoutFraction() datum {
	k := kindOf(x.t)
	if k == kindDecimal && math.Abs(x.float(nil)) >= 1<<53 {
		return datum{value.Rescale(x.v, 0, towardZero), x.t}
	} else if k == kindDecimal || k == kindFloat {
		return datum{value.Float(math.Trunc(x.float(nil))), types.Float64}
	}
	return x
}

// garbledMoment matches a text that begins as a date, but of which MySQL keeps nothing: it has a space within its time, as in 5:06 PM,
// or something after a date without delimiters, or an offset from UTC that is not from -13:59 to +14:00.
var garbledMoment = regexp.MustCompile(`^\d+[[:punct:]]+\d+[[:punct:]]+\d+\D+\d+([[:punct:]]+\d+)?[[:punct:]]*\s|^[\dT]{5,}[^\dT.]|` +
	`^(\d+\D+){5}\d+(\.\d*)?([-+](\d*$|(1[5-9]|[2-9]\d):|14:(0[1-9]|[1-9])|\d\d:[6-9])|-(00|14):00)`)

func (x datum) storeMoment(env *Env, to sql.Type) (value.Value, *Misfit) {
	r := x.moment(env)
	if t, ok := x.partialDate(env, r); ok {
		return x.storePartialDate(env, t, to)
	} else if !r.ok {
		env.refuseIfKept(r, x.text())
	}
	if kindOf(to) == kindDate { // unlike a CAST, which keeps 23:59:59.5 in its day
		r.Time = r.Round(time.Second)
	}
	t := roundMoment(r.Time, to)
	fits := r.ok && !r.trailing
	switch {
	case !r.ok, t.Year() > 9999, env.Rules != OldTableRules && (r.trailing || r.offset) && garbledMoment.MatchString(x.spelled()):
		t, fits = types.ZeroTime, false
	case isZeroDate(t):
		fits = fits && !env.refusesZeroDate()
	case to.Type() == sqltypes.Timestamp:
		if seconds := zone.Of(env.Ctx).Instant(t).Unix(); seconds < 1 || seconds > math.MaxInt32 {
			t, fits = types.ZeroTime, false
		}
	}
	if fits {
		return value.Time(t), nil
	} else if kindOf(to) == kindDate {
		return value.Time(t), incorrect(sqlerr.WrongValue, "date", x)
	}
	return value.Time(t), incorrect(sqlerr.WrongValue, "datetime", x)
}

func (x datum) storePartialDate(env *Env, t time.Time, to sql.Type) (value.Value, *Misfit) {
	if to.Type() == sqltypes.Timestamp || env.Rules == QueryRules && env.refusesPartialDate() {
		return value.Time(types.ZeroTime), incorrect(sqlerr.WrongValue, map[kind]string{kindDate: "date", kindMoment: "datetime"}[kindOf(to)], x)
	} else if scaleOf(to) > partial.MaxDigits {
		env.refusal = sqlerr.Unsupported.New("The date '%.40s' has a zero month or day, which is not supported in a DATETIME with over %d digits of a second", x.text(), partial.MaxDigits)
	}
	return value.Time(t), nil
}

func (x datum) storeSpan(env *Env, to sql.Type) (value.Value, *Misfit) {
	span, ok, trailing := x.anySpan(env)
	if !ok {
		span = 0
	}
	span = span.Round(timespan.Of(scaleOf(to)).Unit())
	if !ok || trailing || span.Abs() > timespan.Max {
		return spanValue(clampSpan(span)), incorrect(sqlerr.WrongValue, "time", x)
	}
	return spanValue(span), nil
}

var errInvalidDocument = sqlerr.Code{Number: 3140, State: "22032"}

func (x datum) storeDocument(env *Env) (value.Value, error) {
	text, isText := x.asString()
	if k := kindOf(x.t); k.hasMembers() && env.Rules != OldTableRules {
		text = x.text()
	} else if !isText && (k == kindJSON || env.Rules != QueryRules) {
		return row.Document(x.member()), nil
	} else if !isText {
		return value.Null, errInvalidDocument.New("Invalid JSON text: %.100s is not a JSON text, may need CAST", x.text())
	}
	doc, ok, err := parseDocument(env, text)
	if err == nil && !ok {
		err = errInvalidDocument.New("Invalid JSON text: '%.100s'", text)
	}
	return row.Document(doc), err
}

// ImplicitDefault returns what a NOT NULL column holds when it has no default and is given no value.
func ImplicitDefault(ctx *sql.Context, t sql.Type) any {
	switch {
	case types.IsEnum(t):
		return uint16(0)
	case types.IsTime(t):
		return types.ZeroTime
	}
	v, _, _ := t.Convert(ctx, t.Zero())
	return v
}
