package expr

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/value"
)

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

func (op Op) String() string { return [...]string{"=", "<>", "<", "<=", ">", ">=", "<=>"}[op] }

// Holds reports whether the operator is true of two values that compare in the given order.
func (op Op) Holds(order int) bool {
	switch op {
	case NotEqual:
		return order != 0
	case Less:
		return order < 0
	case LessOrEqual:
		return order <= 0
	case Greater:
		return order > 0
	case GreaterOrEqual:
		return order >= 0
	}
	return order == 0
}

// Comparison is Left Op Right. Order takes the values of either side.
//
// In this node, and in InList, Between and Like, an operand stays a bare *Column only if an
// index on that column can be searched for the other side's value with sortkey.Codec.Locate,
// and so finds exactly the rows for which the comparison holds (for Like, at least those).
// Otherwise the column is wrapped in a coercion.
type Comparison struct {
	Op          Op
	Left, Right Expr
	Order       Order
}

// Compare returns a *Comparison, unless the operands are compared only to some places.
func (b *Builder) Compare(op Op, left, right Expr) (Expr, error) {
	if fixed := compareFixed(op, left, right); fixed != nil {
		return fixed, nil
	} else if op == NullSafeEqual && (isBadTimeSent(left) || isBadTimeSent(right)) { // which becomes NULL, but does not match one
		equal, err := b.Compare(Equal, left, right)
		if err != nil {
			return nil, err
		}
		return Is(equal, true), nil
	}
	comparison, err := b.CompareExactly(op, left, right)
	if err != nil {
		return nil, err
	}
	return comparison, nil
}

// CompareExactly is Compare without the tolerance for numbers that have fixed places.
func (b *Builder) CompareExactly(op Op, left, right Expr) (*Comparison, error) {
	operands := []Expr{left, right}
	order, err := b.align(op, operands)
	if err != nil {
		return nil, err
	}
	return &Comparison{op, steady(operands[0]), steady(operands[1]), order}, nil
}

func (c *Comparison) Eval(env *Env) (value.Value, error) {
	left, err := c.Left.Eval(env)
	if err != nil || left.IsNull() && c.Op != NullSafeEqual {
		return value.Null, err
	}
	right, err := evalBeside(env, c.Right, left)
	switch {
	case err != nil, right.IsNull() && c.Op != NullSafeEqual:
		return value.Null, err
	case left.IsNull() || right.IsNull():
		return value.Bool(left.IsNull() && right.IsNull()), nil
	}
	order, err := compareIn(env, c.Order, left, right)
	return value.Bool(c.Op.Holds(order)), err
}

// compareIn is Compare for the Order of a comparison, which goes by the reading of a TIMESTAMP and not by its instant.
func compareIn(env *Env, order Order, a, b value.Value) (int, error) {
	if x, y, ok := value.Words(a, b); ok {
		return cmp.Compare(x, y), nil
	}
	return order.Compare(env, a, b)
}

// evalBeside evaluates e while another value waits for it.
func evalBeside(env *Env, e Expr, waiting value.Value) (value.Value, error) {
	switch e := e.(type) { // these allocate nothing
	case *Param:
		return env.Params[e.Index], nil
	case *Literal:
		return e.Value, nil
	case *Column:
		return env.Columns[e.ID], nil
	}
	if waiting.Form() < value.FormBytes {
		return e.Eval(env)
	}
	bytes, err := env.keep(waiting)
	if err != nil {
		return value.Null, err
	}
	v, err := e.Eval(env)
	env.waitingBytes -= bytes
	return v, err
}

func (c *Comparison) Type() sql.Type   { return truthType }
func (c *Comparison) Children() []Expr { return []Expr{c.Left, c.Right} }

func (c *Comparison) Nullable() bool {
	return c.Op != NullSafeEqual && (c.Left.Nullable() || c.Right.Nullable())
}

func (c *Comparison) WithChildren(children []Expr) Expr {
	return &Comparison{c.Op, children[0], children[1], c.Order}
}

func (c *Comparison) String() string { return fmt.Sprintf("(%s %s %s)", c.Left, c.Op, c.Right) }
