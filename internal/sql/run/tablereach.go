package run

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
)

// reach finds the tables that LOCK TABLES implies, as in MySQL: all that a use of a locked one can reach through views,
// triggers, routines and foreign keys. It goes by syntax, since a plan may have pruned a table.
type reach struct {
	ctx    *sql.Context
	db     *storage.Database
	parser *planner.Parser
	claims *tablelock.Claims
}

// table takes any name: that of a view, of a common table expression, or of nothing.
func (r reach) table(name string, mode tablelock.Mode) error {
	if !r.claims.Imply(tablelock.Claim{Table: catalog.Fold(name), Mode: mode}) {
		return nil
	}
	entry, err := r.db.Entry(r.ctx, name)
	if view := entry.View; view != nil {
		return r.code(parse.ViewObject, catalog.Routine{Name: view.Name, Create: view.Create, SQLMode: view.SQLMode}, mode)
	} else if entry.Table == nil || mode == tablelock.Read {
		return err
	}
	triggers, err := r.db.Triggers(r.ctx)
	for _, t := range triggers {
		if t.Unparsable == nil && catalog.SameName(t.Table, name) {
			err = cmp.Or(err, r.code(parse.TriggerObject, t.Routine, tablelock.Read))
		}
	}
	for _, c := range storage.RelatedClaims(r.ctx, entry) {
		err = cmp.Or(err, r.table(c.Table, c.Mode))
	}
	return err
}

func (r reach) routine(of parse.Object, name string) error {
	if !r.claims.Imply(storage.RoutineClaim(of, name)) {
		return nil
	}
	stored, err := r.db.Routine(r.ctx, of, name)
	if stored == nil {
		return err
	}
	return r.code(of, *stored, tablelock.Read)
}

func (r reach) code(of parse.Object, stored catalog.Routine, mode tablelock.Mode) error {
	ast, err := r.parser.Definition(r.ctx, of, stored.Name, stored.Create, stored.SQLMode)
	tablesIn := func(node any, mode tablelock.Mode) {
		for _, name := range parse.TablesRead(node) {
			err = cmp.Or(err, r.table(name, mode))
		}
	}
	tablesIn(ast, mode)
	parse.Inspect(ast, func(node any) {
		switch node := node.(type) {
		case sqlparser.Insert:
			err = cmp.Or(err, r.table(node.Table.Name.String(), tablelock.Write))
		case sqlparser.Update:
			tablesIn(node.TableExprs, tablelock.Write)
		case sqlparser.Delete:
			tablesIn(node.TableExprs, tablelock.Write)
		case sqlparser.Call:
			err = cmp.Or(err, r.routine(parse.ProcedureObject, node.ProcName.Name.String()))
		case sqlparser.FuncExpr:
			if bind.IsStoredCall(r.ctx, &node) {
				err = cmp.Or(err, r.routine(parse.FunctionObject, node.Name.String()))
			}
		}
	})
	return err
}
