package expr

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Builder makes expressions under a session's sql_mode and connection collation. It is for one statement.
type Builder struct {
	Ctx *sql.Context
	// Collation, if it is set, takes the place of the connection's, as it does inside a view.
	Collation sql.CollationID
	// Rules are QueryRules unless it makes one of a table's own expressions.
	Rules Rules
	// Uncorrected derives collations as builds before version.CorrectedConversions did. The JSON that a function returned ranked with a literal.
	Uncorrected bool

	variables map[string]*variableUse
}

// Function is a line in the table of scalar functions.
type Function struct {
	// Name is in lower case. In the table, its other names follow, with spaces between.
	Name string
	// Operands has a letter for each: n a number, i an integer, d a date, t a TIME, j a JSON document,
	// s a string, S a string that has a say in the collation, x anything. An argument of another type is
	// converted. Those after a [ are optional. A final * lets the last repeat, and ** the last two.
	Operands string
	Result   Result
	Traits   Traits
	// Size bounds the bytes that a call allocates. It is nil if they are few, or if the result
	// is a part of an argument, or if Eval asks for room itself as it goes.
	Size func(*Arguments) int64
	Eval func(*Arguments) value.Value
}

// Traits are what a planner may need to know about a function.
type Traits uint8

const (
	// MayBeNull says that the result may be NULL though no argument is.
	MayBeNull Traits = 1 << iota
	// TakesNull says that Eval decides what NULL means. Otherwise a NULL argument makes the result NULL.
	TakesNull
	// Varies says that two calls with the same arguments may differ, or that a call has an effect.
	Varies
	// ReadsSession says that the result depends on the session, or on when the statement began.
	ReadsSession
	// ActsAsSession says that a call takes or changes something of the session's, or needs its global privileges.
	ActsAsSession

	truthValued // the result is a condition
	lazy        // a large argument is not fetched
	seeks       // the first argument may be a *row.Unparsed
)

// Result settles the type of a call.
type Result struct {
	description string // for the manual
	settle      func(*draft) sql.Type
}

// Returns is the Result of a function that has one type.
func Returns(t sql.Type) Result {
	return Result{strings.ToUpper(t.String()), func(*draft) sql.Type { return t }}
}

// ReturnsText is the Result of a function whose text has at most so many characters.
func ReturnsText(width int) Result {
	return Result{"text", func(d *draft) sql.Type {
		d.level = coercible
		return stringType(d.b.connection(), width)
	}}
}

// draft is a call that is being built. Its Result may coerce its arguments, refuse it, or replace it.
type draft struct {
	*call
	b       *Builder
	instead Expr
	err     error
}

// builtBy is the Result of a function that is another kind of node.
func builtBy(description string, build func(*Builder, []Expr) (Expr, error)) Result {
	return Result{description, func(d *draft) sql.Type {
		d.instead, d.err = build(d.b, d.args)
		return nil
	}}
}

// Provider is a session that has functions of its own. They come before those of the table.
type Provider interface {
	// Function returns nil for a name that it does not know.
	Function(name string) *Function
}

// Group is a part of the table of functions.
type Group struct {
	Title     string
	Functions []*Function
}

// Table lists every scalar function. Any other is refused.
func Table() []Group {
	return []Group{
		{"Choices", choiceFunctions}, {"Numbers", numberFunctions}, {"Strings", stringFunctions},
		{"Encodings and hashes", encodingFunctions}, {"Regular expressions", regexpFunctions},
		{"Dates and times", dateFunctions}, {"The clock", clockFunctions}, {"JSON", jsonFunctions},
		{"Information", informationFunctions}, {"Computed by go-mysql-server", libraryFunctions},
		{spatialTitle, spatialFunctions()},
	}
}

var (
	indexTable      sync.Once
	functionsByName = map[string]*Function{}
)

// Define adds a function to those of the table, as a test may need to. Call it only from an init function.
func Define(f *Function) { functionsByName[f.Name] = f }

func (b *Builder) function(name string) *Function {
	if b.Ctx != nil {
		if session, ok := b.Ctx.Session.(Provider); ok && session.Function(name) != nil {
			return session.Function(name)
		}
	}
	indexTable.Do(func() {
		for _, group := range Table() {
			for _, f := range group.Functions {
				for name := range strings.FieldsSeq(f.Name) {
					functionsByName[name] = f
				}
			}
		}
	})
	return functionsByName[name]
}

// TraitsOf returns the traits of a call with so many arguments, before those are bound. The name is in lower case.
func (b *Builder) TraitsOf(name string, arguments int) Traits {
	if name == setLastInsertID.Name && arguments > 0 {
		return setLastInsertID.Traits
	} else if f := b.function(name); f != nil {
		return f.Traits
	}
	return 0
}

// OperandsOf returns a letter of Function.Operands for each argument of a call, or none if there can be no such call.
func (b *Builder) OperandsOf(name string, arguments int) (letters string) {
	if f := b.function(name); f != nil {
		letters, _ = f.operandLetters(arguments)
	}
	return letters
}

// Signature returns the letters of the operands, how many are required, and how many at the end may repeat.
func (f *Function) Signature() (letters string, required, repeating int) {
	letters = strings.TrimRight(f.Operands, "*")
	before, optional, _ := strings.Cut(letters, "[")
	return before + optional, len(before), len(f.Operands) - len(letters)
}

// operandLetters returns a letter for each of n arguments, or false if the function does not take so many.
func (f *Function) operandLetters(n int) (string, bool) {
	letters, required, repeating := f.Signature()
	if n < required || repeating == 0 && n > len(letters) || repeating > 0 && (n-required)%repeating != 0 {
		return "", false
	} else if n > len(letters) {
		return letters + strings.Repeat(letters[len(letters)-repeating:], (n-len(letters))/repeating), true
	}
	return letters[:n], true
}

var (
	errArgumentCount   = sqlerr.Code{Number: 1582, State: "42000"}
	errUnknownFunction = sqlerr.Code{Number: 1305, State: "42000"}
)

// Call returns a call of a scalar function. The name is in lower case.
func (b *Builder) Call(name string, args ...Expr) (Expr, error) {
	f := b.function(name)
	if f == nil {
		return nil, errUnknownFunction.New("FUNCTION %.64s does not exist", name)
	} else if e, err := b.callOnBytes(name, f, args); e != nil || err != nil {
		return e, err
	}
	return b.build(f, args...)
}

func (b *Builder) build(f *Function, args ...Expr) (Expr, error) {
	d := &draft{call: &call{f: f, args: slices.Clone(args)}, b: b}
	letters, ok := f.operandLetters(len(args))
	if !ok {
		return nil, errArgumentCount.New("Incorrect parameter count in the call to native function '%s'", d.name())
	}
	d.letters = letters
	for i, letter := range letters {
		if letter == 's' || letter == 'S' {
			d.args[i] = b.asText(args[i])
		} else {
			d.args[i] = asOperand(args[i], letter)
		}
	}
	common := b.derive(d.strings()...)
	d.collation, d.level = common.collation, common.level
	if d.changesFirstString() {
		d.takeFirstCollation(common)
	}
	for i, letter := range letters {
		if letter == 'S' || letter == 's' && strings.Contains(letters, "S") {
			d.args[i] = decodedFor(d.collation, d.args[i])
		}
	}
	d.t = f.Result.settle(d)
	if d.instead != nil || d.err != nil {
		return d.instead, d.err
	}
	d.keepFractions()
	if kindOf(d.t) == kindJSON && !b.Uncorrected {
		d.level = min(d.level, ofRoutine)
	}
	return d.WithChildren(d.args), nil
}

// takeFirstCollation gives a call the collation of its first argument, in place of the one that all have in common.
func (d *draft) takeFirstCollation(common derivation) {
	first := d.b.derive(d.args[0])
	d.collation, d.level = first.collation, first.level
	d.keptFromNarrowing, d.keptFromOthers = wouldNarrow(common.collation, d.args[0]), first != common
}

// strings returns the arguments that have a say in the collation.
func (d *draft) strings() (all []Expr) {
	for i, e := range d.args {
		if d.letters[i] == 'S' {
			all = append(all, e)
		}
	}
	return all
}

// count returns the value of an argument on which the type depends, if it is constant.
func (d *draft) count(i int) (n int, ok bool) {
	if x, ok := d.b.fold(d.args[i]); ok {
		return x.count(nil), true
	}
	return 0, false
}

var (
	toInt64   = Returns(types.Int64)
	toFloat64 = Returns(types.Float64)
)

var choiceFunctions = []*Function{
	{Name: "coalesce", Operands: "x*", Result: builtBy("the common type", (*Builder).coalesce), Traits: TakesNull},
	{Name: "ifnull", Operands: "xx", Result: builtBy("the common type", (*Builder).coalesce), Traits: TakesNull},
	{Name: "nullif", Operands: "xx", Result: builtBy("that of the first", (*Builder).nullIf), Traits: TakesNull | MayBeNull},
	{Name: "greatest", Operands: "xx*", Result: builtBy("the common type", extremeOf("greatest", 1))},
	{Name: "least", Operands: "xx*", Result: builtBy("the common type", extremeOf("least", -1))},
	{Name: "if", Operands: "nxx", Traits: TakesNull, Result: builtBy("the common type", func(b *Builder, args []Expr) (Expr, error) {
		return b.Case(nil, args[:1], args[1:])
	})},
	{Name: "isnull", Operands: "x", Traits: TakesNull, Result: builtBy("BIGINT", func(_ *Builder, args []Expr) (Expr, error) {
		return &IsNull{args[0]}, nil
	})},
	{Name: "name_const", Operands: "sx", Traits: TakesNull, Result: builtBy("that of the second", func(_ *Builder, args []Expr) (Expr, error) {
		if !isConstant(args[0]) || !isConstant(args[1]) {
			return nil, sqlerr.WrongArguments.New("Incorrect arguments to NAME_CONST")
		}
		return args[1], nil
	})},
	{"interval", "nn*", toInt64, TakesNull, nil, func(a *Arguments) value.Value {
		if a.values[0].IsNull() {
			return value.Int(-1)
		}
		n, i := a.exact(0), 1
		for i < len(a.values) && (a.values[i].IsNull() || value.CompareExact(a.exact(i), n) <= 0) {
			i++
		}
		return value.Int(int64(i - 1))
	}},
}
