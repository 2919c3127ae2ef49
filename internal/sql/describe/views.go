package describe

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
)

var errInvalidView = sqlerr.Code{Number: 1356, State: "HY000"}

// invalidView is the error of a view that names what is no longer there, or does not parse.
type invalidView struct{ error }

func (e invalidView) Unwrap() error { return e.error }

// passOverInvalid makes a warning of an invalidView, so that one broken view does not hide a whole schema.
func (o *object) passOverInvalid(err error) error {
	if _, invalid := errors.AsType[invalidView](err); !invalid {
		return err
	}
	o.in.ctx.Warn(errInvalidView.Number, "%s", sqlerr.Translate(err.(invalidView).error).Message)
	return nil
}

// viewCatalog finds a view's tables. The binder keeps a view in its own database, and whoever may
// know of a view may know its columns, so no privilege is checked.
type viewCatalog struct {
	*database
	failure error // of a read, as opposed to a fault of the view
}

func (c *viewCatalog) Relation(ctx *sql.Context, name bind.Name) (bind.Relation, error) {
	if system.SameName(name.Database, informationSchema) {
		table, err := Table(ctx, name.Database, name.Table, name.Within)
		return bind.Relation{Table: table}, err
	}
	found, err := c.stored.Object(ctx, name.Table)
	c.failure = cmp.Or(c.failure, err)
	switch {
	case found.Table != nil:
		return bind.Relation{Table: found.Table}, nil
	case found.View == nil:
		return bind.Relation{}, cmp.Or(err, error(sql.ErrTableNotFound.New(name.Table)))
	}
	spec, _, err := c.parseView(found.View)
	if err != nil {
		if _, invalid := errors.AsType[invalidView](err); !invalid {
			c.failure = cmp.Or(c.failure, err)
		}
		return bind.Relation{}, err
	}
	return bind.Relation{View: bind.ViewOf(spec, found.View.Collations)}, nil
}

func (c *viewCatalog) Function(ctx *sql.Context, name bind.Name) (*bind.Function, error) {
	var st *parse.Statement
	stored, err := c.stored.Routine(ctx, parse.FunctionObject, name.Table)
	if stored != nil {
		st, err = c.session.ParseStored(stored.Create, stored.SQLMode)
	}
	c.failure = cmp.Or(c.failure, err)
	if st == nil {
		return nil, err
	}
	return &bind.Function{Routine: stored, Spec: st.AST.(*sqlparser.DDL).ProcedureSpec}, nil
}

// blamesText reports whether ParseStored failed because of what is stored, and not for lack of memory or time.
func (d *database) blamesText(err error) bool {
	return !errors.Is(err, workmem.ErrExhausted) && d.ctx.Err() == nil
}

func (d *database) parseView(view *catalog.View) (*sqlparser.ViewSpec, *parse.Statement, error) {
	st, err := d.session.ParseStored(view.Create, view.SQLMode)
	if err != nil && !d.blamesText(err) {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, invalidView{storage.UnparsableRoutine(parse.ViewObject, view.Name, err)}
	}
	return st.AST.(*sqlparser.DDL).ViewSpec, st, nil
}

// bindView binds SELECT * of the view. Nothing is stored of its columns, since they follow those of its tables.
func (o *object) bindView() (*plan.Statement, error) {
	defer o.in.session.ReleaseStored()
	query := &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From:        sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: sqlparser.TableName{Name: sqlparser.NewTableIdent(o.name)}}},
	}
	names := &viewCatalog{database: o.in}
	bound, err := bind.Statement(o.in.ctx, names, query, bind.Options{Database: o.in.name, Confined: true, Describing: true})
	if failure := cmp.Or(names.failure, o.in.ctx.Err()); failure != nil || err == nil {
		return bound, failure
	} else if sqlerr.Translate(err).Num == sqlerr.OutOfMemory.Number {
		return nil, err
	}
	return nil, invalidView{errInvalidView.New("View '%s.%s' references invalid table(s) or column(s) or function(s): %s",
		o.in.name, o.name, sqlerr.Translate(err).Message)}
}

// isUpdatable reports whether a DELETE from the view can be bound.
func (o *object) isUpdatable() (bool, error) {
	defer o.in.session.ReleaseStored()
	names := &viewCatalog{database: o.in}
	from := sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: sqlparser.TableName{Name: sqlparser.NewTableIdent(o.name)}}}
	_, err := bind.Statement(o.in.ctx, names, &sqlparser.Delete{TableExprs: from}, bind.Options{Database: o.in.name, Confined: true, Describing: true})
	return err == nil, cmp.Or(names.failure, o.in.ctx.Err())
}

func (o *object) viewColumns() (all []column, _ error) {
	bound, err := o.bindView()
	if err != nil {
		return nil, err
	}
	for _, result := range bound.Results {
		c := resultColumn(result)
		c.AutoIncrement, c.OnUpdate, c.Generated, c.Hidden = false, "", "", false
		all = append(all, c)
	}
	return all, nil
}

func (o *object) showsQuery() bool {
	return o.allows(sql.PrivilegeType_ShowView) && o.allows(sql.PrivilegeType_Select)
}

func security(spec *sqlparser.ViewSpec) string {
	return strings.ToUpper(cmp.Or(spec.Security, "definer"))
}

// createView puts an invalid view on one line, since mysqldump --force writes such a view as a comment that ends with the line.
func (o *object) createView() (string, error) {
	text, err := o.viewText()
	if err != nil || !strings.ContainsAny(text, "\n\r") {
		return text, err
	}
	_, err = o.bindView()
	if _, invalid := errors.AsType[invalidView](err); invalid {
		return parse.OnOneLine(text), nil
	}
	return text, err
}

func (o *object) viewText() (string, error) {
	spec, st, err := o.in.parseView(o.View)
	if _, invalid := errors.AsType[invalidView](err); invalid {
		return parse.Skim(o.View.Create, o.View.SQLMode).Shown(parse.ViewObject, definerClause(o.View.Definer)), o.passOverInvalid(err)
	} else if err != nil {
		return "", err
	} else if st = st.WithoutPipes(); st == nil { // a dump does not record a view's sql_mode
		return "", sqlerr.Unsupported.New("View '%s.%s' has || as concatenation, which a dump would reload as OR; "+
			"take its query from information_schema.VIEWS, and make it again with CONCAT()", o.in.name, o.name)
	}
	parts := st.Parts()
	names := joined(spec.Columns, func(name sqlparser.ColIdent) string { return quoteName(name.String()) }, ",")
	return words("CREATE ALGORITHM="+strings.ToUpper(cmp.Or(spec.Algorithm, "undefined")), definerClause(o.View.Definer),
		"SQL SECURITY", security(spec), "VIEW", quoteName(o.name), choose(names != "", "("+names+")", ""), "AS", parts.Body,
		choose(parts.CheckOption != "", "WITH "+parts.CheckOption+" CHECK OPTION", "")), nil
}

var views = &listing{
	columns: columns("TABLE_CATALOG TABLE_SCHEMA TABLE_NAME VIEW_DEFINITION:text CHECK_OPTION IS_UPDATABLE DEFINER SECURITY_TYPE CHARACTER_SET_CLIENT COLLATION_CONNECTION"),
	ofObject: func(o *object) ([]row, error) {
		if o.View == nil {
			return nil, nil
		}
		spec, st, err := o.in.parseView(o.View)
		if err != nil {
			return nil, o.passOverInvalid(err)
		}
		parts := cmp.Or(st.WithoutPipes(), st).Parts()
		updatable, err := o.isUpdatable()
		if err != nil {
			return nil, err
		}
		settings, err := o.in.settings(o.View.Collations)
		return []row{{theCatalog, o.in.name, o.name, choose(o.showsQuery() || o.in.is(o.View.Definer), parts.Body, ""), cmp.Or(parts.CheckOption, "NONE"),
			choose(updatable, "YES", "NO"), listedDefiner(o.View.Definer), security(spec), settings[0], settings[1]}}, err
	},
}

const viewTableUsageColumns = "VIEW_CATALOG VIEW_SCHEMA VIEW_NAME TABLE_CATALOG TABLE_SCHEMA TABLE_NAME"

func viewTableUsage(d *database) (rows []row, _ error) {
	all, err := d.objects(nil)
	for _, o := range all {
		if o.View == nil || !o.showsQuery() {
			continue
		}
		spec, _, err := d.parseView(o.View)
		if err != nil {
			if err := o.passOverInvalid(err); err != nil {
				return nil, err
			}
			continue
		}
		names := tablesNamed(spec.ViewExpr)
		d.session.ReleaseStored()
		for _, used := range all {
			if slices.Contains(names, fold(used.name)) {
				rows = append(rows, row{theCatalog, d.name, o.name, theCatalog, d.name, used.name})
			}
		}
	}
	return rows, err
}

func tablesNamed(query sqlparser.SelectStatement) (names []string) {
	parse.Inspect(query, func(node any) {
		from, _ := node.(sqlparser.AliasedTableExpr)
		if table, ok := from.Expr.(sqlparser.TableName); ok && fold(table.DbQualifier.String()) != informationSchema {
			names = append(names, fold(table.Name.String()))
		}
	})
	return names
}
