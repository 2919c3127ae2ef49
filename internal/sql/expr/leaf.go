package expr

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// Column is a reference to a column.
type Column struct {
	ID   ColumnID
	Name string // only for printing
	T    sql.Type
	// Null says that it may be NULL where this reference stands, which above an outer
	// join is true even of a NOT NULL column.
	Null bool
	// Of is the expression that computes it, or nil for a column of a table. A builder
	// looks there for what the type does not say, such as a collation's coercibility.
	Of Expr
	// Computed says that no table has it, not even one that MySQL would make for a derived table.
	Computed bool
	// Materialized says that MySQL would read it from a temporary table, as for a derived table or GROUP BY, and so assign it as a column.
	Materialized bool
	// Merged says that it is of a view or a derived table, and that MySQL would put Of in its place.
	Merged  bool
	Padding Padding
	// Firmness, if it is set, takes the place of Of's coercibility.
	Firmness Firmness
	// Extreme is the type of the ENUM or SET column whose MIN or MAX it is, if it is one: see Stored.
	Extreme sql.Type

	isAverage   bool // see asNumber
	isAggregate bool // see Stored
	ofAllRows   bool // it is a MIN or a MAX without GROUP BY, and so without a temporary table
}

func (c *Column) Eval(env *Env) (value.Value, error) { return env.Columns[c.ID], nil }
func (c *Column) Type() sql.Type                     { return c.T }
func (c *Column) Nullable() bool                     { return c.Null }
func (c *Column) Children() []Expr                   { return nil }
func (c *Column) WithChildren([]Expr) Expr           { return c }
func (c *Column) String() string                     { return c.Name }

// Literal is a constant.
type Literal struct {
	Value value.Value
	T     sql.Type
}

func (l *Literal) Eval(*Env) (value.Value, error) { return l.Value, nil }
func (l *Literal) Type() sql.Type                 { return l.T }
func (l *Literal) Nullable() bool                 { return l.Value.IsNull() }
func (l *Literal) Children() []Expr               { return nil }
func (l *Literal) WithChildren([]Expr) Expr       { return l }
func (l *Literal) String() string                 { return spell(l.Value, l.T) }

// Param is a value that is constant during an execution, but may differ in the next: a
// placeholder, a literal that was lifted out of the text, or a procedure's variable.
type Param struct {
	Index int // in Env.Params
	T     sql.Type
	Null  bool
	// OfRoutine says that it is a trigger's or a procedure's variable, whose collation does not yield as a literal's does.
	OfRoutine bool
	// Padding is that of a routine's variable.
	Padding Padding
	// Placeholder is nil unless it is a prepared statement's ?.
	Placeholder *Placeholder

	// Sample is its value in the execution that the plan is being made for. Estimates
	// may use it freely. Anything that decides an answer must call Constant.
	Sample value.Value
	// Pinned says that the plan is right only for that value.
	Pinned bool

	within  []sql.CharacterSetID // the plan is right only for text that all of these have: see RequireFit
	settled bool                 // see Builder.Settle
}

// Admits reports whether the plan is right for a value of the Param's type.
func (p *Param) Admits(v value.Value) bool {
	if v.IsNull() && !p.Null || p.Pinned && !Identical(v, p.Sample) {
		return false
	}
	return !slices.ContainsFunc(p.within, func(charset sql.CharacterSetID) bool { return !fitsIn(charset, v) })
}

func (p *Param) Eval(env *Env) (value.Value, error) { return env.Params[p.Index], nil }
func (p *Param) Type() sql.Type                     { return p.T }
func (p *Param) Nullable() bool                     { return p.Null }
func (p *Param) Children() []Expr                   { return nil }
func (p *Param) WithChildren([]Expr) Expr           { return p }
func (p *Param) String() string                     { return "?" + strconv.Itoa(p.Index+1) }

// Constant returns the value of a Literal or a Param. It pins a Param, so that the plan
// is not used for another value. Call it only while planning, and only where the value
// decides a type or a meaning, as the digits of ROUND do.
func Constant(e Expr) (v value.Value, ok bool) {
	switch e := e.(type) {
	case *Literal:
		return e.Value, true
	case *Param:
		e.Pinned = true
		return e.Sample, true
	}
	return value.Null, false
}
