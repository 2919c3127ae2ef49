package rpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
)

// startHang returns once a call has reached to. Its caller's error and the end of its handler follow.
func startHang(t *testing.T, from, to *rpc.Network) (failed <-chan error, abandoned <-chan struct{}) {
	arrived, ended, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	const service = "stay"
	dialled := make(chan struct{})
	to.Handle(service, func(ctx context.Context, c *rpc.Conn) {
		<-dialled // or a failure could close the connection before its caller has it
		to.CloseOnFailure(c)
		close(arrived)
		c.Receive()
		close(ended)
	})
	c, err := from.Dial(t.Context(), to.Self(), service)
	close(dialled)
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
	near, far, third := rpctest.Listener(t), rpctest.Listener(t), rpctest.Listener(t)
	direct, toRelay := rpctest.NewWire(t, far.Addr().String()), rpctest.NewWire(t, third.Addr().String())
	relay, b := listen(t, third, toRelay.Address, rpctest.Key()), listen(t, far, far.Addr().String(), rpctest.Key())
	a := rpc.Listen(near, rpc.Config{
		Self: rpc.NewID(near.Addr().String()), Key: rpctest.Key(), FailureTimeout: 400 * time.Millisecond,
		Relay: func(rpc.ID) rpc.ID { return relay.Self() },
	})
	t.Cleanup(a.Close)
	a.Reroute(b.Self().Address(), direct.Address)
	echo.Serve(b, func(_ context.Context, from rpc.ID, _ string) (string, error) { return string(from), nil })
	call := func() {
		t.Helper()
		if err := a.Chase(t.Context(), b.Self(), func(rpc.ID) error {
			got, err := echo.Call(t.Context(), a, b.Self(), "")
			if errors.Is(err, rpc.ErrNoAnswer) {
				return rpc.ErrNotSent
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
	direct.Repair()
	toRelay.Cut()
	within(t, "the caller has let go", failed)
	within(t, "the other end has", abandoned)
	call()
}

// So it is when a router says that the host is unreachable, or a proxy has nothing behind it.
func TestAPeerWhoseDialsFailAtOnceLosesItsConnections(t *testing.T) {
	t.Parallel()
	near, far, proxy := rpctest.Listener(t), rpctest.Listener(t), rpctest.Listener(t)
	go func() {
		for c, err := proxy.Accept(); err == nil; c, err = proxy.Accept() {
			c.Close()
		}
	}()
	visitor, host := listen(t, near, proxy.Addr().String(), rpctest.Key()), listen(t, far, far.Addr().String(), rpctest.Key())
	_, abandoned := startHang(t, visitor, host)
	within(t, "the host has let go", abandoned)
}
