package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/sql/expr"
)

func TestColumnSetAgreesWithLists(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() (ids []expr.ColumnID) {
		for range r.IntN(8) {
			ids = append(ids, expr.ColumnID(r.IntN(4)+64*r.IntN(4)*r.IntN(3)))
		}
		return ids
	}
	sorted := func(ids []expr.ColumnID) []expr.ColumnID { return slices.Compact(slices.Sorted(slices.Values(ids))) }
	for range 2000 {
		a, b := draw(), draw()
		x, y := SetOf(a...), SetOf(b...)
		rest := slices.DeleteFunc(sorted(a), func(id expr.ColumnID) bool { return slices.Contains(b, id) })
		if !slices.Equal(x.Union(y).IDs(), sorted(slices.Concat(a, b))) || !slices.Equal(x.Minus(y).IDs(), rest) ||
			x.Meets(y) != (len(rest) < len(sorted(a))) || x.Within(y) != (len(rest) == 0) || x.Minus(y).Empty() != (len(rest) == 0) {
			t.Fatalf("wrong for %v and %v", a, b)
		}
	}
}
