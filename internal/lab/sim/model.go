package sim

import (
	"fmt"
	"slices"
)

// state is the model of a database: a digest of the value of each key, or "".
type state []string

type stepKind string

const (
	get        stepKind = "get"
	scan       stepKind = "scan"
	put        stepKind = "put" // of "" is a delete
	clearRange stepKind = "clear"
	savepoint  stepKind = "savepoint"
	undo       stepKind = "undo" // back to the last savepoint
)

// step is one call in an operation and, for a read, its answer.
type step struct {
	kind       stepKind
	key, end   int // a range leaves out its end
	descending bool
	limit      int    // of a scan's rows
	value      string // put, or got
	rows       []row  // scanned
}

type row struct {
	key   int
	value string
}

func everything(keys int) step { return step{kind: scan, end: keys, limit: keys + 1} }

// run does the steps with nothing else going on, and returns the state that they
// leave. The error is the first read that was given another answer.
func (s state) run(steps []step) (_ state, wrong error) {
	var saved state
	shared := true // s is copied before it is changed
	for i, st := range steps {
		if shared && (st.kind == put || st.kind == clearRange) {
			s, shared = slices.Clone(s), false
		}
		switch st.kind {
		case get:
			if wrong == nil && st.value != s[st.key] {
				wrong = fmt.Errorf("step %d got %q for key %d, not %q", i, st.value, st.key, s[st.key])
			}
		case scan:
			if want := s.scan(st); wrong == nil && !slices.Equal(st.rows, want) {
				wrong = fmt.Errorf("step %d got %v for keys %d to %d, not %v", i, st.rows, st.key, st.end, want)
			}
		case put:
			s[st.key] = st.value
		case clearRange:
			clear(s[st.key:st.end])
		case savepoint:
			saved, shared = s, true
		case undo:
			s, shared = saved, true
		}
	}
	return s, wrong
}

func (s state) scan(st step) (rows []row) {
	for key := st.key; key < st.end; key++ {
		if s[key] != "" {
			rows = append(rows, row{key, s[key]})
		}
	}
	if st.descending {
		slices.Reverse(rows)
	}
	return rows[:min(len(rows), st.limit)]
}
