package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/txn"
)

// ImplicitViews returns the views that parse, are not Explicit, and read a table, or any if that is "".
// They are sought outside the session's transaction, which would otherwise conflict with every other change to the schema.
// No view that this node stores meanwhile is one of them.
func (d *Database) ImplicitViews(ctx *sql.Context, reading string) (views []catalog.View, _ error) {
	statement, err := d.txn(ctx)
	if err != nil {
		return nil, err
	}
	var names []string
	tx := statement.BeginChild()
	defer tx.Abort() // the statement confirms its own reads, within its own time limit
	err = each(tx.Scan(ctx, catalog.Entries, kv.Ascending, txn.Access{}), func(key []byte, stored kv.Value) error {
		if e, err := d.cachedEntry(key, stored); err == nil && isImplicit(e.View, reading) { // another table's fault stops no statement
			names = append(names, e.View.Name)
		}
		return nil
	})
	for i := 0; i < len(names) && err == nil; i++ {
		var view *catalog.View
		if view, err = d.View(ctx, names[i]); isImplicit(view, reading) {
			views = append(views, *view)
		}
	}
	return views, err
}

func isImplicit(view *catalog.View, reading string) bool {
	if view == nil || view.Explicit {
		return false
	}
	st, err := parse.ParseOne(view.Create, parserOptions(view.SQLMode))
	isRead := func(table string) bool { return catalog.SameName(table, reading) }
	return err == nil && (reading == "" || slices.ContainsFunc(parse.TablesRead(st.AST.(*sqlparser.DDL).ViewSpec.ViewExpr), isRead))
}
