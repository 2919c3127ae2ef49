package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// A stored generated column, or an index on a virtual one, keeps the answers of the release
// that computed them. If this release's may differ the table is stale: nothing that was
// computed is read, and no row is written, until an ALTER TABLE has computed it all again.
//
// Until an upgrade is finalised, a table whose expressions are portable has the previous release's
// stamp, and both releases serve it. Any other table is served only by the release that built it.
//
// version.CorrectedValues changed so few answers that only the tables which it may affect are
// given its stamp. All others keep that of version.OwnPlanner, and need no rebuilding.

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

// stampFor returns the stamp of a table whose computed values this release makes at an expression version.
func stampFor(t *catalog.Table, expressions int) int {
	switch {
	case !keepsAny(t):
		return 0
	case expressions < plannerExpressions && isPortable(t):
		return expressions
	}
	if l, err := newLayout("", t); err == nil && l.isCorrected() { // or else the description is about to be refused
		return latestExpressions
	}
	return plannerExpressions
}

// isCorrected reports whether version.CorrectedValues may have changed what a table keeps.
func (l *layout) isCorrected() bool {
	bound := l.bound.Load()
	if bound == nil {
		bound, _ = l.rules(sql.NewEmptyContext()) // whatever uses the table reports why it cannot be bound
	}
	return bound != nil && bound.corrected
}

// isStale reports whether the table is stale now.
func (t *Table) isStale() bool { return t.layout.isStale(t.db.expressionVersion()) }

// isStale accepts a later stamp that this build knows, as another node may have heard of a finalisation first.
func (l *layout) isStale(expressions int) bool {
	if !keepsAny(l.def) {
		return false
	} else if !l.shared {
		expressions = max(expressions, latestExpressions)
	}
	stamp := l.def.Semantics
	if stamp == plannerExpressions && !l.isCorrected() {
		stamp = latestExpressions
	}
	return stamp < expressions || stamp > latestExpressions
}

// isShared reports whether a table has the previous release's stamp, and may keep it until the upgrade is finalised.
func isShared(t *catalog.Table) bool {
	return t.Semantics == plannerExpressions-1 && keepsAny(t) && isPortable(t)
}

var plannerExpressions, latestExpressions = version.OwnPlanner.Expressions(), version.Latest.Expressions()

// rebuildStatement returns an ALTER TABLE that changes nothing but what is stale.
func rebuildStatement(t *catalog.Table) string {
	return fmt.Sprintf("ALTER TABLE %s COMMENT '%s'", quoteName(t.Name), strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(t.Comment))
}

func errStale(t *catalog.Table) error {
	return errUnsupported("the generated columns or expression indexes of table %s as another release computed them; rebuild it with %s", t.Name, rebuildStatement(t))
}

func isStored(c *sql.Column) bool { return c.Generated != nil && !c.Virtual }
