package storage

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Release 0.1.0 recorded no definer, so its views and triggers have every privilege in their database, and no REVOKE
// or DROP USER stops them. Each is therefore given one. Its procedures have their caller's privileges, and need none.

// A DefinerChooser returns the definer for code whose text names an account, which is zero if it names none.
type DefinerChooser func(named catalog.Account) catalog.Account

// Adopt gives a definer to each view and trigger that has none, in the session's transaction.
func (d *Database) Adopt(ctx *sql.Context, choose DefinerChooser) error {
	views, triggers, err := d.adoptable(ctx)
	if err != nil {
		return err
	}
	for _, view := range views {
		view.Definer, view.MadeIn = choose(namedDefiner(view.Create, view.SQLMode)), d.name
		if err := d.SetView(ctx, view.Name, &view); err != nil {
			return err
		}
	}
	changed := false
	for i := range triggers {
		if t := &triggers[i]; t.Definer == (catalog.Account{}) {
			t.Definer, t.MadeIn, changed = choose(namedDefiner(t.Create, t.SQLMode)), d.name, true
		}
	}
	if !changed {
		return nil
	}
	return d.write(ctx, catalog.TriggersKey, triggers, catalog.RoutineVersionKey)
}

// adoptable returns the views that have no definer, and all the triggers, since those are stored together.
func (d *Database) adoptable(ctx *sql.Context) (views []catalog.View, triggers []catalog.Routine, err error) {
	err = d.eachEntry(ctx, func(e *entry) {
		if e.View != nil && e.View.Definer == (catalog.Account{}) {
			views = append(views, *e.View)
		}
	})
	if err == nil {
		err = d.read(ctx, catalog.TriggersKey, &triggers)
	}
	return views, triggers, err
}

func namedDefiner(text, sqlMode string) catalog.Account {
	st, err := parse.ParseOne(text, parserOptions(sqlMode))
	if err != nil { // such code cannot run
		return catalog.Account{}
	}
	header := st.Header()
	return catalog.Account{User: header.User, Host: header.Host}
}

// withoutDefiner names the views and triggers that Adopt would change.
func (o *Outline) withoutDefiner(ctx *sql.Context) (names []string, _ error) {
	views, triggers, err := (&Database{outline: o}).adoptable(ctx)
	for _, view := range views {
		names = append(names, "view "+view.Name)
	}
	for _, t := range triggers {
		if t.Definer == (catalog.Account{}) {
			names = append(names, "trigger "+t.Name)
		}
	}
	return names, err
}
