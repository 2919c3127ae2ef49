package expr

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

var numberFunctions = []*Function{
	{"abs", "n", Result{"that of the argument", settleAbs}, 0, nil, absolute},
	{"sign", "n", toInt64, 0, nil, func(a *Arguments) value.Value { return value.Int(int64(cmp.Compare(a.Float(0), 0))) }},
	{"floor", "n", Result{"BIGINT, DECIMAL or DOUBLE", settleWhole}, 0, nil, rounder(down, math.Floor)},
	{"ceiling ceil", "n", Result{"BIGINT, DECIMAL or DOUBLE", settleWhole}, 0, nil, rounder(up, math.Ceil)},
	{"round", "n[i", Result{"that of the first", settleRounding}, 0, nil, rounder(halfAway, math.RoundToEven)},
	{"truncate", "ni", Result{"that of the first", settleRounding}, 0, nil, rounder(towardZero, math.Trunc)},
	{Name: "mod", Operands: "nn", Traits: MayBeNull, Result: builtBy("as for %", func(b *Builder, args []Expr) (Expr, error) {
		return b.Arithmetic(Remainder, args[0], args[1]), nil
	})},
	{"pi", "", toFloat64, 0, nil, func(*Arguments) value.Value { return value.Float(math.Pi) }},
	ofDouble("acos", math.Acos), ofDouble("asin", math.Asin), ofDouble("sqrt", math.Sqrt), ofDouble("exp", math.Exp),
	ofDouble("cos", math.Cos), ofDouble("sin", math.Sin), ofDouble("tan", math.Tan),
	ofDouble("cot", func(x float64) float64 { return 1 / math.Tan(x) }),
	ofDouble("degrees", func(x float64) float64 { return x * (180 / math.Pi) }),
	ofDouble("radians", func(x float64) float64 { return x * (math.Pi / 180) }),
	{"atan atan2", "n[n", toFloat64, 0, nil, func(a *Arguments) value.Value {
		if len(a.values) == 1 {
			return value.Float(math.Atan(a.Float(0)))
		}
		return value.Float(math.Atan2(a.Float(0), a.Float(1)))
	}},
	{"power pow", "nn", toFloat64, 0, nil, func(a *Arguments) value.Value { return a.finite(math.Pow(a.Float(0), a.Float(1))) }},
	{"ln", "n", toFloat64, MayBeNull, nil, logarithm(math.Log)},
	{"log", "n[n", toFloat64, MayBeNull, nil, logarithm(math.Log)},
	{"log2", "n", toFloat64, MayBeNull, nil, logarithm(math.Log2)},
	{"log10", "n", toFloat64, MayBeNull, nil, logarithm(log10)},
	{"bit_count", "i", toInt64, 0, nil, countBits},
	{"format", "ni[s", ReturnsText(512), TakesNull | MayBeNull, nil, format},
	{"rand", "[i", toFloat64, Varies | TakesNull, nil, random},
}

// ofDouble is NULL outside its domain, and fails where the result is too large.
func ofDouble(name string, compute func(float64) float64) *Function {
	return &Function{name, "n", toFloat64, MayBeNull, nil, func(a *Arguments) value.Value {
		if f := compute(a.Float(0)); !math.IsNaN(f) {
			return a.finite(f)
		}
		return value.Null
	}}
}

func (a *Arguments) finite(f float64) value.Value {
	if math.IsInf(f, 0) || math.IsNaN(f) {
		return a.Fail(errOverflow(types.Float64, a.call))
	}
	return value.Float(f)
}

// log10 is exact for powers of ten, where Go's is not.
func log10(x float64) float64 {
	if nearest := math.Round(math.Log10(x)); math.Pow10(int(nearest)) == x {
		return nearest
	}
	return math.Log10(x)
}

// logarithm takes the base first, if it has two arguments.
func logarithm(log func(float64) float64) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		x, divisor := a.Float(len(a.values)-1), 1.0
		if len(a.values) == 2 {
			divisor = log(a.Float(0))
		}
		if x <= 0 || divisor == 0 || math.IsNaN(divisor) || math.IsInf(divisor, 0) {
			a.Env.warn(errBadLogarithm.Number, "Invalid argument for logarithm")
			return value.Null
		}
		return value.Float(log(x) / divisor)
	}
}

func settleAbs(d *draft) sql.Type {
	d.args[0] = numeric(d.args[0])
	if t := d.args[0].Type(); kindOf(t) == kindDecimal {
		return t
	}
	return d.b.variableType(d.args[0].Type()) // the widest of its kind
}

func absolute(a *Arguments) value.Value {
	switch kindOf(a.call.t) {
	case kindFloat:
		return value.Float(math.Abs(a.Float(0)))
	case kindDecimal:
		if d := a.exact(0); signOf(d) < 0 {
			return negated(d)
		}
		return a.exact(0)
	}
	return a.integer(a.whole(0).withSign(false), true)
}

func settleWhole(d *draft) sql.Type {
	const digitsOfInt64 = 18
	if t := settleAbs(d); kindOf(t) != kindDecimal {
		return t
	} else if digits := wholeDigits(d.args[0]) + 1; digits > digitsOfInt64 {
		return decimalType(digits, 0, false)
	}
	return types.Int64
}

// settleRounding gives a decimal the places that it is rounded to, if those are constant and it has so many.
func settleRounding(d *draft) sql.Type {
	t := settleAbs(d)
	if kindOf(t) != kindDecimal {
		return t
	}
	scale := 0
	if len(d.args) > 1 {
		var known bool
		if scale, known = d.count(1); !known {
			scale = scaleOf(t)
		}
	}
	return decimalType(wholeDigits(d.args[0])+1, min(scale, scaleOf(t)), false)
}

func rounder(mode rounding, ofFloat func(float64) float64) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		digits := a.count(1, 0)
		if kindOf(a.call.t) == kindFloat {
			return a.finite(roundFloat(a.Float(0), digits, ofFloat))
		}
		d := value.Rescale(a.exact(0), max(min(digits, scaleOf(a.call.t)), -2*workingDigits), mode)
		if kindOf(a.call.t) == kindDecimal {
			return value.Rescale(d, scaleOf(a.call.t), mode)
		}
		return a.integer(wholeOf(d))
	}
}

func countBits(a *Arguments) value.Value {
	if !isBinaryString(a.call.args[0]) {
		return value.Int(int64(bits.OnesCount64(a.bits(0))))
	}
	n := 0
	for _, b := range asBytes(a.Text(0)) {
		n += bits.OnesCount8(b)
	}
	return value.Int(int64(n))
}

func format(a *Arguments) value.Value {
	if a.values[0].IsNull() || a.values[1].IsNull() {
		return value.Null
	}
	digits, number := min(max(a.count(1, 0), 0), maxScale), a.at(0)
	if k := kindOf(number.t); !k.isExact() && !k.isTemporal() && !isHexadecimal(number.t) {
		number = datum{value.Float(roundFloat(a.Float(0), digits, math.RoundToEven)), types.Float64}
	}
	text, style := rescale(number.decimal(a.Env), digits, halfAway).Text('f'), numberStyles[0]
	if len(a.values) > 2 && !a.values[2].IsNull() {
		style = a.Env.numberStyleOf(a.Text(2))
	}
	whole, fraction, _ := strings.Cut(text, ".")
	for i := len(whole) - 3; i > strings.Count(text, "-"); i -= style.group {
		whole = whole[:i] + style.separator + whole[i:]
	}
	if digits == 0 {
		return value.Text(whole)
	}
	return value.Text(whole + style.point + fraction)
}

// Randomizer is a session whose random numbers recur when a transaction is replayed.
type Randomizer interface{ Random() *rand.ChaCha8 }

func (env *Env) random() *rand.ChaCha8 {
	if session, ok := env.Ctx.Session.(Randomizer); ok {
		return session.Random()
	}
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	return rand.NewChaCha8(seed)
}

// random is RAND. With a seed it gives MySQL's sequence, which begins anew for each row unless that is constant.
func random(a *Arguments) value.Value {
	if len(a.values) == 0 {
		return value.Float(rand.New(a.Env.random()).Float64())
	}
	const modulus = 1<<30 - 1
	s := State[struct {
		x, y    uint64
		running bool
	}](a.Env, a.call)
	if !s.running {
		var seed uint32
		if !a.values[0].IsNull() {
			seed = uint32(a.bits(0))
		}
		s.x, s.y = uint64(seed*0x10001+55555555)%modulus, uint64(seed*0x10000001)%modulus
		_, isVariable := a.call.args[0].(*UserVariable)
		s.running = isVariable || isConstant(a.call.args[0])
	}
	s.x = (3*s.x + s.y) % modulus
	s.y = (s.x + s.y + 33) % modulus
	return value.Float(float64(s.x) / modulus)
}

func roundFloat(f float64, digits int, whole func(float64) float64) float64 {
	switch unit := math.Pow10(max(digits, -digits)); {
	case digits < 0 && math.IsInf(unit, 0):
		return 0.0
	case digits < 0:
		return whole(f/unit) * unit
	case math.IsInf(unit, 0) || math.IsInf(f*unit, 0):
		return f
	default:
		return whole(f*unit) / unit
	}
}
