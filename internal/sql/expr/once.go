package expr

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

// once evaluates its operand at most once in an execution.
type once struct {
	operand Expr
	// automatic says that this is only because the operand is constant, which a replacement may not be.
	automatic bool
}

// Once returns an expression that evaluates e at most once in an execution.
func Once(e Expr) Expr {
	switch e.(type) {
	case *Literal, *Param, *once:
		return e
	}
	return &once{operand: e}
}

// steady saves computing e for each row, if it is constant.
func steady(e Expr) Expr {
	if _, done := e.(*once); done || isLeaf(e) || !isConstant(e) {
		return e
	}
	return &once{e, true}
}

func isLeaf(e Expr) bool {
	switch e.(type) {
	case *Literal, *Param, *Column, *placeholder:
		return true
	}
	return false
}

type remembered struct {
	v       value.Value
	known   bool
	refused bool // see evalFolded
}

func (o *once) Eval(env *Env) (value.Value, error) {
	kept := State[remembered](env, o)
	if !kept.known {
		v, err := evalForAllRows(env, o.operand)
		if err == nil {
			_, err = env.keep(v)
		}
		if err != nil {
			return value.Null, err
		}
		*kept = remembered{v: v, known: true}
	}
	return kept.v, nil
}

func (o *once) Type() sql.Type             { return o.operand.Type() }
func (o *once) Nullable() bool             { return o.operand.Nullable() }
func (o *once) Children() []Expr           { return []Expr{o.operand} }
func (o *once) String() string             { return o.operand.String() }
func (o *once) coercibility() coercibility { return levelOf(o.operand) }

func (o *once) WithChildren(children []Expr) Expr {
	if o.automatic {
		return steady(children[0])
	}
	return Once(children[0])
}

// allFoldable reports whether each expression follows from literals and parameters alone. It does not look into a call, which knows.
func allFoldable(all ...Expr) bool {
	return !slices.ContainsFunc(all, func(e Expr) bool {
		switch e := e.(type) {
		case *Literal, *Param:
			return false
		case *call:
			return !e.foldable
		case *arithmetic:
			return !allFoldable(e.left, e.right)
		}
		return true
	})
}

// evalFolded computes a call of constants, such as TO_VECTOR(?), just once for all the rows of a scan. Unlike once, it changes
// neither the plan nor what the client sees: a call that warns is computed for each row. So is one whose value is large.
func (c *call) evalFolded(env *Env) (value.Value, error) {
	const mostBytes = 128 << 10
	kept := State[remembered](env, &c.foldable)
	if kept.known {
		return kept.v, nil
	} else if kept.refused {
		return c.compute(env)
	}
	warnings := func() int { return env.warnings + WarningsGiven(env.Ctx.Session) }
	before := warnings()
	v, err := c.compute(env)
	if kept.refused = err != nil || warnings() != before || ValueBytes(v) > mostBytes; !kept.refused {
		kept.v, kept.known = v, true
	}
	return v, err
}

// shared evaluates an operand that its body mentions several times, as CASE x WHEN does. To
// repeat the operand instead would repeat its effects, and double the work at each level of nesting.
type shared struct {
	operand, body Expr
	mention       *placeholder
}

// placeholder stands for the operand in the body.
type placeholder struct {
	t      sql.Type
	level  coercibility
	places int
}

func share(operand Expr, build func(operand Expr) (Expr, error)) (Expr, error) {
	if isLeaf(operand) {
		return build(operand)
	}
	mention := &placeholder{operand.Type(), levelOf(operand), placesOf(operand)}
	body, err := build(mention)
	if err != nil {
		return nil, err
	}
	return &shared{operand, body, mention}, nil
}

func (s *shared) Eval(env *Env) (value.Value, error) {
	v, err := s.operand.Eval(env)
	if err != nil {
		return value.Null, err
	}
	current := State[value.Value](env, s.mention)
	*current = v
	result, err := evalBeside(env, s.body, v)
	*current = value.Null
	return result, err
}

func (s *shared) Type() sql.Type   { return s.body.Type() }
func (s *shared) Nullable() bool   { return s.body.Nullable() }
func (s *shared) Children() []Expr { return []Expr{s.operand, s.body} }
func (s *shared) WithChildren(children []Expr) Expr {
	return &shared{children[0], children[1], s.mention}
}
func (s *shared) String() string             { return fmt.Sprintf("(%s where it = %s)", s.body, s.operand) }
func (s *shared) coercibility() coercibility { return levelOf(s.body) }

func (p *placeholder) Eval(env *Env) (value.Value, error) { return *State[value.Value](env, p), nil }
func (p *placeholder) Type() sql.Type                     { return p.t }
func (p *placeholder) Nullable() bool                     { return true }
func (p *placeholder) Children() []Expr                   { return nil }
func (p *placeholder) WithChildren([]Expr) Expr           { return p }
func (p *placeholder) String() string                     { return "it" }
func (p *placeholder) coercibility() coercibility         { return p.level }

// Volatile keeps a planner from evaluating a part of the body by itself, as if it were a constant.
func (p *placeholder) Volatile() bool { return true }
