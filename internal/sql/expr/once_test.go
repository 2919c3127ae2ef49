package expr

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
)

func TestAScanComputesACallOfConstantsOnce(t *testing.T) {
	for _, c := range []struct {
		name            string
		traits          Traits
		operand         Expr
		calls, warnings int
	}{
		{"a literal", 0, text("1"), 1, 0},
		{"a parameter", 0, &Param{T: types.Int64}, 1, 0},
		{"a column", 0, &Column{ID: 1, T: types.Int64}, 5, 0},
		{"it varies", Varies, text("1"), 5, 0},
		{"it reads the session", ReadsSession, text("1"), 5, 0},
		{"it warns", 0, text("1x"), 5, 5},
	} {
		ctx, _ := newContext()
		env := &Env{Ctx: ctx, Examined: 2, Params: []value.Value{value.Int(1)}, Columns: []value.Value{value.Null, value.Int(1)}}
		calls := 0
		e := apply(&Function{Traits: c.traits, Eval: func(a *Arguments) value.Value {
			calls++
			return value.Float(a.Float(0))
		}}, types.Float64, c.operand)
		for range 5 {
			if got := must(e.Eval(env)).Float(); got != 1 {
				t.Errorf("%s: got %v", c.name, got)
			}
		}
		if warnings := int(ctx.WarningCount()); calls != c.calls || warnings != c.warnings {
			t.Errorf("%s: %d calls and %d warnings, want %d and %d", c.name, calls, warnings, c.calls, c.warnings)
		}
	}
}
