// Package netcut partitions TCP connections on one machine.
package netcut

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
)

// Way is a manner of cutting a link. Bytes that are held arrive late, when the
// link is healed, as TCP would deliver them.
type Way string

// The ways. A request is what the dialling side sends.
const (
	Whole        Way = ""
	HoldAll      Way = "silent"
	HoldRequests Way = "one-way, requests held"
	HoldReplies  Way = "one-way, replies held"
	Refuse       Way = "refused"
)

var errRefused = errors.New("netcut: the link is cut")

// Link is a set of connections that are cut together. The zero Link is whole.
type Link struct {
	mu      sync.Mutex
	way     Way
	changed chan struct{} // closed when way next changes; nil until someone waits
	conns   map[*conn]struct{}
}

// Set cuts the link or, given Whole, heals it.
func (l *Link) Set(way Way) {
	l.mu.Lock()
	l.way = way
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
	var broken map[*conn]struct{}
	if way == Refuse {
		broken, l.conns = l.conns, nil
	}
	l.mu.Unlock()
	for c := range broken {
		c.Close()
	}
}

// pass waits while the link holds bytes in the given direction.
func (l *Link) pass(ctx context.Context, direction Way) error {
	for {
		l.mu.Lock()
		way := l.way
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mu.Unlock()
		if way == Refuse {
			return errRefused
		} else if way != HoldAll && way != direction {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return net.ErrClosed
		}
	}
}

// Dial opens a connection over the link.
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	for _, direction := range []Way{HoldRequests, HoldReplies} { // a handshake needs both
		if err := l.pass(ctx, direction); err != nil {
			return nil, err
		}
	}
	raw, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw, link: l}
	c.open, c.close = context.WithCancel(context.Background())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		l.conns = map[*conn]struct{}{}
	}
	l.conns[c] = struct{}{}
	return c, nil
}

// Proxy joins each connection that listener accepts to target, over the link,
// until listener is closed.
func (l *Link) Proxy(listener net.Listener, target string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go l.join(ctx, near, target)
	}
}

func (l *Link) join(ctx context.Context, near net.Conn, target string) {
	defer near.Close()
	far, err := l.Dial(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { far.Close() })()
	go func() {
		io.Copy(far, near)
		l.pass(ctx, HoldRequests) // news of a close is held like any other
		far.Close()
	}()
	io.Copy(near, far)
}

type conn struct {
	net.Conn
	link  *Link
	open  context.Context
	close context.CancelFunc
}

func (c *conn) Write(p []byte) (int, error) {
	if err := c.link.pass(c.open, HoldRequests); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.link.pass(c.open, HoldReplies); err != nil {
		return 0, err
	}
	return n, err
}

func (c *conn) Close() error {
	c.close()
	c.link.mu.Lock()
	delete(c.link.conns, c)
	c.link.mu.Unlock()
	return c.Conn.Close()
}
