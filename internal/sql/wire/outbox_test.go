package wire

import (
	"bytes"
	"io"
	"net"
	"testing"
)

func socketPair(t *testing.T) (*socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	t.Cleanup(func() { far.Close() })
	near.SetWriteBuffer(64 << 10)
	raw, _ := near.SyscallConn()
	return &socket{Conn: near, raw: raw, leaveLobby: func() {}, close: func() {}}, far
}

func TestAClientThatDoesNotReadHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	var o outbox
	stuck, stuckClient := socketPair(t)
	other, otherClient := socketPair(t)
	tooMuch := bytes.Repeat([]byte("0123456"), 2<<20)
	o.post(stuck, tooMuch)
	for range 3 {
		o.post(other, []byte("ok"))
		if got, _ := io.ReadAll(io.LimitReader(otherClient, 2)); string(got) != "ok" {
			t.Fatalf("the other client got %q", got)
		}
	}
	if stuck.delivered() {
		t.Error("a reply that has not left counts as delivered")
	}
	go func() {
		stuck.Write([]byte("later"))
		stuck.Close()
	}()
	if got, err := io.ReadAll(stuckClient); !bytes.Equal(got, append(tooMuch, "later"...)) {
		t.Errorf("got %d bytes that are not the two replies in order (%v)", len(got), err)
	}
}
