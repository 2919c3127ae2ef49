package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// privileges has the longer first, where one name begins another.
var privileges = []phrase[sqlparser.PrivilegeType]{
	{"select", sqlparser.PrivilegeType_Select}, {"insert", sqlparser.PrivilegeType_Insert},
	{"update", sqlparser.PrivilegeType_Update}, {"delete", sqlparser.PrivilegeType_Delete},
	{"alter routine", sqlparser.PrivilegeType_AlterRoutine}, {"alter", sqlparser.PrivilegeType_Alter},
	{"create role", sqlparser.PrivilegeType_CreateRole}, {"create routine", sqlparser.PrivilegeType_CreateRoutine},
	{"create tablespace", sqlparser.PrivilegeType_CreateTablespace}, {"create temporary tables", sqlparser.PrivilegeType_CreateTemporaryTables},
	{"create user", sqlparser.PrivilegeType_CreateUser}, {"create view", sqlparser.PrivilegeType_CreateView}, {"create", sqlparser.PrivilegeType_Create},
	{"drop role", sqlparser.PrivilegeType_DropRole}, {"drop", sqlparser.PrivilegeType_Drop},
	{"event", sqlparser.PrivilegeType_Event}, {"execute", sqlparser.PrivilegeType_Execute}, {"file", sqlparser.PrivilegeType_File},
	{"grant option", sqlparser.PrivilegeType_GrantOption}, {"index", sqlparser.PrivilegeType_Index}, {"lock tables", sqlparser.PrivilegeType_LockTables},
	{"process", sqlparser.PrivilegeType_Process}, {"references", sqlparser.PrivilegeType_References}, {"reload", sqlparser.PrivilegeType_Reload},
	{"replication client", sqlparser.PrivilegeType_ReplicationClient}, {"replication slave", sqlparser.PrivilegeType_ReplicationSlave},
	{"show databases", sqlparser.PrivilegeType_ShowDatabases}, {"show view", sqlparser.PrivilegeType_ShowView},
	{"shutdown", sqlparser.PrivilegeType_Shutdown}, {"super", sqlparser.PrivilegeType_Super},
	{"trigger", sqlparser.PrivilegeType_Trigger}, {"usage", sqlparser.PrivilegeType_Usage},
}

var dynamicPrivileges = strings.Fields(`application_password_admin audit_abort_exempt audit_admin authentication_policy_admin backup_admin
	binlog_admin binlog_encryption_admin clone_admin connection_admin encryption_key_admin firewall_admin firewall_exempt firewall_user
	flush_optimizer_costs flush_status flush_tables flush_user_resources group_replication_admin group_replication_stream
	innodb_redo_log_archive innodb_redo_log_enable ndb_stored_user passwordless_user_admin persist_ro_variables_admin replication_applier
	replication_slave_admin resource_group_admin resource_group_user role_admin sensitive_variables_observer session_variables_admin
	set_user_id show_routine skip_query_rewrite system_variables_admin table_encryption_admin tp_connection_admin version_token_admin
	xa_recover_admin varve_backup varve_monitor varve_operate`)

// grant parses what follows GRANT.
func (g *grammar) grant() sqlparser.Statement {
	switch {
	case g.take("proxy on"):
		return &sqlparser.GrantProxy{On: g.user(), To: g.usersAfter("to"), WithGrantOption: g.take("with grant option")}
	case g.atRoles():
		return &sqlparser.GrantRole{Roles: separated(g, g.role), To: g.usersAfter("to"), WithAdminOption: g.take("with admin option")}
	}
	grant := &sqlparser.GrantPrivilege{Privileges: g.privileges()}
	grant.ObjectType, grant.PrivilegeLevel = g.grantedOn()
	grant.To, grant.WithGrantOption = g.usersAfter("to"), g.take("with grant option")
	if g.take("as") { // which is refused, whatever its roles
		grant.As = &sqlparser.GrantUserAssumption{User: g.user()}
		if g.take("with role") {
			g.roles()
		}
	}
	return grant
}

// revoke parses what follows REVOKE.
func (g *grammar) revoke() sqlparser.Statement {
	const lenient = "ignore unknown user"
	ifExists := g.take("if exists")
	switch {
	case g.take("proxy on"):
		return &sqlparser.RevokeProxy{IfExists: ifExists, On: g.user(), From: g.usersAfter("from"), IgnoreUnknownUser: g.take(lenient)}
	case g.atRoles():
		return &sqlparser.RevokeRole{IfExists: ifExists, Roles: separated(g, g.role), From: g.usersAfter("from"), IgnoreUnknownUser: g.take(lenient)}
	}
	revoke := &sqlparser.RevokePrivilege{IfExists: ifExists, Privileges: g.privileges()}
	if revoke.Privileges[0].Type == sqlparser.PrivilegeType_All && g.take(", grant option") {
		revoke.PrivilegeLevel = sqlparser.PrivilegeLevel{Database: "*", TableRoutine: "*"}
	} else {
		revoke.ObjectType, revoke.PrivilegeLevel = g.grantedOn()
	}
	revoke.From, revoke.IgnoreUnknownUser = g.usersAfter("from"), g.take(lenient)
	return revoke
}

// atRoles tells a list of roles from one of privileges, which is followed by ON.
func (g *grammar) atRoles() bool {
	i := g.next
	for !g.endsAt(i) && !g.at(i).Is("on", "to", "from") {
		i++
	}
	return !g.at(i).Is("on") && g.keyword() == ""
}

func (g *grammar) usersAfter(word string) []sqlparser.AccountName {
	g.expect(word)
	return separated(g, g.user)
}

func (g *grammar) privileges() []sqlparser.Privilege {
	if g.takeOne("all privileges", "all") != "" {
		return []sqlparser.Privilege{{Type: sqlparser.PrivilegeType_All}}
	}
	return separated(g, func() sqlparser.Privilege {
		kind, ok := takePhrase(g, privileges)
		if !ok {
			return sqlparser.Privilege{Type: sqlparser.PrivilegeType_Dynamic, DynamicName: g.expect(dynamicPrivileges...)}
		} else if g.sees("(") {
			return sqlparser.Privilege{Type: kind, Columns: enclosed(g, g.identifier)}
		}
		return sqlparser.Privilege{Type: kind}
	})
}

var grantedObjects = []phrase[sqlparser.GrantObjectType]{
	{"table", sqlparser.GrantObjectType_Table}, {"function", sqlparser.GrantObjectType_Function}, {"procedure", sqlparser.GrantObjectType_Procedure},
}

func (g *grammar) grantedOn() (object sqlparser.GrantObjectType, level sqlparser.PrivilegeLevel) {
	part := func() string {
		if g.take("*") {
			return "*"
		}
		return g.identifier()
	}
	g.expect("on")
	object, _ = takePhrase(g, grantedObjects)
	level.TableRoutine = part()
	if g.take(".") {
		g.require(!g.ahead(-2).Is("*") || g.sees("*"))
		level.Database = level.TableRoutine
		level.TableRoutine = part()
	}
	return object, level
}
