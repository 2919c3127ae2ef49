package expr

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/value"

	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

// Padding is how the text of a number differs from what its type alone would give.
type Padding struct {
	// Width is that to which ZEROFILL fills with zeros. It is lost as soon as anything is computed from the column.
	Width int
	// Fixed says that a floating-point number is shown with Places after its point, as a DOUBLE(5,2)
	// and PI() are. That carries over to what arithmetic makes of it, though the value is never rounded.
	Fixed  bool
	Places int
	// Exact says that the number was computed, and so has all its digits even in a TEXT. Only AssignedPadding sets it.
	Exact bool
}

// anyPlaces stands for the places of a number that is shown with as many as it needs.
const anyPlaces = maxScale + 1

// DeclaredPadding returns the Padding of a column or a variable. The width is an integer's.
func DeclaredPadding(t sql.Type, bounds Bounds, zerofill bool, width int) (padding Padding) {
	if decimal, ok := t.(sql.DecimalType); ok {
		width = int(decimal.Precision() + min(decimal.Scale(), 1))
	} else if bounds.Digits > 0 {
		width, padding.Places, padding.Fixed = bounds.Digits, bounds.Places, true
	} else if types.IsFloat(t) {
		width = widthsOfFloats[t.Type()]
	}
	if zerofill {
		padding.Width = width
	}
	return padding
}

// widthsOfFloats are those of a FLOAT and a DOUBLE that have no (M,D).
var widthsOfFloats = map[querypb.Type]int{sqltypes.Float32: 12, sqltypes.Float64: 22}

// Assigned returns a value and its type as they are to be stored in another type. Only a TEXT or a BLOB
// is given a column as it is shown: with the zeros of ZEROFILL, its fixed places, the six digits of a FLOAT, or the bytes of a BIT.
// In any other case, a FLOAT goes to a string as a DOUBLE, and a BIT as its number.
func (p Padding) Assigned(v value.Value, from, to sql.Type) (value.Value, sql.Type) {
	switch {
	case v.IsNull(), v.Form() > value.FormFloat, kindOf(to).isNumber(): // only a number that becomes a string is changed
	case types.IsTextBlob(to) && (p.Width > 0 || p.roundsFloat(from)):
		return p.spelled(v, from)
	case types.IsText(to) && from.Type() == sqltypes.Float32:
		return value.Float(datum{v, from}.float(nil)), types.Float64
	case kindOf(from) == kindBit && types.IsText(to) && (p.Exact || !types.IsTextBlob(to)):
		return v, types.Uint64
	}
	return v, from
}

func (p Padding) roundsFloat(t sql.Type) bool {
	return !p.Exact && (p.Fixed || t.Type() == sqltypes.Float32)
}

// AssignedPadding returns the Padding with which the value of e is assigned.
func AssignedPadding(e Expr) Padding {
	switch e := e.(type) {
	case *Column:
		if variable, ok := e.Of.(*Param); !e.Computed || e.Materialized || e.Padding.Width > 0 || ok && variable.OfRoutine {
			return e.Padding
		}
	case *Param:
		if e.OfRoutine {
			return e.Padding
		}
	}
	return Padding{Exact: true}
}

// Altered is Assigned for a column whose type changes, where MySQL has other rules.
//
// A number goes to any string as its text. So it is not rounded to fit, and 1 becomes the member '1' of an ENUM wherever that stands.
// A BIT is not taken for bytes, but for a number, unless it goes to a TEXT or a BLOB. So is a string
// that goes to a BIT, and the error is a *Misfit if it is no number.
func (p Padding) Altered(env *Env, v value.Value, from, to sql.Type) (_ value.Value, _ sql.Type, err error) {
	switch source, target := kindOf(from), kindOf(to); {
	case v.IsNull():
	case target == kindBit && types.IsText(from):
		whole := datum{v, from}.text()
		if _, err = Store(env, v, from, types.Uint64); err == nil { // MySQL reads only the digits that it begins with
			v, err = Store(env, value.Text(whole[:strings.IndexAny(whole+".", ".eE")]), types.LongText, types.Uint64)
		}
		from = types.Uint64
	case target == kindJSON && source != kindBit && source.isNumber(): // its text is read as a document
		v, from = p.spelled(v, from)
	case source == kindFloat && (target == kindYear || target == kindBit): // it is rounded, and not cut
		v, from = value.Float(math.RoundToEven(datum{v, from}.float(nil))), types.Float64
	case source == kindBit && types.IsText(to) && !types.IsTextBlob(to):
		from = types.Uint64
	case source != kindBit && source.isNumber() && target.isString():
		v, from = p.spelled(v, from)
	}
	return v, from, err
}

func (p Padding) spelled(v value.Value, from sql.Type) (value.Value, sql.Type) {
	text := p.Pad(datum{v, from}.text(), from.Type())
	return value.Text(text), stringType(sql.Collation_Default, len(text))
}

// PaddingOf returns the Padding of a column that holds the value of e.
func PaddingOf(e Expr) Padding {
	switch e := e.(type) {
	case *Column:
		return e.Padding
	case *Param:
		return e.Padding
	}
	return CommonPadding(e)
}

// CommonPadding returns the Padding of a column that holds the value of any of the expressions.
func CommonPadding(all ...Expr) Padding {
	if !some(all, kindFloat.is) {
		return Padding{}
	}
	return fixedAt(mostPlaces(all...))
}

func fixedAt(places int) Padding {
	if places >= anyPlaces {
		return Padding{}
	}
	return Padding{Fixed: true, Places: places}
}

func mostPlaces(all ...Expr) (places int) {
	for i := 0; i < len(all) && places < anyPlaces; i++ {
		places = max(places, placesOf(all[i]))
	}
	return places
}

// placesOf returns the places with which e is shown as a number, or at least anyPlaces.
func placesOf(e Expr) int {
	switch k := kindOf(e.Type()); {
	case k.isExact(), k.isTemporal(), k == kindNull:
		return scaleOf(e.Type())
	case k != kindFloat:
		return anyPlaces
	}
	switch e := e.(type) {
	case *Column:
		if e.Padding.Fixed {
			return e.Padding.Places
		}
	case *Param:
		if e.Padding.Fixed {
			return e.Padding.Places
		}
	case *arithmetic:
		if e.op == Divide {
			return mostPlaces(e.left, e.right) + quotientDigits
		}
		return mostPlaces(e.left, e.right)
	case *choice:
		return mostPlaces(e.results()...)
	case *call:
		return e.places()
	case *once:
		return placesOf(e.operand)
	case *shared:
		return placesOf(e.body)
	case *placeholder:
		return e.places
	case interface{ Result() Expr }:
		return placesOf(e.Result())
	}
	return anyPlaces
}

func (c *call) places() int {
	const placesOfPi = 6
	switch name := c.name(); {
	case c.declared != nil && c.declared.Fixed:
		return c.declared.Places
	case name == "pi":
		return placesOfPi
	case c.f == coercion && !c.written, c.f == negation, name == "abs", name == "greatest", name == "least":
		return mostPlaces(c.args...)
	}
	return anyPlaces
}

// Padding returns that of a column that holds the aggregate's result.
func (a *Aggregate) Padding() Padding {
	switch {
	case kindOf(a.T) != kindFloat:
	case a.Name == "avg":
		return fixedAt(placesOf(a.Args[0]) + quotientDigits)
	case a.Name == "sum", a.Name == "min", a.Name == "max", a.Name == "any_value":
		return CommonPadding(a.Args[0])
	}
	return Padding{}
}

// format returns the text of a floating-point number of so many bits, before ZEROFILL. A FLOAT shows six digits.
func (p Padding) format(f float64, bitSize int) string {
	const digitsOfFloat = 6
	if p.Fixed {
		if shortest := decimalOfFloat(f); int(-shortest.Exponent) <= p.Places { // zeros follow the digits that tell it from other doubles
			return rescale(shortest, p.Places, halfAway).Text('f')
		}
		return strconv.FormatFloat(f, 'f', p.Places, 64)
	} else if bitSize == 32 {
		f, _ = strconv.ParseFloat(strconv.FormatFloat(f, 'e', digitsOfFloat-1, 64), 64)
	}
	return floatText(f, 64)
}

// Pad takes the exact text of a number of a type, and returns the text that MySQL shows for it.
func (p Padding) Pad(text string, t querypb.Type) string {
	if sqltypes.IsFloat(t) {
		bitSize := 64
		if t == sqltypes.Float32 {
			bitSize = 32
		}
		f, _ := strconv.ParseFloat(text, bitSize)
		text = p.format(f, bitSize)
	}
	return strings.Repeat("0", max(p.Width-len(text), 0)) + text
}

// padNumber begins the name of each function that asText makes.
const padNumber = "pad_number"

// asText returns what e stands for where a string is wanted.
func (b *Builder) asText(e Expr) Expr {
	if e.Type().Type() == sqltypes.Float32 && PaddingOf(e) == (Padding{}) && hasAllDigits(e) {
		return coerce(e, types.Float64).printedAs("%s")
	}
	return b.asColumnsText(WithOwnPlaces(e))
}

// asColumnsText is asText for a value that MySQL first puts in a temporary column.
func (b *Builder) asColumnsText(e Expr) Expr {
	if v, ok := e.(*UserVariable); ok {
		return b.variableAsText(v)
	}
	padding := PaddingOf(e)
	if padding == (Padding{}) && e.Type().Type() != sqltypes.Float32 {
		return e
	}
	f := &Function{Name: fmt.Sprint(padNumber, padding), Eval: func(a *Arguments) value.Value { return value.Text(padding.Pad(a.Text(0), a.at(0).t.Type())) }}
	padded := apply(f, stringType(b.connection(), max(padding.Width, widthOf(e)+padding.Places)), e).printedAs("%s")
	padded.level = ofNumber
	return padded
}

// hasAllDigits reports whether MySQL computes a FLOAT as a DOUBLE, and so does not cut its text to six digits.
func hasAllDigits(e Expr) bool {
	switch e := e.(type) {
	case *Column:
		return e.ofAllRows || e.Computed && !e.Materialized && hasAllDigits(e.Of)
	case *choice:
		return e.coalesces
	case *call:
		return e.name() == "greatest" || e.name() == "least"
	case *once:
		return hasAllDigits(e.operand)
	case interface{ Result() Expr }:
		return true
	}
	return false
}

// compareFixed compares two numbers that both have fixed places, of which one is floating-point. They are
// equal if they differ by less than half a unit of the last place, so that a FLOAT(5,2) can equal 19.99.
// It returns nil where that makes no difference.
func compareFixed(op Op, left, right Expr) Expr {
	operands := []Expr{left, right}
	padding := CommonPadding(operands...)
	if !padding.Fixed || !every(operands, kind.isNumber) || isRounded(left) && isRounded(right) {
		return nil
	}
	tolerance := 5 / math.Pow10(padding.Places+1)
	f := &Function{Name: "compare_fixed", Traits: truthValued, Eval: func(a *Arguments) value.Value {
		if a.values[0].IsNull() || a.values[1].IsNull() {
			return value.Bool(a.values[0].IsNull() && a.values[1].IsNull())
		} else if x, y := a.Float(0), a.Float(1); math.Abs(x-y) >= tolerance {
			return value.Bool(op.Holds(cmp.Compare(x, y)))
		}
		return value.Bool(op.Holds(0))
	}}
	if op == NullSafeEqual {
		f.Traits |= TakesNull
	}
	return apply(f, truthType, left, right).printedAs("(%s " + op.String() + " %s)")
}

// isRounded reports whether a number with fixed places has no digits beyond those.
func isRounded(e Expr) bool {
	if kindOf(e.Type()) != kindFloat {
		return !hasHiddenPlaces(e.Type())
	}
	if p, ok := e.(*Param); ok {
		return p.T.Type() == sqltypes.Float64
	}
	column, ok := e.(*Column)
	return ok && !column.Computed && column.T.Type() == sqltypes.Float64
}
