package expr

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Where a number is wanted, Varve converts an expression's value, and MySQL asks the expression itself. Four kinds tell those apart:
//
//   - IF and CASE ask the result that they choose. IF(billable, duration, 0) is the text 01:30:00, but the number 13000, and not 1.
//   - A user variable converts the value that it has by now, whatever its type was when the statement began.
//     And it cuts off a double's fraction, which everything else rounds.
//   - AVG makes an integer from a double, and so takes 2.5 to 2.
//   - A group's MIN or MAX of an ENUM gives the member's position if MySQL's plan has a temporary table, and otherwise reads its text.

// loss is the set of the numbers that come out wrong if they are converted from an expression's value.
type loss uint8

const (
	losesIntegers  loss = 1 << iota
	losesFractions      // decimals and doubles
	losesAll            // since the value is no longer the date, the time or the member that it was
)

// subquery is a plan.Subquery, which this package cannot name. Its Result is nil unless it is scalar.
type subquery interface {
	Expr
	Result() Expr
}

func lossOf(e Expr) loss {
	switch e := e.(type) {
	case *choice:
		return e.loss
	case *shared:
		return lossOf(e.body)
	case *UserVariable, *AssignVariable:
		if kindOf(e.Type()) == kindFloat {
			return losesIntegers
		} else if _, isRead := e.(*UserVariable); isRead && kindOf(e.Type()).isInteger() {
			return losesFractions
		}
	case *Column:
		if e.Merged {
			return lossOf(e.Of) & losesAll
		} else if e.isAverage {
			return losesIntegers
		}
	case subquery:
		return lossOf(e.Result()) & losesAll
	}
	return 0
}

// HidesNumber reports whether e is an IF or a CASE that has given a date, a time or a member another type, and has no effect.
func HidesNumber(e Expr) bool {
	_, isColumn := e.(*Column)
	return !isColumn && lossOf(e)&losesAll != 0 && !Volatile(e)
}

// membersOf returns the ENUM or the SET that every result of a choice has, or nil.
func membersOf(e Expr) (t sql.Type) {
	c, ok := e.(*choice)
	if !ok || !every(c.written, kind.hasMembers) {
		return nil
	}
	for _, result := range c.written {
		if own := result.Type(); t == nil && own != types.Null {
			t = own
		} else if own != types.Null && !own.Equals(t) {
			return nil
		}
	}
	return t
}

// lossOfChoice takes the results as they were written, and the type that they have in common.
func lossOfChoice(results []Expr, t sql.Type) (all loss) {
	for _, e := range results {
		all |= lossOf(e)
		switch k := kindOf(e.Type()); {
		case k.hasMembers(), k.isTemporal() && k != kindOf(t):
			all |= losesAll
		case (k == kindDecimal || k == kindFloat) && kindOf(t).isString():
			all |= losesIntegers
		}
	}
	return all
}

// asNumber returns what e gives when it is asked for a number of some type. That is e itself, unless converting its value would lose the number.
func asNumber(e Expr, to sql.Type) Expr {
	if c, ok := e.(*Column); ok && c.Extreme != nil && !c.ofAllRows {
		return apply(unambiguousMember(c.Extreme), c.T, c).printedAs("%s")
	}
	wanted := losesFractions
	if kindOf(to).isInteger() {
		wanted = losesIntegers
	}
	if lossOf(e)&(wanted|losesAll) == 0 {
		return e
	}
	switch e := e.(type) {
	case *choice:
		c := &choice{operands: slices.Clone(e.operands), t: to, level: ofNumber, isNumbers: true}
		for i, result := range e.written {
			c.operands[min(2*i+1, len(c.operands)-1)] = coerce(result, to)
		}
		return c
	case *shared:
		return &shared{e.operand, asNumber(e.body, to), e.mention}
	case *Column:
		if e.isAverage {
			return apply(checkBigint, types.Float64, e).printedAs("%s")
		} else if members := membersOf(e.Of); members != nil {
			return backToMembers(e, members)
		}
		return apply(lostNumber, to, e)
	case subquery:
		return apply(lostNumber, to, e)
	case *UserVariable:
		if wanted == losesFractions {
			return &UserVariable{Name: e.Name, t: withAnyFraction, use: e.use}
		}
	}
	return apply(wholePart, types.Float64, e)
}

// withinBigint is for an operand that is read as an integer. As in MySQL, a computed double
// that is beyond a BIGINT then fails, though one that is given or stored becomes the nearest.
func (b *Builder) withinBigint(e Expr) Expr {
	c, isCall := e.(*call)
	_, computes := e.(*arithmetic)
	if b.Rules == OldTableRules || kindOf(e.Type()) != kindFloat || !computes && (!isCall || c.letters == "" && c.f != negation) {
		return e
	}
	return apply(checkBigint, types.Float64, e).printedAs("%s")
}

var checkBigint = &Function{Name: "within_bigint", Eval: func(a *Arguments) value.Value {
	if f := a.Float(0); math.MinInt64 <= f && f < math.MaxInt64 {
		return value.Float(f)
	}
	return a.Fail(errOverflow(types.Int64, a.call))
}}

var withAnyFraction = decimalType(maxPrecision, 0, true)

// keepingFraction is asNumber for an operand that is read as a decimal or a double without being coerced.
// It lets @sum := @sum + price add up, though @sum was an integer at first.
func keepingFraction(e Expr) Expr {
	if !kindOf(e.Type()).isInteger() {
		return e
	}
	return asNumber(e, withAnyFraction)
}

// keepFractions is keepingFraction for the numbers that a function reads as doubles. Those such as ROUND go by the type.
func (d *draft) keepFractions() {
	for i, letter := range d.letters {
		if letter == 'n' && (kindOf(d.t) == kindFloat || slices.Contains([]string{"sign", "format", "interval"}, d.name())) {
			d.args[i] = keepingFraction(d.args[i])
		}
	}
}

// asOperand is asNumber for an argument, given its letter among a Function's Operands.
func asOperand(e Expr, letter rune) Expr {
	switch {
	case letter == 'n' && lossOf(e)&losesAll != 0:
		return numeric(e)
	case letter == 'd', letter == 't':
		return forTime(e)
	case letter == 'i' && !isBinaryString(e):
		return asNumber(e, types.Int64)
	}
	return e
}

// unambiguousMember passes on the text of a member, if that is also its position.
func unambiguousMember(members sql.Type) *Function {
	return &Function{Name: "unambiguous_member", Eval: func(a *Arguments) value.Value {
		if n, _ := findMembers(a.Text(0), members); float64(n) == a.at(0).float(nil) {
			return value.Text(a.Text(0))
		}
		return a.Fail(sqlerr.Unsupported.New("Reading %.80s as a number is not supported with GROUP BY, as in MySQL it may give an ENUM's or a SET's position "+
			"or its text; inside the MIN or the MAX, write e + 0 for the one or CONCAT(e) for the other", a.call.args[0]))
	}}
}

var (
	wholePart = &Function{Name: "whole_part", Eval: func(a *Arguments) value.Value { return value.Float(math.Trunc(a.Float(0))) }}
	// A column has only the choice's value, and does not know which result that came from.
	lostNumber = &Function{Name: "lost_number", Eval: func(a *Arguments) value.Value {
		return a.Fail(sqlerr.Unsupported.New("Reading %.80s as a number is not supported, as it is an IF or a CASE that has given a date, a time or an ENUM "+
			"another type; add 0 to that result inside the IF or the CASE, or write CAST(... AS CHAR) around it", a.call.args[0]))
	}}
)
