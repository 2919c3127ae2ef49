package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/version"
)

// A stored generated column, or an index on a virtual one, keeps the answers of the release
// that computed them. If this release's may differ the table is stale: nothing that was
// computed is read, and no row is written, until an ALTER TABLE has computed it all again.
//
// Which answers count as this release's follows the cluster version, not the build. Until
// an upgrade is finalised, tables are stamped with the previous release's expression version
// and none becomes stale, so the previous release can still serve every one of them.

// expressionVersion returns the stamp for values that are computed in d now.
func (d *Database) expressionVersion() int {
	if d.m == nil { // a stand-in, which has no rows
		return version.Oldest.Expressions()
	}
	return d.m.DB().ClusterVersion().Expressions()
}

// keeps reports whether the values of a column are computed and then stored.
func keeps(t *catalog.Table, c catalog.Column) bool {
	return c.Generated != "" && (!c.Virtual || slices.ContainsFunc(t.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) }))
}

func keepsAny(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return keeps(t, c) })
}

// markComputed is for a table whose computed values will all be this release's.
func markComputed(t *catalog.Table, expressions int) {
	t.Semantics = 0
	if keepsAny(t) {
		t.Semantics = expressions
	}
}

// isStale accepts a later stamp that this build knows, as another node may have heard of a finalisation first.
func isStale(t *catalog.Table, expressions int) bool {
	return (t.Semantics < expressions || t.Semantics > latestExpressions) && keepsAny(t)
}

var latestExpressions = version.Latest.Expressions()

// rebuildStatement returns an ALTER TABLE that changes nothing but what is stale.
func rebuildStatement(t *catalog.Table) string {
	return fmt.Sprintf("ALTER TABLE %s COMMENT '%s'", quoteName(t.Name), strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(t.Comment))
}

func errStale(t *catalog.Table) error {
	return errUnsupported("the generated columns or expression indexes of table %s as another release computed them; rebuild it with %s", t.Name, rebuildStatement(t))
}

func isStored(c *sql.Column) bool { return c.Generated != nil && !c.Virtual }
