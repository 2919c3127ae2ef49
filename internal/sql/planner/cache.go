package planner

import (
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/dolthub/go-mysql-server/sql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/memo"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tenant"
)

// Cache has the trees and plans of every statement that may run again, for all of a node's sessions.
//
// A plan is used only for the key that it is under, with parameters of the types (and, where
// pinned, the values) that it was bound for, and under the schema that it was bound to.
type Cache struct {
	Statements *parse.Cache
	Planned    atomic.Uint64 // counts the plans that were made because none was cached

	catalog *tenant.Catalog
	plans   *memo.Cache[planKey, []*Query]
	watched sync.Map // the databases whose plans are dropped when they close
}

// NewCache returns a cache that holds about so many bytes of trees, and as many of plans.
func NewCache(catalog *tenant.Catalog, bytes int64) *Cache {
	return &Cache{Statements: parse.NewCache(bytes), catalog: catalog, plans: memo.New[planKey, []*Query](bytes)}
}

// Private returns an empty cache of plans for one user of a shadow database. It shares only the trees, which never change.
func (c *Cache) Private() *Cache {
	const bytes = 4 << 20 // so that each of its parts has room for a large plan
	return &Cache{Statements: c.Statements, catalog: c.catalog, plans: memo.New[planKey, []*Query](bytes)}
}

// planKey is all that a plan depends on, but for its parameters and the schema.
type planKey struct {
	text      string
	node      any    // in place of text: the address of a part of a routine's syntax tree
	database  string // the current one
	settings  unique.Handle[string]
	parsed    sqlparser.ParserOptions // which the settings may no longer agree with
	collation sql.CollationID         // that it was prepared under; none if its placeholders are lifted literals
	valueFor  querypb.Type            // see bind.Options
	session   uint16                  // zero, unless it uses a temporary table
	limit     int32                   // @@sql_select_limit, if limited
	limited   bool                    // the query has been given that as its LIMIT
	confined  bool
	onReplica bool // see Databases
	describe  bool // it is only bound, for the names and types of its columns
}

// maxVariants bounds the plans under one key, which differ in their parameters' types or pinned values.
const maxVariants = 8

// dependence is the version of a schema that a plan was bound to.
type dependence struct {
	database *storage.Database // nil if the plan uses none
	schema   uint64
	analyses uint64 // see storage.Database.Analyses
	// named is the version of the catalog at which database was last found to have its name.
	named atomic.Uint64
}

func (c *Cache) add(key planKey, q, replaced *Query, bytes int64) {
	variants, _ := c.plans.Get(key)
	variants = slices.DeleteFunc(slices.Clone(variants), func(other *Query) bool {
		return other == replaced || other.database != q.database || other.schema != q.schema
	})
	variants = slices.Insert(variants[:min(len(variants), maxVariants-1)], 0, q)
	c.plans.Put(key, variants, bytes*int64(len(variants)))
	if q.database != nil && q.database.Manager() != nil {
		c.watch(q.database)
	}
}

// watch drops a database's plans when it closes, as they would keep all its memory alive.
func (c *Cache) watch(d *storage.Database) {
	if _, watched := c.watched.LoadOrStore(d, true); watched {
		return
	}
	go func() {
		base.Detach()
		<-d.Manager().Source().Done()
		c.watched.Delete(d) // first, so that a plan which is added meanwhile starts another sweep
		c.plans.DeleteFunc(func(variants []*Query) bool { return variants[0].database == d })
	}()
}

// DropPlans frees what plans keep of their databases' schemas, which their own sizes leave out.
func (c *Cache) DropPlans() { c.plans.DeleteFunc(func([]*Query) bool { return true }) }
