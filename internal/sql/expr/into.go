package expr

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// JustAssigned is a variable, as it is read by an item of a SELECT ... INTO after an earlier item has been assigned to it.
type JustAssigned struct {
	Expr         // the earlier item
	local *Param // nil for a user variable
}

// JustAssigned takes a routine's variable or a user variable. As in MySQL, the latter keeps its type for the rest of the statement.
func (b *Builder) JustAssigned(variable, item Expr) Expr {
	if local, ok := variable.(*Param); ok {
		return &JustAssigned{item, local}
	}
	item = coerce(item, b.variableType(item.Type()))
	if kindOf(variable.Type()) != kindDecimal || kindOf(item.Type()) != kindDecimal { // a decimal variable has room for any places
		item = coerce(item, variable.Type())
	}
	return &JustAssigned{Expr: item}
}

// OutgrowsVariable reports whether the type of a numeric user variable would lose part of an item.
// MySQL converts the item to whatever each reader wants, which JustAssigned cannot.
func OutgrowsVariable(variable, item Expr) bool {
	was, now := kindOf(variable.Type()), kindOf(item.Type())
	if _, isUsers := variable.(*UserVariable); !isUsers || !was.isNumber() || now == kindNull {
		return false
	}
	return !now.isNumber() || was.isInteger() && (now == kindFloat || now == kindDecimal && scaleOf(item.Type()) > 0)
}

func (a *JustAssigned) Eval(env *Env) (value.Value, error) {
	v, err := a.Expr.Eval(env)
	if err != nil || a.local == nil {
		return v, err
	}
	v, from := AssignedPadding(a.Expr).Assigned(v, a.Expr.Type(), a.local.T)
	v, err = Store(env, v, from, a.local.T)
	if _, misfit := err.(*Misfit); misfit { // the assignment itself reports that
		return v, nil
	}
	return v, err
}

func (a *JustAssigned) Type() sql.Type {
	if a.local != nil {
		return a.local.T
	}
	return a.Expr.Type()
}

func (a *JustAssigned) Children() []Expr                  { return []Expr{a.Expr} }
func (a *JustAssigned) WithChildren(children []Expr) Expr { return &JustAssigned{children[0], a.local} }
