// Package wire speaks the MySQL client/server protocol, with a goroutine and a session for each connection.
// The goroutine logs the client in, and then runs its commands, each through one table. One watchdog
// enforces every client's timeouts, so that a statement needs no timer of its own.
//
// Invariants:
//   - A client that has not logged in gets a bounded time and number of bytes, and does not count against MaxConnections.
//   - A large packet is charged to the node's budget, and to the shares of its database and its account, before it is read.
package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/setting"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
)

const (
	// drainLimit is how long running statements get to finish at shutdown, and open transactions to send another.
	drainLimit = 5 * time.Second
	// quietLimit is how long any other client must have been silent before it is disconnected without a word.
	quietLimit = 250 * time.Millisecond
)

var errStopping = sqlerr.Replaced.New("Not committed: this node is stopping; reconnect, and run the transaction again")

// Config is what a Server needs.
type Config struct {
	Engine *session.Engine
	// TLS is offered to clients, if it is not nil. RequireTLS turns the others away.
	// Both are off by default: see --tls-cert and --require-tls in cmd/varve/serve.go.
	TLS        *tls.Config
	RequireTLS bool
	// PacketBytes bounds the large packets that are being read or acted on, over
	// all connections. A few more packets may be on top of it: see quota.Packets.
	PacketBytes int64
	// LargestPacket, unless it is zero, bounds one packet, which is copied a few times.
	LargestPacket int64
	// SpareBytes, if it is not nil, says how much more they may take at the moment.
	SpareBytes     func() int64
	MaxConnections int
	// Logins slows the guessing of passwords. If it is nil, the server makes its own.
	Logins *account.Throttle
	// Digests spares logins the slow hash. If it is nil, the server makes its own.
	Digests *account.Digests
	Logger  *slog.Logger
}

// Server serves the clients of one listener.
type Server struct {
	cfg      Config
	listener net.Listener
	budget   *quota.Packets
	// places are for clients that have logged in. Others take none, or anybody
	// who can reach the port could lock everybody out.
	places *quota.Places
	lobby  quota.Lobby // has the others

	outbox    outbox
	clients   sync.Map // the set of *client
	connected atomic.Int64
	sockets   sync.WaitGroup

	dumps       atomic.Int64 // how many clients are dump tools
	endingDumps atomic.Bool

	stopping   atomic.Bool // statements are refused
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Start serves clients until Close.
func Start(listener net.Listener, cfg Config) (*Server, error) {
	if cfg.Logins == nil {
		cfg.Logins = account.NewThrottle(cfg.Logger)
	}
	cfg.Digests = cmp.Or(cfg.Digests, new(account.Digests))
	s := &Server{cfg: cfg, listener: listener, budget: quota.NewPackets(cfg.PacketBytes).Borrowing(cfg.SpareBytes), places: quota.NewPlaces(cfg.MaxConnections)}
	setting.Report("max_connections", int64(cfg.MaxConnections))
	setting.Report("slow_query_log", true)
	setting.Report("require_secure_transport", cfg.RequireTLS)

	var running context.Context
	running, s.stop = context.WithCancel(context.Background())
	s.background.Go(s.accept)
	s.background.Go(func() { s.watchdog(running) })
	return s, nil
}

// accept outlasts errors such as running out of files.
func (s *Server) accept() {
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			s.sockets.Go(s.admit(conn).serve)
			continue
		}
		s.cfg.Logger.Warn("cannot accept connections", "err", err)
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *Server) admit(conn net.Conn) *client {
	conn.SetDeadline(time.Now().Add(loginLimit))
	c := &client{server: s, socket: socket{Conn: conn, allowance: loginBytes, accepted: time.Now(), witnesses: s.cfg.Engine.Witnesses()}}
	sock := &c.socket
	if conn, ok := conn.(syscall.Conn); ok {
		sock.raw, _ = conn.SyscallConn()
	}
	sock.closed, sock.close = context.WithCancel(context.Background())
	sock.leaveLobby = s.lobby.Enter(sock)
	s.lobby.SpareFiles(quota.FilesInUse(conn), quota.FileLimit())
	c.packets = newPackets(sock, sock.closed, s.budget)
	c.largest = s.cfg.LargestPacket
	c.reply.stream = c.streamBatch
	s.clients.Store(c, nil)
	s.connected.Add(1)
	return c
}

// Connections returns how many clients are connected.
func (s *Server) Connections() int { return int(s.connected.Load()) }

func (s *Server) eachClient(visit func(*client)) {
	for c := range s.clients.Range {
		visit(c.(*client))
	}
}

// Drain stops accepting clients and statements, and returns when those that it has accepted have been answered, or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.stopping.Store(true)
	s.listener.Close()
	s.eachClient(func(c *client) {
		for (c.answering.Load() || !c.socket.delivered()) && ctx.Err() == nil {
			time.Sleep(quietLimit / 25)
		}
	})
}

// Close stops accepting, lets running statements finish and answer, and returns when every transaction has been ended.
// A client whose connection ends under a statement cannot tell whether that has committed. So one that is
// busy, or in a transaction, is disconnected only after its next statement, which is refused.
func (s *Server) Close() {
	s.stopping.Store(true)
	s.listener.Close()
	s.stop()
	s.background.Wait()
	ticker := time.NewTicker(quietLimit / 25)
	defer ticker.Stop()
	for began := time.Now(); s.Connections() > 0 && time.Since(began) < drainLimit; <-ticker.C {
		s.eachClient(func(c *client) {
			if c.quiet() {
				c.socket.closeRead()
			}
		})
	}
	s.eachClient((*client).kill)
	s.sockets.Wait()
}

// quiet reports whether a client is unlikely to be about to commit. It is for the watchdog's goroutine, or for after its end.
func (c *client) quiet() bool {
	session := c.session.Load()
	if session == nil {
		return true
	}
	_, running := session.RunningSince() // it may be reading the client's file
	return c.socket.reads.blockedFor() > quietLimit && !running && !c.inTransaction.Load()
}
