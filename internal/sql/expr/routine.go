package expr

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

// IsBuiltIn reports whether a scalar function has a name, which is in lower case.
func (b *Builder) IsBuiltIn(name string) bool { return b.function(name) != nil }

// MayAssign says that a stored function of the statement may set a user variable, whose name is in lower case.
func (b *Builder) MayAssign(name string) {
	use := b.useOf(name)
	use.assigned = cmp.Or[sql.Type](use.assigned, types.Null)
}

// Routine is a stored function.
type Routine struct {
	Name    string // as SQL would spell it, with its database
	Type    sql.Type
	Padding Padding
	Varies  bool // in the statement that calls it: see Traits
	Run     func(*Arguments) (value.Value, error)
}

// Call returns a call of the function. It is never Deterministic, so no plan depends on its value.
func (r Routine) Call(args []Expr) Expr {
	f := &Function{Name: r.Name, Traits: TakesNull | MayBeNull | ReadsSession}
	if r.Varies {
		f.Traits |= Varies
	}
	f.Eval = func(a *Arguments) value.Value {
		v, err := r.Run(a)
		a.Fail(err)
		return v
	}
	c := apply(f, r.Type, args...)
	c.level, c.declared = coercible, &r.Padding
	return c
}

// IsRoutine reports whether e is itself the call of a stored function.
func IsRoutine(e Expr) bool {
	c, ok := e.(*call)
	return ok && c.declared != nil
}

// IsOfVariables is Deterministic, but passes over user variables and stored functions. It is false if e may take today's date for a TIME.
func IsOfVariables(e Expr) bool {
	return !Contains(e, func(e Expr) bool {
		if kindOf(e.Type()) == kindSpan {
			return true
		}
		switch e := e.(type) {
		case *Literal, *Param, *UserVariable, *placeholder:
			return false
		case *call:
			return e.f.Traits&(Varies|ReadsSession) != 0 && !IsRoutine(e)
		}
		return !isOperator(e)
	})
}

// At returns an argument as it is to be assigned to a parameter.
func (a *Arguments) At(i int) (value.Value, sql.Type, Padding) {
	return a.values[i], a.call.args[i].Type(), AssignedPadding(a.call.args[i])
}

// IsQuiet reports whether warnings are unwanted.
func (env *Env) IsQuiet() bool { return env.quiet }

// Reset readies an Env for another execution. It keeps only the Params, whose values may change.
func (env *Env) Reset(ctx *sql.Context) {
	env.state.reset()
	params, state := env.Params, env.state
	*env = Env{} // which is quicker than to copy a literal
	env.Ctx, env.Params, env.state = ctx, params, state
}
