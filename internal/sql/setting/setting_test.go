package setting

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	_ "github.com/dolthub/go-mysql-server/sql/variables"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func TestEveryVariableIsClassifiedOnce(t *testing.T) {
	defined := sql.SystemVariables.GetAllGlobalVariables()
	for name := range defined {
		if _, listed := groupOf(name); !listed && !lookUp(name).IsReadOnly() {
			t.Errorf("%s is new: say in table.go whether it is honoured, harmless or refused", name)
		}
	}
	seen := map[string]bool{}
	for _, g := range table {
		for name := range strings.FieldsSeq(g.names) {
			if _, exists := defined[name]; seen[name] || !exists && !strings.HasPrefix(name, "varve_") {
				t.Errorf("%s is listed twice, or no longer exists", name)
			}
			seen[name] = true
		}
	}
}

// otherValue returns a legal value that differs from a variable's own, or nil.
func otherValue(ctx *sql.Context, v *sql.MysqlSystemVariable) any {
	stock, _, _ := v.Type.Convert(ctx, v.Default)
	for _, candidate := range []any{int64(0), int64(1), int64(2), int64(1 << 13), int64(1 << 30), "other", "TABLE"} {
		if value, _, err := v.Type.Convert(ctx, candidate); err == nil && value != stock {
			return candidate
		}
	}
	return nil
}

func TestWhatIsRefusedKeepsItsValue(t *testing.T) {
	if g, _ := groupOf("unheard_of"); g.treatment != refused {
		t.Error("a variable that the table does not know is allowed")
	}
	Install()
	ctx := sql.NewEmptyContext()
	for name := range sql.SystemVariables.GetAllGlobalVariables() {
		v := lookUp(name)
		if g, _ := groupOf(name); g.treatment != refused || v.IsReadOnly() {
			continue
		}
		if _, err := v.InitValue(ctx, v.Default, true); sqlerr.Unsupported.Is(err) {
			t.Errorf("%s cannot be given the value that it has: %v", name, err)
		}
		if other := otherValue(ctx, v); other == nil {
			t.Errorf("%s has no other value to try", name)
		} else if _, err := v.InitValue(ctx, other, true); !sqlerr.Unsupported.Is(err) {
			t.Errorf("%s = %v: got %v", name, other, err)
		}
	}
}
