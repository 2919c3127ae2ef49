package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/prefetch"
)

// socket is a client's connection, below any TLS.
type socket struct {
	net.Conn
	allowance  int // bytes that it may still send before it has logged in
	trusted    bool
	shut       bool // for now, reads fail without asking the kernel
	accepted   time.Time
	leaveLobby func()

	witnesses *clock.Panel
	arrival   *clock.Question // of all that has been read, once the client has logged in

	busy prefetch.List // what each command uses, here and in the session

	reads, writes calls
	readsAtWrite  uint64 // reads.count at the last write

	raw     syscall.RawConn // nil if it has no descriptor
	attempt attempt
	reading reading
	outbox  *outbox    // if it is not nil, the next write may go there
	posted  sync.Mutex // held for as long as a reply is in the outbox

	closed context.Context
	close  context.CancelFunc
}

func (s *socket) Read(p []byte) (int, error) {
	if s.shut {
		return 0, os.ErrDeadlineExceeded // the one error that TLS recovers from
	} else if s.trusted {
		s.reads.count.Add(1)
		defer s.reads.count.Add(1)
		n, err := s.read(p)
		s.arrival = s.witnesses.Arrival()
		return n, err
	}
	if s.allowance <= 0 {
		return 0, errors.New("too many bytes before login")
	}
	n, err := s.Conn.Read(p[:min(len(p), s.allowance)])
	s.allowance -= n
	return n, err
}

// reading is the state of read.
type reading struct {
	into   []byte
	count  int
	err    error
	waited bool
	call   func(fd uintptr) bool // socket.tryRead, which is bound once
}

// read is Conn.Read, except that after a wait it has the connection's memory fetched while the kernel does its part.
func (s *socket) read(p []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Read(p)
	}
	r := &s.reading
	if r.call == nil {
		r.call = s.tryRead
	}
	r.into, r.waited = p, false
	err := s.raw.Read(r.call)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.count == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.count, nil
}

// tryRead returns false if nothing has arrived.
func (s *socket) tryRead(fd uintptr) (done bool) {
	r := &s.reading
	if r.waited {
		s.busy.Fetch()
		prefetch.Stack()
	}
	r.waited, r.err = true, syscall.EINTR
	for r.err == syscall.EINTR {
		r.count, r.err = syscall.Read(int(fd), r.into)
	}
	return r.err != syscall.EAGAIN
}

func (s *socket) lastArrival() *clock.Question { return s.arrival }

func (s *socket) Write(p []byte) (int, error) {
	s.readsAtWrite = s.reads.count.Load()
	if s.outbox != nil && s.raw != nil {
		s.outbox.post(s, p)
		return len(p), nil
	}
	s.awaitDelivery()
	return s.writeAll(p)
}

// attempt is the state of writeSome.
type attempt struct {
	data    []byte
	written int
	call    func(fd uintptr) // its write, which is bound once
}

func (a *attempt) write(fd uintptr) { a.written, _ = syscall.Write(int(fd), a.data) }

// writeSome writes what the kernel takes at once. It leaves any error for writeAll to meet again.
func (s *socket) writeSome(p []byte) int {
	a := &s.attempt
	if a.call == nil {
		a.call = a.write
	}
	a.data, a.written = p, 0
	s.raw.Control(a.call)
	a.data = nil
	return max(a.written, 0)
}

// writeAll goes piece by piece, so that a slow link can be told from a client that has stopped reading.
func (s *socket) writeAll(p []byte) (written int, err error) {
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

// wroteLast reports whether nothing has been read since the last write.
func (s *socket) wroteLast() bool { return s.reads.count.Load() == s.readsAtWrite }

func (s *socket) trust() {
	s.leaveLobby()
	s.trusted, s.arrival = true, s.witnesses.Arrival()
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

// control calls use with the socket's descriptor, if it has one.
func (s *socket) control(use func(fd uintptr)) {
	if s.raw != nil {
		s.raw.Control(use)
	}
}

// hungUp reports, without reading, whether the client has closed its end.
func (s *socket) hungUp() (gone bool) {
	s.control(func(fd uintptr) { gone = pollHangUp(fd) })
	return gone
}

// peek returns the start of what has arrived and not been read.
func (s *socket) peek() []byte {
	input, n := make([]byte, inputBytes), 0
	s.control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), input, syscall.MSG_PEEK|syscall.MSG_DONTWAIT) })
	return input[:max(n, 0)]
}

// unacknowledged reports whether the other end has yet to confirm some of what was written.
func (s *socket) unacknowledged() (some bool) {
	s.control(func(fd uintptr) {
		n, err := sendQueueBytes(fd)
		some = err == nil && n > 0
	})
	return some
}
