package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/describe"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// resolver finds the tables of one statement for the binder, and notes what its plan comes to depend on.
type resolver struct {
	planner     *Planner
	query       *Query
	show        *parse.Show // if the statement is its query
	presentOnly bool        // the time after AS OF may be a placeholder, which has no value yet
	unshared    bool
	functions   map[bind.Name]*bind.Function

	ofStoredCode bool             // it is being defined, and so sees no temporary table
	unhidden     []*storage.Table // the temporary tables whose names have also meant something else
}

// Catalog finds what stored code names. With presentOnly it ignores AS OF.
func (pl *Planner) Catalog(presentOnly bool) bind.Catalog {
	return &resolver{planner: pl, query: &Query{}, presentOnly: presentOnly, ofStoredCode: true}
}

// Relation implements bind.Catalog.
func (c *resolver) Relation(ctx *sql.Context, name bind.Name) (bind.Relation, error) {
	pl := c.planner
	if t, err := c.temporaryTable(ctx, name); t != nil || err != nil {
		return bind.Relation{Table: t}, err
	}
	if err := pl.Access.CheckVisible(ctx, name.Database, name.Table); err != nil && !name.Trusted {
		return bind.Relation{}, err
	}
	if !privilege.IsStored(name.Database) {
		c.query.ReadsCatalog = true
		return c.systemTable(ctx, name)
	}
	d, err := pl.Databases.Open(ctx, name.Database)
	if err != nil {
		return bind.Relation{}, err
	}
	if name.AsOf != nil && !c.presentOnly {
		return c.pastRelation(ctx, d, name)
	}
	if err := c.dependOn(ctx, d); err != nil {
		return bind.Relation{}, err
	}
	found, err := c.lookUp(ctx, d, name.Table)
	if found.Table != nil && !slices.Contains(c.query.RowSources, d) {
		c.query.RowSources = append(c.query.RowSources, d)
	}
	return found, err
}

func (c *resolver) lookUp(ctx *sql.Context, d *storage.Database, name string) (bind.Relation, error) {
	table, err := d.Table(ctx, name)
	if err != nil {
		return bind.Relation{}, err
	} else if table == nil {
		return c.planner.View(ctx, d, name)
	}
	return bind.Relation{Table: table}, nil
}

// pastRelation returns what had a name at an earlier time, and says whether it has the name still.
func (c *resolver) pastRelation(ctx *sql.Context, d *storage.Database, name bind.Name) (bind.Relation, error) {
	past, moment, err := c.planner.Databases.OpenPast(ctx, d, name.AsOf)
	if err != nil {
		return bind.Relation{}, err
	}
	found, err := c.lookUp(ctx, past, name.Table)
	if err != nil {
		return bind.Relation{}, err
	}
	then, err := past.Entry(ctx, name.Table)
	if err != nil {
		return bind.Relation{}, err
	}
	now, err := d.Entry(ctx, name.Table)
	found.Past, found.Superseded = moment, !now.Continues(then)
	return found, err
}

// systemTable returns a table of information_schema or mysql, or the one that a SHOW reads.
func (c *resolver) systemTable(ctx *sql.Context, name bind.Name) (found bind.Relation, err error) {
	switch _, describes := ctx.Session.(describe.Session); {
	case !describes:
		err = sqlerr.Unsupported.New("This session cannot read %s", name.Database)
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
		q.database, q.analyses = d, d.Analyses()
		q.schema, err = d.SchemaVersion(ctx)
	}
	return err
}

// finish keeps a plan from being shared if the schema changed while it was being bound.
func (c *resolver) finish(ctx *sql.Context) error {
	q := c.query
	q.Unshared = q.Unshared || c.unshared
	q.Privileges, q.ToExplain = slices.DeleteFunc(q.Privileges, c.isOnTemporary), slices.DeleteFunc(q.ToExplain, c.isOnTemporary)
	if q.database == nil {
		return nil
	}
	schema, err := q.database.SchemaVersion(ctx)
	q.Unshared = q.Unshared || schema != q.schema
	return err
}
