package account

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// The privileges that can be held at each level, but for GRANT OPTION, which can be at any.
var (
	onRoutine  = privilegesNamed("EXECUTE,ALTER ROUTINE")
	onTable    = privilegesNamed("SELECT,INSERT,UPDATE,DELETE,CREATE,DROP,REFERENCES,INDEX,ALTER,CREATE VIEW,SHOW VIEW,TRIGGER")
	onDatabase = slices.Concat(onRoutine, onTable, privilegesNamed("CREATE ROUTINE,CREATE TEMPORARY TABLES,EVENT,LOCK TABLES"))
	onAll      = slices.Concat(onDatabase, privilegesNamed("RELOAD,SHUTDOWN,PROCESS,FILE,SHOW DATABASES,SUPER,REPLICATION SLAVE,"+
		"REPLICATION CLIENT,CREATE USER,CREATE TABLESPACE,CREATE ROLE,DROP ROLE"))

	// dynamicPrivileges are kept, since scripts grant them, though they allow nothing here.
	dynamicPrivileges = []string{"clone_admin", "replication_slave_admin"}
)

func privilegesNamed(list string) (all []sql.PrivilegeType) {
	for name := range strings.SplitSeq(list, ",") {
		privilege, ok := sql.PrivilegeTypeFromString(name)
		if !ok {
			panic("account: there is no privilege " + name)
		}
		all = append(all, privilege)
	}
	return all
}

var errIllegalGrant = sqlerr.Code{Number: 1144, State: "42000"}.New("Illegal GRANT/REVOKE command; that privilege cannot be held at that level")

// level is what a privilege is held on: everything, a database, or one of its tables or routines.
type level struct {
	database, table, routine string
	isFunction               bool
}

func (a Actor) levelOf(named sqlparser.PrivilegeLevel, kind sqlparser.GrantObjectType) (level, error) {
	l, whole := level{database: cmp.Or(named.Database, a.Database)}, named.TableRoutine == "*"
	switch {
	case whole && isRoutine(kind), !whole && named.Database == "*":
		return l, errIllegalGrant
	case named.Database == "*":
		return level{}, nil
	case l.database == "":
		return l, sql.ErrNoDatabaseSelected.New()
	case system.SameName(l.database, sql.InformationSchemaDatabaseName):
		return l, a.deniedOn(level{database: l.database})
	case isRoutine(kind):
		l.routine, l.isFunction = named.TableRoutine, kind == sqlparser.GrantObjectType_Function
	case !whole:
		l.table = named.TableRoutine
	}
	return l, nil
}

func isRoutine(kind sqlparser.GrantObjectType) bool {
	return kind == sqlparser.GrantObjectType_Procedure || kind == sqlparser.GrantObjectType_Function
}

func (l level) possible() []sql.PrivilegeType {
	switch {
	case l.routine != "":
		return onRoutine
	case l.table != "":
		return onTable
	case l.database != "":
		return onDatabase
	}
	return onAll
}

// isFeed reports whether a privilege at this level is the one to read a database's feed. GRANT ALL
// leaves that out, since it changes what an account's variables and dumps say, and must be on just one database.
func (l level) isFeed(p sqlparser.Privilege) bool {
	return p.Type == sqlparser.PrivilegeType_ReplicationSlave && l.isDatabase()
}

func (l level) isDatabase() bool { return l.database != "" && l.table == "" && l.routine == "" }

func grantsFeed(ast sqlparser.Statement, on level) bool {
	grant, ok := ast.(*sqlparser.GrantPrivilege)
	return ok && slices.ContainsFunc(grant.Privileges, on.isFeed)
}

// heldIn returns the privileges of a set that are at just this level, and those at the wider ones.
func (l level) heldIn(set mysql_db.PrivilegeSet) (here, wider []sql.PrivilegeType) {
	switch database := set.Database(l.database); {
	case l.routine != "":
		return database.Routine(l.routine, !l.isFunction).ToSlice(), append(set.ToSlice(), database.ToSlice()...)
	case l.table != "":
		return database.Table(l.table).ToSlice(), append(set.ToSlice(), database.ToSlice()...)
	case l.database != "":
		return database.ToSlice(), set.ToSlice()
	}
	return set.ToSlice(), nil
}

func (l level) add(set mysql_db.PrivilegeSet, privileges []sql.PrivilegeType) {
	switch {
	case len(privileges) == 0: // USAGE, which must not leave an empty entry
	case l.routine != "":
		set.AddRoutine(l.database, l.routine, !l.isFunction, privileges...)
	case l.table != "":
		set.AddTable(l.database, l.table, privileges...)
	case l.database != "":
		set.AddDatabase(l.database, privileges...)
	default:
		set.AddGlobalStatic(privileges...)
	}
}

func (l level) remove(set mysql_db.PrivilegeSet, privileges []sql.PrivilegeType) {
	switch {
	case l.routine != "":
		set.RemoveRoutine(l.database, system.Fold(l.routine), !l.isFunction, privileges...) // the library leaves an empty entry for any other spelling
	case l.table != "":
		set.RemoveTable(l.database, l.table, privileges...)
	case l.database != "":
		// Along with a database's last privilege, the library drops those on its tables and procedures.
		database := set.Database(l.database)
		set.RemoveDatabase(l.database, privileges...)
		addObjects(set, database)
	default:
		set.RemoveGlobalStatic(privileges...)
	}
}

// addObjects adds the privileges that are held on the tables and procedures of a database.
func addObjects(set mysql_db.PrivilegeSet, database sql.PrivilegeSetDatabase) {
	for _, table := range database.GetTables() {
		if table.Count() > 0 {
			set.AddTable(database.Name(), table.Name(), table.ToSlice()...)
		}
	}
	for _, routine := range database.GetRoutines() {
		if routine.Count() > 0 {
			set.AddRoutine(database.Name(), routine.RoutineName(), routine.RoutineType() == "PROCEDURE", routine.ToSlice()...)
		}
	}
}

// grant is the privileges that a GRANT or a REVOKE names.
type grant struct {
	level
	static  []sql.PrivilegeType
	dynamic []string
	isAll   bool
}

// grantOf also checks that the actor may give and take them.
func (a Actor) grantOf(named []sqlparser.Privilege, on sqlparser.PrivilegeLevel, kind sqlparser.GrantObjectType) (g grant, err error) {
	if g.level, err = a.levelOf(on, kind); err != nil {
		return g, err
	}
	for _, p := range named {
		static, isStatic := sql.PrivilegeTypeFromString(strings.ToUpper(p.String()))
		switch name := strings.ToLower(p.DynamicName); {
		case len(p.Columns) > 0:
			return g, sqlerr.Unsupported.New("Privileges on columns are not supported")
		case p.Type == sqlparser.PrivilegeType_Usage:
		case p.Type == sqlparser.PrivilegeType_All && len(named) == 1:
			g.static, g.isAll = slices.Clone(g.possible()), true
		case p.Type == sqlparser.PrivilegeType_Dynamic && !slices.Contains(dynamicPrivileges, name) && !isStaff(name):
			return g, unsupported(fmt.Sprintf("The privilege %.64s", strings.ToUpper(name)))
		case p.Type == sqlparser.PrivilegeType_Dynamic && g.level == level{}:
			g.dynamic = append(g.dynamic, name)
		case isStatic && (static == sql.PrivilegeType_GrantOption || slices.Contains(g.possible(), static)), g.isFeed(p):
			g.static = append(g.static, static)
		default:
			return g, errIllegalGrant
		}
	}
	if !a.mayPassOn(g) {
		return g, a.deniedOn(g.level)
	}
	return g, nil
}

func (a Actor) deniedOn(l level) error {
	switch {
	case l == level{}:
		return sqlerr.NeedsPrivilege.New("Access denied; you need these privileges, and GRANT OPTION, ON *.*")
	case l.table == "" && l.routine == "":
		return sqlerr.DatabaseDenied.New("Access denied for user '%s' to database '%s'", a.User, l.database)
	}
	return sqlerr.TableDenied.New("GRANT command denied to user '%s' for '%s'", a.User, l.table+l.routine)
}

func (e *edit) grant(ast *sqlparser.GrantPrivilege) error {
	g, err := e.actor.grantOf(ast.Privileges, ast.PrivilegeLevel, ast.ObjectType)
	if err != nil {
		return err
	}
	if ast.WithGrantOption {
		g.static = append(g.static, sql.PrivilegeType_GrantOption)
	}
	users, err := e.find(ast.To, false)
	for _, user := range users {
		if g.table != "" {
			err = cmp.Or(err, pinGranted(user, g.level, e.spellings))
		}
		g.add(user.PrivilegeSet, g.static)
		user.PrivilegeSet.AddGlobalDynamic(ast.WithGrantOption, g.dynamic...)
	}
	return err
}

func (e *edit) revoke(ast *sqlparser.RevokePrivilege) error {
	g, err := e.actor.grantOf(ast.Privileges, ast.PrivilegeLevel, ast.ObjectType)
	if err != nil {
		return err
	}
	if g.isAll {
		g.static = append(g.static, sql.PrivilegeType_GrantOption)
	}
	if g.isAll && g.isDatabase() {
		g.static = append(g.static, sql.PrivilegeType_ReplicationSlave)
	}
	users, err := e.find(ast.From, ast.IgnoreUnknownUser)
	for _, user := range users {
		if !e.actor.mayTakeFrom(user, g) {
			return e.actor.deniedOn(g.level)
		}
		// To revoke what is simply not held succeeds, so that a REVOKE whose outcome is unknown can be repeated.
		here, wider := g.heldIn(user.PrivilegeSet)
		if isPattern(g.database) && len(here) == 0 { // an earlier release stored such names; otherwise the databases that are meant would stay granted
			return errPattern
		}
		onlyWider := func(p sql.PrivilegeType) bool { return slices.Contains(wider, p) && !slices.Contains(here, p) }
		// ALL names whatever is held at this level, if anything is.
		if !(g.isAll && len(here) > 0) && slices.ContainsFunc(g.static, onlyWider) {
			return sqlerr.NoSuchGrant.New("There is no such grant defined for %s, which has that privilege at a wider level; revoke it there", user.UserHostToString("'"))
		}
		if g.isAll && g.level == (level{}) { // as in MySQL 8.0, ALL ON *.* means the same as ALL, GRANT OPTION
			user.PrivilegeSet.ClearAll()
		} else {
			g.remove(user.PrivilegeSet, g.static)
			user.PrivilegeSet.RemoveGlobalDynamic(g.dynamic...)
		}
	}
	return err
}
