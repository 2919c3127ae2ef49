package expr

// TEMPORARY: the interface that the other packages are written against. Each
// declaration moves to the file that implements it, and then this file goes.

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
)

func spell(v any, _ sql.Type) string { return fmt.Sprint(v) }

// Op is a comparison operator.
type Op uint8

const (
	Equal Op = iota
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	NullSafeEqual
)

// Order compares values. Two values compare equal exactly when their keys are the same
// bytes, and keys sort as the values do, with NULL first. No key is a prefix of another,
// so the keys of several values can be joined, and inverted for a descending order.
type Order interface {
	// Compare takes no NULL.
	Compare(env *Env, a, b any) (int, error)
	AppendKey(env *Env, dst []byte, v any) ([]byte, error)
}

// OrderOf returns the order in which ORDER BY, GROUP BY and DISTINCT see values of a type.
func OrderOf(t sql.Type) Order { panic("todo") }

// Comparison is Left Op Right. Order takes the values of either side.
//
// In this node, and in InList, Between and Like, an operand stays a bare *Column only if an
// index on that column can be searched for the other side's value with sortkey.Codec.Locate,
// and so finds exactly the rows for which the comparison holds (for Like, at least those).
// Otherwise the column is wrapped in a coercion.
type Comparison struct {
	Expr        // TEMPORARY, in each of these nodes
	Op          Op
	Left, Right Expr
	Order       Order
}

// InList is Operand IN (List...).
type InList struct {
	Expr
	Operand Expr
	List    []Expr
	Order   Order
}

// Between is Operand BETWEEN Low AND High.
type Between struct {
	Expr
	Operand, Low, High Expr
	Order              Order
}

// Like is Operand LIKE Pattern.
type Like struct {
	Expr
	Operand, Pattern Expr
}

// Bounds returns expressions for values between which, inclusively, all that match lie in
// an index on Operand. Either is NULL only if Pattern is. They are false if there can be none.
func (l *Like) Bounds() (low, high Expr, ok bool) { panic("todo") }

// IsNull is Operand IS NULL. IS NOT NULL, NOT IN, NOT BETWEEN and NOT LIKE are under a Not.
type IsNull struct {
	Expr
	Operand Expr
}

// And, Or and Not take conditions: expressions whose values are the integers 0 and 1, or NULL.
type (
	And struct {
		Expr
		Operands []Expr
	}
	Or struct {
		Expr
		Operands []Expr
	}
	Not struct {
		Expr
		Operand Expr
	}
)

// AllOf, AnyOf and Negate combine conditions. AllOf of none is TRUE, and AnyOf of none is FALSE.
func AllOf(conditions ...Expr) Expr { panic("todo") }
func AnyOf(conditions ...Expr) Expr { panic("todo") }
func Negate(condition Expr) Expr    { panic("todo") }

// Condition returns e as a condition.
func Condition(e Expr) (Expr, error) { panic("todo") }

// Holds reports whether a condition is true. A nil condition is.
func Holds(env *Env, condition Expr) (bool, error) { panic("todo") }

// Same reports whether two expressions are written alike and so, unless they are Volatile,
// have the same value. It pins the Params that it has to compare by value. Nodes of other
// packages are the same only if they are identical.
func Same(a, b Expr) bool { panic("todo") }

// Volatile reports whether two evaluations on the same row may differ, or one has an effect,
// as with RAND(), SLEEP() and @a := 1. A node of another package says so by a method Volatile() bool.
func Volatile(e Expr) bool { panic("todo") }

// Deterministic reports whether e depends on its columns alone, and not on the session or the time.
func Deterministic(e Expr) bool { panic("todo") }

// RejectsNull reports whether e is sure not to be true when all the given columns are NULL.
func RejectsNull(e Expr, isNull func(ColumnID) bool) bool { panic("todo") }

// Once returns an expression that evaluates e at most once in an execution.
func Once(e Expr) Expr { panic("todo") }

// Builder makes expressions under a session's sql_mode and connection collation.
type Builder struct {
	Ctx *sql.Context
}

// Compare returns a *Comparison.
func (b *Builder) Compare(op Op, left, right Expr) (Expr, error) { panic("todo") }

// In returns operand IN (list...).
func (b *Builder) In(operand Expr, list []Expr) (Expr, error) { panic("todo") }

// Call returns a call of a scalar function. The name is in lower case.
func (b *Builder) Call(name string, args ...Expr) (Expr, error) { panic("todo") }

// Unify converts expressions to the one type that a UNION of them has.
func (b *Builder) Unify(all []Expr) ([]Expr, error) { panic("todo") }

// Cast returns e converted to a column's type, as Store does.
func (b *Builder) Cast(e Expr, to sql.Type, name string) Expr { panic("todo") }

// Shown returns e as a client sees it and a temporary table holds it. Inside an expression
// a quotient has more places than its type says; this rounds them away.
func Shown(e Expr) Expr { panic("todo") }

// Store converts a value of one type for a column or a variable of another, by MySQL's rules of
// assignment. If the value does not fit, it returns the nearest that does, together with a
// *Misfit, and the caller decides between an error and a warning.
func Store(env *Env, v any, from, to sql.Type) (any, error) { panic("todo") }

// Misfit says why a value had to be changed in order to be stored.
type Misfit struct{ error }

// At returns the MySQL error for a misfit in a column and a row, counted from 1.
func (m *Misfit) At(column string, row int) error { panic("todo") }

// Text returns a value that is not NULL as a client is sent it, before any change of character set.
func Text(env *Env, v any, t sql.Type) (string, error) { panic("todo") }

// Aggregate is an aggregate function with its arguments. The executor evaluates those,
// applies DISTINCT and ORDER BY, and hands the values to an Accumulator.
type Aggregate struct {
	Name string // in lower case
	Args []Expr // none for COUNT(*)
	T    sql.Type
	Null bool

	Separator string // of GROUP_CONCAT
}

// IsAggregate reports whether a name, in lower case, is that of an aggregate function.
func IsAggregate(name string) bool { panic("todo") }

// Aggregate returns an aggregate function, with its arguments coerced.
func (b *Builder) Aggregate(name string, args []Expr) (*Aggregate, error) { panic("todo") }

// Accumulator computes an aggregate over one group.
type Accumulator interface {
	// Add takes the arguments' values for one row, NULLs too. It does not keep the slice.
	Add(env *Env, args []any) error
	// Result may be asked for between calls of Add, as a window does.
	Result(env *Env) (any, error)
	// Bytes estimates the memory that it holds.
	Bytes() int64
}

// NewAccumulator returns the accumulator of an empty group.
func (a *Aggregate) NewAccumulator() Accumulator { panic("todo") }

// SystemVariable returns @@name. The scope is "session", "global" or "default".
func (b *Builder) SystemVariable(name, scope string) (Expr, error)  { panic("todo") }
func (b *Builder) UserVariable(name string) (Expr, error)           { panic("todo") }
func (b *Builder) AssignVariable(name string, v Expr) (Expr, error) { panic("todo") }

// Shape returns what Column.Of is for a column that holds the aggregate's result, or nil.
func (a *Aggregate) Shape() Expr { panic("todo") }

// StrictError returns the error that a strict write must fail with.
func StrictError(env *Env) error { panic("todo") }
