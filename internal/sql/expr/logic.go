package expr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// truthType is the type of a condition: an expression whose values are 0, 1 and NULL.
var truthType sql.Type = types.Int64

// True and False are the literals TRUE and FALSE.
var (
	True  = &Literal{Value: value.Int(1), T: truthType}
	False = &Literal{Value: value.Int(0), T: truthType}
)

// IsTrue reads the value of a condition.
func IsTrue(v value.Value) bool {
	if v.Form() == value.FormInt {
		return v.Int() != 0
	}
	return v.Form() == value.FormUint && v.Uint() != 0
}

// IsCondition reports whether e is a truth value by the way in which it is written.
func IsCondition(e Expr) bool {
	switch e := e.(type) {
	case *Comparison, *InList, *Between, *Like, *IsNull, *And, *Or, *Not:
		return true
	case *Literal:
		return e == True || e == False
	case *call:
		return e.f.Traits&truthValued != 0
	case *Match:
		return e.Truth
	case *once:
		return IsCondition(e.operand)
	case *shared:
		return IsCondition(e.body)
	case subquery:
		return e.Result() == nil // EXISTS, or a comparison with a subquery
	}
	return false
}

// Condition returns e as a condition. As in MySQL, every document but the number 0 is true, even false.
func Condition(e Expr) (Expr, error) {
	k := kindOf(e.Type())
	if IsCondition(e) || k == kindNull {
		return e, nil
	} else if m, ok := e.(*Match); ok {
		truth := *m
		truth.Truth = true
		return &truth, nil
	} else if k == kindJSON {
		return &Comparison{NotEqual, e, steady(asMember(&Literal{value.Int(0), types.Int64})), documentOrder{}}, nil
	} else if !k.isNumber() {
		e = numeric(e)
	}
	return &Comparison{NotEqual, e, False, OrderOf(e.Type())}, nil
}

// Holds reports whether a condition is true. A nil condition is.
func Holds(env *Env, condition Expr) (bool, error) {
	if condition == nil {
		return true, nil
	}
	v, err := condition.Eval(env)
	return err == nil && IsTrue(v), err
}

// And, Or and Not take conditions.
type (
	And struct{ Operands []Expr }
	Or  struct{ Operands []Expr }
	Not struct{ Operand Expr }
)

// AllOf returns the conjunction of conditions, which is TRUE if there are none. It skips a nil one.
func AllOf(conditions ...Expr) Expr {
	switch operands := flatten[*And](conditions); len(operands) {
	case 0:
		return True
	case 1:
		return operands[0]
	default:
		return &And{operands}
	}
}

// AnyOf returns the disjunction of conditions, which is FALSE if there are none.
func AnyOf(conditions ...Expr) Expr {
	switch operands := flatten[*Or](conditions); len(operands) {
	case 0:
		return False
	case 1:
		return operands[0]
	default:
		return &Or{operands}
	}
}

func flatten[Junction Expr](conditions []Expr) (operands []Expr) {
	for _, e := range conditions {
		if inner, ok := e.(Junction); ok {
			operands = append(operands, inner.Children()...)
		} else if e != nil {
			operands = append(operands, e)
		}
	}
	return operands
}

// Negate returns NOT condition.
func Negate(condition Expr) Expr {
	if not, ok := condition.(*Not); ok {
		return not.Operand
	}
	return &Not{condition}
}

// evalJunction stops at the first operand that has the decisive value.
func evalJunction(env *Env, operands []Expr, decisive bool) (value.Value, error) {
	result := value.Bool(!decisive)
	for _, e := range operands {
		v, err := e.Eval(env)
		if err != nil {
			return value.Null, err
		} else if v.IsNull() {
			result = value.Null
		} else if IsTrue(v) == decisive {
			return value.Bool(decisive), nil
		}
	}
	return result, nil
}

func anyNullable(all []Expr) bool { return slices.ContainsFunc(all, Expr.Nullable) }

func (a *And) Eval(env *Env) (value.Value, error) { return evalJunction(env, a.Operands, false) }
func (a *And) Type() sql.Type                     { return truthType }
func (a *And) Nullable() bool                     { return anyNullable(a.Operands) }
func (a *And) Children() []Expr                   { return a.Operands }
func (a *And) WithChildren(children []Expr) Expr  { return &And{children} }
func (a *And) String() string                     { return "(" + spellAll(a.Operands, " and ") + ")" }

func (o *Or) Eval(env *Env) (value.Value, error) { return evalJunction(env, o.Operands, true) }
func (o *Or) Type() sql.Type                     { return truthType }
func (o *Or) Nullable() bool                     { return anyNullable(o.Operands) }
func (o *Or) Children() []Expr                   { return o.Operands }
func (o *Or) WithChildren(children []Expr) Expr  { return &Or{children} }
func (o *Or) String() string                     { return "(" + spellAll(o.Operands, " or ") + ")" }

func (n *Not) Eval(env *Env) (value.Value, error) {
	v, err := n.Operand.Eval(env)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	return value.Bool(!IsTrue(v)), nil
}

func (n *Not) Type() sql.Type                    { return truthType }
func (n *Not) Nullable() bool                    { return n.Operand.Nullable() }
func (n *Not) Children() []Expr                  { return []Expr{n.Operand} }
func (n *Not) WithChildren(children []Expr) Expr { return &Not{children[0]} }
func (n *Not) String() string                    { return "(not " + n.Operand.String() + ")" }

// IsNull is Operand IS NULL. IS NOT NULL, NOT IN, NOT BETWEEN and NOT LIKE are under a Not.
type IsNull struct{ Operand Expr }

func (n *IsNull) Eval(env *Env) (value.Value, error) {
	v, err := n.Operand.Eval(env)
	return value.Bool(v.IsNull()), err
}

func (n *IsNull) Type() sql.Type                    { return truthType }
func (n *IsNull) Nullable() bool                    { return false }
func (n *IsNull) Children() []Expr                  { return []Expr{n.Operand} }
func (n *IsNull) WithChildren(children []Expr) Expr { return &IsNull{children[0]} }
func (n *IsNull) String() string                    { return "(" + n.Operand.String() + " is null)" }

// Is returns condition IS TRUE, or IS FALSE.
func Is(condition Expr, truth bool) Expr {
	if truth {
		return &Comparison{NullSafeEqual, condition, True, integerOrder{}}
	}
	return &Comparison{NullSafeEqual, condition, False, integerOrder{}}
}

// Xor takes two conditions.
func Xor(left, right Expr) Expr { return &Comparison{NotEqual, left, right, integerOrder{}} }
