package exec

import (
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// keyMaker turns a row into bytes that are equal, and that sort, as some of its values do.
// So no operator but this knows anything of types or collations.
type keyMaker []keyPart

type keyPart struct {
	value       expr.Expr
	order       expr.Order
	descending  bool
	rejectsNull bool // as an equality does
}

func keyOf[E expr.Expr](values []E) (k keyMaker) {
	for _, v := range values {
		k = append(k, keyPart{value: v, order: expr.OrderOf(v.Type())})
	}
	return k
}

func sortKeyOf(keys []plan.SortKey) (k keyMaker) {
	for _, key := range keys {
		k = append(k, keyPart{value: key.Value, order: expr.OrderOf(key.Value.Type()), descending: key.Descending})
	}
	return k
}

func (k keyMaker) reads() (set plan.ColumnSet) {
	for _, part := range k {
		set = set.Union(plan.Reads(part.value))
	}
	return set
}

// over returns a node that reads all that making the keys of an input reads. It is not to be run.
func (k keyMaker) over(input plan.Node) plan.Node {
	n := &plan.Sort{Input: input}
	for _, part := range k {
		n.Keys = append(n.Keys, plan.SortKey{Value: part.value})
	}
	return n
}

// append appends the key of the current row.
func (k keyMaker) append(x *execution, dst []byte) ([]byte, error) {
	dst, _, err := k.appendIfComparable(x, dst)
	return dst, err
}

// appendIfComparable returns false if the row has a NULL that equals nothing.
func (k keyMaker) appendIfComparable(x *execution, dst []byte) (_ []byte, ok bool, err error) {
	for i := range k {
		part, start := &k[i], len(dst)
		v, err := part.value.Eval(x.Env)
		if err != nil || v.IsNull() && part.rejectsNull {
			return dst, false, err
		}
		dst, err = part.order.AppendKey(x.Env, dst, v)
		if err != nil {
			return dst, false, err
		}
		for j := start; part.descending && j < len(dst); j++ {
			dst[j] = ^dst[j]
		}
	}
	return dst, true, nil
}

// appendKeys appends the key of some values that have been evaluated already.
func appendKeys(x *execution, dst []byte, orders []expr.Order, values []value.Value) (_ []byte, err error) {
	for i := 0; i < len(orders) && err == nil; i++ {
		dst, err = orders[i].AppendKey(x.Env, dst, values[i])
	}
	return dst, err
}
