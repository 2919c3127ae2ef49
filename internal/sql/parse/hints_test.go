package parse

import (
	"testing"
	"time"
)

// The node that forwards a query sets none of its variables, and goes by this limit alone.
func TestAHintCanLiftTheTimeLimit(t *testing.T) {
	for hint, want := range map[string]time.Duration{
		"SET_VAR(max_execution_time = 0)": 1 << 32 * time.Millisecond,
		"SET_VAR(max_execution_time = 7)": 7 * time.Millisecond,
		"MAX_EXECUTION_TIME(0)":           0, // which leaves it to the variable
	} {
		text := "select /*+ " + hint + " */ 1"
		if got := hintsOf(text, Lex(text)).TimeLimit; got != want {
			t.Errorf("%s: got %v, want %v", hint, got, want)
		}
	}
}
