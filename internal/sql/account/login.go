package account

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
)

// Login is what a client offers: a name, and its password either in plain text or scrambled.
type Login struct {
	User, Password string
	Plugin         mysql.AuthMethodDescription // that made the scramble
	Salt, Scramble []byte
	Host           string // the client's address
	Encrypted      bool
	Cipher         string
	Known          *Digests // may be nil
}

// Prove returns the account that a login has a password of, with that password as its first, or else nil.
// The account may be locked.
func Prove(tables *Tables, login Login) *mysql_db.User {
	user := Match(tables, login.User, login.Host)
	if user == nil {
		login.hasPasswordOf(Decoy(tables, login.User)) // which takes as long as a real check
		return nil
	} else if user.Locked && user.AuthString == "" || !login.secureEnoughFor(user) { // so a stranger cannot find the names of roles
		return nil
	} else if login.hasPasswordOf(user) {
		return user
	} else if second := withSecondPassword(user); second != nil && login.hasPasswordOf(second) {
		return second
	}
	return nil
}

// secureEnoughFor is false for an account that must show a certificate, since a node asks for none.
func (l Login) secureEnoughFor(user *mysql_db.User) bool {
	switch user.SslType {
	case "":
		return true
	case "ANY":
		return l.Encrypted
	case "SPECIFIED": // which release 0.1.0 stored
		return l.Encrypted && user.SslCipher == l.Cipher && user.X509Issuer == "" && user.X509Subject == ""
	}
	return false
}

func (l Login) hasPasswordOf(user *mysql_db.User) bool {
	switch {
	case len(l.Scramble) == 0:
		hash, known := hashLike(user, l.Password)
		if !known || subtle.ConstantTimeCompare(hash, []byte(user.AuthString)) != 1 {
			return false
		}
		l.Known.remember(user, l.Password)
		return true
	case l.Plugin == mysql.CachingSha2Password:
		return len(l.Scramble) == sha256.Size && mysql.VerifyHashedCachingSha2Password(l.Scramble, l.Salt, l.Known.of(user))
	}
	hash, err := hex.DecodeString(strings.TrimPrefix(user.AuthString, "*"))
	return err == nil && l.Plugin == mysql.MysqlNativePassword && user.Plugin == string(l.Plugin) && len(l.Scramble) >= sha1.Size &&
		mysql.VerifyHashedMysqlNativePassword(l.Scramble, l.Salt, hash)
}

// StillProves reports whether the login for which Prove returned an account would be good for a later copy.
func StillProves(proven, now *mysql_db.User) bool {
	second := withSecondPassword(now)
	return sameLogin(proven, now) || second != nil && sameLogin(proven, second)
}

func sameLogin(a, b *mysql_db.User) bool {
	demands := func(u *mysql_db.User) [6]string {
		return [...]string{u.Plugin, u.AuthString, u.SslType, u.SslCipher, u.X509Issuer, u.X509Subject}
	}
	return IdentityOf(a) == IdentityOf(b) && demands(a) == demands(b)
}

// IsStaff reports whether a login is good and its account itself has a staff privilege or SUPER, and whether it has SUPER.
func IsStaff(tables *Tables, login Login) (isStaff, isSuper bool) {
	user := Prove(tables, login)
	if user == nil || user.Locked {
		return false, false
	}
	return AnyStaff.AdmitsHolderOf(user.PrivilegeSet), user.PrivilegeSet.Has(sql.PrivilegeType_Super)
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
