package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/verify/netcut"
)

const echo rpc.Method[string, string] = "echo"

func listen(t *testing.T, listener net.Listener, address string, key *rpc.Key) *rpc.Network {
	n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(address), Key: key, FailureTimeout: 400 * time.Millisecond})
	t.Cleanup(n.Close)
	return n
}

func awaitHealth(t *testing.T, n *rpc.Network, of rpc.ID, want rpc.Health) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		if health, _ := n.Check(t.Context(), of); health == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the peer is %v, and not %v", health, want)
		}
	}
}

func TestAPanicInAQueryFailsOnlyItsCall(t *testing.T) {
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	echo.ServeQuery(b, func(_ context.Context, _ rpc.ID, in string) (string, error) { return in[:1], nil })
	if got, err := echo.Call(t.Context(), a, b.Self(), ""); err == nil {
		t.Errorf("got %q", got)
	}
	if got, err := echo.Call(t.Context(), a, b.Self(), "xy"); got != "x" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestErrorsKeepTheirClass(t *testing.T) {
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	echo.Serve(b, func(_ context.Context, from rpc.ID, in string) (string, error) {
		switch in {
		case "doubt":
			return "", errors.Join(base.ErrUnknownOutcome, base.ErrFenced)
		case "older":
			return "", version.ErrOlderNode
		case "moved":
			return "", fmt.Errorf("opening: %w", &base.Elsewhere{Node: "c"})
		}
		return in + string(from), nil
	})
	if got, err := echo.Call(t.Context(), a, b.Self(), "from "); got != "from "+string(a.Self()) || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	_, err := echo.Call(t.Context(), a, b.Self(), "doubt")
	if !errors.Is(err, base.ErrUnknownOutcome) || !errors.Is(err, base.ErrFenced) || errors.Is(err, base.ErrNotCommitted) {
		t.Errorf("got %v", err)
	}
	if _, err = echo.Call(t.Context(), a, b.Self(), "older"); !errors.Is(err, version.ErrOlderNode) { // for which a migration waits
		t.Errorf("got %v", err)
	}
	_, err = echo.Call(t.Context(), a, b.Self(), "moved")
	if moved, ok := errors.AsType[*base.Elsewhere](err); !ok || moved.Node != "c" {
		t.Errorf("got %v", err)
	}
}

func TestCorruptionIsStillThatOnTheOtherNode(t *testing.T) {
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	sent := &base.CorruptionError{Object: "pack", Offset: 7, Err: errors.New("checksum mismatch"), Advice: "restore it"}
	echo.Serve(b, func(context.Context, rpc.ID, string) (string, error) { return "", fmt.Errorf("opening: %w", sent) })
	_, err := echo.Call(t.Context(), a, b.Self(), "")
	if got, ok := errors.AsType[*base.CorruptionError](err); !ok || got.Error() != sent.Error() {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheRightProcessWithTheRightSecretIsServed(t *testing.T) {
	otherKey, _ := rpc.NewKey("guess", "")
	listener := rpctest.Listener(t)
	member, stranger := rpctest.Listen(t), listen(t, listener, listener.Addr().String(), otherKey)
	for _, n := range []*rpc.Network{member, stranger} {
		echo.Serve(n, func(context.Context, rpc.ID, string) (string, error) {
			t.Error("served")
			return "", nil
		})
	}
	for _, call := range []struct {
		from *rpc.Network
		to   rpc.ID
	}{
		{stranger, member.Self()}, {member, stranger.Self()}, {rpctest.Listen(t), rpc.NewID(member.Self().Address())},
	} {
		if _, err := echo.Call(t.Context(), call.from, call.to, ""); !errors.Is(err, rpc.ErrNotSent) {
			t.Errorf("got %v", err)
		}
	}
}

func TestNodesWorkTogetherOnlyIfEachAcceptsTheOthersSecret(t *testing.T) {
	var steps []*rpc.Network
	var keys []*rpc.Key
	for _, secrets := range [][2]string{{"old", ""}, {"old", "new"}, {"new", "old"}, {"new", ""}} {
		key, _ := rpc.NewKey(secrets[0], secrets[1])
		keys = append(keys, key)
		listener := rpctest.Listener(t)
		steps = append(steps, listen(t, listener, listener.Addr().String(), key))
		echo.Serve(steps[len(steps)-1], func(context.Context, rpc.ID, string) (string, error) { return "", nil })
	}
	for i, from := range steps {
		for j, to := range steps {
			var want error
			if max(i-j, j-i) > 1 {
				want = rpc.ErrWrongSecret
			}
			conn, err := rpc.DialFor(t.Context(), keys[i], from.Self(), to.Self(), "echo")
			if !errors.Is(err, want) {
				t.Errorf("a node at step %d called one at step %d: %v", i, j, err)
			}
			if err == nil {
				conn.Close()
			}
		}
	}
}

func TestHealth(t *testing.T) {
	near, far := rpctest.Listener(t), rpctest.Listener(t)
	a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, far.Addr().String(), rpctest.Key())
	awaitHealth(t, a, b.Self(), rpc.Alive)
	b.SetCutOff(true)
	awaitHealth(t, a, b.Self(), rpc.CutOff)
	awaitHealth(t, a, rpc.NewID(far.Addr().String()), rpc.Gone)
	b.Close()
	awaitHealth(t, a, b.Self(), rpc.Gone)
	// Without having seen it end, a node cannot tell that from a firewall.
	awaitHealth(t, rpctest.Listen(t), b.Self(), rpc.Refusing)
}

func TestANodeThatCannotHearIsSilent(t *testing.T) {
	near, far, proxy := rpctest.Listener(t), rpctest.Listener(t), rpctest.Listener(t)
	defer proxy.Close()
	var link netcut.Link
	go link.Proxy(proxy, far.Addr().String())
	a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, proxy.Addr().String(), rpctest.Key())
	awaitHealth(t, a, b.Self(), rpc.Alive)
	link.Set(netcut.HoldRequests)
	awaitHealth(t, a, b.Self(), rpc.Silent)
	link.Set(netcut.Whole)
	awaitHealth(t, a, b.Self(), rpc.Alive)
}

func TestSilenceEndsCallsAndIsForgiven(t *testing.T) {
	near, far := rpctest.Listener(t), rpctest.Listener(t)
	wire := rpctest.NewWire(t, far.Addr().String())
	a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, wire.Address, rpctest.Key())
	var calls atomic.Int32
	echo.Serve(b, func(context.Context, rpc.ID, string) (string, error) {
		calls.Add(1)
		return "", nil
	})
	arrived := make(chan struct{})
	const hang rpc.Method[string, string] = "hang"
	hang.Serve(b, func(ctx context.Context, _ rpc.ID, _ string) (string, error) {
		close(arrived)
		<-ctx.Done()
		return "", nil
	})
	ended := make(chan error)
	go func() {
		ended <- a.Chase(t.Context(), b.Self(), func(rpc.ID) error {
			_, err := hang.Call(t.Context(), a, b.Self(), "")
			return err
		})
	}()
	<-arrived
	wire.Cut()
	if err := <-ended; !errors.Is(err, rpc.ErrNoAnswer) {
		t.Errorf("the call under way: %v", err)
	}
	if _, err := echo.Call(t.Context(), a, b.Self(), ""); !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("a later call: %v", err)
	}
	wire.Repair()
	awaitHealth(t, a, b.Self(), rpc.Alive)
	if calls.Load() != 0 {
		t.Error("a call that was not sent has arrived")
	}
}

func TestAPeerThatTakesNoNewConnectionsIsDown(t *testing.T) {
	t.Parallel()
	near, far := rpctest.Listener(t), rpctest.Listener(t)
	wire := rpctest.NewWire(t, far.Addr().String())
	a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, wire.Address, rpctest.Key())
	awaitHealth(t, a, b.Self(), rpc.Alive)
	wire.IgnoreNew(true)
	if _, err := echo.Call(t.Context(), a, b.Self(), ""); !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("got %v", err)
	}
	awaitHealth(t, a, b.Self(), rpc.Silent)
	wire.IgnoreNew(false)
	awaitHealth(t, a, b.Self(), rpc.Alive)
}

func TestBothEndsCloseAMultiplexedConnectionThatAloneFallsSilent(t *testing.T) {
	t.Parallel()
	near, far := rpctest.Listener(t), rpctest.Listener(t)
	wire := rpctest.NewWire(t, far.Addr().String())
	a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, wire.Address, rpctest.Key())
	abandoned, failed := make(chan struct{}), make(chan struct{})
	abandon := sync.OnceFunc(func() { close(abandoned) })
	b.HandleStreams("echo", func(ctx context.Context, s *rpc.Stream) {
		echoFrames(ctx, s)
		abandon()
	})
	var s *rpc.Stream
	for s == nil { // a busy machine may make the peer seem silent
		awaitHealth(t, a, b.Self(), rpc.Alive)
		s, _ = a.Open(t.Context(), b.Self(), "echo")
	}
	wire.LoseLarge()
	go func() {
		if roundTrip(s, make([]byte, 100<<10)) != nil {
			close(failed)
		}
	}()
	within(t, "the caller has let go", failed)
	within(t, "the other end has", abandoned)
}

func TestACallEndsIfItsConnectionAloneFallsSilent(t *testing.T) {
	large := string(make([]byte, 100<<10))
	for name, in := range map[string]string{"in the request": large, "in the reply": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, far := rpctest.Listener(t), rpctest.Listener(t)
			wire := rpctest.NewWire(t, far.Addr().String())
			a, b := listen(t, near, near.Addr().String(), rpctest.Key()), listen(t, far, wire.Address, rpctest.Key())
			echo.Serve(b, func(context.Context, rpc.ID, string) (string, error) { return large, nil })
			wire.LoseLarge()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := echo.CallWhenHeard(ctx, a, b.Self(), in); !errors.Is(err, rpc.ErrNoAnswer) || ctx.Err() != nil {
				t.Errorf("got %v, and of the context %v", err, ctx.Err())
			}
		})
	}
}

func TestALongCallIsNotTakenForASilentOne(t *testing.T) {
	t.Parallel()
	const failureTimeout = 2 * time.Second
	start := func() *rpc.Network {
		listener := rpctest.Listener(t)
		n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(listener.Addr().String()), Key: rpctest.Key(), FailureTimeout: failureTimeout})
		t.Cleanup(n.Close)
		return n
	}
	a, b := start(), start()
	echo.Serve(b, func(ctx context.Context, _ rpc.ID, in string) (string, error) {
		return in, clock.Sleep(ctx, 4*failureTimeout)
	})
	if got, err := echo.CallWhenHeard(t.Context(), a, b.Self(), "x"); got != "x" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
