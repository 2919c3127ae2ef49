package expr

import (
	"fmt"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Operator is an arithmetic operator, as it is written.
type Operator string

const (
	Plus      Operator = "+"
	Minus     Operator = "-"
	Times     Operator = "*"
	Divide    Operator = "/"
	DivideInt Operator = "div"
	Remainder Operator = "%"
)

// arithmetic is an operator on two numbers. It fails where its result is out of range.
type arithmetic struct {
	op          Operator
	left, right Expr
	in          kind // what it computes in: kindSigned for any integers, kindDecimal or kindFloat
	t           sql.Type
	null        bool
	unsigned    bool // t is
}

// numeric returns e as an integer, a decimal or a float, whatever it is.
func numeric(e Expr) Expr {
	t := e.Type()
	switch k := kindOf(t); {
	case k == kindSigned, k == kindUnsigned, k == kindDecimal, k == kindFloat:
		return e
	case isHexadecimal(t), k == kindBit && integerBits(t) == 64:
		return coerce(e, types.Uint64)
	case k.isInteger(), k.isTemporal() && scaleOf(t) == 0:
		return coerce(e, types.Int64)
	case k.isTemporal():
		return coerce(e, decimalType(len("yyyymmddhhmmss"), scaleOf(t), false))
	}
	return coerce(e, types.Float64)
}

// term is numeric, but a YEAR or a BIT is unsigned, so that a result below 0 fails. An old table may have kept such a result, and must still compute it.
func (b *Builder) term(e Expr) Expr {
	if k := kindOf(e.Type()); (k == kindYear || k == kindBit || isYearOfDate(e)) && b.Rules != OldTableRules {
		return coerce(e, types.Uint64)
	}
	return numeric(e)
}

// isYearOfDate reports whether e is YEAR(), whose type is YEAR in MySQL.
func isYearOfDate(e Expr) bool {
	if column, ok := e.(*Column); ok {
		return isYearOfDate(column.Of)
	}
	c, ok := e.(*call)
	return ok && c.name() == "year"
}

// textAsDecimal is for DIV, which keeps all the digits of a string.
func textAsDecimal(e Expr) Expr {
	if k := kindOf(e.Type()); k == kindText || k == kindJSON || isBinaryString(e) {
		return coerce(e, anyDecimal())
	}
	return e
}

// Arithmetic returns left op right.
func (b *Builder) Arithmetic(op Operator, left, right Expr) Expr {
	if op == DivideInt {
		left, right = textAsDecimal(left), textAsDecimal(right)
	}
	left, right = b.term(left), b.term(right)
	l, r := kindOf(left.Type()), kindOf(right.Type())
	a := &arithmetic{op: op, left: left, right: right, in: kindSigned, t: types.Int64}
	if l == kindUnsigned || r == kindUnsigned && op != Remainder {
		a.t = types.Uint64
	}
	switch {
	case l.isInteger() && r.isInteger() && op != Divide:
	case op == DivideInt:
		a.in = kindDecimal
	case l == kindFloat || r == kindFloat:
		a.in, a.t = kindFloat, types.Float64
	default:
		a.in, a.t = kindDecimal, decimalResult(op, left, right)
	}
	if a.in != kindSigned {
		left, right = keepingFraction(left), keepingFraction(right)
	}
	return a.WithChildren([]Expr{left, right})
}

// Increment returns what e adds to an integer or decimal column, or subtracts from it, if that is all that e does.
func Increment(e Expr, column ColumnID) (amount Expr, ok bool) {
	a, ok := e.(*arithmetic)
	if !ok {
		return nil, false
	}
	is := func(e Expr) bool {
		c, ok := e.(*Column)
		return ok && c.ID == column && Headroom(c.T) > 0
	}
	switch {
	case is(a.left) && (a.op == Plus || a.op == Minus):
		return a.right, true
	case is(a.right) && a.op == Plus:
		return a.left, true
	}
	return nil, false
}

// Headroom returns a magnitude within which two numbers can be added without leaving
// the range of a type, other than below zero. It is 0 for a type that has no Increment.
func Headroom(t sql.Type) float64 {
	switch t.Type() {
	case sqltypes.Int8, sqltypes.Uint8:
		return math.MaxInt8 / 2
	case sqltypes.Int16, sqltypes.Uint16:
		return math.MaxInt16 / 2
	case sqltypes.Int24, sqltypes.Uint24:
		return 1<<22 - 1
	case sqltypes.Int32, sqltypes.Uint32:
		return math.MaxInt32 / 2
	case sqltypes.Int64, sqltypes.Uint64:
		return 1 << 51 // the sum is exact even if it is a double
	case sqltypes.Decimal:
		d := t.(sql.DecimalType)
		return 0.4 * math.Pow10(int(d.Precision())-int(d.Scale()))
	}
	return 0
}

// Approximate returns a number of a type that has Headroom as a double.
func Approximate(v value.Value, t sql.Type) float64 { return datum{v, t}.float(nil) }

func decimalResult(op Operator, left, right Expr) sql.Type {
	l, r := scaleOf(left.Type()), scaleOf(right.Type())
	hidden := hasHiddenPlaces(left.Type()) || hasHiddenPlaces(right.Type())
	switch op {
	case Times:
		return decimalType(wholeDigits(left)+wholeDigits(right), l+r, hidden)
	case Divide:
		return decimalType(wholeDigits(left)+r, l+quotientDigits, true)
	case Remainder:
		return decimalType(max(wholeDigits(left), wholeDigits(right)), max(l, r), hidden)
	}
	return decimalType(max(wholeDigits(left), wholeDigits(right))+1, max(l, r), hidden)
}

func (op Operator) divides() bool { return op == Divide || op == DivideInt || op == Remainder }

func (a *arithmetic) Eval(env *Env) (value.Value, error) {
	left, err := a.left.Eval(env)
	if err != nil {
		return value.Null, err
	}
	right, err := a.right.Eval(env)
	if err != nil || left.IsNull() || right.IsNull() {
		return value.Null, err
	}
	if a.op.divides() && isZero(right) {
		env.warn(sqlerr.DivisionByZero.Number, "Division by 0")
		return value.Null, nil
	}
	var result value.Value
	var fits bool
	switch a.in {
	case kindFloat:
		result, fits = a.ofFloats(bare(left).float(env), bare(right).float(env))
	case kindDecimal:
		result, fits = a.ofDecimals(left, right)
	default:
		n, _ := toInteger(left)
		m, _ := toInteger(right)
		result, fits = a.ofIntegers(n, m)
	}
	if !fits {
		return value.Null, errOverflow(a.t, a)
	}
	return result, nil
}

func isZero(number value.Value) bool {
	if number.Form() == value.FormFloat {
		return number.Float() == 0
	}
	return signOf(number) == 0
}

func (a *arithmetic) ofIntegers(x, y integer) (_ value.Value, fits bool) {
	switch a.op {
	case Plus:
		x, fits = x.plus(y)
	case Minus:
		x, fits = x.plus(y.negated())
	case Times:
		x, fits = x.times(y)
	case DivideInt:
		x, fits = integer{abs: x.abs / y.abs}.withSign(x.negative != y.negative), true
	default:
		x, fits = integer{abs: x.abs % y.abs}.withSign(x.negative), true
	}
	if !fits {
		return value.Null, false
	}
	return x.as(a.unsigned)
}

func (a *arithmetic) ofFloats(x, y float64) (_ value.Value, fits bool) {
	switch a.op {
	case Plus:
		x += y
	case Minus:
		x -= y
	case Times:
		x *= y
	case Divide:
		x /= y
	default:
		x = math.Mod(x, y)
	}
	return value.Float(x), !math.IsInf(x, 0)
}

func (a *arithmetic) ofDecimals(x, y value.Value) (result value.Value, fits bool) {
	switch a.op {
	case Plus:
		result = value.AddDecimal(x, y)
	case Minus:
		result = value.SubtractDecimal(x, y)
	case Times:
		result = value.MultiplyDecimal(x, y)
	case Divide:
		result = value.DivideDecimal(x, y, quotientPlaces(ownPlaces(x, a.left.Type()), ownPlaces(y, a.right.Type())))
	case DivideInt: // whose operands may be doubles
		if n, fits := wholeOf(value.DivideDecimal(bare(x).exact(nil), bare(y).exact(nil), 0)); fits {
			return n.as(a.unsigned)
		}
		return value.Null, false
	default:
		result = value.SubtractDecimal(x, value.MultiplyDecimal(value.DivideDecimal(x, y, 0), y))
	}
	if _, _, small := result.Scaled(); small {
		return result, true
	} else if placesIn(result) > workingDigits {
		result = value.Rescale(result, workingDigits, halfAway)
	}
	return result, magnitude(result.Wide()) <= workingDigits
}

// ownPlaces returns the places that a decimal is computed and stored with. Whatever is made from a placeholder is shown with more: see fullDecimal.
func ownPlaces(v value.Value, t sql.Type) int {
	if scale := scaleOf(t); scale < maxScale && !isUnpadded(t) {
		return max(scale, placesIn(v))
	}
	return placesIn(v)
}

func (a *arithmetic) Type() sql.Type   { return a.t }
func (a *arithmetic) Nullable() bool   { return a.null }
func (a *arithmetic) Children() []Expr { return []Expr{a.left, a.right} }
func (a *arithmetic) String() string   { return fmt.Sprintf("(%s %s %s)", a.left, a.op, a.right) }

func (a *arithmetic) WithChildren(children []Expr) Expr {
	return &arithmetic{a.op, children[0], children[1], a.in, a.t, a.op.divides() || anyNullable(children), a.t.Type() == sqltypes.Uint64}
}

// Opposite returns -e.
func (b *Builder) Opposite(e Expr) Expr {
	e = numeric(e)
	t := e.Type()
	switch k := kindOf(t); {
	case k == kindUnsigned && isConstant(e):
		t = decimalType(wholeDigits(e), 0, false)
	case k.isInteger():
		t = types.Int64
	case k == kindFloat:
		t = types.Float64
	}
	return apply(negation, t, e).printedAs("-%s")
}

var negation = &Function{Name: "-", Eval: func(a *Arguments) value.Value {
	switch kindOf(a.call.t) {
	case kindFloat:
		return value.Float(-a.Float(0))
	case kindDecimal:
		return negated(a.exact(0))
	}
	return a.integer(a.whole(0).negated(), true)
}}

var bitOperators = map[string]func(x, y uint64) uint64{
	"&":  func(x, y uint64) uint64 { return x & y },
	"|":  func(x, y uint64) uint64 { return x | y },
	"^":  func(x, y uint64) uint64 { return x ^ y },
	"<<": func(x, y uint64) uint64 { return x << y },
	">>": func(x, y uint64) uint64 { return x >> y },
	"~":  func(x, _ uint64) uint64 { return ^x },
}

// Bits applies one of the operators &, |, ^, << and >> to two operands, or ~ to one.
func (b *Builder) Bits(op string, operands ...Expr) Expr {
	format := "(%s " + op + " %s)"
	if op == "~" {
		format = "~%s"
	}
	data := operands
	if op == "<<" || op == ">>" {
		data = operands[:1]
	}
	if every(data, kindBytes.is) && slices.ContainsFunc(data, isBinaryString) {
		f := &Function{Name: op, Size: times(1), Eval: func(a *Arguments) value.Value { return bitsOfStrings(a, op) }}
		return apply(f, stringType(sql.Collation_binary, widthOf(operands[0])), operands...).printedAs(format)
	}
	operands = slices.Clone(operands)
	for i, e := range operands {
		operands[i] = b.withinBigint(asNumber(e, types.Uint64))
	}
	compute := bitOperators[op]
	f := &Function{Name: op, Eval: func(a *Arguments) value.Value {
		if len(a.values) == 1 {
			return value.Uint(compute(a.bits(0), 0))
		}
		return value.Uint(compute(a.bits(0), a.bits(1)))
	}}
	return apply(f, types.Uint64, operands...).printedAs(format)
}

// isBinaryString reports whether a bit operator works on e's bytes, and not on a number.
func isBinaryString(e Expr) bool { return kindOf(e.Type()) == kindBytes && !isHexadecimal(e.Type()) }

var errUnequalBits = sqlerr.Code{Number: 3513, State: "HY000"}

func bitsOfStrings(a *Arguments, op string) value.Value {
	x, y := a.Text(0), a.Text(len(a.values)-1)
	result := make([]byte, len(x))
	if op == "<<" || op == ">>" {
		shift := int(min(a.bits(1), 8*uint64(len(x))))
		if op == ">>" {
			shift = -shift
		}
		at := func(i int) uint16 {
			if i < 0 || i >= len(x) {
				return 0
			}
			return uint16(x[i])
		}
		for i := range result {
			from := i + shift>>3
			result[i] = byte((at(from)<<8 | at(from+1)) << (shift & 7) >> 8)
		}
		return value.Bytes(result)
	} else if len(x) != len(y) {
		return a.Fail(errUnequalBits.New("Binary operands of bitwise operators must be of equal length"))
	}
	compute := bitOperators[op]
	for i := range result {
		result[i] = byte(compute(uint64(x[i]), uint64(y[i])))
	}
	return value.Bytes(result)
}
