package account

import (
	"crypto/sha1"
	"crypto/subtle"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
)

// Login is a name and a password that came by some way other than MySQL's protocol.
type Login struct {
	User, Password string
	Host           string // the client's address
	Encrypted      bool
}

// IsAdmin reports whether a login is good, and its account itself has the SUPER privilege.
func IsAdmin(tables *mysql_db.MySQLDb, login Login) bool {
	reader := tables.Reader()
	defer reader.Close()
	user := tables.GetUser(reader, login.User, login.Host, false)
	if user == nil || user.Locked || !user.PrivilegeSet.Has(sql.PrivilegeType_Super) {
		return false
	}
	// An account that must show a certificate cannot do so here.
	if user.SslType != "" && (user.SslType != "ANY" || !login.Encrypted) {
		return false
	}
	hash, known := hashLike(user, login.Password)
	return known && subtle.ConstantTimeCompare(hash, []byte(user.AuthString)) == 1
}

// hashLike hashes a password in the way that the user's own was.
func hashLike(user *mysql_db.User, password string) (hash []byte, known bool) {
	switch plugin := mysql.AuthMethodDescription(user.Plugin); {
	case plugin != mysql.MysqlNativePassword && plugin != mysql.CachingSha2Password:
		return nil, false
	case password == "":
		return nil, true
	case plugin == mysql.MysqlNativePassword:
		once := sha1.Sum([]byte(password))
		return fmt.Appendf(nil, "*%X", sha1.Sum(once[:])), true
	}
	_, iterations, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(user.AuthString))
	if err == nil {
		hash, err = mysql.SerializeCachingSha2PasswordAuthString(password, salt, iterations)
	}
	return hash, err == nil
}
