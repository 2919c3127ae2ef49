package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
)

// Conn carries frames. One goroutine may send while another receives, and any may call Close.
type Conn struct {
	Peer ID
	framer

	via    ID // the node that relays it, if any
	socket net.Conn
	tls    *tls.Conn
	heard  atomic.Bool // as a multiplexed connection, it has carried something here since this was last cleared

	closed context.Context
	close  context.CancelFunc
}

func newConn(socket net.Conn, secured *tls.Conn) *Conn {
	c := &Conn{framer: newFramer(secured), socket: socket, tls: secured}
	c.closed, c.close = context.WithCancel(context.Background())
	return c
}

// Close hangs up at once. TLS's close_notify is left out, as it could wait for the peer.
func (c *Conn) Close() {
	c.close()
	c.socket.Close()
}
