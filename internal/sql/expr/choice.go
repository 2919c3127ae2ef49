package expr

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// choice is CASE, IF, COALESCE or IFNULL. It evaluates only the result that it chooses.
type choice struct {
	// operands are candidates for the first that is not NULL, if it coalesces. Otherwise
	// they are conditions and results in turn, and then the result for all other cases.
	operands  []Expr
	coalesces bool
	t         sql.Type
	level     coercibility

	// These are for asNumber, which is called during binding. So a copy has neither.
	written []Expr // the results, in their own types
	loss    loss

	isNumbers bool // asNumber has made it
	isNullIf  bool // see forTime
}

// Null is the literal NULL.
var Null = &Literal{T: types.Null}

// Case returns CASE subject WHEN tests[i] THEN results[i] ... The subject may be nil, and
// there is one more result than tests if there is an ELSE.
func (b *Builder) Case(subject Expr, tests, results []Expr) (Expr, error) {
	if subject != nil {
		if !every(tests, kind.isInteger) {
			subject = keepingFraction(subject)
		}
		return share(AsComputed(subject), func(subject Expr) (_ Expr, err error) {
			tests = b.inOneCollation(subject, tests)
			for i := range tests {
				pair := withoutDocuments(subject, tests[i])
				if tests[i], err = b.Compare(Equal, pair[0], pair[1]); err != nil {
					return nil, err
				}
			}
			return b.Case(nil, tests, results)
		})
	}
	if len(results) == len(tests) {
		results = append(slices.Clip(results), Null)
	}
	c, written := b.choose(results), results
	results, c.operands = c.operands, nil
	for i, test := range tests {
		if kindOf(test.Type()) == kindJSON { // which is read as a number only here
			test = numeric(test)
		}
		condition, err := Condition(test)
		if err != nil {
			return nil, err
		}
		c.operands = append(c.operands, condition, results[i])
	}
	c.operands = append(c.operands, results[len(tests)])
	c.written, c.loss = written, lossOfChoice(written, c.t)
	return c, nil
}

func (b *Builder) coalesce(candidates []Expr) (Expr, error) {
	c := b.choose(candidates)
	c.coalesces = true
	return c, nil
}

func (b *Builder) nullIf(args []Expr) (Expr, error) {
	build := func(first Expr) (Expr, error) {
		same, err := b.Compare(Equal, first, args[1])
		if err != nil {
			return nil, err
		}
		e, err := b.Case(nil, []Expr{same}, []Expr{Null, first})
		if err == nil {
			e.(*choice).isNullIf = true
		}
		return e, err
	}
	// MySQL evaluates it twice, which shows if it has an effect. Nested, that would double the expression at each level.
	if Volatile(args[0]) && !Contains(args[0], isChoice) {
		return build(args[0])
	}
	return share(args[0], build)
}

func isChoice(e Expr) bool {
	_, ok := e.(*choice)
	return ok
}

func (b *Builder) choose(results []Expr) *choice {
	t := b.commonType(results)
	if kindOf(t) == kindBit { // MySQL sends the digits of its number
		t = types.Uint64
	} else if kindOf(t).isString() {
		results = slices.Clone(results)
		for i, e := range results {
			results[i] = b.asText(e)
		}
		t = b.commonType(results)
	}
	return &choice{operands: convertAll(results, t), t: t, level: b.derive(results...).level}
}

func (c *choice) Eval(env *Env) (value.Value, error) {
	last := len(c.operands) - 1
	for i := 0; i < last; i++ {
		v, err := c.operands[i].Eval(env)
		switch {
		case err != nil, c.coalesces && !v.IsNull():
			return v, err
		case c.coalesces:
		case IsTrue(v):
			return c.operands[i+1].Eval(env)
		default:
			i++
		}
	}
	return c.operands[last].Eval(env)
}

func (c *choice) Nullable() bool {
	if c.coalesces {
		return !slices.ContainsFunc(c.operands, func(e Expr) bool { return !e.Nullable() })
	}
	return anyNullable(c.results())
}

// results returns the operands that are not conditions.
func (c *choice) results() (all []Expr) {
	if c.coalesces {
		return c.operands
	}
	for i := 1; i < len(c.operands); i += 2 {
		all = append(all, c.operands[i])
	}
	return append(all, c.operands[len(c.operands)-1])
}

func (c *choice) Type() sql.Type   { return c.t }
func (c *choice) Children() []Expr { return c.operands }
func (c *choice) WithChildren(children []Expr) Expr {
	return &choice{operands: children, coalesces: c.coalesces, t: c.t, level: c.level, isNumbers: c.isNumbers, isNullIf: c.isNullIf}
}
func (c *choice) coercibility() coercibility { return c.level }

func (c *choice) String() string {
	if c.coalesces {
		return "coalesce(" + spellAll(c.operands, ", ") + ")"
	}
	var text strings.Builder
	last := len(c.operands) - 1
	for i := 0; i < last; i += 2 {
		fmt.Fprintf(&text, " when %s then %s", c.operands[i], c.operands[i+1])
	}
	return fmt.Sprintf("case%s else %s end", &text, c.operands[last])
}

// Unify converts expressions to the one type that a UNION of them has.
func (b *Builder) Unify(all []Expr) ([]Expr, error) {
	shown := make([]Expr, len(all))
	for i, e := range all {
		shown[i] = Shown(e)
	}
	t := b.commonType(shown)
	if known := withoutNulls(shown); len(known) == 1 && len(all) > 1 && some(known, kind.hasMembers) && !slices.ContainsFunc(all, isPlaceholder) {
		t = known[0].Type()
	}
	for i, e := range shown {
		if !SameType(e.Type(), t) || e.Type() == longLiteral() {
			shown[i] = coerce(e, t)
		}
	}
	return shown, nil
}

func withoutNulls(all []Expr) []Expr {
	return slices.DeleteFunc(slices.Clone(all), func(e Expr) bool { return kindOf(e.Type()) == kindNull })
}

// convertAll returns expressions whose values are those of type t. They may keep types of their own.
func convertAll(all []Expr, t sql.Type) []Expr {
	converted := slices.Clone(all)
	for i, e := range all {
		own := e.Type()
		switch k := kindOf(own); {
		case k == kindNull:
		case k != kindOf(t), k == kindFloat && own != t, k.hasMembers():
			converted[i] = coerce(e, t)
		}
	}
	return converted
}

// commonType returns the type of a result that may be any of the candidates.
func (b *Builder) commonType(candidates []Expr) sql.Type {
	known := withoutNulls(candidates)
	if len(known) == 0 {
		return types.Null
	}
	first := known[0].Type()
	var whole, scale int
	hidden, alike, wide := false, true, false
	for _, e := range known {
		t := e.Type()
		if kindOf(t).isExact() {
			whole = max(whole, wholeDigits(e))
		}
		scale = max(scale, scaleOf(t))
		hidden, alike = hidden || hasHiddenPlaces(t), alike && t.Equals(first)
		wide = wide || kindOf(t) != kindSigned && integerBits(t) == 64
	}
	switch {
	case alike && !hidden && !kindOf(first).hasMembers() && !isHexadecimal(first):
		return NotBoolean(first)
	case every(known, kind.isInteger) && !some(known, kindSigned.is):
		return types.Uint64
	case every(known, kind.isInteger) && !wide:
		return types.Int64
	case every(known, kind.isExact):
		return decimalType(whole, scale, hidden)
	case every(known, kind.isNumber) && !slices.ContainsFunc(known, b.exceedsFloat):
		return types.Float32
	case every(known, kind.isNumber):
		return types.Float64
	case every(known, kindSpan.is):
		return timespan.Of(scale)
	case every(known, kind.isTemporal):
		return momentType(scale)
	case every(known, kindOpaque.is) && types.IsGeometry(first):
		return types.GeometryType{}
	}
	collation, width := b.derive(known...).collation, 0
	for _, e := range known {
		width = max(width, widthIn(collation, e))
	}
	return stringType(collation, width)
}

// exceedsFloat reports whether a number may have more digits than a FLOAT. The 0 of COALESCE(f, 0) has not.
// MySQL makes a FLOAT beside any BIGINT too, and then shows only six of its digits.
func (b *Builder) exceedsFloat(e Expr) bool {
	const bitsOfFloat = 24
	t := e.Type()
	if !kindOf(t).isInteger() {
		return t.Type() != sqltypes.Float32
	} else if integerBits(t) <= bitsOfFloat || IsCondition(e) {
		return false
	} else if column, ok := e.(*Column); ok && column.Of != nil {
		return b.exceedsFloat(column.Of)
	}
	x, known := b.fold(e)
	return !known || math.Abs(x.float(nil)) > 1<<bitsOfFloat
}

// NotBoolean returns TINYINT for TINYINT(1), which drivers take for a boolean, and any other type as it is.
// As in MySQL, no choice among values, set operation or scalar subquery has that type.
func NotBoolean(t sql.Type) sql.Type {
	if types.Int8.Equals(t) {
		return types.Int8
	}
	return t
}

// Shown returns e as a client sees it. Inside an expression a
// quotient has more places than its type says, and x'41' may be a number. This ends both.
func Shown(e Expr) Expr {
	switch t := e.Type(); {
	case hasHiddenPlaces(t) && t != longLiteral():
		return coerce(e, decimalType(wholeDigits(e), scaleOf(t), false)).printedAs("%s")
	case isHexadecimal(t):
		return coerce(e, t.(hexadecimal).StringType).printedAs("%s")
	}
	return e
}

// WithOwnPlaces is Shown for a value that no temporary table holds on its way. An IF or a CASE of decimals
// then shows the result that it chooses with the places which that has, so IF(c, price, 0) may be 0 and not 0.00.
func WithOwnPlaces(e Expr) Expr {
	if s, ok := e.(*shared); ok && kindOf(e.Type()) == kindDecimal {
		return &shared{s.operand, WithOwnPlaces(s.body), s.mention}
	}
	c, ok := e.(*choice)
	if !ok || !c.showsOwnPlaces() {
		return e
	}
	shown := c.WithChildren(slices.Clone(c.operands)).(*choice)
	shown.t = unpadded(c.t.(sql.DecimalType))
	for i, result := range c.results() {
		if widened, ok := result.(*call); ok && widened.f == coercion && !widened.written {
			result = widened.args[0]
		}
		if result = WithOwnPlaces(result); !isUnpadded(result.Type()) {
			result = coerce(result, decimalType(maxPrecision, scaleOf(result.Type()), false)).printedAs("%s")
		}
		shown.operands[min(2*i+1, len(c.operands)-1)] = result
	}
	return shown
}

// Unpadded is WithOwnPlaces for a number that goes into a text column or a document, which keep all the places of a quotient.
func Unpadded(e Expr) Expr {
	if hasHiddenPlaces(e.Type()) {
		return e
	}
	return WithOwnPlaces(e)
}

func (c *choice) showsOwnPlaces() bool {
	return !c.coalesces && !c.isNumbers && kindOf(c.t) == kindDecimal
}

// Stored returns e as a temporary table holds it. That is Shown, but the MIN or MAX of an ENUM or a SET,
// which is text until then, has the type of its column again, and so sorts and adds by its number. An aggregate of literals no longer yields to a column.
func Stored(e Expr) Expr {
	column, ok := e.(*Column)
	if ok && column.isAggregate && kindOf(column.T) == kindText && levelOf(e) > implicit {
		firm := *column
		firm.Firmness = Firmness{implicit, true}
		return &firm
	}
	if !ok || column.Extreme == nil {
		return Shown(e)
	}
	return backToMembers(e, column.Extreme)
}

// backToMembers takes text that was made of an ENUM or a SET.
func backToMembers(e Expr, members sql.Type) Expr {
	return apply(&Function{Name: "as_members", Eval: func(a *Arguments) value.Value {
		v, _ := a.at(0).storeMember(a.call.t) // the value that stands for an error stays that
		return v
	}}, members, e).printedAs("%s")
}

// WithoutMembers returns an ENUM or a SET as its text, which is how a function yields one, and anything else as it is.
func WithoutMembers(e Expr) Expr {
	if !kindOf(e.Type()).hasMembers() {
		return e
	}
	return coerce(e, stringType(collationOf(e.Type()), widthOf(e)))
}

// extremeOf is GREATEST or LEAST.
func extremeOf(name string, direction int) func(*Builder, []Expr) (Expr, error) {
	return func(b *Builder, args []Expr) (Expr, error) {
		t := b.commonType(args)
		if some(args, kindJSON.is) {
			t = stringType(b.derive(args...).collation, unbounded)
		}
		compared, shown := t, t
		// Strings beside a date are compared as dates. The result is a string, spelled as the widest of the dates is.
		if kindOf(t).isString() && some(args, kind.hasDate) {
			compared, shown = types.DatetimeMaxPrecision, types.Date
			if some(args, kindMoment.is) {
				digits, _ := b.digitsOf(args...)
				shown = momentType(digits)
			}
			t = stringType(collationOf(t), max(widthOf(&Literal{T: t}), widthOf(&Literal{T: shown})))
		}
		args = slices.Clone(args)
		for i, e := range args {
			if v, ok := e.(*UserVariable); ok && kindOf(t).isString() {
				e = b.variableAsText(v)
			} else if kindOf(t) == kindDecimal || kindOf(t) == kindFloat {
				e = keepingFraction(e)
			}
			args[i] = decodedFor(collationOf(t), e)
		}
		order := OrderOf(compared)
		c := apply(&Function{Name: name, Eval: func(a *Arguments) value.Value {
			var best, bestKey value.Value
			for i := range a.values {
				v := a.at(i).convert(a.Env, t)
				key := v
				if compared != t {
					if key = a.at(i).convert(a.Env, compared); key.IsNull() {
						key = value.ZeroDate
					}
				}
				if i > 0 {
					sign, err := order.Compare(a.Env, key, bestKey)
					a.Fail(err)
					if sign*direction <= 0 {
						continue
					}
				}
				best, bestKey = v, key
			}
			if date, ok := asTime(bestKey); ok && compared != t && !isZeroDate(date) {
				return value.Text(datum{value.Time(roundMoment(date, shown)), shown}.text())
			}
			return best
		}}, t, args...)
		c.level = b.derive(args...).level
		return c, nil
	}
}
