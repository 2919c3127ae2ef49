package wire_test

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

func newEncryptingRig(t *testing.T) *rig {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	return newRig(t, wire.Config{TLS: &tls.Config{Certificates: web.TLS.Certificates}})
}

// stranger is a client that has not logged in.
type stranger struct {
	*rawClient
	sequence byte   // of its next packet
	head     string // the part of its answer to the greeting that precedes the user's name
}

func (r *rig) greet(encrypted bool) stranger {
	conn, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(waitLimit))
	c := &rawClient{r.t, conn, bufio.NewReader(conn)}
	c.read()
	const protocol41, withTLS, secure, withPlugin, utf8mb4 = 1 << 9, 1 << 11, 1 << 15, 1 << 19, 45
	head := make([]byte, 32)
	head[8] = utf8mb4
	if !encrypted {
		binary.LittleEndian.PutUint32(head, protocol41|secure|withPlugin)
		return stranger{c, 1, string(head)}
	}
	binary.LittleEndian.PutUint32(head, protocol41|secure|withPlugin|withTLS)
	c.write(1, head)
	inner := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	return stranger{&rawClient{r.t, inner, bufio.NewReader(inner)}, 2, string(head)}
}

// answer answers the greeting, and returns the server's next packet.
func (s stranger) answer(user, scramble, plugin string) []byte {
	s.write(s.sequence, []byte(s.head+user+"\x00"+string([]byte{byte(len(scramble))})+scramble+plugin+"\x00"))
	return s.read()
}

func allocatedBy(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoScrambleGetsALongPasswordHashed(t *testing.T) {
	r := newEncryptingRig(t)
	r.dial("root@/").must("create user u identified with caching_sha2_password by 'p'", "create user open identified with caching_sha2_password")
	s := r.greet(true)
	if got := s.answer("u", "\x01", "caching_sha2_password"); string(got) != "\x01\x04" {
		t.Fatalf("the server did not ask for the password: %q", got)
	}
	bytes := allocatedBy(func() {
		s.write(4, []byte(strings.Repeat("x", 20_000)+"\x00"))
		if got := s.read(); len(got) == 0 || got[0] != 0xff {
			t.Errorf("got %q", got)
		}
	})
	if bytes > 100<<20 {
		t.Errorf("one login allocated %d MiB", bytes>>20)
	}
	for user, want := range map[string]byte{"u": 0xff, "open": 0} {
		if got := r.greet(true).answer(user, "\x00", "caching_sha2_password"); len(got) == 0 || got[0] != want {
			t.Errorf("%s, with no password, got %q", user, got)
		}
	}
}
