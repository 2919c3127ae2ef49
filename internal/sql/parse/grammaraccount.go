package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// UserChanges is what the tree of an ALTER USER leaves out.
type UserChanges struct {
	Own             bool // it is of USER() or CURRENT_USER, and the tree has a stand-in for the name
	Lock, Unlock    bool // ACCOUNT LOCK and ACCOUNT UNLOCK
	Retain, Discard bool // RETAIN CURRENT PASSWORD and DISCARD OLD PASSWORD
}

// accountDefinition returns nil, and takes nothing, unless the statement is about users or roles.
func (g *grammar) accountDefinition() sqlparser.Statement {
	switch g.takeOne("create user", "alter user", "drop user", "rename user", "create role", "drop role") {
	case "create user":
		return g.createUser()
	case "alter user":
		return g.alterUser()
	case "drop user":
		return &sqlparser.DropUser{IfExists: g.take("if exists"), AccountNames: separated(g, g.user)}
	case "rename user":
		return &sqlparser.RenameUser{Accounts: separated(g, func() sqlparser.AccountRename {
			from := g.user()
			g.expect("to")
			return sqlparser.AccountRename{From: from, To: g.user()}
		})}
	case "create role":
		return &sqlparser.CreateRole{IfNotExists: g.take("if not exists"), Roles: separated(g, g.role)}
	case "drop role":
		return &sqlparser.DropRole{IfExists: g.take("if exists"), Roles: separated(g, g.role)}
	}
	return nil
}

// host parses the @host of an account, if it has one.
func (g *grammar) host() (host string, ok bool) {
	if g.peek().Kind != AtName {
		return "", false
	}
	switch text := g.advance().Text[len("@"):]; {
	case text == "" && (g.atText() || g.atIdentifier() && !g.peek().Is("identified", "password", "account", "attribute", "comment")):
		return g.identifierOrText(), true
	case text == "":
		return "", true
	case text[0] == '\'':
		kind, end := quoted(String, text, 0)
		g.require(kind == String && end == len(text)) // the lexer read it as a name, which has no escapes
		return Token{Kind: String, Text: text}.Value(), true
	default:
		return Token{Kind: Name, Text: text}.Value(), true
	}
}

func (g *grammar) user() sqlparser.AccountName {
	name := g.identifierOrText()
	host, hasHost := g.host()
	return sqlparser.AccountName{Name: name, Host: host, AnyHost: !hasHost || host == "%"}
}

func (g *grammar) role() sqlparser.AccountName {
	role := g.user()
	if role.Name == "" {
		g.failWith("A role must have a name")
	}
	role.AnyHost = role.AnyHost && role.Host == ""
	return role
}

func (g *grammar) createUser() sqlparser.Statement {
	create := &sqlparser.CreateUser{IfNotExists: g.take("if not exists"), Users: separated(g, g.identifiedUser)}
	if g.take("default role") {
		create.DefaultRoles = separated(g, g.role)
	}
	create.TLSOptions, create.AccountLimits = g.requirements(), g.resourceLimits()
	create.PasswordOptions, create.Locked = sqlparser.NewPasswordOptionsWithLock(g.passwordPolicy())
	if g.take("comment") {
		create.Attribute = `{"comment": "` + strings.ReplaceAll(g.quoted(), `"`, `\"`) + `"}`
	} else if g.take("attribute") {
		create.Attribute = g.quoted()
	}
	return create
}

func (g *grammar) alterUser() sqlparser.Statement {
	alter, changes := &sqlparser.DDL{Action: sqlparser.AlterStr, IfExists: g.take("if exists"), Authentication: &sqlparser.Authentication{}}, &g.statement.User
	if changes.Own = g.takeOne("user ( )", "current_user ( )", "current_user") != ""; changes.Own {
		alter.User = sqlparser.AccountName{Name: "varve:account", AnyHost: true}
	} else if ast := g.userProperty(); ast != nil {
		g.require(!alter.IfExists)
		return ast
	} else {
		alter.User = g.user()
	}
	if g.sees("identified") {
		alter.Authentication, changes.Retain = g.authentication(), g.take("retain current password")
	} else {
		changes.Discard = g.take("discard old password")
	}
	alter.AccountLimits = g.resourceLimits()
	for g.take("account") {
		changes.Lock = g.expect("lock", "unlock") == "lock"
		changes.Unlock = !changes.Lock
	}
	return alter
}

func (g *grammar) identifiedUser() sqlparser.AccountWithAuth {
	user := sqlparser.AccountWithAuth{AccountName: g.user()}
	if !g.sees("identified") {
		return user
	}
	user.Auth1 = g.authentication()
	if g.take("initial authentication") {
		user.AuthInitial = g.authentication()
	} else if g.take("and") {
		user.Auth2 = g.authentication()
		if g.take("and") {
			user.Auth3 = g.authentication()
		}
	}
	return user
}

func (g *grammar) authentication() *sqlparser.Authentication {
	a := &sqlparser.Authentication{}
	if g.expect("identified with", "identified by") == "identified with" {
		a.Plugin = g.identifierOrText()
		if g.take("as") {
			a.Identity = g.quoted()
			return a
		} else if !g.take("by") {
			return a
		}
	}
	if a.RandomPassword = g.take("random password"); !a.RandomPassword {
		a.Password = g.quoted()
	}
	return a
}

var requirements = []phrase[sqlparser.TLSOptionItemType]{
	{"ssl", sqlparser.TLSOptionItemType_SSL}, {"x509", sqlparser.TLSOptionItemType_X509}, {"cipher", sqlparser.TLSOptionItemType_Cipher},
	{"issuer", sqlparser.TLSOptionItemType_Issuer}, {"subject", sqlparser.TLSOptionItemType_Subject},
}

func (g *grammar) requirements() *sqlparser.TLSOptions {
	var items []sqlparser.TLSOptionItem
	for more := g.take("require") && !g.take("none"); more; more = g.take("and") {
		item := sqlparser.TLSOptionItem{TLSOptionItemType: expectPhrase(g, requirements)}
		if !g.ahead(-1).Is("ssl", "x509") {
			item.ItemData = g.quoted()
		}
		items = append(items, item)
	}
	options, err := sqlparser.NewTLSOptions(items)
	g.failOn(err)
	return options
}

var resources = []phrase[sqlparser.AccountLimitItemType]{
	{"max_queries_per_hour", sqlparser.AccountLimitItemType_Queries_PH}, {"max_updates_per_hour", sqlparser.AccountLimitItemType_Updates_PH},
	{"max_connections_per_hour", sqlparser.AccountLimitItemType_Connections_PH}, {"max_user_connections", sqlparser.AccountLimitItemType_Connections},
}

func (g *grammar) resourceLimits() *sqlparser.AccountLimits {
	if !g.take("with") {
		return nil
	}
	var items []sqlparser.AccountLimitItem
	for resource, ok := expectPhrase(g, resources), true; ok; resource, ok = takePhrase(g, resources) {
		items = append(items, sqlparser.AccountLimitItem{AccountLimitItemType: resource, Count: g.wholeNumber()})
	}
	limits, err := sqlparser.NewAccountLimits(items)
	g.failOn(err)
	return limits
}

// A policy is a rule about an account's password, or about locking it.
type policy struct {
	kind            sqlparser.PassLockItemType
	counted, inDays bool // a number follows, and then DAY
}

var policies = []phrase[policy]{
	{"account lock", policy{kind: sqlparser.PassLockItemType_AccountLock}},
	{"account unlock", policy{kind: sqlparser.PassLockItemType_AccountUnlock}},
	{"failed_login_attempts", policy{sqlparser.PassLockItemType_PassFailedLogins, true, false}},
	{"password expire default", policy{kind: sqlparser.PassLockItemType_PassExpireDefault}},
	{"password expire never", policy{kind: sqlparser.PassLockItemType_PassExpireNever}},
	{"password expire interval", policy{sqlparser.PassLockItemType_PassExpireInterval, true, true}},
	{"password history default", policy{kind: sqlparser.PassLockItemType_PassHistory}},
	{"password history", policy{sqlparser.PassLockItemType_PassHistory, true, false}},
	{"password require current default", policy{kind: sqlparser.PassLockItemType_PassReqCurrentDefault}},
	{"password require current optional", policy{kind: sqlparser.PassLockItemType_PassReqCurrentOptional}},
	{"password reuse interval default", policy{kind: sqlparser.PassLockItemType_PassReuseInterval}},
	{"password reuse interval", policy{sqlparser.PassLockItemType_PassReuseInterval, true, true}},
	{"password_lock_time unbounded", policy{kind: sqlparser.PassLockItemType_PassLockTime}},
	{"password_lock_time", policy{sqlparser.PassLockItemType_PassLockTime, true, false}},
}

func (g *grammar) passwordPolicy() (items []sqlparser.PassLockItem) {
	for p, ok := takePhrase(g, policies); ok; p, ok = takePhrase(g, policies) {
		item := sqlparser.PassLockItem{PassLockItemType: p.kind}
		if p.counted {
			item.Value = g.wholeNumber()
		}
		if p.inDays {
			g.expect("day")
		}
		items = append(items, item)
	}
	return items
}
