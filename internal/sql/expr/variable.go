package expr

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// variableUse is what a statement does with a user variable. It is settled once the statement is bound.
type variableUse struct {
	assigned sql.Type // by the latest assignment, or nil unless the statement assigns it
	read     sql.Type // the type that the first read took from an assignment or from a decimal value, or nil
	later    []Expr   // the assignments that follow that read
	widened  sql.Type // that holds them all, once WidenVariables has found that the read's type does not
}

func (b *Builder) useOf(name string) *variableUse {
	if b.variables == nil {
		b.variables = map[string]*variableUse{}
	}
	if b.variables[name] == nil {
		b.variables[name] = new(variableUse)
	}
	return b.variables[name]
}

// UserVariable is @Name. As in MySQL, it has the type of the value that it had when the statement
// was bound, so a plan that reads one is right only while its VariableType holds.
type UserVariable struct {
	Name string
	t    sql.Type
	use  *variableUse

	untyped bool // it was NULL, so t is only a guess
}

// VariableType is all that binding learns of a user variable.
type VariableType struct {
	name string
	t    sql.Type
}

// TypeOfVariable returns the present type of @name.
func TypeOfVariable(ctx *sql.Context, name string) (VariableType, error) {
	t, v, err := ctx.GetUserVariable(ctx, name)
	if v == nil || t == nil {
		t = types.Null
	}
	return VariableType{name, t}, err
}

// Holds reports whether the variable has that type in a session.
func (then VariableType) Holds(ctx *sql.Context) bool {
	now, err := TypeOfVariable(ctx, then.name)
	return err == nil && SameType(now.t, then.t)
}

// UserVariable returns @name.
func (b *Builder) UserVariable(name string) (Expr, error) {
	name = strings.ToLower(name)
	found, err := TypeOfVariable(b.Ctx, name)
	t, use := found.t, b.useOf(name)
	if use.assigned != nil && kindOf(use.assigned) != kindNull {
		t = cmp.Or(use.widened, use.assigned)
		use.read = cmp.Or(use.read, b.variableType(t))
	} else if kindOf(t) == kindDecimal { // which in MySQL has 30 places, and so rounds no later value
		use.read = cmp.Or(use.read, use.widened, b.variableType(t))
		if use.widened != nil && kindOf(use.widened) == kindDecimal {
			t = use.widened
		} else if use.widened != nil {
			t = decimalType(maxPrecision, maxScale, true)
		}
	}
	return &UserVariable{name, b.variableType(t), use, kindOf(t) == kindNull}, err
}

// variableType returns the type in which a user variable keeps a value: an integer, a decimal, a double or a string.
func (b *Builder) variableType(t sql.Type) sql.Type {
	switch k := kindOf(t); {
	case k == kindSigned:
		return types.Int64
	case k.isInteger():
		return types.Uint64
	case k == kindDecimal:
		return decimalType(maxPrecision, scaleOf(t), true)
	case k == kindFloat:
		return types.Float64
	case k == kindOpaque:
		return t
	case k.isString(), k == kindJSON:
		return stringType(collationOf(t), unbounded)
	}
	return stringType(b.connection(), unbounded)
}

// variableAsText lets @list := CONCAT(@list, ',', id) grow, though @list was a number at first.
func (b *Builder) variableAsText(v *UserVariable) Expr {
	if !kindOf(v.t).isNumber() {
		return v
	}
	t := stringType(b.connection(), unbounded)
	text := coerce(&UserVariable{Name: v.Name, t: t, use: v.use}, t).printedAs("%s")
	text.level = ofNumber
	return text
}

// Keeper is a session that can tell when the values which it keeps from one statement to the next must not be relied on.
type Keeper interface {
	// CheckKept comes before each read of a user variable, of LAST_INSERT_ID() or of the like. Its error fails the statement.
	CheckKept() error
}

func (env *Env) checkKept() error {
	if keeper, ok := env.Ctx.Session.(Keeper); ok {
		return keeper.CheckKept()
	}
	return nil
}

// readingKept makes a function one that reads what the session keeps.
func readingKept(f *Function) *Function {
	eval := f.Eval
	f.Eval = func(a *Arguments) value.Value {
		if err := a.Env.checkKept(); err != nil {
			return a.Fail(err)
		}
		return eval(a)
	}
	return f
}

func (u *UserVariable) Eval(env *Env) (value.Value, error) {
	if err := env.checkKept(); err != nil {
		return value.Null, err
	}
	t, v, err := env.Ctx.GetUserVariable(env.Ctx, u.Name)
	if err != nil || v == nil {
		return value.Null, err
	}
	converted := datum{row.Unbox(v), cmp.Or(t, u.t)}.convert(env, u.t)
	return converted, env.takeRefusal()
}

func (u *UserVariable) Type() sql.Type           { return u.t }
func (u *UserVariable) Nullable() bool           { return true }
func (u *UserVariable) Children() []Expr         { return nil }
func (u *UserVariable) WithChildren([]Expr) Expr { return u }
func (u *UserVariable) String() string           { return "@" + u.Name }
func (u *UserVariable) Volatile() bool           { return u.use.assigned != nil }

// AssignVariable is @Name := Value.
type AssignVariable struct {
	Name  string
	Value Expr
	t     sql.Type
}

// AssignVariable returns @name := v.
func (b *Builder) AssignVariable(name string, v Expr) (Expr, error) {
	name = strings.ToLower(name)
	use, assignment := b.useOf(name), &AssignVariable{name, v, b.variableType(v.Type())}
	use.assigned = v.Type()
	if use.read != nil && kindOf(v.Type()) != kindNull {
		use.later = append(use.later, assignment)
	}
	return assignment, nil
}

// WidenVariables reports whether a statement that has been bound must be bound again, by the same Builder. That is
// so if it starts a variable as one type of number, reads it, and goes on to assign what that type does not hold.
func (b *Builder) WidenVariables() bool {
	again := false
	for _, use := range b.variables {
		if use.read == nil || !kindOf(use.read).isNumber() {
			continue
		}
		common := b.variableType(b.commonType(append(use.later, &UserVariable{t: use.read, use: use})))
		// Places are added only once, as @x := @x * 1.5 would ask for more each time.
		if kindOf(common) != kindOf(use.read) || use.widened == nil && scaleOf(common) > scaleOf(use.read) {
			use.widened, again = common, true
		}
	}
	if again {
		for _, use := range b.variables {
			*use = variableUse{widened: use.widened}
		}
	}
	return again
}

// Result returns what the assignment evaluates to, without its effect.
func (a *AssignVariable) Result() Expr { return coerce(a.Value, a.t) }

func (a *AssignVariable) Eval(env *Env) (value.Value, error) {
	v, err := a.Value.Eval(env)
	if err == nil {
		v, err = Lasting(env, v, a.Value.Type())
	}
	if err == nil && kindOf(a.Value.Type()) == kindJSON && !v.IsNull() {
		var text string
		text, err = Text(env, v, types.JSON)
		v = value.Text(text)
	}
	if err != nil {
		return value.Null, err
	}
	t := a.t
	if !v.IsNull() {
		v = datum{v, a.Value.Type()}.convert(env, t)
	}
	if v.Form() == value.FormDecimal { // it keeps the places that a quotient hides
		t = decimalType(maxPrecision, ownPlaces(v, t), false)
	}
	boxed, err := row.Box(env.Ctx, t, v)
	if err != nil {
		return value.Null, err
	}
	return v, env.Ctx.SetUserVariable(env.Ctx, a.Name, boxed, t)
}

func (a *AssignVariable) Type() sql.Type   { return a.t }
func (a *AssignVariable) Nullable() bool   { return a.Value.Nullable() }
func (a *AssignVariable) Children() []Expr { return []Expr{a.Value} }
func (a *AssignVariable) String() string   { return fmt.Sprintf("(@%s := %s)", a.Name, a.Value) }
func (a *AssignVariable) Volatile() bool   { return true }

func (a *AssignVariable) WithChildren(children []Expr) Expr {
	return &AssignVariable{a.Name, children[0], a.t}
}

// SystemVariable is @@Name.
type SystemVariable struct {
	Name   string
	Global bool
	t      sql.Type
}

// SystemVariable returns @@name. The scope is "session", "global" or "default".
func (b *Builder) SystemVariable(name, scope string) (Expr, error) {
	declared, _, ok := sql.SystemVariables.GetGlobal(name)
	if !ok {
		return nil, sql.ErrUnknownSystemVariable.New(name)
	} else if scope == "session" && declared.IsGlobalOnly() {
		return nil, sqlerr.Code{Number: 1238, State: "HY000"}.New("Variable '%s' is a GLOBAL variable", name)
	} else if scope == "global" && IsSessionOnly(declared) {
		return nil, sqlerr.Code{Number: 1238, State: "HY000"}.New("Variable '%s' is a SESSION variable", name)
	}
	v := &SystemVariable{strings.ToLower(name), scope == "global" || declared.IsGlobalOnly(), stringType(sql.Collation_utf8mb3_general_ci, 16<<10)}
	if k := kindOf(declared.GetType()); k.isNumber() {
		v.t = b.variableType(declared.GetType())
	}
	return v, nil
}

// IsSessionOnly reports whether a system variable has no global value.
func IsSessionOnly(declared sql.SystemVariable) bool {
	v, ok := declared.(*sql.MysqlSystemVariable)
	return ok && v.Scope.Type == sql.SystemVariableScope_Session
}

// AccountVariables is a session in which some system variables, such as server_uuid, depend on the account.
type AccountVariables interface {
	// AccountVariable returns nil for any other.
	AccountVariable(ctx *sql.Context, name string) (any, error)
}

// SystemValue returns that of a system variable, given its name in lower case.
func SystemValue(ctx *sql.Context, name string, global bool) (any, error) {
	if session, ok := ctx.Session.(AccountVariables); ok {
		if v, err := session.AccountVariable(ctx, name); v != nil || err != nil {
			return v, err
		}
	}
	if !global {
		return ctx.GetSessionVariable(ctx, name)
	}
	_, v, _ := sql.SystemVariables.GetGlobal(name)
	return v, nil
}

func (s *SystemVariable) Eval(env *Env) (value.Value, error) {
	v, err := SystemValue(env.Ctx, s.Name, s.Global)
	if err != nil || v == nil {
		return value.Null, err
	}
	return scalarOf(v).convert(env, s.t), nil
}

func (s *SystemVariable) Type() sql.Type             { return s.t }
func (s *SystemVariable) Nullable() bool             { return true }
func (s *SystemVariable) Children() []Expr           { return nil }
func (s *SystemVariable) WithChildren([]Expr) Expr   { return s }
func (s *SystemVariable) coercibility() coercibility { return ofSystem }

func (s *SystemVariable) String() string {
	if s.Global {
		return "@@global." + s.Name
	}
	return "@@" + s.Name
}
