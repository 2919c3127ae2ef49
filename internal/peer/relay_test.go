package peer_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/peer/peertest"
)

// startHang returns once a call has reached to. Its caller's error and the end of its handler follow.
func startHang(t *testing.T, from, to *peer.Network) (failed <-chan error, abandoned <-chan struct{}) {
	arrived, ended, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	const service = "stay"
	to.Handle(service, func(ctx context.Context, c *peer.Conn) {
		to.Tether(c)
		close(arrived)
		c.Receive()
		close(ended)
	})
	c, err := from.Dial(t.Context(), to.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	go func() {
		_, err := c.Receive()
		result <- err
	}()
	<-arrived
	return result, ended
}

func within[T any](t *testing.T, what string, event <-chan T) {
	t.Helper()
	select {
	case <-event:
	case <-time.After(30 * time.Second):
		t.Fatalf("gave up waiting until %s", what)
	}
}

func TestTwoNodesThatCannotReachEachOtherGoThroughAThird(t *testing.T) {
	t.Parallel()
	near, far, third := peertest.Listener(t), peertest.Listener(t), peertest.Listener(t)
	direct, toRelay := peertest.NewWire(t, far.Addr().String()), peertest.NewWire(t, third.Addr().String())
	relay, b := listen(t, third, toRelay.Address, peertest.Key()), listen(t, far, far.Addr().String(), peertest.Key())
	a := peer.Listen(near, peer.Config{
		Self: peer.NewID(near.Addr().String()), Key: peertest.Key(), Patience: 400 * time.Millisecond,
		Relay: func(peer.ID) peer.ID { return relay.Self() },
	})
	t.Cleanup(a.Close)
	a.Reroute(b.Self().Address(), direct.Address)
	echo.Serve(b, func(_ context.Context, from peer.ID, _ string) (string, error) { return string(from), nil })
	call := func() {
		t.Helper()
		if err := a.Chase(t.Context(), b.Self(), func(peer.ID) error {
			got, err := echo.Call(t.Context(), a, b.Self(), "")
			if errors.Is(err, peer.ErrNoAnswer) {
				return peer.ErrNotSent
			} else if err == nil && got != string(a.Self()) {
				t.Errorf("the call came from %s", got)
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	call()
	direct.Cut()
	call()

	// Both ends let go of a connection whose relay has fallen silent, though they hear each other again.
	failed, abandoned := startHang(t, a, b)
	direct.Mend()
	toRelay.Cut()
	within(t, "the caller has let go", failed)
	within(t, "the other end has", abandoned)
	call()
}

// So it is when a router says that the host is unreachable, or a proxy has nothing behind it.
func TestAPeerWhoseDialsFailAtOnceLosesItsConnections(t *testing.T) {
	t.Parallel()
	near, far, proxy := peertest.Listener(t), peertest.Listener(t), peertest.Listener(t)
	go func() {
		for c, err := proxy.Accept(); err == nil; c, err = proxy.Accept() {
			c.Close()
		}
	}()
	visitor, host := listen(t, near, proxy.Addr().String(), peertest.Key()), listen(t, far, far.Addr().String(), peertest.Key())
	_, abandoned := startHang(t, visitor, host)
	within(t, "the host has let go", abandoned)
}
