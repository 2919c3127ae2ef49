package expr

import (
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// call applies a function to the values of its arguments.
type call struct {
	f        *Function
	args     []Expr
	letters  string // of Function.Operands, one for each argument
	t        sql.Type
	null     bool
	foldable bool // its value follows from literals and parameters alone

	collation sql.CollationID // that the arguments marked S have in common
	level     coercibility
	format    string // how it is printed, if not as name(args)
	written   bool   // it is a CAST in the statement, and not a coercion

	declared *Padding // nil unless it calls a Routine

	keptFromNarrowing bool // its collation is the first argument's, since the common one wouldNarrow that
	keptFromOthers    bool // its collation is the first argument's, and release 0.3.0 may have taken another's
}

// apply returns a call of a function that is not in the table, such as an operator or a coercion.
func apply(f *Function, t sql.Type, args ...Expr) *call {
	c := &call{f: f, t: t, collation: collationOf(t), level: implicit}
	return c.WithChildren(args).(*call)
}

func (c *call) printedAs(format string) *call {
	c.format = format
	return c
}

func (c *call) name() string {
	name, _, _ := strings.Cut(c.f.Name, " ")
	return name
}

var spareArguments = sync.Pool{New: func() any { return new(Arguments) }}

func (env *Env) takeArguments() *Arguments {
	a := env.spare
	if a == nil {
		return spareArguments.Get().(*Arguments)
	}
	env.spare = a.next
	return a
}

// release keeps the Arguments for the next row during a scan, which is quicker than the pool.
func (env *Env) release(a *Arguments) {
	clear(a.values)
	a.values, a.keptBytes, a.err = a.values[:0], 0, nil
	if env.isScanning() {
		a.next, env.spare = env.spare, a
	} else {
		a.Env, a.call, a.next = nil, nil, nil
		spareArguments.Put(a)
	}
}

// isScanning reports whether the statement has read several rows, and so is likely to evaluate an expression again.
func (env *Env) isScanning() bool { return env.Examined > 1 }

func (c *call) Eval(env *Env) (value.Value, error) {
	if c.foldable && env.isScanning() && env.Rules == QueryRules && env.AsIn == nil {
		return c.evalFolded(env)
	}
	return c.compute(env)
}

func (c *call) compute(env *Env) (value.Value, error) {
	a := env.takeArguments()
	a.Env, a.call = env, c
	result := a.run()
	err := a.err
	if env.refusal != nil {
		err = env.takeRefusal()
	}
	env.waitingBytes -= a.keptBytes
	env.release(a)
	if err != nil {
		return value.Null, err
	}
	return result, nil
}

func (a *Arguments) run() value.Value {
	f := a.call.f
	if f.Traits&seeks != 0 {
		a.takeUnparsed()
	}
	for _, e := range a.call.args[len(a.values):] {
		v, err := e.Eval(a.Env)
		if err == nil && isReady(v, e) {
			a.values = append(a.values, v)
			continue
		}
		unread := isUnread(v)
		if err == nil && (f.Traits&lazy == 0 || !unread) {
			v, err = fetch(a.Env, a.Env.remember(e, v), e.Type())
		}
		if err != nil || v.IsNull() && f.Traits&TakesNull == 0 {
			return a.Fail(err)
		}
		a.values = append(a.values, v)
		if _, isVariable := e.(*UserVariable); unread || !isLeaf(e) && !isVariable { // or somebody has counted it
			a.keep(v)
		}
		if a.err != nil {
			return value.Null
		}
	}
	if f.Size != nil && !a.reserve(f.Size(a)) {
		return value.Null
	}
	return f.Eval(a)
}

// isReady reports whether the value of e is not NULL, and needs to be neither fetched nor counted, as most do not.
func isReady(v value.Value, e Expr) bool {
	if v.Form() != value.FormBytes {
		return v.Form() < value.FormBytes && !v.IsNull()
	}
	return len(v.Bytes()) < smallBytes-cellBytes && e.Type().Type() != sqltypes.TypeJSON
}

func (c *call) Type() sql.Type             { return c.t }
func (c *call) Nullable() bool             { return c.null }
func (c *call) Children() []Expr           { return c.args }
func (c *call) Volatile() bool             { return c.f.Traits&Varies != 0 }
func (c *call) coercibility() coercibility { return c.level }

func (c *call) WithChildren(children []Expr) Expr {
	other := *c
	other.args = children
	other.null = c.f.Traits&MayBeNull != 0 || c.f.Traits&TakesNull == 0 && anyNullable(children)
	other.foldable = c.f.Traits&(Varies|ReadsSession|ActsAsSession) == 0 && allFoldable(children...)
	return &other
}

func (c *call) String() string {
	if c.format == "" {
		return c.name() + "(" + spellAll(c.args, ", ") + ")"
	}
	args := make([]any, len(c.args))
	for i, e := range c.args {
		args[i] = e
	}
	return fmt.Sprintf(c.format, args...)
}

// Arguments are the values of one call. Their methods read them as what the function wants.
type Arguments struct {
	Env *Env

	call      *call
	values    []value.Value
	keptBytes int64
	err       error
	next      *Arguments // in Env.spare
}

// Fail has the call fail, unless err is nil or it has failed already. It returns NULL, for Eval to return.
func (a *Arguments) Fail(err error) value.Value {
	if a.err == nil {
		a.err = err
	}
	return value.Null
}

// proceeds is for a loop that may be long. It reports whether the call has neither failed nor been interrupted.
func (a *Arguments) proceeds() bool {
	a.Fail(Proceed(a.Env.Ctx))
	return a.err == nil
}

// keep counts a value until the call ends.
func (a *Arguments) keep(v value.Value) {
	bytes, err := a.Env.keep(v)
	a.keptBytes += bytes
	a.Fail(err)
}

// fetch reads an argument of a lazy function. If it returns false, the call has failed.
func (a *Arguments) fetch(i int) bool {
	v, err := fetch(a.Env, a.values[i], a.at(i).t)
	a.values[i] = v
	a.Fail(err)
	return err == nil
}

// Len returns how many arguments there are.
func (a *Arguments) Len() int { return len(a.values) }

func (a *Arguments) at(i int) datum { return datum{a.values[i], a.call.args[i].Type()} }

// readsBytes reports whether an argument is a string of a call whose strings are binary. It need not have had a say in that.
func (c *call) readsBytes(i int) bool {
	return c.collation == sql.Collation_binary && i < len(c.letters) && (c.letters[i] == 'S' || c.letters[i] == 's' && strings.Contains(c.letters, "S"))
}

// Text reads an argument as a string. That is its bytes, if the call's strings are binary.
func (a *Arguments) Text(i int) string {
	if v := a.values[i]; v.Form() == value.FormBytes && !a.isBinary() {
		return v.Text()
	}
	x := a.at(i)
	if doc, ok := row.DocumentOf(x.v); ok && !a.reserve(printedBytes(doc, 0, false)) {
		return ""
	} else if a.call.readsBytes(i) {
		return a.raw(i)
	}
	return x.text()
}

// raw returns the bytes of an argument in its own character set.
func (a *Arguments) raw(i int) string {
	x := a.at(i)
	if charset := collationOf(x.t).CharacterSet(); charset != sql.CharacterSet_utf8mb4 && charset != sql.CharacterSet_binary {
		if !a.reserve(charset.MaxLength() * a.size(i)) {
			return ""
		}
	} else if kindOf(x.t) == kindJSON && !a.reserve(a.size(i)) {
		return ""
	}
	return x.raw(a.Env)
}

// Float reads an argument as a double.
func (a *Arguments) Float(i int) float64 { return a.at(i).float(a.Env) }

func (a *Arguments) exact(i int) value.Value { return a.at(i).exact(a.Env) }

// bits cuts a double to the largest BIGINT in silence if the statement gave it, as MySQL does.
func (a *Arguments) bits(i int) uint64 {
	if v := a.values[i]; v.Form() == value.FormFloat && v.Float() >= math.MaxInt64 && a.at(i).t.Type() != sqltypes.Float32 && IsGiven(a.call.args[i]) {
		return math.MaxInt64
	}
	return a.at(i).bits(a.Env)
}

func (a *Arguments) whole(i int) integer {
	n, _ := a.at(i).whole(a.Env)
	return n
}

// count returns a length or a position, or otherwise if the call has no such argument.
func (a *Arguments) count(i, otherwise int) int {
	if i >= len(a.values) {
		return otherwise
	}
	return a.at(i).count(a.Env)
}

func (x datum) count(env *Env) int {
	n, _ := x.whole(env)
	n.abs = min(n.abs, math.MaxInt32)
	return int(n.bits())
}

// integer returns n in the type of the result, or fails if it is out of that range.
func (a *Arguments) integer(n integer, fits bool) value.Value {
	if v, ok := n.as(kindOf(a.call.t) == kindUnsigned); ok && fits {
		return v
	}
	return a.Fail(errOverflow(a.call.t, a.call))
}

// size bounds the bytes of an argument's text.
func (a *Arguments) size(i int) int64 {
	const ofNumber = 100
	if doc, ok := row.DocumentOf(a.values[i]); ok {
		return printedBytes(doc, 0, false)
	} else if s, ok := asString(a.values[i]); ok {
		return int64(len(s))
	} else if k := kindOf(a.call.args[i].Type()); !a.values[i].IsNull() && k.hasMembers() {
		return int64(len(a.at(i).text()))
	}
	return ofNumber
}

// reserve asks for room for a result. If it returns false, the call has failed.
func (a *Arguments) reserve(bytes int64) bool {
	if bytes > MaxValueBytes {
		a.Fail(sqlerr.ResultTooLarge.New("Result of %s() could be larger than max_allowed_packet", a.call.name()))
	} else if a.err == nil {
		a.Fail(a.Env.afford(bytes))
	}
	return a.err == nil
}

// times is the Size of a function that allocates in proportion to its arguments.
func times(factor float64) func(*Arguments) int64 {
	return func(a *Arguments) (bytes int64) {
		for i := range a.values {
			bytes += a.size(i)
		}
		return int64(factor * float64(bytes))
	}
}
