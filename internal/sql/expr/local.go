package expr

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Even an expression that is Deterministic can depend on where and when it is evaluated, since two conversions
// do: text with an offset becomes a time in the session's zone, and a TIME becomes that time of today.

// ErrReadsToday refuses the second of those conversions in an expression that an index depends on.
var ErrReadsToday = sqlerr.Code{Number: 3102, State: "HY000"}.New(
	"An indexed expression cannot take a TIME for a date, as that is a time of today; give it a date, as in TIMESTAMP(d, t)")

// OtherZone is a time zone that need not be the session's. Its Zone is nil for UTC.
type OtherZone struct{ Zone *zone.Zone }

// offsetZone returns the zone in which text with an offset is read.
func (env *Env) offsetZone() *zone.Zone {
	if env.InUTC {
		return nil
	} else if env.AsIn != nil {
		return env.AsIn.Zone
	}
	return zone.Of(env.Ctx)
}

var endsInOffset = regexp.MustCompile(`:\d+(\.\d*)?([-+]\d\d:\d\d|Z)`)

// ReadsZone reports whether e, or its conversion to a type, may read text with an offset as a date or a TIME.
// It decides which tables are stale, so its answers must stay as they are.
func ReadsZone(e Expr, to sql.Type) bool {
	return convertsAny(e, to, func(operand Expr, _ bool) bool { return mayEndInOffset(operand) })
}

// ShowsZone is ReadsZone without the text that is so short, or so made, that it cannot have an offset.
func ShowsZone(e Expr, to sql.Type) bool {
	return convertsAny(e, to, func(operand Expr, _ bool) bool { return mayEndInOffset(operand) && !lacksOffset(operand) })
}

func mayEndInOffset(e Expr) bool {
	if k := kindOf(e.Type()); !k.isString() && k != kindJSON {
		return false
	}
	l, isLiteral := e.(*Literal)
	return !isLiteral || endsInOffset.MatchString(datum{l.Value, l.T}.text())
}

var offsetInLayout = regexp.MustCompile(`Z|[-+][%\w]*(:|%[Tr])`)

// lacksOffset knows the usual ways to make a date of text. Every offset has a colon or a Z.
func lacksOffset(e Expr) bool {
	const shortest = len("1-1-1 1:1:1Z")
	if _, isColumn := e.(*Column); isColumn && types.IsText(e.Type()) {
		return e.Type().(sql.StringType).MaxCharacterLength() < int64(shortest)
	}
	if c, isCall := e.(*call); isCall && len(c.args) > 1 {
		last, isLiteral := c.args[len(c.args)-1].(*Literal)
		switch name := c.name(); {
		case isLiteral && name == "date_format":
			return !offsetInLayout.MatchString(datum{last.Value, last.T}.text())
		case isLiteral && (name == "left" || name == "substring" && len(c.args) == 3):
			length, isInteger := toInteger(last.Value)
			return isInteger && length.abs < uint64(shortest)
		}
	}
	return lacksColonAndZ(e)
}

func lacksColonAndZ(e Expr) bool {
	if k := kindOf(e.Type()); k.isNumber() && k != kindBit || k == kindDate {
		return true
	} else if l, isLiteral := e.(*Literal); isLiteral {
		return !strings.ContainsAny(datum{l.Value, l.T}.text(), ":Z")
	}
	c, isCall := e.(*call)
	return isCall && slices.Contains([]string{"concat", "concat_ws", "lpad"}, c.name()) &&
		!slices.ContainsFunc(c.args, func(arg Expr) bool { return !lacksColonAndZ(arg) })
}

// ReadsToday reports whether e, or its conversion to a type, takes a TIME for a date.
func ReadsToday(e Expr, to sql.Type) bool {
	return convertsAny(e, to, func(operand Expr, toDate bool) bool { return toDate && kindOf(operand.Type()) == kindSpan })
}

// convertsAny reports whether something is true of any part of e that is read as a date or a TIME.
func convertsAny(e Expr, to sql.Type, is func(operand Expr, toDate bool) bool) bool {
	check := func(operand Expr, as kind) bool {
		return (as.isTemporal() || as == kindYear) && is(operand, as != kindSpan)
	}
	return check(e, kindOf(to)) || Contains(e, func(e Expr) bool {
		switch e := e.(type) {
		case *call:
			for i, operand := range e.args {
				if check(operand, e.readsAs(i)) {
					return true
				}
			}
		case *choice: // which converts its results. Its conditions are numbers.
			return slices.ContainsFunc(e.operands, func(operand Expr) bool { return check(operand, kindOf(e.Type())) })
		}
		return false
	})
}

// readsAs returns the kind of date or TIME as which a call reads an argument, or else some other kind.
func (c *call) readsAs(i int) kind {
	switch name := c.name(); {
	case i < len(c.letters) && c.letters[i] == 'd', name == "timestampdiff":
		return kindMoment
	case i < len(c.letters) && c.letters[i] == 't':
		return kindSpan
	case c.letters != "", name == "date_add" && i > 0:
		return kindNull
	case name == "date_add" && kindOf(c.t) != kindSpan, (name == "greatest" || name == "least") && some(c.args, kind.hasDate):
		return kindMoment
	}
	return kindOf(c.t)
}

// Corrected reports whether a column of a type that is computed by e may have had other values before version.CorrectedValues.
func Corrected(e Expr, to sql.Type) bool {
	charset := collationOf(to).CharacterSet()
	if types.IsTextBlob(to) && kindOf(to) == kindText && charset != sql.CharacterSet_utf8mb4 && charset != sql.CharacterSet_utf8mb3 {
		return true // its size was measured in UTF-8
	}
	if PaddingOf(e).Width > 0 && types.IsText(to) {
		return true // it lacked the zeros of ZEROFILL
	}
	readsText := func(e Expr) bool {
		_, isColumn := e.(*Column)
		k := kindOf(e.Type())
		return isColumn && (types.IsText(e.Type()) || k == kindJSON || k.hasMembers())
	}
	if kindOf(to).hasMembers() && stringOrderOf(collationOf(to)).whole != nil && Contains(e, readsText) {
		return true // text names a member by comparison: see comparesWholeStrings
	}
	hasMembers := func(e Expr) bool { return Contains(e, func(e Expr) bool { return kindOf(e.Type()).hasMembers() }) }
	return putsDoubleInDocument(e, to) || Contains(e, func(e Expr) bool {
		if c, ok := e.(*call); ok && c.isCorrected() || comparesWholeStrings(e) {
			return true
		} else if a, ok := e.(*arithmetic); ok && a.op == DivideInt { // it read a string as a double
			return slices.ContainsFunc(a.Children(), func(operand Expr) bool {
				c, ok := operand.(*call)
				return ok && c.f == coercion && c.t == anyDecimal()
			})
		}
		if in, ok := e.(*InList); ok { // all constants that are no member were equal
			return IsGiven(in.Operand) && slices.ContainsFunc(in.List, hasMembers)
		}
		return false
	})
}

// CorrectedAgain is Corrected for version.CorrectedBytes.
func CorrectedAgain(e Expr, to sql.Type) bool {
	k, from := kindOf(e.Type()), collationOf(e.Type()).CharacterSet()
	if types.IsBit(to) && (k == kindText || k.hasMembers()) && from != sql.CharacterSet_utf8mb4 && from != sql.CharacterSet_utf8mb3 {
		return true // it had the text's bytes in UTF-8
	} else if kindOf(to).hasMembers() && (k == kindFloat || k == kindDecimal) {
		return true // it was rounded
	}
	return putsDoubleInDocument(e, to) || Contains(e, mayExceedItsCharacterSet) || Contains(e, func(e Expr) bool {
		c, ok := e.(*call)
		switch {
		case !ok:
			return false
		case c.keptFromNarrowing: // it had the character set of a later argument
			return true
		case c.f == coercion: // bytes were read as UTF-8
			return mustDecode(c.args[0].Type(), collationOf(c.t))
		case c.name() == "week", c.name() == "yearweek": // they were NULL if the mode was
			return len(c.args) > 1 && c.args[1].Nullable()
		}
		for i, arg := range c.args { // text that had no say in a binary collation, as what TRIM removes, was read as UTF-8
			if c.readsBytes(i) && c.letters[i] == 's' && !isHeldAsBytes(collationOf(arg.Type()).CharacterSet()) {
				return true
			}
		}
		return false
	})
}

// ConvertsAnew is Corrected for version.CorrectedConversions, apart from what CorrectedFrom finds.
func ConvertsAnew(e Expr, to sql.Type) bool {
	lackedZeros := func(e Expr) bool {
		padding := PaddingOf(e)
		return kindOf(e.Type()) == kindFloat && padding.Width > 0 && !padding.Fixed
	}
	return StoresAnew(e.Type(), to) || lackedZeros(e) && types.IsText(to) || Contains(e, func(e Expr) bool {
		c, ok := e.(*call)
		switch {
		case !ok:
			return false
		case strings.HasPrefix(c.name(), padNumber):
			return lackedZeros(c.args[0])
		case c.name() == "as_member" && mustDecode(c.args[0].Type(), c.collation): // the bytes were read as UTF-8
			l, isLiteral := c.args[0].(*Literal)
			if !isLiteral {
				return true
			}
			raw, _ := asString(l.Value)
			return decodeIfValid(c.collation.CharacterSet(), raw) != raw
		}
		for i, arg := range c.args { // a time could get a second 60
			if hasFractionOfSecond(arg.Type()) && c.readsInteger(i) {
				return true
			}
		}
		return false
	})
}

// SpellsAnew is Corrected for version.PlainNumbers. Before that, any text kept the zeros of ZEROFILL, and only with those was a column assigned as it is shown.
// Otherwise a FLOAT gave just the digits that tell it from other FLOATs, and a number that was shortened to fit could get a needless exponent.
func SpellsAnew(e Expr, to sql.Type) bool {
	padding, single := AssignedPadding(e), e.Type().Type() == sqltypes.Float32
	if types.IsTextBlob(to) {
		return padding.Width == 0 && (single || padding.roundsFloat(e.Type()))
	}
	const longestDouble = len("-0.0000000000000012345678901234567")
	return types.IsText(to) && (single || padding.Width > 0 || kindOf(e.Type()) == kindFloat && int(to.(sql.StringType).MaxCharacterLength()) < longestDouble)
}

// StoresAnew reports whether Store may have made another value of one type from another before version.CorrectedConversions.
func StoresAnew(from, to sql.Type) bool {
	target := kindOf(to)
	return decodesMembers(from, to) || // they were read as UTF-8
		kindOf(from) == kindFloat && (target == kindYear || target == kindBit) || // it was rounded
		hasFractionOfSecond(from) && (target == kindSigned || target == kindUnsigned || target == kindBit) // it could get a second 60
}

// readsInteger reports whether a call reads an argument that is a time as an integer.
func (c *call) readsInteger(i int) bool {
	if c.letters != "" {
		return i < len(c.letters) && c.letters[i] == 'i'
	}
	switch k := kindOf(c.t); c.name() {
	case "date_add", "<<", ">>":
		return i > 0 || k == kindUnsigned
	default: // a cast, or another bit operator
		return k.isInteger() && k != kindYear && !c.readsAs(i).isTemporal()
	}
}

// CorrectedFrom reports whether e may have another value than before, which a builder with earlier rules made from the same text.
func CorrectedFrom(before, e Expr) bool {
	// These give the same text in every collation of a character set.
	c, isCall := e.(*call)
	_, passesOn := e.(*choice)
	if isCall {
		passesOn = c.f == coercion || slices.Contains(strings.Fields("concat concat_ws elt left right substring replace reverse upper lower"), c.name())
	}
	was, is := collationOf(before.Type()), collationOf(e.Type())
	wasOrder, _ := textOrderOf(before)
	order, _ := textOrderOf(e)
	if reflect.TypeOf(before) != reflect.TypeOf(e) || was.CharacterSet() != is.CharacterSet() || wasOrder != order {
		return true
	} else if isCall && !passesOn && (was != is || before.(*call).collation != c.collation) {
		return true
	} else if l, isLiteral := e.(*Literal); isLiteral { // COLLATION and the like leave only their answer
		return !Identical(before.(*Literal).Value, l.Value)
	}
	return !slices.EqualFunc(before.Children(), e.Children(), func(before, e Expr) bool { return !CorrectedFrom(before, e) })
}

// mayExceedItsCharacterSet reports whether e is text that may hold a character that its set lacks, or bytes that are no character.
// The bytes of such text used to have a question mark there in utf8mb3, and in the other sets could lack what followed: see datum.raw.
func mayExceedItsCharacterSet(e Expr) bool {
	charset := collationOf(e.Type()).CharacterSet()
	return isTextIn(charset, e) && charset != sql.CharacterSet_utf8mb4 && charset.Encoder() != nil && mayHoldMoreThan(charset, e)
}

// MayMixNarrowText reports whether e may make or compare, in a set of single bytes, text with a character that the set lacks.
// Only then does its value depend on its Rules.
func MayMixNarrowText(e Expr) bool {
	return e != nil && Contains(e, func(part Expr) bool {
		if collationOf(part.Type()).CharacterSet().MaxLength() == 1 && mayExceedItsCharacterSet(part) {
			return true
		}
		order, _ := textOrderOf(part)
		return order != nil && order.exact != nil &&
			slices.ContainsFunc(part.Children(), func(operand Expr) bool { return mayHoldMoreThan(order.charset, operand) })
	})
}

// Recheck is for an expression with OldTableRules that MayMixNarrowText. The table must go on computing
// what it always has, so that value stands, but it is a bad one if a query would compute another.
func Recheck(env *Env, e Expr) {
	var values [2]value.Value
	for i, rules := range [...]Rules{OldTableRules, QueryRules} {
		quiet := env.Quiet()
		quiet.ForIndex, quiet.InUTC, quiet.Rules = env.ForIndex, env.InUTC, rules
		var err error
		if values[i], err = evalWhole(quiet, e); err != nil { // a lost character has been warned of
			return
		}
	}
	if !Identical(values[0], values[1]) {
		env.warn(errMixedCollations.Number, "Illegal mix of collations: text in '%.200s' has a character that its set lacks; use CONVERT(... USING utf8mb4)", e)
	}
}

func isTextIn(charset sql.CharacterSetID, e Expr) bool {
	k := kindOf(e.Type())
	return (k == kindText || k.hasMembers()) && collationOf(e.Type()).CharacterSet() == charset
}

// mayHoldMoreThan goes by what text is made from, since even LPAD of a number has the character set utf8mb4.
// It skips an operand that is text of that set itself, as mayExceedItsCharacterSet is asked about every part of an expression.
func mayHoldMoreThan(charset sql.CharacterSetID, e Expr) bool {
	exceeds := func(text string) bool {
		_, lacked := narrow(charset, text)
		return lacked != 0 || !utf8.ValidString(text)
	}
	own := collationOf(e.Type()).CharacterSet()
	if charset == sql.CharacterSet_swe7 { // it lacks some of ASCII, which even its columns may hold
		return true
	} else if members, ok := e.Type().(interface{ Values() []string }); ok && slices.ContainsFunc(members.Values(), exceeds) {
		return true
	} else if l, ok := e.(*Literal); ok {
		text, _ := asString(l.Value)
		return exceeds(text)
	}
	c, isCall := e.(*call)
	switch k := kindOf(e.Type()); {
	case k == kindJSON, k == kindBytes:
		return true
	case !k.isString():
		return false
	case isCall && (c.name() == "json_unquote" || strings.Contains(c.letters, "j")): // it makes characters of escapes
		return true
	case isCall && some(c.args, kindBit.is): // it may put in the BIT's bytes, as CAST and REGEXP_REPLACE do
		return true
	case isCall && strings.HasPrefix(c.name(), "cast_string") && own == charset && !isHeldAsBytes(charset): // see castToText
		return false
	case len(e.Children()) == 0 && charset == sql.CharacterSet_utf8mb3:
		return own.MaxLength() > 3
	case len(e.Children()) == 0:
		return own != charset && own != sql.CharacterSet_ascii
	}
	return slices.ContainsFunc(e.Children(), func(operand Expr) bool { return !isTextIn(charset, operand) && mayHoldMoreThan(charset, operand) })
}

// putsDoubleInDocument finds what was corrected twice: a double of 16 digits became an integer, and a zero lost its sign.
func putsDoubleInDocument(e Expr, to sql.Type) bool {
	isFloat := func(e Expr) bool { return kindOf(e.Type()) == kindFloat }
	return kindOf(to) == kindJSON && isFloat(e) || Contains(e, func(e Expr) bool {
		return kindOf(e.Type()) == kindJSON && slices.ContainsFunc(e.Children(), isFloat)
	})
}

// isCorrected is the part of Corrected that goes by the function.
func (c *call) isCorrected() bool {
	switch c.name() {
	case "greatest", "least": // a string that won was not spelled as a date
		return kindOf(c.t).isString() && some(c.args, kind.hasDate)
	case "year", "quarter", "month", "day", "monthname", "last_day", "date_format", "extract": // they were NULL for an incomplete date
		return !kindOf(c.args[0].Type()).isTemporal()
	case "json_valid": // it took text that is not Unicode
		return kindOf(c.args[0].Type()).isString()
	case "convert_tz": // it was NULL for a name in another case
		return slices.ContainsFunc(c.args[1:], func(e Expr) bool {
			l, ok := e.(*Literal)
			name := ""
			if ok {
				name, _ = asString(l.Value)
			}
			return !ok || zone.Spelled(name) != name
		})
	}
	return c.f == documentAsScalar
}

// comparesWholeStrings reports whether e itself compares text in a way that changed when collations came to weigh whole strings.
func comparesWholeStrings(e Expr) bool {
	text, byCharacter := textOrderOf(e)
	return text != nil && text.whole != nil && (!byCharacter || text.pads) // see stringOrder.alike
}

// textOrderOf returns the order in which e itself compares text, or nil.
func textOrderOf(e Expr) (text *stringOrder, byCharacter bool) {
	var order Order
	switch e := e.(type) {
	case *Comparison:
		order = e.Order
	case *InList:
		order = e.Order
	case *Between:
		order = e.Order
	case *Like:
		order, byCharacter = stringOrderOf(e.matcher.collation), true
	case *call:
		switch e.name() {
		case "field":
			if !some(e.args, kind.isNumber) {
				order = stringOrderOf(e.collation)
			}
		case "greatest", "least":
			order = OrderOf(e.t)
		case "strcmp", "find_in_set":
			order = stringOrderOf(e.collation)
		case "locate", "instr", "json_search":
			order, byCharacter = stringOrderOf(e.collation), true
		}
	}
	text, _ = order.(*stringOrder)
	return text, byCharacter
}
