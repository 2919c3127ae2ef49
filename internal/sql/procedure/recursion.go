package procedure

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var errRecursionLimit = sqlerr.Code{Number: 1456, State: "HY000"}

// activations is the key under which a context counts the running calls of one procedure. All that nest are in one database.
type activations struct{ procedure string }

// descend returns the context for one more call of a procedure, if @@max_sp_recursion_depth allows that.
func descend(ctx *sql.Context, name string) (*sql.Context, error) {
	key := activations{strings.ToLower(name)}
	running, _ := ctx.Value(key).(int64)
	if running > 0 {
		limit, _ := ctx.GetSessionVariable(ctx, "max_sp_recursion_depth")
		if running > limit.(int64) {
			return nil, errRecursionLimit.New("Recursive limit %d (as set by the max_sp_recursion_depth variable) was exceeded for routine %s", limit, name)
		}
	}
	return ctx.WithContext(context.WithValue(ctx.Context, key, running+1)), nil
}
