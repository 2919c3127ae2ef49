// Package login keeps a command from sending its password to a node that has not proved who it is.
//
// A node may have no certificate, so a command that was given no authority must log in to one that cannot prove anything.
// It can do so with a scramble, which does not reveal the password. But MySQL's protocol lets a server ask for the password
// itself, as a node does at the first login with a salted hash, and as an impostor always would. On another machine,
// only a node whose certificate has been verified is given that.
package login

import (
	"context"
	"crypto/rsa"
	"database/sql/driver"
	"errors"
	"math/big"
	"net/netip"
	"sync"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/tool/watched"
)

// ErrWithheld means that a server has asked for the password itself, and has not been sent it.
var ErrWithheld = errors.New("the server asks for the password itself, but has no certificate that proves who it is")

// Connector is watched.Connector for settings whose TLS is that of a Trust.
func Connector(cfg *mysql.Config, trust certificate.Trust) (driver.Connector, error) {
	if trust != (certificate.Trust{}) || isThisMachine(cfg.TLS.ServerName) {
		return watched.Connector(cfg)
	}
	registerPlugins()
	unproved, verified := cfg.Clone(), cfg.Clone()
	unproved.ServerPubKey = withholding
	verified.AllowFallbackToPlaintext, verified.TLS.InsecureSkipVerify = false, false
	first, err := watched.Connector(unproved)
	if err != nil {
		return nil, err
	}
	second, err := watched.Connector(verified)
	return connector{first, second}, err
}

func isThisMachine(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback() || address.IsUnspecified()
}

// connector logs in with a scramble if it can. Otherwise it connects again, and insists on a certificate.
type connector struct {
	driver.Connector
	verified driver.Connector
}

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := c.Connector.Connect(ctx)
	if !errors.Is(err, ErrWithheld) {
		return conn, err
	}
	if conn, err = c.verified.Connect(ctx); certificate.IsRefusal(err) || errors.Is(err, mysql.ErrNoTLS) {
		return nil, ErrWithheld
	}
	return conn, err
}

// withholding names a key that encrypts nothing. The driver's plugins are global, and the server's key is the only setting
// of a connection that it shows them. So a connection that has this key is one on which the password is withheld.
const withholding = "withhold the password"

// registerPlugins replaces the two plugins that send a password unasked by the user. The driver allows no other that does.
var registerPlugins = sync.OnceFunc(func() {
	mysql.RegisterServerPubKey(withholding, &rsa.PublicKey{N: new(big.Int)})
	mysql.RegisterAuthPlugin("caching_sha2_password", func() mysql.AuthPlugin { return &cachingSHA2{sender{keyRequest: 2}} })
	mysql.RegisterAuthPlugin("sha256_password", func() mysql.AuthPlugin { return &sender{keyRequest: 1} })
})
