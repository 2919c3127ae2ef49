package mend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// mendHashJoin corrects a join on several values, which go-mysql-server hashes
// in the types of one side, and in no collation, and a join on text that is padded.
// It returns nil for any other.
func mendHashJoin(ctx *sql.Context, n *plan.HashLookup) sql.Node {
	left, _ := n.LeftProbeKey.(expression.Tuple)
	right, _ := n.RightEntryKey.(expression.Tuple)
	if len(left) < 2 || len(left) != len(right) {
		if keys := weighPadded(ctx, []sql.Expression{n.RightEntryKey, n.LeftProbeKey}); keys != nil {
			return plan.NewHashLookup(ctx, n.Child, keys[0], keys[1], n.JoinType)
		}
		return nil
	}
	common := make([]sql.Type, len(left))
	for i := range common {
		common[i] = keyType(ctx, left[i], right[i])
	}
	return plan.NewHashLookup(ctx, n.Child, &joinKey{right, common}, &joinKey{left, common}, n.JoinType)
}

// joinKey leaves out the values that have no type to be hashed in. The join's
// condition is checked again anyway.
type joinKey struct {
	expression.Tuple
	common []sql.Type
}

func (*joinKey) Type(*sql.Context) sql.Type { return types.LongBlob }

func (k *joinKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &joinKey{children, k.common}, nil
}

func (k *joinKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	key := []byte{}
	for i, e := range k.Tuple {
		v, err := e.Eval(ctx, row)
		if err == nil && k.common[i] != nil {
			key, err = appendKey(ctx, key, k.common[i], v)
		}
		if err != nil {
			return nil, err
		}
	}
	return key, nil
}

// mendMergeJoin corrects a merge on several columns. At the first NULL among
// them, go-mysql-server skips all that is left of one side.
func mendMergeJoin(ctx *sql.Context, n *plan.JoinNode) sql.Node {
	if !n.Op.IsMerge() {
		return nil
	}
	filters := expression.SplitConjunction(ctx, n.Filter)
	equals, ok := filters[0].(*expression.Equals)
	if !ok || !types.IsTuple(equals.Left().Type(ctx)) {
		return nil
	}
	return n.WithFilter(expression.JoinAnd(append([]sql.Expression{&mergeOrder{equals}}, filters...)...))
}

// mergeOrder compares two tuples as an index orders them, NULL first.
type mergeOrder struct{ *expression.Equals }

func (*mergeOrder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &mergeOrder{expression.NewEquals(children[0], children[1])}, nil
}

func (m *mergeOrder) Compare(ctx *sql.Context, row sql.Row) (order int, err error) {
	left, right := m.Left().Children(), m.Right().Children()
	for i := 0; i < len(left) && order == 0 && err == nil; i++ {
		if order, err = expression.NewEquals(left[i], right[i]).Compare(ctx, row); expression.ErrNilOperand.Is(err) {
			order, err = expression.NewNullSafeEquals(right[i], left[i]).Compare(ctx, row) // which puts NULL last
		}
	}
	return order, err
}
