// Package watched makes a command's MySQL connections, which are given up when their server falls silent.
//
// A statement may rightly take days, so it has no time limit, and the machine of a paused server keeps its
// connections open. So while a read or a write is blocked, the server is tested with new logins.
package watched

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/clock"
)

// LogInLimit bounds each login. A node that is standing by takes connections, but greets nobody.
const LogInLimit = 10 * time.Second

// Connector is mysql.NewConnector. A statement on a silent server fails as on any lost connection. The driver
// returns no cause for that, so the cause is logged.
func Connector(cfg *mysql.Config) (driver.Connector, error) {
	plain, err := mysql.NewConnector(cfg)
	if err != nil {
		return nil, err
	}
	cfg, dial := cfg.Clone(), cfg.DialFunc
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	cfg.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return conn{c, address, limitedConnector{plain}}, nil
	}
	watching, err := mysql.NewConnector(cfg)
	return limitedConnector{watching}, err
}

type limitedConnector struct{ driver.Connector }

func (c limitedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	limited, cancel := context.WithTimeout(ctx, LogInLimit)
	defer cancel()
	conn, err := c.Connector.Connect(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("no login within %v: %w", LogInLimit, limited.Err())
	}
	return conn, err
}

type conn struct {
	net.Conn
	address string
	server  driver.Connector
}

func (c conn) Read(p []byte) (int, error) {
	defer c.watch()()
	return c.Conn.Read(p)
}

func (c conn) Write(p []byte) (int, error) {
	defer c.watch()()
	return c.Conn.Write(p)
}

// SyscallConn lets the driver see that the server has closed an idle connection.
func (c conn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(syscall.Conn).SyscallConn() }

func (c conn) watch() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(LogInLimit/2, func() {
		if c.fallsSilent(ctx) {
			slog.Warn(c.address + " has stopped answering")
			c.Close()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// fallsSilent returns true after two logins in a row go unanswered. A refusal counts as an answer, since a node that is stopping still finishes its calls.
func (c conn) fallsSilent(ctx context.Context) bool {
	for wasSilent := false; ctx.Err() == nil; clock.Sleep(ctx, LogInLimit/2) {
		probe, err := c.server.Connect(ctx)
		if err == nil {
			probe.Close()
		}
		silent := errors.Is(err, context.DeadlineExceeded)
		if silent && wasSilent {
			return true
		}
		wasSilent = silent
	}
	return false
}
