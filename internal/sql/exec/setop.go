package exec

import (
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

func (c *compiler) setOp(n *plan.SetOp) operator {
	ids := columns(n.Outputs())
	c.limited = c.limited && n.Kind == plan.UnionAll
	var branches []operator
	for _, branch := range n.Branches {
		input := c.compile(branch.Input, readsOf(branch.Values))
		branches = append(branches, func(x *execution, yield func() error) error {
			return input(x, func() error {
				if err := assign(x, ids, branch.Values); err != nil {
					return err
				}
				return yield()
			})
		})
	}
	if n.Kind != plan.UnionAll {
		return compareSets(n.Kind, branches[0], branches[1], keyOf(n.Columns), ids)
	}
	return func(x *execution, yield func() error) (err error) {
		for i := 0; i < len(branches) && err == nil; i++ {
			err = branches[i](x, yield)
		}
		return err
	}
}

// compareSets sorts both sides together, the right one first. So when it
// comes to a left row, it has counted the right rows that equal it.
func compareSets(kind plan.SetKind, left, right operator, keys keyMaker, ids columns) operator {
	return func(x *execution, yield func() error) error {
		s := newSorter(x, len(ids)+1)
		defer s.close()
		var key []byte
		var row []value.Value
		for side, branch := range [...]operator{right, left} {
			err := branch(x, func() (err error) {
				key, err = keys.append(x, key[:0])
				if err != nil {
					return err
				}
				row = append(ids.save(x, row[:0]), value.Bool(side == 1))
				return s.add(key, row)
			})
			if err != nil {
				return err
			}
		}
		var runs keyRuns
		var lefts, rights int
		return s.each(func(key []byte, row []value.Value) error {
			if runs.begins(key) {
				lefts, rights = 0, 0
			}
			if isLeft := row[len(ids)].Int() != 0; !isLeft {
				rights++
				return nil
			}
			lefts++
			if !survives(kind, lefts, rights) {
				return nil
			}
			ids.restore(x, row)
			return yield()
		})
	}
}

// survives reports whether the nth copy of a left row is in the result, when the right side has so many.
func survives(kind plan.SetKind, n, rights int) bool {
	switch kind {
	case plan.Intersect:
		return n == 1 && rights > 0
	case plan.IntersectAll:
		return n <= rights
	case plan.Except:
		return n == 1 && rights == 0
	}
	return n > rights
}
