package storage

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Release 0.1.0 stored views, triggers and procedures with their database's name in them, so they
// fail in a copy or after a rename. ALTER DATABASE stores them again without it, as this release would have.
//
// A copy has its source's name in them instead. But that release also let code use other databases, so code that was
// made in the copy may mean the source itself. The name is therefore taken out only if the source has the same code.

// Sources finds the databases that one may be a copy of.
type Sources struct {
	State   *system.State
	Outline func(context.Context, system.Database) (*Outline, error)
}

// storedCode is the text of a view, a trigger or a procedure.
type storedCode struct {
	key           []byte // of its description
	name          string
	text, sqlMode string
	definer       catalog.Account
}

// textOf returns the text of the code that has the same kind and name as c, or "".
func (o *Outline) textOf(c storedCode) (string, error) {
	stored := o.get(c.key)
	var routines []catalog.Routine
	var err error
	switch {
	case !stored.Exists():
	case catalog.Entries.Contains(c.key):
		var e catalog.Entry
		err = catalog.Decode(stored, &e)
		if e.View != nil {
			return cmp.Or(e.View.Was, e.View.Create), err
		}
	case catalog.Procedures.Contains(c.key):
		routines = make([]catalog.Routine, 1)
		err = catalog.Decode(stored, &routines[0])
	default:
		err = catalog.Decode(stored, &routines)
	}
	if i := slices.IndexFunc(routines, func(r catalog.Routine) bool { return r.Name == c.name }); i >= 0 {
		return routines[i].Create, err
	}
	return "", err
}

// unqualifier takes names out of one database's code.
type unqualifier struct {
	ctx       context.Context
	database  string
	ancestors []base.DatabaseID
	sources   Sources
	outlines  map[base.DatabaseID]*Outline
	err       error // the first
}

// edit returns the code without the name of its database or of its source, or nil if it is to stay as it is.
func (u *unqualifier) edit(c storedCode) *parse.Statement {
	if st := unqualified(c.text, c.sqlMode, u.database); st != nil || c.definer != (catalog.Account{}) { // which 0.1.0 did not record
		return st
	}
	for _, id := range u.ancestors {
		source, known := u.sources.State.WithID(id.String())
		for _, name := range append(u.sources.State.NamesLostAfter(id, 0), source.Name) {
			if st := unqualified(c.text, c.sqlMode, name); known && st != nil && u.sourceHas(source, c, st) {
				return st
			}
		}
	}
	return nil
}

// sourceHas reports whether a source has the same code, which may have lost the name already.
func (u *unqualifier) sourceHas(source system.Database, c storedCode, edited *parse.Statement) bool {
	outline, asked := u.outlines[source.ID]
	if !asked && u.err == nil {
		outline, u.err = u.sources.Outline(u.ctx, source)
		if u.err != nil && u.sources.State.IsDropped(source.ID) { // perhaps for being broken, so it must not stop an upgrade
			outline, u.err = nil, nil
		}
		u.outlines[source.ID] = outline
	}
	if u.err != nil || outline == nil {
		return false
	}
	var theirs string
	theirs, u.err = outline.textOf(c)
	return theirs == c.text || theirs == edited.Text
}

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
func (d *Database) unqualifying(ctx *sql.Context, ancestors []base.DatabaseID, sources Sources) (writes []func() error, _ error) {
	u := &unqualifier{ctx: ctx, database: d.name, ancestors: ancestors, sources: sources, outlines: map[base.DatabaseID]*Outline{}}
	err := d.eachEntry(ctx, func(e *entry) {
		if e.View == nil {
			return
		}
		if st := u.edit(storedCode{catalog.EntryKey(e.View.Name), e.View.Name, e.View.Create, e.View.SQLMode, e.View.Definer}); st != nil {
			view, ddl := *e.View, st.AST.(*sqlparser.DDL)
			view.Create, view.Select = st.Text, st.Text[ddl.SubStatementPositionStart:ddl.SubStatementPositionEnd]
			writes = append(writes, func() error { return d.SetView(ctx, view.Name, &view) })
		}
	})
	if err != nil {
		return nil, err
	}
	procedures, err := d.Routines(ctx, parse.ProcedureObject)
	if err != nil {
		return nil, err
	}
	for _, p := range procedures {
		if st := u.edit(storedCode{catalog.ProcedureKey(p.Name), p.Name, p.Create, p.SQLMode, p.Definer}); st != nil {
			p.Create = st.Text
			writes = append(writes, func() error { return d.SetRoutine(ctx, parse.ProcedureObject, p.Name, &p) })
		}
	}
	var triggers []catalog.Routine
	err = d.read(ctx, catalog.TriggersKey, &triggers)
	changed := false
	for i, t := range triggers {
		if st := u.edit(storedCode{catalog.TriggersKey, t.Name, t.Create, t.SQLMode, t.Definer}); st != nil {
			triggers[i].Create, changed = st.Text, true
		}
	}
	if changed {
		writes = append(writes, func() error { return d.write(ctx, catalog.TriggersKey, triggers, catalog.RoutineVersionKey) })
	}
	return writes, cmp.Or(err, u.err)
}

// Unqualify takes the database's name out of its views, triggers and procedures, in the session's transaction.
func (d *Database) Unqualify(ctx *sql.Context, sources Sources) error {
	writes, err := d.unqualifying(ctx, d.m.DB().Ancestors(), sources)
	for i := 0; i < len(writes) && err == nil; i++ {
		err = writes[i]()
	}
	return err
}

// NeedsUnqualifying reports whether Unqualify would change anything.
func (o *Outline) NeedsUnqualifying(ctx context.Context, database string, sources Sources) (bool, error) {
	writes, err := (&Database{name: database, outline: o}).unqualifying(sql.NewContext(ctx), o.Ancestors, sources)
	return len(writes) > 0, err
}

// UpdateCodeStatement returns an ALTER DATABASE that does nothing but Unqualify, and Adopt.
func UpdateCodeStatement(database string) string {
	return "ALTER DATABASE " + quoteName(database) + " ENCRYPTION 'N'"
}
