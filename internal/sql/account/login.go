package account

import (
	"crypto/sha1"
	"crypto/subtle"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
)

// Login is a name and a password in plain text.
type Login struct {
	User, Password string
	Host           string // the client's address
	Encrypted      bool
}

// Authenticate returns the account that a login is good for, or nil.
func Authenticate(tables *mysql_db.MySQLDb, login Login) *mysql_db.User {
	reader := tables.Reader()
	user := tables.GetUser(reader, login.User, login.Host, false)
	reader.Close()
	if user == nil || user.Locked {
		return nil
	}
	// An account that must show a certificate cannot do so here.
	if user.SslType != "" && (user.SslType != "ANY" || !login.Encrypted) {
		return nil
	}
	hash, known := hashLike(user, login.Password)
	if !known || subtle.ConstantTimeCompare(hash, []byte(user.AuthString)) != 1 {
		return nil
	}
	return user
}

// IsAdmin reports whether a login is good, and its account itself has the SUPER privilege.
func IsAdmin(tables *mysql_db.MySQLDb, login Login) bool {
	user := Authenticate(tables, login)
	return user != nil && user.PrivilegeSet.Has(sql.PrivilegeType_Super)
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
	case len(password) > maxPasswordBytes || !isHash(plugin, user.AuthString): // an earlier release stored anything
		return nil, false
	}
	_, iterations, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(user.AuthString))
	if err == nil {
		hash, err = mysql.SerializeCachingSha2PasswordAuthString(password, salt, iterations)
	}
	return hash, err == nil
}
