package variable

import "slices"

// steeringVariables are those, beside planningVariables, that decide which rows a statement reads.
var steeringVariables = []string{
	"foreign_key_checks", "auto_increment_increment", "auto_increment_offset", "cte_max_recursion_depth", "sql_select_limit",
}

// CopyTo starts another session's Set with enough of this one for a statement to read the same rows there.
// That is the user variables, and a few system variables. It is far quicker than Export.
func (s *Set) CopyTo(other *Set) {
	for _, name := range slices.Concat(planningVariables, steeringVariables) {
		if v, err := s.base.GetSessionVariable(s.ctx, name); err == nil {
			_ = other.base.SetSessionVariable(other.ctx, name, v) // it has been accepted once
		}
	}
	for x := range s.charged {
		if x == User(x.name) {
			value := s.Get(x)
			_ = other.base.SetUserVariable(other.ctx, x.name, value.v, value.t) // which never fails
		}
	}
	other.load()
}
