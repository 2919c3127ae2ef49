package account

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	native = string(mysql.MysqlNativePassword)
	sha2   = string(mysql.CachingSha2Password)
)

// defaultPlugin gives a salted hash once the upgrade is finalised. Until then a client might meet a node of
// release 0.4.0, which offers no TLS unless it has a certificate, and without that many clients will not send a password.
func defaultPlugin(state *system.State) string {
	if state.Active(version.Release050) {
		return sha2
	}
	return native
}

// identify sets how an account logs in. With no clause, it has no password.
//
// If no plugin is named, a password gets byDefault, unless the account has caching_sha2_password or has
// asked for mysql_native_password. An account with no password has no hash to protect, and so takes either plugin.
func identify(user *mysql_db.User, auth *sqlparser.Authentication, byDefault string) (err error) {
	auth = cmp.Or(auth, new(sqlparser.Authentication))
	switch stored := attributesOf(user); {
	case auth.Plugin != "":
		user.Plugin, stored.ChoseNative = auth.Plugin, auth.Plugin == native
		stored.storeIn(user)
	case user.Plugin == sha2:
	case auth.Password == "" || stored.ChoseNative:
		user.Plugin = native
	default:
		user.Plugin = byDefault
	}
	user.Identity, user.PasswordLastChanged = auth.Identity, time.Now().UTC()
	switch {
	case auth.Password == "":
		user.AuthString = auth.Identity
	case user.Plugin == sha2:
		user.AuthString, err = saltedHash(auth.Password)
	default:
		user.AuthString, err = plan.AuthenticationMysqlNativePassword(auth.Password).AuthString()
		storeDigest(user, auth.Password)
	}
	return err
}

// saltedHash has MySQL's format. Its salt is printable, so that the hash can be copied from SHOW CREATE USER.
func saltedHash(password string) (string, error) {
	const saltBytes = 20
	hash, err := mysql.SerializeCachingSha2PasswordAuthString(password, []byte(rand.Text()[:saltBytes]), mysql.DefaultCachingSha2PasswordHashIterations)
	return string(hash), err
}

// Decoy returns the account that a name with no account is made to seem, so that a stranger cannot tell which names have one.
// It is of either plugin, as real ones are. Every node makes the same choice for a name, by a secret: root's ID.
func Decoy(tables *Tables, name string) *mysql_db.User {
	var secret string
	if root := Find(tables.Reader(), Root, "%"); root != nil {
		secret = IdentityOf(root).ID
	}
	if sha256.Sum256([]byte(secret + name))[0]%2 == 0 {
		return &mysql_db.User{}
	}
	return &mysql_db.User{Plugin: sha2, AuthString: "$A$005$" + strings.Repeat("*", 63)} // the hash of no password
}
