package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"syscall"
)

// A frame is | length uint32 | bytes |.
const (
	headerBytes = 4
	// keptBytes is the largest buffer that a connection keeps between frames.
	keptBytes = 16 << 10
)

// Conn carries frames. Only Close and Closed may be called while it is in use.
type Conn struct {
	Peer ID

	via    ID // the node that relays it, if any
	socket net.Conn
	tls    *tls.Conn
	header [headerBytes]byte
	buffer []byte
	heard  atomic.Bool // a frame has begun to arrive since this was last cleared

	closed context.Context
	close  context.CancelFunc
}

func newConn(socket net.Conn, secured *tls.Conn) *Conn {
	c := &Conn{socket: socket, tls: secured, buffer: make([]byte, headerBytes, 256)}
	c.closed, c.close = context.WithCancel(context.Background())
	return c
}

// Close hangs up at once. TLS's farewell is left out, as it could wait for the peer.
func (c *Conn) Close() {
	c.close()
	c.socket.Close()
}

// Socket returns the connection below TLS, which is not to be written to.
func (c *Conn) Socket() net.Conn { return c.socket }

// Frame returns an empty frame, to be appended to and sent.
func (c *Conn) Frame() []byte { return c.buffer[:headerBytes] }

// Send sends a frame that began as the result of Frame.
func (c *Conn) Send(frame []byte) error {
	if len(frame) > math.MaxInt32 {
		return fmt.Errorf("a message of %d bytes is too large to send to another node", len(frame))
	}
	if cap(frame) <= keptBytes {
		c.buffer = frame
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-headerBytes))
	_, err := c.tls.Write(frame)
	return err
}

// Receive returns the next frame, which the caller may keep.
func (c *Conn) Receive() ([]byte, error) { return c.ReceiveWithin(nil) }

// ReceiveWithin is Receive, but first passes the frame's size to admit, which may wait for memory.
func (c *Conn) ReceiveWithin(admit func(bytes int) error) ([]byte, error) {
	if _, err := io.ReadFull(c.tls, c.header[:]); err != nil {
		return nil, err
	}
	c.heard.Store(true)
	size := int(binary.LittleEndian.Uint32(c.header[:]))
	if admit != nil {
		if err := admit(size); err != nil {
			return nil, err
		}
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(c.tls, frame)
	return frame, err
}

// SendJSON sends v as one frame.
func (c *Conn) SendJSON(v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return c.Send(append(c.Frame(), data...))
}

// ReceiveJSON decodes the next frame into v.
func (c *Conn) ReceiveJSON(v any) error {
	frame, err := c.Receive()
	if err != nil {
		return err
	}
	return json.Unmarshal(frame, v)
}

// Closed reports whether a connection on which no frame is due has been closed,
// at either end. It costs a system call.
func (c *Conn) Closed() (closed bool) {
	raw, err := c.socket.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			_, _, err := syscall.Recvfrom(int(fd), c.header[:1], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			closed = err != syscall.EAGAIN
		})
	}
	return closed || err != nil
}
