package account

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The parser accepts nearly every clause that MySQL has for accounts, and few of them
// are stored. A clause that would be dropped is refused here, since its author
// relies on it. What would be stored is bounded, since every node loads it.

// These limits are MySQL's.
const (
	maxUserRunes   = 32
	maxHostRunes   = 255
	maxObjectRunes = 64
	// maxPasswordBytes matters: caching_sha2_password takes memory in the square of a password's length.
	maxPasswordBytes = 256
)

// maxHashRounds bounds, in thousands, the work that a stored hash demands of each login. The default is 5.
const maxHashRounds = 20

// Check returns an error if a statement about accounts has a clause that would
// be ignored, or a name or a password that must not be stored.
func Check(st *parse.Statement) error {
	switch ast := st.AST.(type) {
	case *sqlparser.CreateUser:
		return checkCreateUser(ast)
	case *sqlparser.DDL: // ALTER USER
		if err := cmp.Or(checkResourceLimits(ast.AccountLimits), checkAuthentication(ast.Authentication)); err != nil || givesPassword(st) {
			return err
		} else if administers(st.User) && ast.Authentication.Plugin == "" {
			return nil
		}
		return unsupported("ALTER USER without a password or its hash")
	case *sqlparser.CreateRole:
		for _, role := range ast.Roles {
			if err := checkAccountName(role); err != nil {
				return err
			}
		}
	case *sqlparser.GrantPrivilege:
		return cmp.Or(checkLevel(st.Tokens), checkGrant(ast))
	case *sqlparser.RevokePrivilege:
		return checkLevel(st.Tokens)
	case *sqlparser.RenameUser:
		return unsupported("RENAME USER")
	case *sqlparser.GrantProxy, *sqlparser.RevokeProxy:
		return unsupported("The PROXY privilege")
	}
	return nil
}

func unsupported(clause string) error { return sqlerr.Unsupported.New("%s is not supported", clause) }

func checkCreateUser(create *sqlparser.CreateUser) error {
	for _, user := range create.Users {
		if user.Auth2 != nil || user.Auth3 != nil || user.AuthInitial != nil {
			return unsupported("Multi-factor authentication")
		}
		if err := cmp.Or(checkAccountName(user.AccountName), checkAuthentication(user.Auth1)); err != nil {
			return err
		}
	}
	if tls := create.TLSOptions; tls != nil && *tls != (sqlparser.TLSOptions{SSL: true}) {
		return sqlerr.Unsupported.New("Only REQUIRE SSL and REQUIRE NONE are supported; a node asks clients for no certificate")
	}
	return cmp.Or(checkResourceLimits(create.AccountLimits), checkPasswordPolicy(create.PasswordOptions))
}

func checkResourceLimits(limits *sqlparser.AccountLimits) error {
	if limits == nil {
		return nil
	}
	return cmp.Or(
		refuseUnlessZero("MAX_QUERIES_PER_HOUR", limits.MaxQueriesPerHour),
		refuseUnlessZero("MAX_UPDATES_PER_HOUR", limits.MaxUpdatesPerHour),
		refuseUnlessZero("MAX_CONNECTIONS_PER_HOUR", limits.MaxConnectionsPerHour),
		refuseUnlessZero("MAX_USER_CONNECTIONS", limits.MaxUserConnections))
}

func checkPasswordPolicy(policy *sqlparser.PasswordOptions) error {
	if policy == nil {
		return nil
	}
	if policy.LockTime == nil { // which is how the parser says UNBOUNDED
		return unsupported("PASSWORD_LOCK_TIME")
	}
	return cmp.Or(
		refuseUnlessZero("PASSWORD EXPIRE INTERVAL", policy.ExpirationTime),
		refuseUnlessZero("PASSWORD HISTORY", policy.History),
		refuseUnlessZero("PASSWORD REUSE INTERVAL", policy.ReuseInterval),
		refuseUnlessZero("FAILED_LOGIN_ATTEMPTS", policy.FailedAttempts),
		refuseUnlessZero("PASSWORD_LOCK_TIME", policy.LockTime))
}

// refuseUnlessZero accepts a limit that is absent or zero. Both mean that there is none, which is true.
func refuseUnlessZero(clause string, limit *sqlparser.SQLVal) error {
	if limit == nil || strings.Trim(string(limit.Val), "0") == "" {
		return nil
	}
	return unsupported(clause)
}

func checkAccountName(account sqlparser.AccountName) error {
	if strings.Contains(account.Host, "/") { // no client would ever match it
		return sqlerr.Unsupported.New("A netmask in an account's host is not supported; use a pattern such as '10.0.%%'")
	}
	return cmp.Or(checkName("user name", account.Name, maxUserRunes), checkName("host name", account.Host, maxHostRunes))
}

func checkName(what, name string, maxRunes int) error {
	switch {
	case utf8.RuneCountInString(name) > maxRunes:
		return sqlerr.NameTooLong.New("String '%.70s' is too long for %s (should be no longer than %d)", name, what, maxRunes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return sqlerr.WrongLiteral.New("Incorrect %s: %q", what, name)
	}
	return nil
}

func checkAuthentication(auth *sqlparser.Authentication) error {
	if auth == nil {
		return nil
	}
	switch plugin := mysql.AuthMethodDescription(auth.Plugin); {
	case auth.RandomPassword:
		return unsupported("RANDOM PASSWORD")
	case plugin != "" && plugin != mysql.MysqlNativePassword && plugin != mysql.CachingSha2Password:
		return sqlerr.UnknownPlugin.New("Plugin '%.64s' is not loaded; use %s or %s", plugin, mysql.MysqlNativePassword, mysql.CachingSha2Password)
	case len(auth.Password) > maxPasswordBytes:
		return sqlerr.BadPassword.New("A password may have at most %d bytes", maxPasswordBytes)
	case auth.Identity != "" && !isHash(plugin, auth.Identity):
		return sqlerr.BadPasswordHash.New("The password hash doesn't have the expected format for %s", plugin)
	}
	return nil
}

var (
	nativeHash = regexp.MustCompile(`^\*[0-9A-F]{40}$`)
	sha2Prefix = regexp.MustCompile(`^\$A\$([0-9A-F]{3})\$`)
)

// isHash reports whether text is a well-formed hash that is cheap enough to check a password against.
func isHash(plugin mysql.AuthMethodDescription, text string) bool {
	const sha2Bytes = 70 // the prefix, 20 bytes of salt, and 43 of digest
	if plugin == mysql.MysqlNativePassword {
		return len(text) < sha2Bytes && nativeHash.MatchString(strings.ToUpper(text))
	}
	prefix := sha2Prefix.FindStringSubmatch(text)
	if prefix == nil || len(text) != sha2Bytes {
		return false
	}
	rounds, _ := strconv.ParseInt(prefix[1], 16, 0)
	return 0 < rounds && rounds <= maxHashRounds
}

// checkLevel refuses a name after ON that the syntax tree cannot tell from a wildcard, or from no name at all.
func checkLevel(tokens []parse.Token) error {
	inLevel := false
	for _, t := range tokens {
		switch {
		case t.Is("on"):
			inLevel = true
		case t.Is("to", "from"):
			inLevel = false
		case inLevel && t.Kind != parse.Symbol && (t.Value() == "*" || t.Value() == ""):
			return unsupported("A privilege on an object whose name is " + t.Text)
		}
	}
	return nil
}

var errPattern = sqlerr.Unsupported.New("Patterns of database names are not supported; name one database, with no escapes")

func isPattern(database string) bool { return strings.ContainsAny(database, `%\`) }

func checkGrant(grant *sqlparser.GrantPrivilege) error {
	switch level := grant.PrivilegeLevel; {
	case grant.As != nil:
		return unsupported("GRANT ... AS")
	case grant.WithGrantOption && isRoutine(grant.ObjectType):
		return unsupported("WITH GRANT OPTION on a procedure or a function")
	case isPattern(level.Database):
		return errPattern
	case strings.Contains(level.Database, "/"):
		return sqlerr.BadDatabaseName.New("Incorrect database name '%.100s'", level.Database)
	default:
		return cmp.Or(checkName("database name", level.Database, maxObjectRunes), checkName("table name", level.TableRoutine, maxObjectRunes))
	}
}

// givesPassword reports whether an ALTER USER has a password or a hash. The tree cannot tell none from an empty one.
func givesPassword(st *parse.Statement) bool {
	return slices.ContainsFunc(st.Tokens, func(t parse.Token) bool { return t.Is("by", "as") }) // reserved words, so no account's name
}
