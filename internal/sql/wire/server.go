// Package wire speaks the MySQL client/server protocol, with a goroutine and a session for each connection.
// The framing and the handshake are Vitess's. Around them this package adds admission control, and one
// watchdog that enforces every client's timeouts, so that a statement needs no timer of its own.
//
// Invariants:
//   - A client that has not logged in gets a bounded time and number of bytes, and does not count against MaxConnections.
//   - A large packet is charged to the node's budget, and to the shares of its database and its account, before it is read.
package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	vitesslog "github.com/dolthub/vitess/go/vt/log"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/setting"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// drainLimit is how long running statements get to finish at shutdown.
const drainLimit = 5 * time.Second

// Config is what a Server needs.
type Config struct {
	Engine *session.Engine
	// TLS is offered to clients, if it is not nil. RequireTLS turns the others away.
	TLS        *tls.Config
	RequireTLS bool
	// PacketBytes bounds the large packets that are being read or acted on, over
	// all connections. A few more packets may be on top of it: see quota.Packets.
	PacketBytes    int64
	MaxConnections int
	// Logins slows the guessing of passwords. If it is nil, the server makes its own.
	Logins *account.Throttle
	Logger *slog.Logger
}

// Server serves the clients of one listener.
type Server struct {
	cfg      Config
	listener *mysql.Listener
	auth     authServer
	budget   *quota.Packets
	// places are for clients that have logged in. Others take none, or anybody
	// who can reach the port could lock everybody out.
	places *quota.Places
	lobby  quota.Lobby // has the others

	clients   sync.Map // the set of *client
	connected atomic.Int64
	sockets   sync.WaitGroup

	stop       context.CancelFunc
	background sync.WaitGroup
}

// quietProtocolLog keeps the protocol library from logging every client's mistakes as errors.
var quietProtocolLog = sync.OnceFunc(func() {
	print := func(args ...any) { slog.Debug(fmt.Sprint(args...)) }
	printf := func(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }
	vitesslog.Info, vitesslog.Warning, vitesslog.Error = print, print, print
	vitesslog.Infof, vitesslog.Warningf, vitesslog.Errorf = printf, printf, printf
})

// Start serves clients until Close.
func Start(listener net.Listener, cfg Config) (_ *Server, err error) {
	quietProtocolLog()
	s := &Server{cfg: cfg, budget: quota.NewPackets(cfg.PacketBytes), places: quota.NewPlaces(cfg.MaxConnections)}
	if cfg.Logins == nil {
		cfg.Logins = account.NewThrottle(cfg.Logger)
	}
	s.auth = newAuthServer(cfg.Engine.Grants(), cfg.Logins)
	s.listener, err = mysql.NewListenerWithConfig(mysql.ListenerConfig{
		Listener:           acceptor{listener, s},
		AuthServer:         s.auth,
		Handler:            handler{s},
		ConnReadBufferSize: bufferBytes,
	})
	if err != nil {
		return nil, err
	}
	setting.Report("max_connections", int64(cfg.MaxConnections))
	setting.Report("slow_query_log", true)
	setting.Report("require_secure_transport", cfg.RequireTLS)
	s.listener.ServerVersion, s.listener.TLSConfig = variable.Version, cfg.TLS

	var running context.Context
	running, s.stop = context.WithCancel(context.Background())
	s.background.Go(s.listener.Accept)
	s.background.Go(func() { s.watchdog(running) })
	return s, nil
}

// Connections returns how many clients are connected.
func (s *Server) Connections() int { return int(s.connected.Load()) }

func (s *Server) eachClient(visit func(*client)) {
	for c := range s.clients.Range {
		visit(c.(*client))
	}
}

// Close stops accepting, lets running statements finish and answer, so that no
// commit is left in doubt, and returns when every transaction has been ended.
func (s *Server) Close() {
	s.listener.Close()
	s.stop()
	s.background.Wait()
	s.eachClient(func(c *client) { c.socket.closeRead() })
	defer time.AfterFunc(drainLimit, func() { s.eachClient((*client).kill) }).Stop()
	s.sockets.Wait()
}
