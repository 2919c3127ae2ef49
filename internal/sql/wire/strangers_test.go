package wire_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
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
	salt     []byte
}

func (r *rig) greet(encrypted bool) stranger {
	conn, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(waitLimit))
	c := &rawClient{r.t, conn, bufio.NewReader(conn)}
	_, greeting, _ := bytes.Cut(c.read(), []byte{0}) // after the version
	salt := slices.Concat(greeting[4:12], greeting[31:43])
	const protocol41, withTLS, secure, withPlugin, utf8mb4 = 1 << 9, 1 << 11, 1 << 15, 1 << 19, 45
	head := make([]byte, 32)
	head[8] = utf8mb4
	if !encrypted {
		binary.LittleEndian.PutUint32(head, protocol41|secure|withPlugin)
		return stranger{c, 1, string(head), salt}
	}
	binary.LittleEndian.PutUint32(head, protocol41|secure|withPlugin|withTLS)
	c.write(1, head)
	inner := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	return stranger{&rawClient{r.t, inner, bufio.NewReader(inner)}, 2, string(head), salt}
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

// expectHangUp must succeed well before the time for logging in is over.
func (s stranger) expectHangUp() {
	s.t.Helper()
	if _, err := io.Copy(io.Discard, s.in); os.IsTimeout(err) {
		s.t.Fatal("the server is still waiting")
	}
}

func TestAStrangerCannotAnnounceALargePacket(t *testing.T) {
	r := newEncryptingRig(t)
	r.dial("root@/").must("create user native "+byNativeHash, "create user sha identified with caching_sha2_password by 'p'")
	for _, test := range []struct {
		name      string
		encrypted bool
		user      string // for whom the server asks another question first
	}{
		{"the first packet", false, ""}, {"the first inside TLS", true, ""},
		{"after a switch of plugins", false, "native"}, {"after a switch inside TLS", true, "native"}, {"the password", true, "sha"},
	} {
		t.Log(test.name)
		s := r.greet(test.encrypted)
		if test.user != "" {
			if got := s.answer(test.user, "scramble", "caching_sha2_password"); len(got) == 0 || got[0] == 0xff {
				t.Fatalf("got %q", got)
			}
			s.sequence += 2
		}
		bytes := allocatedBy(func() {
			s.Write(header(s.sequence, 1<<24-1))
			s.expectHangUp()
		})
		if bytes >= 1<<24-1 {
			t.Errorf("four bytes made the server allocate %d MiB", bytes>>20)
		}
	}
}

func TestStrangersGiveWayWhenFilesRunShort(t *testing.T) {
	const files = 1000
	r := newRig(t, wire.Config{})
	var usual syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
		t.Skip(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	for last := uintptr(0); last < files*88/100; {
		filler, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer filler.Close()
		last = filler.Fd()
	}
	oldest := r.greet(false)
	for range 30 { // each takes two files, as both of its ends are in this process
		r.greet(false)
	}
	oldest.expectHangUp()
	r.dial("root@/d")
}
