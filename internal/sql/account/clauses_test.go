package account

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Each field was either found to be acted on by the library, or is looked at by Check. There are
// two exceptions, which are harmless to ignore: CreateUser.Attribute is a comment but for one key, and
// PasswordOptions.RequireCurrentOptional asks for what is so anyway.
func TestEveryClauseHasBeenReviewed(t *testing.T) {
	for _, reviewed := range []struct {
		node   any
		fields string
	}{
		{sqlparser.CreateUser{}, "Auth TLSOptions AccountLimits PasswordOptions Attribute Users DefaultRoles IfNotExists Locked"},
		{sqlparser.AccountWithAuth{}, "Auth1 Auth2 Auth3 AuthInitial AccountName"},
		{sqlparser.Authentication{}, "Password Identity Plugin RandomPassword"},
		{sqlparser.TLSOptions{}, "Cipher Issuer Subject SSL X509"},
		{sqlparser.AccountLimits{}, "MaxQueriesPerHour MaxUpdatesPerHour MaxConnectionsPerHour MaxUserConnections"},
		{sqlparser.PasswordOptions{}, "ExpirationTime History ReuseInterval FailedAttempts LockTime RequireCurrentOptional"},
		{sqlparser.DropUser{}, "Auth AccountNames IfExists"},
		{sqlparser.CreateRole{}, "Auth Roles IfNotExists"},
		{sqlparser.DropRole{}, "Auth Roles IfExists"},
		{sqlparser.Privilege{}, "DynamicName Columns Type"},
		{sqlparser.GrantPrivilege{}, "Auth As PrivilegeLevel Privileges To ObjectType WithGrantOption"},
		{sqlparser.RevokePrivilege{}, "Auth PrivilegeLevel Privileges From ObjectType IfExists IgnoreUnknownUser"},
		{sqlparser.GrantRole{}, "Auth Roles To WithAdminOption"},
		{sqlparser.RevokeRole{}, "Auth Roles From IfExists IgnoreUnknownUser"},
	} {
		node := reflect.TypeOf(reviewed.node)
		for field := range node.Fields() {
			if !slices.Contains(strings.Fields(reviewed.fields), field.Name) {
				t.Errorf("%s.%s is new: see that it is honoured, or refuse it in Check", node.Name(), field.Name)
			}
		}
	}
}
