package storage

import (
	"slices"
	"strings"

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

// CreateView implements sql.ViewDatabase.
func (d *Database) CreateView(ctx *sql.Context, name, selectStatement, createStatement string) error {
	return d.editView(ctx, name, func(e *catalog.Entry) error {
		switch {
		case e.View != nil:
			return sql.ErrExistingView.New(d.name, name)
		case e.Table != nil:
			return sql.ErrTableAlreadyExists.New(name)
		}
		e.View = &catalog.View{Name: name, Select: selectStatement, Create: createStatement, SQLMode: sql.LoadSqlMode(ctx).String()}
		return nil
	})
}

// DropView implements sql.ViewDatabase.
func (d *Database) DropView(ctx *sql.Context, name string) error {
	return d.editView(ctx, name, func(e *catalog.Entry) error {
		if e.View == nil {
			return sql.ErrViewDoesNotExist.New(d.name, name)
		}
		e.View = nil
		return nil
	})
}

func (d *Database) editView(ctx *sql.Context, name string, edit func(*catalog.Entry) error) error {
	if err := d.editEntry(ctx, name, edit); err != nil {
		return err
	}
	tx, err := d.txn(ctx)
	if err != nil {
		return err
	}
	return touch(ctx, tx, catalog.RoutineVersionKey)
}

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

// triggerList is a database's triggers, decoded. Planning any write asks for them all.
type triggerList struct {
	stamp    uint64
	triggers []sql.TriggerDefinition
	parsed   []*Trigger
}

// GetTriggers implements sql.TriggerDatabase.
func (d *Database) GetTriggers(ctx *sql.Context) ([]sql.TriggerDefinition, error) {
	list, err := d.loadTriggers(ctx)
	return slices.Clone(list.triggers), err
}

func (d *Database) loadTriggers(ctx *sql.Context) (triggerList, error) {
	stored, err := d.get(ctx, catalog.TriggersKey)
	if err != nil || !stored.Exists() {
		return triggerList{}, err
	}
	list := d.triggers.Load()
	if list == nil || list.stamp != catalog.Stamp(stored) {
		var routines []catalog.Routine
		if err := catalog.Decode(stored, &routines); err != nil {
			return triggerList{}, err
		}
		list = &triggerList{stamp: catalog.Stamp(stored)}
		for _, r := range routines {
			list.triggers = append(list.triggers, sql.TriggerDefinition{Name: r.Name, CreateStatement: r.Create, CreatedAt: r.Created, SqlMode: r.SQLMode})
		}
		if list.parsed, err = parseTriggers(ctx, list.triggers); err != nil {
			return triggerList{}, err
		}
		d.triggers.Store(list)
	}
	return *list, nil
}

// CreateTrigger implements sql.TriggerDatabase.
func (d *Database) CreateTrigger(ctx *sql.Context, t sql.TriggerDefinition) error {
	routines, i, err := d.findTrigger(ctx, t.Name)
	if err != nil {
		return err
	} else if i >= 0 {
		return errTriggerExists(t.Name)
	}
	routines = append(routines, catalog.Routine{Name: t.Name, Create: t.CreateStatement, SQLMode: t.SqlMode, Created: t.CreatedAt})
	return d.write(ctx, catalog.TriggersKey, routines, catalog.RoutineVersionKey)
}

// DropTrigger implements sql.TriggerDatabase.
func (d *Database) DropTrigger(ctx *sql.Context, name string) error {
	routines, i, err := d.findTrigger(ctx, name)
	if err != nil {
		return err
	} else if i < 0 {
		return sql.ErrTriggerDoesNotExist.New(name)
	}
	return d.write(ctx, catalog.TriggersKey, slices.Delete(routines, i, i+1), catalog.RoutineVersionKey)
}

func (d *Database) findTrigger(ctx *sql.Context, name string) (all []catalog.Routine, i int, err error) {
	err = d.read(ctx, catalog.TriggersKey, &all)
	return all, slices.IndexFunc(all, func(r catalog.Routine) bool { return strings.EqualFold(r.Name, name) }), err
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

// SaveStoredProcedure implements sql.StoredProcedureDatabase.
func (d *Database) SaveStoredProcedure(ctx *sql.Context, p sql.StoredProcedureDetails) error {
	if _, exists, err := d.GetStoredProcedure(ctx, p.Name); err != nil {
		return err
	} else if exists {
		return sql.ErrStoredProcedureAlreadyExists.New(p.Name)
	}
	r := catalog.Routine{Name: p.Name, Create: p.CreateStatement, SQLMode: p.SqlMode, Created: p.CreatedAt, Modified: p.ModifiedAt}
	return d.write(ctx, catalog.ProcedureKey(p.Name), r, catalog.RoutineVersionKey)
}

// DropStoredProcedure implements sql.StoredProcedureDatabase.
func (d *Database) DropStoredProcedure(ctx *sql.Context, name string) error {
	if _, exists, err := d.GetStoredProcedure(ctx, name); err != nil {
		return err
	} else if !exists {
		return sql.ErrStoredProcedureDoesNotExist.New(name)
	}
	return d.write(ctx, catalog.ProcedureKey(name), nil, catalog.RoutineVersionKey)
}
