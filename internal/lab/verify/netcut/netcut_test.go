package netcut_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/netcut"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// arrives reports whether a byte comes within the limit.
func arrives(c net.Conn, limit time.Duration) bool {
	c.SetReadDeadline(time.Now().Add(limit))
	_, err := io.ReadFull(c, make([]byte, 1))
	return err == nil
}

func TestOneWayCutsHoldBytesUntilHealed(t *testing.T) {
	server, proxy := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	defer proxy.Close()
	var link netcut.Link
	go link.Proxy(proxy, server.Addr().String())
	near := must(net.Dial("tcp", proxy.Addr().String()))
	far := must(server.Accept())
	near.Write([]byte{1})
	arrives(far, time.Minute)

	for way, ends := range map[netcut.Way][2]net.Conn{netcut.HoldRequests: {near, far}, netcut.HoldReplies: {far, near}} {
		link.Set(way)
		near.Write([]byte{1})
		far.Write([]byte{1})
		if !arrives(ends[0], time.Minute) || arrives(ends[1], 50*time.Millisecond) {
			t.Fatalf("%s: the wrong bytes passed", way)
		}
		link.Set(netcut.Whole)
		if !arrives(ends[1], time.Minute) {
			t.Fatalf("%s: held bytes were lost", way)
		}
	}
	link.Set(netcut.Refuse)
	near.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := near.Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("a refused connection gave %v", err)
	}
}
