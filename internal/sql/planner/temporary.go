package planner

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
)

// A temporary table hides what has its name, except from views and from AS OF. A plan that uses one is cached
// under a key of its own. A session that has any uses a plan only if each of its names still means the same.

// meaning is a name that a temporary table could have, and the one that had it, or nil.
type meaning struct {
	database, name string
	temporary      *storage.Table
}

// isAlias reports whether the table is being made, by CREATE TEMPORARY TABLE ... SELECT.
func (m meaning) isAlias() bool {
	return m.temporary != nil && !catalog.SameName(m.name, m.temporary.Stored().Name)
}

// ownKey keeps the plans of different sessions from pushing each other out. It need not be unique.
func (pl *Planner) ownKey(key planKey) planKey {
	key.session = uint16(pl.Session.ID()%math.MaxUint16) + 1
	return key
}

// variants returns the plans under a key whose names mean to the session what they did to them.
func (pl *Planner) variants(key planKey) []*Query {
	shared, _ := pl.Cache.plans.Get(key)
	tables := pl.Vars.Temporary
	if tables == nil {
		return shared
	}
	own, _ := pl.Cache.plans.Get(pl.ownKey(key))
	return slices.DeleteFunc(slices.Concat(own, shared), func(q *Query) bool {
		return slices.ContainsFunc(q.meanings, func(m meaning) bool { return tables.Find(m.database, m.name) != m.temporary })
	})
}

func (pl *Planner) keep(key planKey, q, replaced *Query, bytes int64) {
	if slices.ContainsFunc(q.meanings, func(m meaning) bool { return m.temporary != nil }) {
		key = pl.ownKey(key)
	}
	q.cached = true
	pl.Cache.add(key, q, replaced, bytes)
}

// temporaryTable returns nil unless a name is that of one. Its statement runs where an ordinary table's would.
func (c *resolver) temporaryTable(ctx *sql.Context, name bind.Name) (*storage.Table, error) {
	q, t := c.query, c.planner.Vars.Temporary.Find(name.Database, name.Table)
	if name.InView || name.AsOf != nil || c.ofStoredCode {
		c.unhidden = append(c.unhidden, t)
		return nil, nil
	}
	q.meanings = append(q.meanings, meaning{name.Database, name.Table, t})
	if t == nil {
		return nil, nil
	}
	d, err := c.planner.Databases.Open(ctx, name.Database)
	if err != nil {
		return nil, err
	} else if !slices.Contains(q.RowSources, d) {
		q.RowSources = append(q.RowSources, d)
	}
	return t, c.dependOn(ctx, d)
}

// LocksStoredRows reports whether it says FOR UPDATE of a table that is not temporary.
func (q *Query) LocksStoredRows() bool {
	return slices.ContainsFunc(q.Privileges, func(p plan.Privilege) bool { return p.ToLock })
}

// isOnTemporary reports whether a privilege can only be on a temporary table, which needs none.
func (c *resolver) isOnTemporary(p plan.Privilege) bool {
	if p.Type == sql.PrivilegeType_Insert || p.Type == sql.PrivilegeType_Delete { // which the query of a CREATE cannot need
		if slices.ContainsFunc(c.query.meanings, meaning.isAlias) {
			return true
		}
	}
	t := c.planner.Vars.Temporary.Find(p.Database, p.Table)
	return t != nil && !p.OfFunction && !slices.Contains(c.unhidden, t) && slices.ContainsFunc(c.query.meanings, func(m meaning) bool { return m.temporary == t })
}
