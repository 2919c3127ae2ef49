package wire

import (
	"crypto/sha1"
	"net"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// authServer is the library's way of checking passwords, with every attempt put through a throttle.
type authServer struct {
	mysql.AuthServer
	methods []mysql.AuthMethod
}

func newAuthServer(grants *mysql_db.MySQLDb, throttle *account.Throttle) authServer {
	auth := authServer{AuthServer: grants}
	for _, method := range grants.AuthMethods() {
		auth.methods = append(auth.methods, authMethod{method, grants, throttle})
	}
	return auth
}

func (a authServer) AuthMethods() []mysql.AuthMethod { return a.methods }

type authMethod struct {
	mysql.AuthMethod
	grants   *mysql_db.MySQLDb
	throttle *account.Throttle
}

func (m authMethod) HandleAuthPluginData(conn *mysql.Conn, user string, salt, answer []byte, from net.Addr) (login mysql.Getter, err error) {
	err = m.throttle.Attempt(clientOf(conn).socket.closed, user, hostOf(from), func() (err error) {
		login, err = m.verify(conn, user, salt, answer, from)
		return err
	})
	return login, err
}

func (m authMethod) verify(conn *mysql.Conn, user string, salt, answer []byte, from net.Addr) (mysql.Getter, error) {
	method := m.AuthMethod
	switch {
	case m.Name() == mysql.MysqlNativePassword && len(answer) != 0 && len(answer) < sha1.Size:
		return nil, accessDenied(user) // the library would read past its end
	case m.Name() == mysql.CachingSha2Password && len(answer) > 0 && string(answer) != "\x00":
		// Those two answers say that there is no password, and the library decides them without reading one.
		check := sha2Check{m.grants}
		method = mysql.NewSha2CachingAuthMethod(check, check, nil)
	}
	return method.HandleAuthPluginData(conn, user, salt, answer, from)
}

// sha2Check takes the place of the library's, which hashes a password of any length.
// For the 64 KiB that a client may send before it has logged in, that takes 4 GiB.
type sha2Check struct{ grants *mysql_db.MySQLDb }

// UserEntryWithCacheHash has no cache, and so always asks for the password.
func (sha2Check) UserEntryWithCacheHash(*mysql.Conn, []byte, string, []byte, net.Addr) (mysql.Getter, mysql.CacheState, error) {
	return nil, mysql.AuthNeedMoreData, nil
}

func (c sha2Check) UserEntryWithPassword(conn *mysql.Conn, user, password string, from net.Addr) (mysql.Getter, error) {
	found := account.Authenticate(c.grants, account.Login{User: user, Password: password, Host: hostOf(from), Encrypted: conn.TLSEnabled()})
	if found == nil {
		return nil, accessDenied(user)
	}
	return sql.MysqlConnectionUser{User: found.User, Host: found.Host}, nil
}

func accessDenied(user string) error {
	return sqlerr.AccessDenied.New("Access denied for user '%s'", user)
}

func hostOf(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}
