package wire

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"github.com/dolthub/vitess/go/mysql"
)

// handshake sits between the protocol library and a client that has not logged in. The library allocates
// whatever a packet's header announces, so it is given only whole packets, of at most loginBytes.
//
// Nothing can be put above the TLS that the library would start, so this starts it instead. The library
// sees the first packet inside TLS as the client's first, and is told of the encryption once it has parsed that.
type handshake struct {
	net.Conn // the socket, or TLS over it
	library  *mysql.Conn
	offered  *tls.Config // nil once the client has had its chance to ask for TLS
	pending  []byte
}

func newHandshake(c *mysql.Conn, offered *tls.Config) *handshake {
	h := &handshake{Conn: c.Conn, library: c, offered: offered}
	c.Conn = h
	h.libraryReadsFrom(h)
	return h
}

func (h *handshake) libraryReadsFrom(r io.Reader) {
	(*unexported[*bufio.Reader](h.library, "bufferedReader")).Reset(r)
}

func (h *handshake) Read(b []byte) (n int, err error) {
	if len(h.pending) == 0 {
		if h.pending, err = h.nextPacket(); err != nil {
			return 0, err
		}
	}
	n = copy(b, h.pending)
	h.pending = h.pending[n:]
	return n, nil
}

func (h *handshake) nextPacket() ([]byte, error) {
	const tlsByte, tlsBit = headerBytes + 1, mysql.CapabilityClientSSL >> 8 // of the client's flags
	offered := h.offered
	h.offered = nil
	packet, err := h.readPacket()
	if err != nil || offered == nil || len(packet) <= tlsByte || packet[tlsByte]&tlsBit == 0 {
		return packet, err
	}
	h.Conn = tls.Server(h.Conn, offered)
	*unexported[uint8](h.library, "sequence")++
	if packet, err = h.readPacket(); len(packet) > tlsByte {
		packet[tlsByte] &^= tlsBit
	}
	return packet, err
}

// readPacket reads no further than the packet's end, as TLS or a command may follow.
func (h *handshake) readPacket() ([]byte, error) {
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(h.Conn, header); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header) & mysql.MaxPacketSize)
	if size > loginBytes {
		return nil, errors.New("too large a packet before login")
	}
	body, err := io.ReadAll(io.LimitReader(h.Conn, size))
	if err != nil {
		return nil, err
	} else if int64(len(body)) < size {
		return nil, io.ErrUnexpectedEOF
	}
	return append(header, body...), nil
}

// revealTLS leaves the library as if it had started TLS itself, except that it still reads through h.
func (h *handshake) revealTLS() {
	if _, encrypted := h.Conn.(*tls.Conn); encrypted && h.library.Conn == h {
		h.library.Conn = h.Conn
		h.library.Capabilities |= mysql.CapabilityClientSSL
	}
}

// HandleUser is the first thing that the library calls after it has parsed the client's answer to its greeting.
func (m authMethod) HandleUser(conn *mysql.Conn, user string) bool {
	clientOf(conn).handshake.revealTLS()
	return m.AuthMethod.HandleUser(conn, clientOf(conn).decodeUser(user))
}

// finish takes h from under the library.
func (h *handshake) finish() {
	h.library.Conn, h.pending = h.Conn, nil
	h.libraryReadsFrom(h.Conn)
}
