package plan

import "github.com/varvedb/varve/internal/sql/expr"

// Warmer is Statistics that can overlap its trips to the store.
type Warmer interface {
	// Warm loads, side by side, what the estimates of a read of some ranges would otherwise wait for in turn.
	Warm(env *expr.Env, index *Index, ranges []Range)
}

type guessKey struct{}

// NoteGuess is for Statistics that could not wait for a figure, and will soon have a better one.
// A plan that was chosen with the guess is run once, and then made again.
func NoteGuess(env *expr.Env) { *expr.State[bool](env, guessKey{}) = true }

// Guessed reports whether NoteGuess has been called with env.
func Guessed(env *expr.Env) bool { return *expr.State[bool](env, guessKey{}) }
