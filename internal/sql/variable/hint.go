package variable

import (
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// hintable are the variables that MySQL lets SET_VAR set, and that can change a statement's outcome.
// A hint for any other either tunes MySQL's own executor, or is ignored there too.
var hintable = strings.Fields(`auto_increment_increment auto_increment_offset cte_max_recursion_depth div_precision_increment foreign_key_checks
	group_concat_max_len lock_wait_timeout max_execution_time max_join_size sql_auto_is_null sql_big_selects sql_mode sql_safe_updates
	sql_select_limit time_zone timestamp updatable_views_with_limit`)

// Hint sets variables for one statement, under the rules of SET. Even if it fails, end must be called to put them back.
func (s *Set) Hint(hints []parse.SetVar) (end func(), _ error) {
	before, outer := map[Name]Value{}, s.underHints
	s.underHints = append(s.underHints, before)
	end = func() {
		s.Swap(before)
		s.underHints = outer
	}
	for _, hint := range hints {
		if !slices.Contains(hintable, hint.Name) {
			continue
		} else if err := CheckSystem(hint.Name, hint.Value); err != nil {
			return end, err
		}
		name := System(hint.Name)
		before[name] = s.Get(name)
		if err := s.Put(name, Value{v: hint.Value}); err != nil {
			return end, err
		}
	}
	return end, nil
}

// Unhinted returns the value that a variable goes back to when all running statements have ended their hints.
func (s *Set) Unhinted(x Name) Value {
	for _, before := range s.underHints {
		if value, hinted := before[x]; hinted {
			return value
		}
	}
	return s.Get(x)
}
