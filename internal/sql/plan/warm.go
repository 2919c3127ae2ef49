package plan

import "github.com/varvedb/varve/internal/sql/expr"

// Warmer is Statistics that can overlap its trips to the store.
type Warmer interface {
	// Warm loads, side by side, what the estimates of a read of some ranges would otherwise wait for in turn.
	Warm(env *expr.Env, index *Index, ranges []Range)
}
