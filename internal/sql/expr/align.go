package expr

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file settles the type in which operands are compared. It goes by their types, and by
// which are constant, never by a constant's value. Where MySQL would convert a constant for
// the column beside it, that is done at run time, and the column stays bare.

// domain is what operands are compared as.
type domain uint8

const (
	asIntegers domain = iota
	asDecimals
	asYears // a YEAR column, and constants that are read as if they were stored in it
	asFloats
	asStrings
	asMembers // of an ENUM or a SET, by their numbers
	asDates
	asSpans
	asDocuments
)

func domainOf(op Op, operands []Expr) domain {
	varying := slices.DeleteFunc(slices.Clone(operands), IsGiven)
	// A number is read as a date or a TIME only if it is constant, and the other is not.
	numeric := some(varying, kind.isNumber) || some(operands, kind.isNumber) && len(varying) == 0
	switch {
	case some(operands, kindJSON.is):
		return asDocuments
	case len(varying) == 1 && isYearColumn(varying[0]):
		return asYears
	case some(operands, kind.hasDate) && every(operands, func(k kind) bool { return k.hasDate() || k == kindYear }):
		return asDates
	case some(operands, kind.hasDate) && !numeric:
		return asDates
	case some(operands, kindSpan.is) && !numeric:
		return asSpans
	case !some(operands, kind.isNumber) && comparesByMember(op, operands, varying):
		return asMembers
	case !some(operands, kind.isNumber):
		return asStrings
	case some(operands, kindFloat.is) && (len(varying) != 1 || !survivesFloat(varying[0])):
		return asFloats
	case slices.ContainsFunc(operands, func(e Expr) bool { return !isHeldAsInteger(e.Type()) }):
		return asDecimals
	}
	return asIntegers
}

// IsGiven reports whether e reads no row. It is constant, but for the user variables in it.
func IsGiven(e Expr) bool {
	return isConstant(Replace(e, func(e Expr) Expr {
		if _, ok := e.(*UserVariable); ok {
			return &Literal{T: e.Type()}
		}
		return nil
	}))
}

func isYearColumn(e Expr) bool {
	column, ok := e.(*Column)
	return ok && !column.Computed && kindOf(column.T) == kindYear
}

// AsComputed is for a place in which MySQL converts no constant for a column, so that 99 is not the YEAR 1999:
// in a row, as the subject of CASE, as a bound of BETWEEN, and before most lists.
func AsComputed(e Expr) Expr {
	if !isYearColumn(e) {
		return e
	}
	computed := *e.(*Column)
	computed.Computed = true
	return &computed
}

// listsYears reports whether a list is read as years beside a YEAR column. For MySQL they must be constants: dates, or of one kind and no integers.
func (b *Builder) listsYears(list []Expr) bool {
	if slices.ContainsFunc(list, func(e Expr) bool { return !IsGiven(e) }) {
		return false
	}
	return b.Rules == OldTableRules || // which must go on computing what it has kept
		len(list) == 1 || some(list, kind.isTemporal) || every(list, kind.isString) || every(list, kindDecimal.is) || every(list, kindFloat.is)
}

// withoutDocuments is for CASE and BETWEEN, which in MySQL do not compare documents as = and IN do.
// They read a document as a number if there is a number among the operands, and otherwise as its text.
func withoutDocuments(operands ...Expr) []Expr {
	var to sql.Type = stringType(sql.Collation_utf8mb4_bin, unbounded)
	if some(operands, kindFloat.is) {
		to = types.Float64
	} else if some(operands, kind.isNumber) {
		to = anyDecimal() // which tells apart the IDs that a double does not
	}
	for i, e := range operands {
		if kindOf(e.Type()) == kindJSON {
			c := coerce(e, to)
			c.f = documentAsScalar
			operands[i] = c
		}
	}
	return operands
}

var documentAsScalar = &Function{Name: "cast", Eval: func(a *Arguments) value.Value {
	if kindOf(a.call.t) == kindText {
		return value.Text(a.Text(0))
	}
	if _, misfit := a.at(0).storedNumber("double"); misfit != nil && !value.Identical(a.at(0).number(), value.Text("")) {
		a.Env.warn(errDocumentIsNoNumber.Number, "Invalid JSON value for CAST to DOUBLE from %.200s", a.call.args[0])
	}
	return a.at(0).convert(nil, a.call.t)
}}

func isHeldAsInteger(t sql.Type) bool {
	k := kindOf(t)
	return k.isInteger() || k.hasMembers() || k == kindNull || isHexadecimal(t)
}

// survivesFloat reports whether e can be compared with a constant double by making that a
// decimal. JavaScript's drivers send every number as a double, and need indexes too.
func survivesFloat(e Expr) bool {
	const digitsOfDouble = 15
	_, isColumn := e.(*Column)
	k := kindOf(e.Type())
	return isColumn && (k.isInteger() || k == kindDecimal && !hasHiddenPlaces(e.Type()) && wholeDigits(e)+scaleOf(e.Type()) <= digitsOfDouble)
}

// comparesByMember reports whether two operands are the same string exactly if they are the same
// member. Beside a member that is empty, that is untrue of the value that stands for an error.
// A list must not be searched for a constant, since all strings that are no member have one number.
func comparesByMember(op Op, operands, varying []Expr) bool {
	if op != Equal && op != NotEqual && op != NullSafeEqual || len(varying) == 0 || len(operands) > 2 && IsGiven(operands[0]) {
		return false
	}
	members, ok := varying[0].Type().(interface{ Values() []string })
	return ok && !slices.Contains(members.Values(), "") && !slices.ContainsFunc(operands, func(e Expr) bool {
		return !e.Type().Equals(varying[0].Type()) && (!yieldsTo(e, varying[0].Type()) || !isConstant(e))
	})
}

// align coerces the operands in place, and returns the order in which they compare.
func (b *Builder) align(op Op, operands []Expr) (Order, error) {
	in := domainOf(op, operands)
	if in == asStrings {
		collation, err := b.comparingCollation(op.String(), operands...)
		if err != nil {
			return nil, err
		}
		// No text equals bytes that are none, so a lookup by them finds nothing, and does not fail.
		looksUp := len(operands) == 2 && (op == Equal || op == NotEqual || op == NullSafeEqual)
		if looksUp && slices.ContainsFunc(operands, spellsNoText(collation)) {
			collation = sql.Collation_binary
		}
		for i, e := range operands {
			if !looksUp || !computesBytesFor(collation, e) {
				operands[i] = inCollation(e, collation)
			}
		}
		return stringOrderOf(collation), nil
	}
	beside := operands[max(slices.IndexFunc(operands, func(e Expr) bool { return !IsGiven(e) }), 0)].Type()
	for i, e := range operands {
		if kindOf(e.Type()) != kindNull {
			operands[i] = in.admit(e, beside)
		}
	}
	return [...]Order{
		asIntegers: integerOrder{}, asDecimals: decimalOrder{}, asYears: decimalOrder{}, asFloats: floatOrder{}, asMembers: integerOrder{},
		asDates: timeOrder{}, asSpans: timeOrder{}, asDocuments: documentOrder{},
	}[in], nil
}

// inCollation returns e as a string that the order of a collation takes.
func inCollation(e Expr, collation sql.CollationID) Expr {
	k, own := kindOf(e.Type()), collationOf(e.Type())
	_, isColumn := e.(*Column)
	sameBytes := collation != sql.Collation_binary || own.CharacterSet() == sql.CharacterSet_utf8mb4
	sameBytes = sameBytes && !mustBeRead(e, collation)
	if k == kindNull || (k == kindText || k == kindBytes) && (own == collation || !isColumn && sameBytes) {
		return e
	}
	return coerce(e, stringType(collation, widthIn(collation, e)))
}

// admit returns e as the domain's order takes it. beside is the type of an operand that is not constant.
func (in domain) admit(e Expr, beside sql.Type) Expr {
	t := e.Type()
	switch k := kindOf(t); {
	case in == asDocuments && k != kindJSON:
		return asMember(e)
	case in == asDates && !k.hasDate():
		return apply(comparedDate(beside, isConstant(e)), types.DatetimeMaxPrecision, e)
	case in == asSpans && k != kindSpan:
		return apply(comparedSpan, types.Time, e)
	case in == asMembers && !k.hasMembers():
		c := apply(comparedMember(beside), types.Int64, e)
		c.collation = collationOf(beside)
		return c
	case in == asFloats && k != kindFloat:
		return coerce(e, types.Float64)
	case in == asYears && k != kindYear:
		return apply(comparedYear, anyDecimal(), e)
	case in <= asDecimals && isHexadecimal(t):
		return coerce(e, types.Uint64)
	case in == asDecimals && !k.isExact() && !k.hasMembers():
		return coerce(e, anyDecimal())
	case in == asDecimals:
		return keepingFraction(e)
	}
	return e
}

func anyDecimal() sql.Type { return decimalType(maxPrecision-maxScale, maxScale, true) }

// comparedDate reads a value that is compared with a date. A constant string must be a
// date, and any other that is none is the zero date.
func comparedDate(beside sql.Type, constant bool) *Function {
	return &Function{Name: "as_datetime", Eval: func(a *Arguments) value.Value {
		x := a.at(0)
		if kindOf(x.t) == kindYear { // which is a date with no month and no day
			return value.Time(partial.Date(x.count(nil), 0, 0))
		} else if t, ok := x.asPartialDate(a.Env); ok {
			return value.Time(t)
		} else if kindOf(x.t).isNumber() {
			if r := x.moment(a.Env); r.ok && (!isZeroDate(r.Time) || x.decimal(nil).IsZero()) {
				return value.Time(r.Time)
			} else if d := r.incomplete; d != nil && d.clock == 0 && d.year > 0 && x.float(nil) >= leastDateNumber {
				return value.Time(partial.Date(d.year, d.month, d.day))
			}
			return value.Time(amongDates(x.decimal(nil), beside))
		}
		if t, ok := x.anyDate(a.Env); ok {
			return value.Time(t)
		} else if constant {
			a.Fail(sqlerr.WrongLiteral.New("Incorrect DATE value: '%.100s'", x.text()))
		}
		return value.Time(types.ZeroTime)
	}}
}

// amongDates places a number that is no date, as in made > 1, just before the first
// date whose digits are a larger number.
func amongDates(n *apd.Decimal, t sql.Type) time.Time {
	if n.Negative {
		return types.ZeroTime.Add(-time.Microsecond)
	}
	first, end := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).Unix(), time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	seconds := sort.Search(int(end-first), func(i int) bool {
		return datum{value.Time(time.Unix(first+int64(i), 0).UTC()), t}.decimal(nil).Cmp(n) > 0
	})
	return time.Unix(first+int64(seconds), 0).UTC().Add(-time.Microsecond)
}

var comparedSpan = &Function{Name: "as_time", Eval: func(a *Arguments) value.Value {
	x := a.at(0)
	span, ok, _ := x.anySpan(a.Env)
	switch {
	case ok:
	case !kindOf(x.t).isNumber():
		x.span(a.Env) // for its warning
		span = 0
	case span == 0: // it has too many digits
		span = time.Duration(x.decimal(nil).Sign()) * (timespan.Max + time.Hour)
	}
	return spanValue(span)
}}

// comparedYear reads 99, and 1999.1, as 1999. What a YEAR cannot hold stays the number that it is.
var comparedYear = &Function{Name: "as_year", Eval: func(a *Arguments) value.Value {
	if year, misfit := a.at(0).storeYear(a.Env); misfit == nil || misfit == truncated {
		return asDecimal(year)
	}
	return a.exact(0)
}}

// comparedMember returns the number of the value of t that a string equals, or else -1.
func comparedMember(t sql.Type) *Function {
	order := stringOrderOf(collationOf(t))
	return &Function{Name: "as_member", Eval: func(a *Arguments) value.Value {
		text := a.Text(0)
		if mustDecode(a.at(0).t, a.call.collation) {
			text = decodeIfValid(a.call.collation.CharacterSet(), text)
		}
		if n, _ := findMembers(text, t); order.compare(memberText(n, t), text) == 0 {
			return value.Uint(n)
		}
		return value.Int(-1)
	}}
}

// findMembers returns the value of an ENUM or a SET that has the named members, and whether all exist.
func findMembers(text string, t sql.Type) (n uint64, found bool) {
	order, members := stringOrderOf(collationOf(t)), t.(interface{ Values() []string }).Values()
	find := func(name string) int {
		if !order.bytewise {
			name = strings.TrimRight(name, " ")
		}
		if i := slices.Index(members, name); i >= 0 {
			return i
		}
		return slices.IndexFunc(members, func(member string) bool { return order.compare(member, name) == 0 })
	}
	if kindOf(t) == kindEnum {
		i := find(text)
		return uint64(i + 1), i >= 0
	} else if text == "" {
		return 0, true
	}
	found = true
	for name := range strings.SplitSeq(text, ",") {
		if i := find(name); i >= 0 {
			n |= 1 << i
		} else {
			found = false
		}
	}
	return n, found
}
