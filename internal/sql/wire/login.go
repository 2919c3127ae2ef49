package wire

import (
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// syncAccounts brings those that logins are checked against up to date.
func (c *client) syncAccounts() error { return c.server.cfg.Engine.Sync(c.socket.closed) }

// confirmLogin refuses a login whose password was checked against an account that has changed. A client
// chooses when to send its password, and could hold it back until ALTER USER had returned.
func (c *client) confirmLogin(userData mysql.Getter) error {
	if err := c.syncAccounts(); err != nil {
		return err
	}
	login := userData.(loggedIn)
	now := account.Match(c.server.cfg.Engine.Grants(), login.name, hostOf(c.socket.RemoteAddr()))
	if now == nil || !account.SameLogin(login.account, now) {
		return sqlerr.AccessDenied.New("Access denied for user '%s': the account changed during the login", login.name)
	}
	return nil
}
