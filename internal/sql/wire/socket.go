package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/varvedb/varve/internal/tenant/quota"
)

// A client gets this long, and this many bytes, to log in.
const (
	loginLimit = 45 * time.Second
	loginBytes = 64 << 10
)

// acceptor outlasts errors such as running out of files, at which the protocol
// library would stop accepting for good.
type acceptor struct {
	net.Listener
	server *Server
}

func (a acceptor) Accept() (net.Conn, error) {
	for {
		conn, err := a.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err == nil {
			return a.server.admit(conn), nil
		}
		a.server.cfg.Logger.Warn("cannot accept connections", "err", err)
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *Server) admit(conn net.Conn) *socket {
	conn.SetDeadline(time.Now().Add(loginLimit))
	c := &client{server: s}
	c.socket = &socket{Conn: conn, client: c, allowance: loginBytes, accepted: time.Now()}
	c.socket.closed, c.socket.close = context.WithCancel(context.Background())
	c.socket.leaveLobby = s.lobby.Enter(c.socket)
	s.lobby.SpareFiles(quota.FilesInUse(conn), quota.FileLimit())
	s.clients.Store(c, nil)
	s.connected.Add(1)
	s.sockets.Add(1)
	return c.socket
}

// socket is a client's connection, below any TLS.
type socket struct {
	net.Conn
	client     *client
	allowance  int    // bytes that it may still send before it has logged in
	opening    []byte // the first that it sent, up to openingBytes
	trusted    bool
	released   bool // nothing more is to be read; closeRead alone would let in what has arrived by then
	accepted   time.Time
	leaveLobby func()

	reads, writes calls

	closed context.Context
	close  context.CancelFunc
}

func (s *socket) Read(p []byte) (int, error) {
	if s.released {
		return 0, io.EOF
	} else if s.trusted {
		s.reads.count.Add(1)
		defer s.reads.count.Add(1)
		return s.Conn.Read(p)
	}
	if s.allowance <= 0 {
		return 0, errors.New("too many bytes before login")
	}
	n, err := s.Conn.Read(p[:min(len(p), s.allowance)])
	s.allowance -= n
	s.opening = append(s.opening, p[:min(n, openingBytes-len(s.opening))]...)
	return n, err
}

// Write goes piece by piece, so that a slow link can be told from a client that has stopped reading.
func (s *socket) Write(p []byte) (written int, err error) {
	const pieceBytes = 1 << 20
	for written < len(p) && err == nil {
		var n int
		s.writes.count.Add(1)
		n, err = s.Conn.Write(p[written:min(len(p), written+pieceBytes)])
		s.writes.count.Add(1)
		written += n
	}
	return written, err
}

func (s *socket) trust() {
	s.leaveLobby()
	s.trusted = true
	s.SetDeadline(time.Time{})
}

func (s *socket) Close() error {
	s.leaveLobby()
	s.close()
	return s.Conn.Close()
}

// closeRead ends the connection when it next waits for a command.
func (s *socket) closeRead() {
	if half, ok := s.Conn.(interface{ CloseRead() error }); ok {
		half.CloseRead()
	}
}

// hungUp reports, without reading, whether the client has closed its end.
func (s *socket) hungUp() (gone bool) {
	if conn, ok := s.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { gone = pollHangUp(fd) })
		}
	}
	return gone
}
