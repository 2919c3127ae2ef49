package wire

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// accounts brings those that logins are checked against up to date, and returns them.
func (c *client) accounts() (system.Accounts, error) {
	engine := c.server.cfg.Engine
	err := engine.Sync(c.socket.closed)
	return engine.Accounts(), err
}

// confirmLogin refuses a login whose account has changed since it began. A client
// chooses when to send its password, and could hold it back until ALTER USER had returned.
func (c *client) confirmLogin(began system.Accounts, login mysql.Getter) error {
	now, err := c.accounts()
	if err != nil {
		return err
	}
	user := login.(sql.MysqlConnectionUser)
	if same, err := account.SameLogin(began, now, user.User, user.Host); same || err != nil {
		return err
	}
	return sqlerr.AccessDenied.New("Access denied for user '%s': the account changed during the login", user.User)
}
