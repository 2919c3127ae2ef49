package describe

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

const informationSchema = sql.InformationSchemaDatabaseName

// sideBySide is how many databases one read opens at once.
const sideBySide = 64

// reader is one read of a listing, and decides what its account may see.
type reader struct {
	ctx        *sql.Context
	session    Host
	actor      catalog.Account
	privileges account.Held
	within     string // the only database that it may see, if it is stored code that reads
	inTrigger  bool

	// wants reports whether a column is read. One that costs a trip to the store is otherwise left NULL.
	wants func(column string) bool
}

func newReader(ctx *sql.Context, within string) *reader {
	r := &reader{ctx: ctx, session: hostOf(ctx), wants: func(string) bool { return true }}
	r.within, r.inTrigger = r.session.Confinement()
	r.within = cmp.Or(r.within, within)
	r.actor, r.privileges = r.session.Actor(ctx)
	return r
}

// tablePrivileges are those that can be granted on a table.
var tablePrivileges = []sql.PrivilegeType{
	sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_References,
	sql.PrivilegeType_Delete, sql.PrivilegeType_Create, sql.PrivilegeType_Drop, sql.PrivilegeType_Alter,
	sql.PrivilegeType_Index, sql.PrivilegeType_CreateView, sql.PrivilegeType_ShowView, sql.PrivilegeType_Trigger,
}

var (
	columnPrivileges  = tablePrivileges[:4]
	routinePrivileges = []sql.PrivilegeType{sql.PrivilegeType_Execute, sql.PrivilegeType_AlterRoutine, sql.PrivilegeType_CreateRoutine}
)

// has reports whether the account has any of some privileges on a table, or on a whole database if that is empty.
func (r *reader) has(database, table string, anyOf ...sql.PrivilegeType) bool {
	switch {
	case database == informationSchema:
		return slices.Contains(anyOf, sql.PrivilegeType_Select)
	case !r.reaches(database):
		return false
	case r.inTrigger || r.privileges.Has(sql.PrivilegeType_Super):
		return true
	}
	own := r.privileges.Database(database)
	return slices.ContainsFunc(anyOf, func(p sql.PrivilegeType) bool {
		return r.privileges.Has(p) || own.Has(p) || table != "" && r.privileges.OnTable(database, table, p)
	})
}

func (r *reader) reaches(database string) bool {
	return r.within == "" || system.SameName(r.within, database)
}

// knowsOf reports whether the account may know that a database exists.
func (r *reader) knowsOf(database string) bool {
	return r.has(database, "", slices.Concat(tablePrivileges, routinePrivileges, []sql.PrivilegeType{sql.PrivilegeType_ShowDB})...) ||
		r.reaches(database) && r.privileges.Database(database).HasPrivileges()
}

// account returns the one whose privileges the session has. It is nil if that has been dropped.
func (r *reader) account() *mysql_db.User {
	accounts := r.session.Grants().Reader()
	user, _ := accounts.GetUser(mysql_db.UserPrimaryKey{User: r.actor.User, Host: r.actor.Host})
	return user
}

func (r *reader) is(definer catalog.Account) bool { return definer == r.actor }

// database is one that is being described.
type database struct {
	*reader
	name   string
	stored *storage.Database // nil for information_schema and mysql, and if it has not been opened
}

func isSystem(database string) bool { return database == informationSchema || database == system.Name }

// lists reports whether a database is among those that the client is shown.
func (r *reader) lists(database string) bool {
	if tool := r.session.DumpTool(); tool != NoDumpTool && database == system.Name {
		return tool == MySQLDump
	}
	return r.knowsOf(database)
}

// each visits the rows of a listing for some databases and tables.
func (r *reader) each(l *listing, asked selection, visit func(row) error) error {
	if l.ofServer != nil {
		rows, err := l.ofServer(r)
		return visitAll(rows, err, visit)
	}
	names, err := r.session.DatabaseNames(r.ctx, asked.databases)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(append(names, informationSchema, system.Name), func(name string) bool {
		return asked.databases != nil && !slices.Contains(asked.databases, strings.ToLower(name)) || !r.lists(name)
	})
	if asked.rulesOut != nil {
		names = slices.DeleteFunc(names, asked.rulesOut)
	}
	slices.SortFunc(names, func(a, b string) int { return strings.Compare(strings.ToLower(a), strings.ToLower(b)) })
	opens := l.closed == nil
	for _, c := range l.columns {
		opens = opens || r.wants(c.Name) && !slices.Contains(l.closed, c.Name)
	}
	if !opens {
		r.session.NoteUnopened(names)
	}
	for batch := range slices.Chunk(names, sideBySide) {
		databases, err := r.databases(batch, opens)
		for i := 0; i < len(databases) && err == nil; i++ {
			if err = databases[i].findAgain(); err == nil {
				err = databases[i].each(l, asked.tables, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) databases(names []string, open bool) (all []*database, _ error) {
	var toOpen []*database
	var namesToOpen []string
	for _, name := range names {
		d := &database{reader: r, name: name}
		all = append(all, d)
		if open && !isSystem(name) {
			toOpen, namesToOpen = append(toOpen, d), append(namesToOpen, name)
		}
	}
	opened, err := r.session.LookInto(r.ctx, namesToOpen)
	for i, stored := range opened {
		toOpen[i].stored = stored
	}
	return all, err
}

// findAgain looks for a database that has closed while it waited for its turn, as it does if it is dropped or moved.
func (d *database) findAgain() error {
	if d.stored == nil || d.stored.Elsewhere() != nil || d.stored.Manager().DB().Err() == nil {
		return nil
	}
	found, err := d.session.LookInto(d.ctx, []string{d.name})
	if err == nil {
		d.stored = found[0]
	}
	return err
}

func (d *database) each(l *listing, tables []string, visit func(row) error) error {
	if l.ofDatabase != nil {
		rows, err := l.ofDatabase(d)
		return visitAll(rows, err, visit)
	}
	objects, err := d.objects(tables)
	for i := 0; i < len(objects) && err == nil; i++ {
		if err = d.ctx.Err(); err == nil {
			rows, failure := l.ofObject(objects[i])
			err = visitAll(rows, failure, visit)
		}
	}
	return err
}

func visitAll(rows []row, err error, visit func(row) error) error {
	for i := 0; i < len(rows) && err == nil; i++ {
		err = visit(rows[i])
	}
	return err
}

func (d *database) collation() (sql.CollationID, error) {
	if d.stored != nil {
		return d.stored.DefaultCollation(d.ctx)
	} else if d.name == informationSchema {
		return sql.Collation_Information_Schema_Default, nil
	}
	return catalog.DefaultCollation, nil
}

// object is a table or a view that is being described.
type object struct {
	in   *database
	name string
	storage.Object
	listing *listing // if it is in information_schema or mysql
}

// objects returns those with the given names, or all if that is nil, that the account may know of.
func (d *database) objects(names []string) (all []*object, err error) {
	var stored []storage.Object
	switch {
	case d.name == system.Name && d.session.DumpTool() != NoDumpTool: // they cannot be made or written, so a dump that had them would not load
	case isSystem(d.name):
		tables := systemTables(d.ctx, d.name)
		for _, name := range slices.Sorted(maps.Keys(tables)) {
			if names == nil || slices.Contains(names, strings.ToLower(name)) {
				all = append(all, &object{in: d, name: name, listing: tables[name]})
			}
		}
	case d.stored == nil: // it has been dropped since it was listed
	case names == nil:
		stored, err = d.stored.Objects(d.ctx)
	default:
		stored = make([]storage.Object, len(names))
		for i := 0; i < len(names) && err == nil; i++ {
			stored[i], err = d.stored.Object(d.ctx, names[i])
		}
	}
	for _, o := range stored {
		if o.Table != nil {
			all = append(all, &object{in: d, name: o.Table.Stored().Name, Object: o})
		} else if o.View != nil {
			all = append(all, &object{in: d, name: o.View.Name, Object: o})
		}
	}
	return slices.DeleteFunc(all, func(o *object) bool { return !o.allows(tablePrivileges...) }), err
}

func (o *object) allows(anyOf ...sql.PrivilegeType) bool {
	return o.isTemporary() || o.in.has(o.in.name, o.name, anyOf...)
}

func (o *object) isTemporary() bool { return o.Table != nil && o.Table.Database().IsTemporary() }

// ofTables makes a listing's function of one that is only for stored tables.
func ofTables(rows func(*object, *catalog.Table) ([]row, error)) func(*object) ([]row, error) {
	return func(o *object) ([]row, error) {
		if o.Table == nil {
			return nil, nil
		}
		return rows(o, o.Table.Stored())
	}
}
