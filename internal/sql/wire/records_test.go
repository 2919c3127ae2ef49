package wire

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/varvedb/varve/internal/tenant/quota"
)

// corked keeps what is written to it, once kept is not nil.
type corked struct {
	net.Conn
	kept []byte
}

func (c *corked) Write(p []byte) (int, error) {
	if c.kept == nil {
		return c.Conn.Write(p)
	}
	c.kept = append(c.kept, p...)
	return len(p), nil
}

func TestAStatementInALaterTLSRecordIsSeenToFollow(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	near, far := net.Pipe()
	defer near.Close()
	c := &client{socket: socket{Conn: near, trusted: true}}
	c.packets = newPackets(tls.Server(&c.socket, &tls.Config{Certificates: web.TLS.Certificates}), t.Context(), quota.NewPackets(1))
	const query = "\x02\x00\x00\x00\x03x"
	go func() {
		link := &corked{Conn: far}
		conn := tls.Client(link, &tls.Config{InsecureSkipVerify: true})
		conn.Handshake()
		for range 2 {
			link.kept = []byte{}
			conn.Write([]byte(query))
			conn.Write([]byte(query))
			far.Write(link.kept)
		}
	}()
	for i, want := range []bool{true, false, true, false} {
		if _, err := io.CopyN(io.Discard, &c.in, int64(len(query))); err != nil || c.statementFollows() != want {
			t.Fatalf("after statement %d, another follows: want %v (%v)", i, want, err)
		}
	}
}
