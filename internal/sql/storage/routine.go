package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// isRoutine reports whether the build only moves stored values, a batch at a time. Such work lasts
// as long as its table is large, so it is often under way when a machine fails, but its author has
// no say in what it runs. An expression, or the parsing of a document or a shape, can take any
// amount of memory, so a build that may do either is not routine.
func (b *build) isRoutine() bool {
	if len(b.to.virtualColumns) > 0 || b.checksRows && len(b.to.def.Checks) > 0 {
		return false
	}
	if b.reshaper == nil {
		return true
	}
	for i, c := range b.to.def.Columns {
		if b.reshaper.sources[i] < 0 && c.Default != "" {
			return false
		}
	}
	return !slices.ContainsFunc(slices.Concat(b.from.schema, b.to.schema), isComputedOrParsed)
}

func isComputedOrParsed(c *sql.Column) bool {
	return c.Generated != nil || types.IsJSON(c.Type) || types.IsGeometry(c.Type)
}
