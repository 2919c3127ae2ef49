package wire

import (
	"crypto/tls"
	"net"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// authServer has package account check passwords, with every attempt put through a throttle.
type authServer struct{ methods []mysql.AuthMethod }

func newAuthServer(grants *mysql_db.MySQLDb, throttle *account.Throttle) authServer {
	native, sha2 := passwordCheck{grants, mysql.MysqlNativePassword}, passwordCheck{grants, mysql.CachingSha2Password}
	return authServer{[]mysql.AuthMethod{
		authMethod{mysql.NewMysqlNativeAuthMethod(native, native), throttle},
		authMethod{mysql.NewSha2CachingAuthMethod(sha2, sha2, sha2), throttle},
	}}
}

func (a authServer) AuthMethods() []mysql.AuthMethod { return a.methods }

func (authServer) DefaultAuthMethodDescription() mysql.AuthMethodDescription {
	return mysql_db.DefaultAuthMethod
}

type authMethod struct {
	mysql.AuthMethod
	throttle *account.Throttle
}

func (m authMethod) HandleAuthPluginData(conn *mysql.Conn, user string, salt, answer []byte, from net.Addr) (login mysql.Getter, err error) {
	user = clientOf(conn).decodeUser(user)
	err = m.throttle.Attempt(clientOf(conn).socket.closed, user, hostOf(from), func() (err error) {
		login, err = m.AuthMethod.HandleAuthPluginData(conn, user, salt, answer, from)
		return err
	})
	return login, err
}

// loggedIn is a connection's UserData.
type loggedIn struct {
	name    string         // that the client gave, which an anonymous account does not have
	account *mysql_db.User // as it was when the password was checked
}

func (l loggedIn) Get() *querypb.VTGateCallerID {
	return &querypb.VTGateCallerID{Username: l.account.User}
}

// passwordCheck answers the protocol library for one plugin. It takes the place of go-mysql-server's checks, which
// choose the first account that matches and not the most specific, and hash a password of any length.
type passwordCheck struct {
	grants *mysql_db.MySQLDb
	plugin mysql.AuthMethodDescription
}

// HandleUser treats a name that has no account like one that has the default plugin, so that a stranger cannot tell them apart.
func (c passwordCheck) HandleUser(user string, from net.Addr) bool {
	if found := account.Match(c.grants, user, hostOf(from)); found != nil {
		return found.Plugin == string(c.plugin)
	}
	return c.plugin == mysql_db.DefaultAuthMethod
}

func (c passwordCheck) UserEntryWithHash(conn *mysql.Conn, salt []byte, user string, scramble []byte, from net.Addr) (mysql.Getter, error) {
	return c.check(conn, from, account.Login{User: user, Salt: salt, Scramble: scramble})
}

// UserEntryWithCacheHash has no cache, and so asks for the password, unless the client has said that it has none.
func (c passwordCheck) UserEntryWithCacheHash(conn *mysql.Conn, _ []byte, user string, answer []byte, from net.Addr) (mysql.Getter, mysql.CacheState, error) {
	if len(answer) > 1 || len(answer) == 1 && answer[0] != 0 {
		return nil, mysql.AuthNeedMoreData, nil
	}
	login, err := c.check(conn, from, account.Login{User: user})
	if err != nil {
		return nil, mysql.AuthRejected, err
	}
	return login, mysql.AuthAccepted, nil
}

func (c passwordCheck) UserEntryWithPassword(conn *mysql.Conn, user, password string, from net.Addr) (mysql.Getter, error) {
	return c.check(conn, from, account.Login{User: user, Password: password})
}

func (c passwordCheck) check(conn *mysql.Conn, from net.Addr, login account.Login) (mysql.Getter, error) {
	login.Host, login.Encrypted = hostOf(from), conn.TLSEnabled()
	if encrypted, ok := conn.Conn.(*tls.Conn); ok {
		login.Cipher = tls.CipherSuiteName(encrypted.ConnectionState().CipherSuite)
	}
	found := account.Authenticate(c.grants, login)
	if found == nil {
		return nil, accessDenied(login.User)
	}
	return loggedIn{login.User, found}, nil
}

func accessDenied(user string) error {
	return sqlerr.AccessDenied.New("Access denied for user '%s'", user)
}

func hostOf(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}
