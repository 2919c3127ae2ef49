package ddl

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/temporary"
)

// temporary returns the session's temporary table of a name, or nil. That needs no privilege, and is not announced to the feed.
func (r *runner) temporary(n name) *storage.Table {
	n = r.qualify(n)
	return r.host.Temporary().Find(n.Database, n.Name)
}

func (r *runner) createTemporary(ast *parse.CreateTable) (result types.OkResult) {
	n := r.qualify(ast.Table)
	r.qualify(name{Database: n.Database}, sql.PrivilegeType_CreateTempTable)
	d := must(r.host.Enter(r.ctx, n.Database))
	original, selected := r.modelOf(ast)
	checkName(errTableName, parse.TableObject, n.Name)
	if r.temporary(n) != nil {
		r.failUnless(ast.IfNotExists, errTableExists.New("Table '%s' already exists", n.Name))
		return result
	}
	refuseInTemporary(ast.Clauses)
	t := must(d.NewTemporary(r.ctx, func(in *storage.Database) { r.defineTable(in, ast, original, selected) }))
	if ast.Query != nil {
		result = r.fillTemporary(t, ast, selected)
	}
	check(r.host.SetTemporary(r.ctx, r.host.Temporary().Without(t.Table).With(t, "")))
	return result
}

// fillTemporary gives the table an alias meanwhile, since the query may read an ordinary table of its name.
func (r *runner) fillTemporary(t *storage.Temporary, ast *parse.CreateTable, selected []plan.Result) types.OkResult {
	alias, filled := name{Database: t.Database().Name(), Name: fmt.Sprintf("#new%x", t.ID())}, false
	check(r.host.SetTemporary(r.ctx, r.host.Temporary().With(t, alias.Name)))
	defer func() {
		if !filled {
			_ = r.host.SetTemporary(r.ctx, r.host.Temporary().Without(t.Table)) // which fails only for want of memory
		}
	}()
	result := must(r.host.Insert(r.ctx, insertionOf(ast, alias, selected)))
	filled = true
	return result
}

// dropTemporary has the feed name only the ordinary tables that the statement has dropped.
// A replica would otherwise drop a table that a temporary one had hidden.
func (r *runner) dropTemporary(kept *temporary.Tables, ordinary []name) {
	var quoted []string
	for _, n := range ordinary {
		quoted = append(quoted, quoteName(n.Name))
	}
	r.feedText = "DROP TABLE IF EXISTS " + strings.Join(quoted, ", ")
	check(r.host.SetTemporary(r.ctx, kept))
}

// refuseInTemporary refuses what MySQL does.
func refuseInTemporary(clauses []parse.Clause) {
	if optionsOf(clauses).has("partition by") {
		fail(code(1562, "HY000").New("Cannot create temporary table with partitions"))
	} else if len(only[*parse.ForeignKeyClause](clauses)) > 0 {
		fail(code(1215, "HY000").New("Cannot add foreign key constraint"))
	}
	for _, ix := range only[*parse.IndexClause](clauses) {
		if ix.FullText {
			fail(storage.ErrFullTextInTemporary)
		}
	}
}

func (r *runner) alterTemporary(t *storage.Table, ast *parse.AlterTable) types.OkResult {
	n := r.qualify(ast.Table)
	renamed := n
	for _, clause := range only[*parse.RenameTableClause](ast.Clauses) {
		renamed = r.qualify(clause.To)
		sameDatabase(n, renamed)
		checkName(errTableName, parse.TableObject, renamed.Name)
	}
	must(r.host.Enter(r.ctx, n.Database))
	if !catalog.SameName(renamed.Name, n.Name) && r.temporary(renamed) != nil {
		fail(errTableExists.New("Table '%s' already exists", renamed.Name))
	}
	refuseInTemporary(ast.Clauses)
	result := r.alter(t, ast.Clauses)
	if renamed != n {
		check(r.mentioned(t.Database(), n.Name).Rename(r.ctx, renamed.Name))
	}
	return result
}
