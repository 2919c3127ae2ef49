package expr

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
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
	i := slices.IndexFunc(strictCodes, func(code sqlerr.Code) bool { return code.Number == number })
	if i >= 0 && env.badValue == nil {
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

func (s *strict) Eval(env *Env) (any, error) {
	env.badValue = nil
	v, err := s.Expr.Eval(env)
	return v, cmp.Or(err, StrictError(env))
}

// TakeBadLogarithm reports whether StrictError would be about a logarithm, and if so forgets that.
func TakeBadLogarithm(env *Env) bool {
	taken := env.badValue != nil && sqlerr.Translate(env.badValue).Num == errBadLogarithm.Number
	if taken {
		env.badValue = nil
	}
	return taken
}

// Selects is Holds for a condition by which a plan selects rows. Under a join it may be given a row that the join would not have
// selected, and that must not fail a write. So there a row that it rejects is forgiven its bad values.
func Selects(env *Env, condition Expr) (bool, error) {
	before := env.badValue
	holds, err := Holds(env, condition)
	if !holds && env.badValue != nil && slices.Contains(env.Forgives, condition) {
		env.badValue = before
	}
	return holds, err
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
