package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Release 0.1.0 stored views, triggers and procedures with their database's name in them, so they
// fail in a copy or after a rename. ALTER DATABASE stores them again without it, as this release would have.

// unqualified returns stored code without a database's name, or nil if it has none or must stay as it is.
func unqualified(text, sqlMode, database string) *parse.Statement {
	old, err := parse.ParseOne(text, parserOptions(sqlMode))
	if err != nil {
		return nil
	}
	edited, err := old.Unqualified(database)
	if err != nil || edited == text {
		return nil
	}
	now, err := parse.ParseOne(edited, parserOptions(sqlMode))
	if err != nil {
		return nil
	}
	if ddl, ok := now.AST.(*sqlparser.DDL); !ok || ddl.ViewSpec != nil && !slices.Equal(namingTexts(old), namingTexts(now)) {
		return nil // a column of the view might be renamed
	}
	return now
}

// namingTexts returns the expressions whose text is the name of their column.
func namingTexts(st *parse.Statement) (texts []string) {
	parse.Inspect(st.AST, func(node any) {
		if item, ok := node.(sqlparser.AliasedExpr); ok && item.As.IsEmpty() {
			if _, isColumn := item.Expr.(*sqlparser.ColName); !isColumn {
				texts = append(texts, item.InputExpression)
			}
		}
	})
	return texts
}

// unqualifying returns the writes that take the database's name out of its stored code.
func (d *Database) unqualifying(ctx *sql.Context) (writes []func() error, _ error) {
	err := d.eachEntry(ctx, func(e *entry) {
		if e.View == nil {
			return
		}
		if st := unqualified(e.View.Create, e.View.SQLMode, d.name); st != nil {
			view, ddl := *e.View, st.AST.(*sqlparser.DDL)
			view.Create, view.Select = st.Text, st.Text[ddl.SubStatementPositionStart:ddl.SubStatementPositionEnd]
			writes = append(writes, func() error { return d.SetView(ctx, view.Name, &view) })
		}
	})
	if err != nil {
		return nil, err
	}
	procedures, err := d.Procedures(ctx)
	if err != nil {
		return nil, err
	}
	for _, p := range procedures {
		if st := unqualified(p.Create, p.SQLMode, d.name); st != nil {
			p.Create = st.Text
			writes = append(writes, func() error { return d.SetProcedure(ctx, p.Name, &p) })
		}
	}
	var triggers []catalog.Routine
	err = d.read(ctx, catalog.TriggersKey, &triggers)
	changed := false
	for i, t := range triggers {
		if st := unqualified(t.Create, t.SQLMode, d.name); st != nil {
			triggers[i].Create, changed = st.Text, true
		}
	}
	if changed {
		writes = append(writes, func() error { return d.write(ctx, catalog.TriggersKey, triggers, catalog.RoutineVersionKey) })
	}
	return writes, err
}

// Unqualify takes the database's name out of its views, triggers and procedures, in the session's transaction.
func (d *Database) Unqualify(ctx *sql.Context) error {
	writes, err := d.unqualifying(ctx)
	for i := 0; i < len(writes) && err == nil; i++ {
		err = writes[i]()
	}
	return err
}

// UnqualifyStatement returns an ALTER DATABASE that does nothing but Unqualify, or nothing if there is no need.
func (o *Outline) UnqualifyStatement(database string) (string, error) {
	writes, err := (&Database{name: database, outline: o}).unqualifying(sql.NewEmptyContext())
	if len(writes) == 0 {
		return "", err
	}
	return "ALTER DATABASE " + quoteName(database) + " ENCRYPTION 'N'", err
}
