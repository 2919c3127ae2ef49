package expr

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// isOperator reports whether e is one of this package's nodes whose value follows from its operands'.
func isOperator(e Expr) bool {
	switch e.(type) {
	case *Comparison, *InList, *Between, *Like, *IsNull, *And, *Or, *Not, *arithmetic, *choice, *once, *shared:
		return true
	}
	return false
}

// isConstant reports whether e has one value throughout an execution.
func isConstant(e Expr) bool {
	return !Contains(e, func(e Expr) bool {
		switch e := e.(type) {
		case *Literal, *Param, *SystemVariable:
			return false
		case *call:
			return e.f.Traits&Varies != 0
		}
		return !isOperator(e)
	})
}

// Volatile reports whether two evaluations on the same row may differ, or one has an effect,
// as with RAND(), SLEEP() and @a := 1. A node of another package says so by a method Volatile() bool.
func Volatile(e Expr) bool { return isVolatile(e, nil) }

// isVolatile knows that a placeholder is steady within the expression that gives it its value.
func isVolatile(e Expr, bound *placeholder) bool {
	switch e := e.(type) {
	case *shared:
		return isVolatile(e.operand, bound) || isVolatile(e.body, e.mention)
	case *placeholder:
		return e != bound
	case interface{ Volatile() bool }:
		if e.Volatile() {
			return true
		}
	}
	return slices.ContainsFunc(e.Children(), func(child Expr) bool { return isVolatile(child, bound) })
}

// Deterministic reports whether e depends on its columns alone, and not on the session or the time.
func Deterministic(e Expr) bool {
	return !Contains(e, func(e Expr) bool {
		switch e := e.(type) {
		case *Literal, *Param, *Column, *placeholder:
			return false
		case *call:
			return e.f.Traits&(Varies|ReadsSession) != 0
		}
		return !isOperator(e)
	})
}

// fold returns the value of an expression of constants, for a builder whose type depends on it.
// It pins the Params in it.
func (b *Builder) fold(e Expr) (_ datum, ok bool) {
	if !isConstant(e) || !Deterministic(e) {
		return datum{}, false
	}
	e = Replace(e, func(e Expr) Expr {
		if p, ok := e.(*Param); ok {
			sample, _ := Constant(p)
			return &Literal{sample, p.T}
		}
		return nil
	})
	env := &Env{Ctx: b.Ctx, Rules: b.Rules, quiet: true} // any warning or error will recur
	v, err := evalWhole(env, e)
	return datum{v, e.Type()}, err == nil && !v.IsNull()
}

// ConstantNumber returns the value of an expression of constants, if that is a number. It pins the Params in it.
func ConstantNumber(ctx *sql.Context, e Expr) (float64, bool) {
	x, ok := (&Builder{Ctx: ctx}).fold(e)
	if !ok || !kindOf(x.t).isNumber() {
		return 0, false
	}
	return Approximate(x.v, x.t), true
}

// MayOutgrowItsType reports whether e may have more digits than its type allows for. A sum or a product that needs
// over 65 has a type of 65, and the types of what is made from it are then too narrow as well. A CAST cuts its value down.
func MayOutgrowItsType(e Expr) bool {
	k := kindOf(e.Type())
	if c, ok := e.(*call); ok && c.f == castToDecimal || len(e.Children()) == 0 || k != kindDecimal && !k.isString() {
		return false
	}
	d, isDecimal := e.Type().(sql.DecimalType)
	return isDecimal && d.Precision() == maxPrecision || slices.ContainsFunc(e.Children(), MayOutgrowItsType)
}

// Same reports whether two expressions are written alike and so, unless they are Volatile,
// have the same value. It pins the Params that it has to compare by value. Nodes of other
// packages are the same only if they are identical.
func Same(a, b Expr) bool {
	var constants [][2]Expr
	if !sameShape(a, b, &constants) {
		return false
	}
	// Only a match rests on the values. To tell two expressions apart is right for any.
	for _, pair := range constants {
		Constant(pair[0])
		Constant(pair[1])
	}
	return true
}

func sampleOf(e Expr) (v value.Value, ok bool) {
	if p, isParam := e.(*Param); isParam {
		return p.Sample, true
	}
	return Constant(e)
}

func sameShape(a, b Expr, constants *[][2]Expr) bool {
	if a == b {
		return true
	}
	x, isConstant := sampleOf(a)
	if y, ok := sampleOf(b); ok && isConstant {
		p, _ := a.(*Param)
		if q, _ := b.(*Param); p != nil && q != nil && p.Index == q.Index {
			return true
		}
		*constants = append(*constants, [2]Expr{a, b})
		return sameConstant(datum{x, a.Type()}, datum{y, b.Type()})
	}
	c, isCall := a.(*call)
	takesPaths := isCall && c.f.Name == "json_extract"
	return reflect.TypeOf(a) == reflect.TypeOf(b) && sameNode(a, b) && slices.EqualFunc(a.Children(), b.Children(), func(a, b Expr) bool {
		return sameShape(a, b, constants) || takesPaths && sameText(a, b) // the first has noted the constants
	})
}

// sameText reports whether two expressions are constant text that differs at most in its collation.
func sameText(a, b Expr) bool {
	x, _ := sampleOf(a)
	y, _ := sampleOf(b)
	return x.Form() == value.FormBytes && value.Identical(x, y) && kindOf(a.Type()) == kindText && kindOf(b.Type()) == kindText
}

func sameConstant(x, y datum) bool {
	if x.v.IsNull() || y.v.IsNull() {
		return x.v.IsNull() && y.v.IsNull()
	}
	return sameSort(x.t, y.t) && x.text() == y.text()
}

// sameSort overlooks the lengths of two types, which differ between a Literal and a Param.
func sameSort(a, b sql.Type) bool {
	return kindOf(a) == kindOf(b) && scaleOf(a) == scaleOf(b) && collationOf(a) == collationOf(b) && isHexadecimal(a) == isHexadecimal(b)
}

// sameCollation is needed since a table's literals have the default collation, and a query's have the connection's.
func sameCollation(a, b Order) bool {
	x, _ := a.(*stringOrder)
	y, _ := b.(*stringOrder)
	return x == y
}

// sameNode compares two nodes of one Go type, but for their operands.
func sameNode(a, b Expr) bool {
	switch a := a.(type) {
	case *Column:
		return a.ID == b.(*Column).ID
	case *Comparison:
		return a.Op == b.(*Comparison).Op && sameCollation(a.Order, b.(*Comparison).Order)
	case *InList:
		return sameCollation(a.Order, b.(*InList).Order)
	case *Between:
		return sameCollation(a.Order, b.(*Between).Order)
	case *Like:
		return a.matcher == b.(*Like).matcher
	case *arithmetic:
		return a.op == b.(*arithmetic).op
	case *choice:
		return a.coalesces == b.(*choice).coalesces
	case *call:
		b := b.(*call)
		return a.f.Name == b.f.Name && a.format == b.format && sameSort(a.t, b.t) && (a.collation == b.collation || !strings.Contains(a.letters, "S"))
	case *Match:
		return a.isLike(b.(*Match))
	case *UserVariable:
		return a.Name == b.(*UserVariable).Name
	case *SystemVariable:
		return a.String() == b.String()
	case *placeholder:
		return true
	}
	return isOperator(a)
}

// RejectsNull reports whether e is sure not to be true when all the given columns are NULL.
func RejectsNull(e Expr, isNull func(ColumnID) bool) bool { return neverIs(true, e, isNull) }

// neverIs reports whether a condition is sure not to have the given value.
func neverIs(truth bool, e Expr, isNull func(ColumnID) bool) bool {
	one := func(all []Expr) bool {
		return slices.ContainsFunc(all, func(e Expr) bool { return neverIs(truth, e, isNull) })
	}
	each := func(all []Expr) bool {
		return !slices.ContainsFunc(all, func(e Expr) bool { return !neverIs(truth, e, isNull) })
	}
	switch e := e.(type) {
	case *And:
		return truth && one(e.Operands) || !truth && each(e.Operands)
	case *Or:
		return truth && each(e.Operands) || !truth && one(e.Operands)
	case *Not:
		return neverIs(!truth, e.Operand, isNull)
	case *Match:
		return truth && e.lacksText(isNull)
	case *IsNull:
		return !truth && yieldsNull(e.Operand, isNull)
	case *Between:
		if truth && (yieldsNull(e.Low, isNull) || yieldsNull(e.High, isNull)) {
			return true
		}
	}
	return yieldsNull(e, isNull)
}

// yieldsNull reports whether e is sure to be NULL.
func yieldsNull(e Expr, isNull func(ColumnID) bool) bool {
	var decisive []Expr
	switch e := e.(type) {
	case *Column:
		return isNull(e.ID)
	case *Literal:
		return e.Value.IsNull()
	case *Comparison:
		if e.Op != NullSafeEqual {
			decisive = e.Children()
		}
	case *call:
		if e.f.Traits&TakesNull == 0 {
			decisive = e.args
		}
	case *InList:
		decisive = []Expr{e.Operand}
	case *Between:
		decisive = []Expr{e.Operand}
	case *arithmetic, *Like, *Not:
		decisive = e.Children()
	}
	return slices.ContainsFunc(decisive, func(e Expr) bool { return yieldsNull(e, isNull) })
}
