package load

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"
)

// dialThroughRelay returns both ends of one connection through a new relay.
func dialThroughRelay(t *testing.T, roundTrip time.Duration) (relay *Relay, client, server net.Conn) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	relay, err = NewRelay(listener.Addr().String(), roundTrip)
	must(err)
	client, err = net.Dial("tcp", relay.Address())
	must(err)
	server, err = listener.Accept()
	must(err)
	t.Cleanup(func() {
		client.Close()
		server.Close()
		relay.Close()
	})
	return relay, client, server
}

func TestARelayHoldsBothDirections(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	relay, client, server := dialThroughRelay(t, roundTrip)
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		sent := time.Now()
		ends[0].Write([]byte("ping"))
		if _, err := io.ReadFull(ends[1], make([]byte, 4)); err != nil {
			t.Fatal(err)
		} else if took := time.Since(sent); took < roundTrip/2-earlyBy {
			t.Errorf("one way took only %v", took)
		}
	}
	if relay.Bytes() != 8 {
		t.Errorf("it counted %d bytes of 8", relay.Bytes())
	}
}

func TestARelayDeliversEverythingBeforeTheEnd(t *testing.T) {
	_, client, server := dialThroughRelay(t, time.Millisecond)
	sent := make([]byte, 20*pieceBytes)
	rand.Read(sent)
	go func() {
		client.Write(sent)
		client.Close()
	}()
	if got, err := io.ReadAll(server); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes arrived, or they differ: %v", len(got), len(sent), err)
	}
}
