package session

import (
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/mend"
	ownplan "github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// checkViewColumns refuses two columns of one name, as only one of them could be selected.
func checkViewColumns(n *plan.CreateView) error {
	seen := map[string]bool{}
	for _, name := range n.Definition.ColumnNames {
		if seen[strings.ToLower(name)] {
			return sql.ErrColumnExists.New(name)
		}
		seen[strings.ToLower(name)] = true
	}
	return nil
}

// freezeColumns writes out each * of a view that is about to be stored, as MySQL
// does. Otherwise the view would show columns that were added to its tables later.
func (s *Session) freezeColumns(ctx *sql.Context, n *plan.CreateView) error {
	st, lists := s.run.statement, map[statement.Extent]string{}
	src := source{ast: st.AST.(*sqlparser.DDL).ViewSpec.ViewExpr, key: s.planKey()}
	src.key.database, src.key.confined = n.Database().Name(), true
	src.more = func(options *bind.Options) {
		options.Star = func(star *sqlparser.StarExpr, columns []ownplan.Result) {
			quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
			var names []string
			for _, c := range columns {
				names = append(names, strings.TrimPrefix(quote(c.Alias)+"."+quote(c.Name), "``."))
			}
			lists[st.Stars[star]] = " " + strings.Join(names, ", ") + " "
		}
	}
	if _, _, err := s.bind(ctx, src); err != nil {
		return err
	}
	frozen := st.Text
	for _, at := range slices.SortedFunc(maps.Keys(lists), func(a, b statement.Extent) int { return b.Start - a.Start }) {
		if at.End > 0 && frozen != "" {
			frozen = frozen[:at.Start] + lists[at] + frozen[at.End:]
		}
	}
	var err error
	if frozen != st.Text {
		err = s.redefine(ctx, n, frozen)
	}
	if err != nil {
		return sqlerr.Unsupported.New("A * is not supported here in a view; name the columns (%v)", err)
	}
	return nil
}

func (s *Session) redefine(ctx *sql.Context, n *plan.CreateView, text string) error {
	st, err := statement.ParseOne(text, s.ParserOptions())
	if err != nil {
		return err
	}
	mend.Syntax(st.AST)
	node, _, err := planbuilder.New(ctx, s.engine.analyzer.Catalog, nil).BindOnly(st.AST, st.Text, nil)
	if view, ok := node.(*plan.CreateView); ok {
		n.CreateViewString, n.Definition.TextDefinition = view.CreateViewString, view.Definition.TextDefinition
	}
	return err
}
