package storage

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// Views, triggers and procedures are stored as the text that created them.
var (
	_ sql.ViewDatabase            = (*Database)(nil)
	_ sql.TriggerDatabase         = (*Database)(nil)
	_ sql.StoredProcedureDatabase = (*Database)(nil)
)

// GetViewDefinition implements sql.ViewDatabase.
func (d *Database) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	e, err := d.entry(ctx, name)
	if err != nil || e.View == nil {
		return sql.ViewDefinition{}, false, err
	}
	if s, ok := ctx.Session.(Session); ok {
		err = s.EnterView(ctx)
	}
	return viewDefinition(e.View), err == nil, err
}

// AllViews implements sql.ViewDatabase.
func (d *Database) AllViews(ctx *sql.Context) (views []sql.ViewDefinition, err error) {
	err = d.eachEntry(ctx, func(e *entry) {
		if e.View != nil {
			views = append(views, viewDefinition(e.View))
		}
	})
	return views, err
}

func viewDefinition(v *catalog.View) sql.ViewDefinition {
	return sql.ViewDefinition{Name: v.Name, TextDefinition: v.Select, CreateViewStatement: v.Create, SqlMode: v.SQLMode}
}

// GetStoredProcedure implements sql.StoredProcedureDatabase.
func (d *Database) GetStoredProcedure(ctx *sql.Context, name string) (sql.StoredProcedureDetails, bool, error) {
	var r catalog.Routine
	err := d.read(ctx, catalog.ProcedureKey(name), &r)
	return procedureDetails(r), r.Create != "", err
}

// GetStoredProcedures implements sql.StoredProcedureDatabase.
func (d *Database) GetStoredProcedures(ctx *sql.Context) (all []sql.StoredProcedureDetails, err error) {
	err = d.scan(ctx, catalog.Procedures, func(_ []byte, stored kv.Value) error {
		var r catalog.Routine
		err := catalog.Decode(stored, &r)
		all = append(all, procedureDetails(r))
		return err
	})
	return all, err
}

func procedureDetails(r catalog.Routine) sql.StoredProcedureDetails {
	return sql.StoredProcedureDetails{Name: r.Name, CreateStatement: r.Create, CreatedAt: r.Created, ModifiedAt: r.Modified, SqlMode: r.SQLMode}
}

// Procedure returns the stored procedure of a name, or nil.
func (d *Database) Procedure(ctx *sql.Context, name string) (p *catalog.Routine, err error) {
	err = d.read(ctx, catalog.ProcedureKey(name), &p)
	return p, err
}

// GetTriggers implements sql.TriggerDatabase.
func (d *Database) GetTriggers(ctx *sql.Context) (all []sql.TriggerDefinition, err error) {
	triggers, err := d.Triggers(ctx)
	for _, t := range triggers {
		all = append(all, sql.TriggerDefinition{Name: t.Name, CreateStatement: t.Create, CreatedAt: t.Created, SqlMode: t.SQLMode})
	}
	return all, err
}

// The library's interfaces for reading have these too. It is never given a statement that would call one.

var errNotByLibrary = errUnsupported("this way of changing a schema")

func (d *Database) CreateView(*sql.Context, string, string, string) error   { return errNotByLibrary }
func (d *Database) DropView(*sql.Context, string) error                     { return errNotByLibrary }
func (d *Database) CreateTrigger(*sql.Context, sql.TriggerDefinition) error { return errNotByLibrary }
func (d *Database) DropTrigger(*sql.Context, string) error                  { return errNotByLibrary }
func (d *Database) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error {
	return errNotByLibrary
}
func (d *Database) DropStoredProcedure(*sql.Context, string) error { return errNotByLibrary }
