package variable

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/tenant/system"
)

func TestEveryGlobalComesBackAsItWasStored(t *testing.T) {
	Define()
	stored := system.GlobalsChange{}
	for name := range sql.SystemVariables.GetAllGlobalVariables() {
		_, before, _ := sql.SystemVariables.GetGlobal(name)
		if (Global{Name: name, Value: before}).AddTo(sql.NewEmptyContext(), stored) != nil || stored[name] == nil {
			continue
		}
		err := overrideLocked(name, *stored[name])
		if _, after, _ := sql.SystemVariables.GetGlobal(name); err != nil || fmt.Sprint(after) != fmt.Sprint(before) {
			t.Errorf("%s was %v, and came back as %v: %v", name, before, after, err)
		}
	}
	for _, name := range []string{"server_id", "sql_mode", "autocommit", "transaction_isolation", "long_query_time", "time_zone", "wait_timeout"} {
		if stored[name] == nil {
			t.Errorf("%s cannot be stored", name)
		}
	}
}
