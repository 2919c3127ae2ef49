package wire

import (
	"bytes"
	"runtime"
	"sync"
)

// A write to a socket costs more than the point statement that it answers, and leaves the processor's caches full of the kernel.
// So while a tenant has a backlog, its short replies gather in an outbox, and leave together once the statements that
// are ready have run. To the client that is a slightly longer network. See journal/point-statements.md.
//
// Invariant: a connection neither runs a command, writes nor hangs up while it has a reply in the outbox.

const (
	maxPostedBytes = 2 << 10
	maxBatch       = 64
)

// outbox is for any goroutine.
type outbox struct {
	mu   sync.Mutex
	open *batch // which has a goroutine on its way, or nil
}

// batch is replies that leave together.
type batch struct {
	data    []byte
	replies []postedReply
}

type postedReply struct {
	to   *socket
	size int
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// post copies a reply. It waits only for the same socket's last, as TLS may write one in two parts.
func (o *outbox) post(to *socket, reply []byte) {
	to.posted.Lock()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open == nil || len(o.open.replies) == maxBatch {
		o.open = batches.Get().(*batch)
		go o.deliver(o.open)
	}
	b := o.open
	b.data, b.replies = append(b.data, reply...), append(b.replies, postedReply{to, len(reply)})
}

func (o *outbox) deliver(b *batch) {
	runtime.Gosched() // or it would be the very next to run
	o.mu.Lock()
	if o.open == b {
		o.open = nil
	}
	o.mu.Unlock()
	data := b.data
	for _, reply := range b.replies {
		reply.to.deliver(data[:reply.size])
		data = data[reply.size:]
	}
	clear(b.replies)
	b.data, b.replies = b.data[:0], b.replies[:0]
	batches.Put(b)
}

// deliver never waits, so a client that has stopped reading holds up no other.
func (s *socket) deliver(reply []byte) {
	rest := reply[s.writeSome(reply):]
	if len(rest) == 0 {
		s.posted.Unlock()
		return
	}
	go func(rest []byte) {
		defer s.posted.Unlock()
		if _, err := s.writeAll(rest); err != nil {
			s.Close()
		}
	}(bytes.Clone(rest))
}

// awaitDelivery waits for the reply that is in the outbox, if any.
func (s *socket) awaitDelivery() {
	s.posted.Lock()
	defer s.posted.Unlock()
}

// delivered reports whether awaitDelivery would not wait. It is for any goroutine.
func (s *socket) delivered() bool {
	if !s.posted.TryLock() {
		return false
	}
	s.posted.Unlock()
	return true
}
