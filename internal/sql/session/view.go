package session

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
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
	frozen, err := statement.ExpandStars(n.CreateViewString, s.ParserOptions(), func(probe *sqlparser.Select) (string, error) {
		return s.listColumns(ctx, probe)
	})
	if err == nil && frozen != n.CreateViewString {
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

// listColumns returns the columns of a query, as it would name them.
func (s *Session) listColumns(ctx *sql.Context, query *sqlparser.Select) (string, error) {
	mend.Syntax(query)
	node, _, err := planbuilder.New(ctx, s.engine.analyzer.Catalog, nil).BindOnly(query, "", nil)
	if err != nil {
		return "", err
	}
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	var columns []string
	for _, c := range slices.DeleteFunc(slices.Clone(node.Schema(ctx)), func(c *sql.Column) bool { return c.HiddenSystem }) {
		if c.Source == "" {
			columns = append(columns, quote(c.Name))
		} else {
			columns = append(columns, quote(c.Source)+"."+quote(c.Name))
		}
	}
	return strings.Join(columns, ", "), nil
}
