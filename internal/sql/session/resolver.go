package session

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// resolver finds the tables of one statement for the binder, and notes what its plan comes to depend on.
type resolver struct {
	session     *Session
	query       *query
	show        *parse.Show // if the statement is its query
	presentOnly bool        // the time after AS OF may be a placeholder, which has no value yet
	unshared    bool
}

// Relation implements bind.Catalog.
func (c *resolver) Relation(ctx *sql.Context, name bind.Name) (bind.Relation, error) {
	s := c.session
	if err := s.access.CheckVisible(ctx, name.Database, name.Table); err != nil && !name.Trusted {
		return bind.Relation{}, err
	}
	if !storedDatabase(name.Database) {
		c.query.readsCatalog = true
		return c.systemTable(ctx, name)
	}
	d, err := s.open(ctx, name.Database)
	if err != nil {
		return bind.Relation{}, err
	}
	past := name.AsOf != nil && !c.presentOnly
	if past {
		d, err = d.AsOf(ctx, name.AsOf)
	} else {
		err = c.dependOn(ctx, d)
	}
	if err != nil {
		return bind.Relation{}, err
	}
	table, err := d.Table(ctx, name.Table)
	if table == nil && err == nil {
		return s.view(ctx, d, name.Table)
	}
	if !past && !slices.Contains(c.query.rowSources, d) {
		c.query.rowSources = append(c.query.rowSources, d)
	}
	return bind.Relation{Table: table}, err
}

// systemTable returns a table of information_schema or mysql, or the one that a SHOW reads.
func (c *resolver) systemTable(ctx *sql.Context, name bind.Name) (found bind.Relation, err error) {
	switch {
	case c.show != nil && name.Table == parse.ShownTable:
		c.unshared = true
		if c.presentOnly {
			name.AsOf = nil
		}
		found.Table, err = describe.Show(ctx, c.show, name.AsOf)
	case name.AsOf != nil:
		err = sqlerr.Unsupported.New("AS OF is not supported for %s", name.Database)
	default:
		found.Table, err = describe.Table(ctx, name.Database, name.Table, name.Within)
	}
	return found, err
}

// dependOn notes the version of a database's schema, before anything in it is looked up.
func (c *resolver) dependOn(ctx *sql.Context, d *storage.Database) (err error) {
	switch q := c.query; {
	case q.database == d:
	case q.database != nil || d.Elsewhere() != nil:
		c.unshared = true
	default:
		q.database = d
		q.schema, err = d.SchemaVersion(ctx)
	}
	return err
}

// finish keeps a plan from being shared if the schema changed while it was being bound.
func (c *resolver) finish(ctx *sql.Context) error {
	q := c.query
	q.Unshared = q.Unshared || c.unshared
	if q.database == nil {
		return nil
	}
	schema, err := q.database.SchemaVersion(ctx)
	q.Unshared = q.Unshared || schema != q.schema
	return err
}

func (s *Session) view(ctx *sql.Context, d *storage.Database, name string) (bind.Relation, error) {
	stored, err := d.View(ctx, name)
	if err != nil {
		return bind.Relation{}, err
	} else if stored == nil {
		return bind.Relation{}, sql.ErrTableNotFound.New(name)
	}
	definition, err := s.definition(stored.Create, stored.SQLMode)
	if err != nil {
		return bind.Relation{}, err
	}
	spec := definition.ViewSpec
	return bind.Relation{View: bind.ViewOf(spec)}, nil
}

// definition parses the stored statement that made a view or a procedure.
func (s *Session) definition(text, sqlMode string) (*sqlparser.DDL, error) {
	st, err := s.engine.statements.Stored(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
	if err != nil {
		return nil, err
	}
	return st.AST.(*sqlparser.DDL), nil
}

// storedDatabase reports whether a name is that of a tenant's database, and not of one that the node makes up.
func storedDatabase(name string) bool {
	return !system.SameName(name, system.Name) && !privilege.IsInformationSchema(name)
}
