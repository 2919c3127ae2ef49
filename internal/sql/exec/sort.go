package exec

import (
	"bytes"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

func (c *compiler) sort(n *plan.Sort, above, below plan.ColumnSet) operator {
	top := n.Top
	if top == c.statement.CountsFoundRows {
		top = nil
	}
	return sorted(c.compileWhole(n.Input, below), sortKeyOf(n.Keys), c.outputsIn(n.Input, above), top)
}

// sorted yields some columns of its input's rows in order: all of them, or at least those that top takes.
func sorted(input operator, keys keyMaker, kept columns, top *plan.Limit) operator {
	return func(x *execution, yield func() error) (err error) {
		s := newSorter(x, len(kept))
		defer s.close()
		if top != nil {
			_, s.top, err = limitOf(x, top)
		}
		if err != nil {
			return err
		}
		var key []byte
		var row []value.Value
		err = input(x, func() (err error) {
			key, err = keys.append(x, key[:0])
			if err != nil || !s.wants(key) {
				return err
			}
			row = kept.save(x, row[:0])
			return s.add(key, row)
		})
		if err != nil {
			return err
		}
		return s.each(kept.yielder(x, yield))
	}
}

// yielder returns a visitor that yields each row that it is shown.
func (c columns) yielder(x *execution, yield func() error) func(key []byte, row []value.Value) error {
	return func(_ []byte, row []value.Value) error {
		c.restore(x, row)
		return yield()
	}
}

// keyRuns finds where the key changes in a sorted sequence.
type keyRuns struct {
	last    []byte
	started bool
}

// begins reports whether a key is the first, or differs from the one before.
func (r *keyRuns) begins(key []byte) bool {
	if r.started && bytes.Equal(key, r.last) {
		return false
	}
	r.last, r.started = append(r.last[:0], key...), true
	return true
}
