package wire

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/base/prefetch"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/session"
)

const statusInReadOnlyTransaction = 0x2000

// client is the state of one connection. Other goroutines use only its socket and its atomic fields.
type client struct {
	packets
	server *Server
	socket socket

	// These are settled by the login.
	id               uint32
	salt             []byte
	capabilities     uint32          // that both sides have
	program, library string          // see claim
	collation        sql.CollationID // that the client named
	account          *mysql_db.User  // as it was when the password was checked
	isDump           bool
	holder           string // the user whose place it has, which COM_CHANGE_USER does not change

	session       atomic.Pointer[session.Session] // nil until it has logged in
	answering     atomic.Bool                     // a statement is running, or its reply is being sent
	inTransaction atomic.Bool                     // as of its last reply
	status        uint16                          // for its next reply
	sentAhead     bool                            // it has pipelined commands in its present transaction
	toldOfLoss    bool                            // its last reply ended its transaction, and needs no ROLLBACK
	turnedAway    bool                            // a statement was refused because the node is stopping
	trailed       int                             // how many have been run all the same

	reply      reply
	statements statements
	cursors    cursors
	file       *file // that the running statement has asked for
}

// serve is a connection's goroutine.
func (c *client) serve() {
	defer c.hangUp()
	contain.Run(c.converse)
}

func (c *client) converse() error {
	c.answer(c.fail(c.logIn()))
	for c.goesOn() {
		c.answer(c.runCommand())
	}
	return c.failed
}

// answer ends an exchange. It is the only place where a whole reply leaves, so that a short one is a single write.
func (c *client) answer(err error) {
	if c.held.active {
		err = c.endHeldCommand(err)
		if c.held.active {
			return
		}
	}
	if _, coded := errors.AsType[*mysql.SQLError](err); coded || err != nil && c.failed == nil {
		c.sendError(err)
	}
	if err == nil {
		c.economize()
	}
	c.flush()
	c.socket.outbox = nil
	c.answering.Store(false)
	if c.statements.longBytes == 0 {
		c.release()
	}
}

// economize comes before a reply leaves, and spares the kernel some work.
func (c *client) economize() {
	const ackDelay = 40 * time.Millisecond // Linux's least
	s := c.session.Load()
	if began, _ := s.RunningSince(); time.Since(began) > ackDelay {
		c.socket.control(delayAcks)
	}
	if len(c.out) <= maxPostedBytes && c.in.Buffered() == 0 && s.Backlogged() {
		c.socket.outbox = &c.server.outbox
	}
}

// goesOn reports whether to read another command. A client that has been turned away is still told that the rest of its pipeline has not run.
func (c *client) goesOn() bool {
	return c.failed == nil && !c.session.Load().Released() && (!c.turnedAway || c.in.Buffered() > 0)
}

func (c *client) hangUp() {
	if s := c.session.Load(); s != nil {
		c.server.places.Give(c.holder)
		c.cursors.closeAll()
		s.Close()
	}
	c.release()
	c.socket.awaitDelivery()
	c.socket.Close()
	c.server.clients.Delete(c)
	c.server.connected.Add(-1)
	if c.isDump {
		c.server.dumps.Add(-1)
	}
}

// kill is for any goroutine.
func (c *client) kill() {
	if s := c.session.Load(); s != nil {
		s.Kill()
	}
	c.socket.Close()
}

func (c *client) can(capability uint32) bool { return c.capabilities&capability != 0 }

// encryption returns nil unless the client uses TLS.
func (c *client) encryption() *tls.ConnectionState {
	if conn, ok := c.conn.(*tls.Conn); ok {
		return new(conn.ConnectionState())
	}
	return nil
}

// startSession takes the place of any earlier session, and of all that the connection kept for it.
func (c *client) startSession() *session.Session {
	if old := c.session.Load(); old != nil {
		old.Reset()
	}
	c.statements = statements{lastID: c.statements.lastID}
	c.cursors.closeAll()
	user := account.IdentityOf(c.account)
	c.socket.busy = prefetch.List{}
	c.socket.busy.Add(c, c.reservation)
	s := c.server.cfg.Engine.NewSession(
		sql.Client{User: user.User, Address: user.Host, Capabilities: c.capabilities},
		session.Conn{
			ID:        c.id,
			Account:   user,
			Address:   c.socket.RemoteAddr().String(),
			Close:     func() { c.socket.Close() },
			Busy:      &c.socket.busy,
			Pipelines: c.pipelines,
			Arrival:   c.socket.lastArrival,
			ReadFile:  c.readFile,
			Collation: c.collation,
			Program:   c.program,
			Library:   c.library,
			TLS:       c.encryption(),
		})
	c.session.Store(s)
	c.payer = s
	return s
}

// updateStatus must precede a reply to anything that may have changed the session.
func (c *client) updateStatus() {
	s := c.session.Load()
	c.status = 0
	if s.Autocommit() {
		c.status |= mysql.ServerStatusAutocommit
	}
	if open, readOnly := s.InTransaction(); readOnly {
		c.status |= mysql.ServerInTransaction | statusInReadOnlyTransaction
	} else if open {
		c.status |= mysql.ServerInTransaction
	}
	c.inTransaction.Store(c.status&mysql.ServerInTransaction != 0)
}
