package describe

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// accountTables returns the tables of the database mysql. A query needs SELECT on them like on any other.
func accountTables(ctx *sql.Context) map[string]*listing {
	all, noAccounts := map[string]*listing{}, mysql_db.CreateEmptyMySQLDb()
	for _, name := range []string{"user", "db", "tables_priv", "procs_priv", "role_edges"} {
		empty, _, _ := noAccounts.GetTableInsensitive(ctx, name)
		all[name] = libraryListing(empty.Schema(ctx), func(ctx *sql.Context) (sql.RowIter, error) {
			var rows []sql.Row
			err := hostOf(ctx).Grants().Reader().VisitTables(func(tables *mysql_db.MySQLDb) error {
				table, _, _ := tables.GetTableInsensitive(ctx, name)
				partitions, err := table.Partitions(ctx)
				if err != nil {
					return err
				}
				more, err := sql.RowIterToRows(ctx, sql.NewTableRowIter(ctx, table, partitions))
				rows = append(rows, more...)
				return err
			})
			return sql.RowsToRowIter(rows...), err
		})
	}
	return all
}

func (r *reader) seesAllAccounts() bool { return r.has(system.Name, "", sql.PrivilegeType_Select) }

// ofAccounts makes a listing of the accounts that a reader may see: all, its own, or for stored code none.
func ofAccounts(list string, rowsOf func(*mysql_db.User) []row) *listing {
	return &listing{columns: columns(list), ofServer: func(r *reader) (rows []row, _ error) {
		if r.within != "" {
			return nil, nil
		}
		own, seesAll := r.account(), r.seesAllAccounts()
		accounts := r.session.Grants().Reader()
		if seesAll {
			accounts.VisitUsers(func(user *mysql_db.User) { rows = append(rows, rowsOf(user)...) })
		} else if own != nil {
			rows = rowsOf(own)
		}
		slices.SortStableFunc(rows, func(a, b row) int { return strings.Compare(a[0].(string), b[0].(string)) })
		return rows, nil
	}}
}

// privilegeNames returns all but GRANT OPTION, and whether that is there too.
func privilegeNames(held []sql.PrivilegeType) (names []string, grantable bool) {
	for _, p := range held {
		if p != sql.PrivilegeType_GrantOption {
			names = append(names, p.String())
		}
	}
	return names, len(names) < len(held)
}

// privilegeRows has a row for each privilege on an object. Every account has at least USAGE on the server.
func privilegeRows(user *mysql_db.User, held []sql.PrivilegeType, object ...any) (rows []row) {
	names, grantable := privilegeNames(held)
	if names == nil && object == nil {
		names = []string{"USAGE"}
	}
	for _, name := range names {
		rows = append(rows, slices.Concat(row{user.UserHostToString("'"), theCatalog}, object, row{name, yesOrNo(grantable)}))
	}
	return rows
}

var userPrivileges = ofAccounts("GRANTEE TABLE_CATALOG PRIVILEGE_TYPE IS_GRANTABLE", func(user *mysql_db.User) []row {
	return privilegeRows(user, user.PrivilegeSet.ToSlice())
})

var schemaPrivileges = ofAccounts("GRANTEE TABLE_CATALOG TABLE_SCHEMA PRIVILEGE_TYPE IS_GRANTABLE", func(user *mysql_db.User) (rows []row) {
	for _, d := range user.PrivilegeSet.GetDatabases() {
		rows = append(rows, privilegeRows(user, d.ToSlice(), d.Name())...)
	}
	return rows
})

var privilegesOnTables = ofAccounts("GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PRIVILEGE_TYPE IS_GRANTABLE", func(user *mysql_db.User) (rows []row) {
	for _, d := range user.PrivilegeSet.GetDatabases() {
		for _, t := range d.GetTables() {
			rows = append(rows, privilegeRows(user, t.ToSlice(), d.Name(), t.Name())...)
		}
	}
	return rows
})

var userAttributes = ofAccounts("USER HOST ATTRIBUTE:text", func(user *mysql_db.User) []row {
	if attribute := account.Attribute(user); attribute != "" {
		return []row{{user.User, user.Host, attribute}}
	}
	return []row{{user.User, user.Host, nil}}
})

var errNoSuchGrant = sqlerr.Code{Number: 1141, State: "42000"}

// grantee returns the account that SHOW GRANTS or SHOW CREATE USER names. With no host it is the reader's own.
func (r *reader) grantee(name, host string) (*mysql_db.User, error) {
	user := r.account()
	switch {
	case r.within != "":
		return nil, sqlerr.Unsupported.New("Showing accounts is not supported in a stored procedure")
	case user != nil && (host == "" || name == user.User && strings.EqualFold(host, user.Host) && !r.seesAllAccounts()):
		return user, nil
	case !r.seesAllAccounts():
		return nil, r.deniedDatabase(system.Name)
	}
	accounts := r.session.Grants().Reader()
	if user = account.Find(accounts, name, host); user == nil {
		return nil, errNoSuchGrant.New("There is no such grant defined for user '%s' on host '%s'", name, host)
	}
	return user, nil
}

func accountName(user, host string) string { return quoteName(user) + "@" + quoteName(host) }

// grant returns no statement if there is nothing to give.
func grant(names []string, grantable bool, on string, to *mysql_db.User) []string {
	if len(names) == 0 && !grantable {
		return nil
	}
	return []string{words("GRANT", cmp.Or(strings.Join(names, ", "), "USAGE"), "ON", on, "TO", accountName(to.User, to.Host), choose(grantable, "WITH GRANT OPTION", ""))}
}

// grants returns the statements that would give an account its privileges and roles.
func grants(accounts *account.Reader, user *mysql_db.User) []string {
	names, grantable := privilegeNames(user.PrivilegeSet.ToSlice())
	if names == nil {
		names = []string{"USAGE"}
	}
	all := grant(names, grantable, "*.*", user)
	for _, grantable := range []bool{false, true} {
		if names := user.PrivilegeSet.ToSliceDynamic(grantable); len(names) > 0 {
			all = append(all, grant(names, grantable, "*.*", user)...)
		}
	}
	for _, d := range user.PrivilegeSet.GetDatabases() {
		all = append(all, grantsOn(d, user)...)
	}
	for _, edge := range accounts.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToHost: user.Host, ToUser: user.User}) {
		all = append(all, words("GRANT", accountName(edge.FromUser, edge.FromHost), "TO", accountName(user.User, user.Host), choose(edge.WithAdminOption, "WITH ADMIN OPTION", "")))
	}
	return all
}

func grantsOn(d sql.PrivilegeSetDatabase, user *mysql_db.User) (all []string) {
	add := func(held []sql.PrivilegeType, on string) {
		names, grantable := privilegeNames(held)
		all = append(all, grant(names, grantable, on, user)...)
	}
	add(d.ToSlice(), quoteName(d.Name())+".*")
	for _, t := range d.GetTables() {
		add(t.ToSlice(), quoteName(d.Name())+"."+quoteName(t.Name()))
	}
	for _, routine := range d.GetRoutines() {
		add(routine.ToSlice(), routine.RoutineType()+" "+quoteName(d.Name())+"."+quoteName(routine.RoutineName()))
	}
	return all
}

// grants is SHOW GRANTS.
func (r *reader) grants(user *mysql_db.User) (rows []row) {
	for _, statement := range grants(r.session.Grants().Reader(), user) {
		rows = append(rows, row{statement})
	}
	return rows
}

// createUser returns the statement that would make an account. As in MySQL, it takes SELECT on mysql to see a password's hash.
func (r *reader) createUser(user *mysql_db.User) string {
	return words("CREATE USER", accountName(user.User, user.Host), identification(user, r.seesAllAccounts()), defaultRoles(r.session.Grants().Reader(), user),
		"REQUIRE", requirement(user), choose(user.Locked, "ACCOUNT LOCK", ""), attributeClause(user))
}

func attributeClause(user *mysql_db.User) string {
	attribute := account.Attribute(user)
	return choose(attribute != "", "ATTRIBUTE '"+attribute+"'", "")
}

func identification(user *mysql_db.User, showHash bool) string {
	hash := choose(showHash, sqlparser.String(sqlparser.NewStrVal([]byte(user.AuthString))), "'<secret>'")
	return words("IDENTIFIED WITH '"+user.Plugin+"'", choose(user.AuthString != "", "AS "+hash, ""))
}

func defaultRoles(accounts *account.Reader, user *mysql_db.User) string {
	var names []string
	for _, edge := range account.ActiveRoles(accounts, user, "") {
		names = append(names, accountName(edge.FromUser, edge.FromHost))
	}
	return choose(names != nil && account.HasDefaultRoles(user), "DEFAULT ROLE "+strings.Join(names, ","), "")
}

func requirement(user *mysql_db.User) string {
	part := func(name, value string) string {
		return choose(value != "", name+" "+sqlparser.String(sqlparser.NewStrVal([]byte(value))), "")
	}
	switch user.SslType {
	case "":
		return "NONE"
	case "ANY":
		return "SSL"
	case "X509":
		return "X509"
	}
	return words(part("ISSUER", user.X509Issuer), part("SUBJECT", user.X509Subject), part("CIPHER", user.SslCipher))
}

// knownPrivileges is SHOW PRIVILEGES.
func knownPrivileges() (rows []row) {
	for p := sql.PrivilegeType_Select; p <= sql.PrivilegeType_DropRole; p++ {
		name := p.String()[:1] + strings.ToLower(p.String()[1:])
		rows = append(rows, row{name, cmp.Or(privilegeContexts[p], choose(slices.Contains(tablePrivileges, p), "Tables", "Server Admin")), ""})
	}
	return append(rows, row{"Usage", "Server Admin", ""})
}

// privilegeContexts has MySQL's words for what a privilege applies to, unless that is just tables or the server. Adminer looks them up.
var privilegeContexts = map[sql.PrivilegeType]string{
	sql.PrivilegeType_Create:          "Databases,Tables,Indexes",
	sql.PrivilegeType_Drop:            "Databases,Tables",
	sql.PrivilegeType_References:      "Databases,Tables",
	sql.PrivilegeType_GrantOption:     "Databases,Tables,Functions,Procedures",
	sql.PrivilegeType_CreateTempTable: "Databases",
	sql.PrivilegeType_LockTables:      "Databases",
	sql.PrivilegeType_CreateRoutine:   "Databases",
	sql.PrivilegeType_AlterRoutine:    "Functions,Procedures",
	sql.PrivilegeType_Execute:         "Functions,Procedures",
	sql.PrivilegeType_File:            "File access on server",
}
