package expr

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// MaxWarnings is how many warnings a session keeps. It is MySQL's default max_error_count.
const MaxWarnings = 1024

// TallyLevel marks an entry of a list of warnings that stands for those beyond MaxWarnings. Its Code says how many they are.
const TallyLevel = "Tally"

// Tally returns the entry that stands for so many warnings.
func Tally(count int) *sql.Warning { return &sql.Warning{Level: TallyLevel, Code: count} }

// CountWarnings returns how many conditions some entries stand for.
func CountWarnings(list ...*sql.Warning) (count int) {
	for _, w := range list {
		if w.Level == TallyLevel {
			count += w.Code
		} else {
			count++
		}
	}
	return count
}

// WarningsGiven returns how many conditions the running statement has given.
func WarningsGiven(s sql.Session) int {
	if entries := int(s.WarningCount()); entries <= MaxWarnings {
		return entries
	}
	return CountWarnings(s.Warnings()...)
}

var (
	errWrongForFunction   = sqlerr.Code{Number: 1411, State: "HY000"}
	errTimeOverflow       = sqlerr.Code{Number: 1441, State: "22008"}
	errCutByGroupConcat   = sqlerr.Code{Number: 1260, State: "HY000"}
	errDocumentOutOfRange = sqlerr.Code{Number: 3155, State: "22003"}
	errDocumentIsNoNumber = sqlerr.Code{Number: 3156, State: "22018"}
	errBadLogarithm       = sqlerr.Code{Number: 3020, State: "2201E"}

	// strictCodes are the warnings that fail a write in strict mode.
	strictCodes = []sqlerr.Code{
		sqlerr.DivisionByZero, sqlerr.WrongValue, errWrongForFunction, errTimeOverflow, errOutOfRange, errCutByGroupConcat, errMixedCollations,
		errCannotConvert, errBadLogarithm, errDocumentIsNoNumber, errDocumentOutOfRange,
	}
)

// warn does nothing in a nil Env, which is how to read a value in silence.
func (env *Env) warn(number int, format string, args ...any) {
	if env == nil || number == sqlerr.DivisionByZero.Number && !sql.LoadSqlMode(env.Ctx).ModeEnabled(sql.ErrorForDivisionByZero) {
		return
	}
	env.warnings++
	i := slices.IndexFunc(strictCodes, func(code sqlerr.Code) bool { return code.Number == number })
	if i >= 0 && env.Doubting && sql.LoadSqlMode(env.Ctx).Strict() {
		if env.doubt.IsNull() {
			env.doubt = newDoubt(i, fmt.Sprintf(format, args...))
		}
		return
	} else if i >= 0 && env.badValue == nil {
		env.badValue = strictCodes[i].New(format, args...)
	}
	if !env.quiet {
		env.Ctx.Warn(number, format, args...)
	}
}

// StrictError returns the error that a write without IGNORE must fail with, for what has been
// evaluated in env since the last call. An expression only warns of a bad value, and goes on
// with NULL or the nearest that is good. Outside strict mode that is all, and this returns nil.
func StrictError(env *Env) error {
	err := env.badValue
	env.badValue = nil
	if err == nil || !sql.LoadSqlMode(env.Ctx).Strict() {
		return nil
	}
	return err
}

// strict fails on a bad value that its operand meets, as a write would.
type strict struct{ Expr }

// Strictly is for a value that goes to a routine's variable, from a statement whose other bad values only warn.
func Strictly(e Expr) Expr { return &strict{e} }

func (s *strict) Children() []Expr                  { return []Expr{s.Expr} }
func (s *strict) WithChildren(children []Expr) Expr { return &strict{children[0]} }

func (s *strict) Eval(env *Env) (value.Value, error) {
	env.badValue = nil
	v, err := s.Expr.Eval(env)
	return v, cmp.Or(err, StrictError(env))
}

// Unjudged has nothing warn or fail a strict write until restore is called. It is for computing what a row already has.
func (env *Env) Unjudged() (restore func() (metBadValue bool)) {
	quiet, badValue := env.quiet, env.badValue
	env.quiet, env.badValue = true, nil
	return func() (met bool) {
		met, env.quiet, env.badValue = env.badValue != nil, quiet, badValue
		return met
	}
}

// HoldsOrBlames is Holds, but if the condition meets a bad value, StrictError returns the error that blame makes.
func HoldsOrBlames(env *Env, condition Expr, blame func() error) (bool, error) {
	wasGood := env.badValue == nil
	holds, err := Holds(env, condition)
	if wasGood && env.badValue != nil {
		env.badValue = blame()
	}
	return holds, err
}

// EvalOrDoubt is Eval, but in strict mode a bad value gives a doubt in place of its warning. A row can carry that like a column's value.
func EvalOrDoubt(env *Env, e Expr) (v, doubt value.Value, err error) {
	outer, wasDoubting := env.doubt, env.Doubting
	env.doubt, env.Doubting = value.Null, true
	v, err = e.Eval(env)
	doubt, env.doubt, env.Doubting = env.doubt, outer, wasDoubting
	return v, doubt, err
}

// HoldsOrDoubts is EvalOrDoubt for a condition.
func HoldsOrDoubts(env *Env, condition Expr) (holds bool, doubt value.Value, err error) {
	v, doubt, err := EvalOrDoubt(env, condition)
	return err == nil && IsTrue(v), doubt, err
}

// evalForAllRows evaluates a constant that is then kept. A bad value in it is no one row's.
func evalForAllRows(env *Env, e Expr) (value.Value, error) {
	defer func(was bool) { env.Doubting = was }(env.Doubting)
	env.Doubting = false
	return e.Eval(env)
}

// newDoubt returns a letter for one of the strictCodes, followed by its message.
func newDoubt(code int, message string) value.Value {
	return value.Text(string(rune('a'+code)) + message)
}

// ErrorOfDoubt returns the error with which a write fails if it selects a row in doubt.
func ErrorOfDoubt(doubt value.Value) error {
	text := doubt.Text()
	return strictCodes[text[0]-'a'].New("%s", text[1:])
}

func errOverflow(t sql.Type, e Expr) error {
	name := map[kind]string{kindSigned: "BIGINT", kindUnsigned: "BIGINT UNSIGNED", kindDecimal: "DECIMAL", kindFloat: "DOUBLE"}[kindOf(t)]
	return sqlerr.Overflow.New("%s value is out of range in '%.200s'", name, e)
}

// Quiet returns an Env with the same parameters and columns, in which nothing warns. It is for
// evaluating an expression ahead of its turn.
func (env *Env) Quiet() *Env {
	return &Env{Ctx: env.Ctx, Params: env.Params, Columns: env.Columns, Executor: env.Executor, AsIn: env.AsIn, quiet: true}
}
