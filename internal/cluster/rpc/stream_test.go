package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
)

func echoFrames(_ context.Context, s *rpc.Stream) {
	for {
		frame, err := s.Receive()
		if err != nil || s.Send(append(s.Frame(), frame...)) != nil {
			return
		}
	}
}

func roundTrip(s *rpc.Stream, sent []byte) error {
	if err := s.Send(append(s.Frame(), sent...)); err != nil {
		return err
	}
	got, err := s.Receive()
	if err == nil && !bytes.Equal(got, sent) {
		err = fmt.Errorf("sent %d bytes, and got %d others", len(sent), len(got))
	}
	return err
}

func open(t *testing.T, from, to *rpc.Network, service string) *rpc.Stream {
	t.Helper()
	s, err := from.Open(t.Context(), to.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func TestStreamsKeepTheirFramesApart(t *testing.T) {
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	b.HandleStreams("echo", echoFrames)
	var group errgroup.Group
	for i := range 100 {
		group.Go(func() error {
			s, err := a.Open(t.Context(), b.Self(), "echo")
			if err != nil {
				return err
			}
			defer s.Close()
			random := rand.NewChaCha8([32]byte{byte(i)})
			for round := 0; round < 10 && err == nil; round++ {
				frame := make([]byte, random.Uint64()%(1<<(random.Uint64()%21)))
				random.Read(frame)
				err = roundTrip(s, frame)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func TestAStreamThatIsNotReadHoldsUpOnlyItsSender(t *testing.T) {
	const frameBytes = 1 << 10
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	var sent atomic.Int64
	freed := make(chan struct{})
	b.HandleStreams("echo", func(ctx context.Context, s *rpc.Stream) {
		if first, _ := s.Receive(); len(first) > 0 {
			echoFrames(ctx, s)
			return
		}
		for s.Send(append(s.Frame(), make([]byte, frameBytes)...)) == nil {
			sent.Add(frameBytes)
		}
		close(freed)
	})
	flooded, other := open(t, a, b, "echo"), open(t, a, b, "echo")
	flooded.Send(flooded.Frame())
	other.SendJSON("echo")
	for range 1000 {
		if err := roundTrip(other, []byte("hello")); err != nil {
			t.Fatal(err)
		}
	}
	if n := sent.Load(); n > 256<<10 {
		t.Errorf("%d bytes were sent to a stream that nobody reads", n)
	}
	flooded.Close()
	<-freed
}

func TestLastWordsOutliveTheirProcess(t *testing.T) {
	a, b := rpctest.Listen(t), rpctest.Listen(t)
	stop, finished := make(chan struct{}), make(chan struct{})
	b.HandleStreams("leave", func(_ context.Context, s *rpc.Stream) {
		defer close(finished)
		go func() {
			<-stop
			s.StopReading()
		}()
		if _, err := s.Receive(); !errors.Is(err, rpc.ErrStopped) {
			t.Errorf("got %v", err)
		}
		s.SendJSON("goodbye")
		s.Finish(time.Minute)
	})
	s := open(t, a, b, "leave")
	close(stop)
	<-finished
	b.Close()
	if !s.Closed() || s.Send(s.Frame()) == nil {
		t.Error("it can still be sent to")
	}
	var last string
	err := s.ReceiveJSON(&last)
	if last != "goodbye" {
		t.Errorf("got %q, %v", last, err)
	}
}

func TestSilenceEndsStreamsAtBothEnds(t *testing.T) {
	near, far := rpctest.Listener(t), rpctest.Listener(t)
	back, forth := rpctest.NewWire(t, near.Addr().String()), rpctest.NewWire(t, far.Addr().String())
	a, b := listen(t, near, back.Address, rpctest.Key()), listen(t, far, forth.Address, rpctest.Key())
	ended := make(chan struct{}, 2)
	b.HandleStreams("echo", func(ctx context.Context, s *rpc.Stream) {
		echoFrames(ctx, s)
		<-ctx.Done()
		ended <- struct{}{}
	})
	s := open(t, a, b, "echo")
	back.Cut()
	forth.Cut()
	if roundTrip(s, nil) == nil {
		t.Error("it was answered")
	}
	<-ended
	if _, err := a.Open(t.Context(), b.Self(), "echo"); err == nil {
		t.Error("a stream was opened to a silent peer")
	}
	back.Repair()
	forth.Repair()
	awaitHealth(t, a, b.Self(), rpc.Alive)
	awaitHealth(t, b, a.Self(), rpc.Alive)
	if err := roundTrip(open(t, a, b, "echo"), []byte("again")); err != nil {
		t.Error(err)
	}
}

// Whatever has been queued is ahead of every other stream's next commit.
func TestLargeFramesWaitOutsideTheQueue(t *testing.T) {
	const senders, frameBytes = 200, 200 << 10 // several times what the sockets hold
	far := rpctest.Listener(t)
	wire := rpctest.NewWire(t, far.Addr().String())
	a := rpctest.Listen(t)
	b := rpc.Listen(far, rpc.Config{Self: rpc.NewID(wire.Address), Key: rpctest.Key(), FailureTimeout: time.Minute})
	defer b.Close()
	b.HandleStreams("measure", func(_ context.Context, s *rpc.Stream) {
		frame, _ := s.Receive()
		s.SendJSON(len(frame))
	})
	var streams []*rpc.Stream
	for range senders {
		streams = append(streams, open(t, a, b, "measure"))
	}
	wire.Cut()
	var queued atomic.Int64
	var group errgroup.Group
	frame := make([]byte, frameBytes)
	for i, s := range streams {
		group.Go(func() error {
			var got int
			err := s.Send(append(s.Frame(), frame...))
			queued.Add(1)
			err = errors.Join(err, s.ReceiveJSON(&got))
			if i%2 == 0 && got != frameBytes {
				return fmt.Errorf("%d bytes arrived: %v", got, err)
			}
			return nil
		})
	}
	time.Sleep(200 * time.Millisecond)
	if n := queued.Load(); n > senders/2 {
		t.Errorf("%d MB are queued", n*frameBytes>>20)
	}
	for i := 1; i < senders; i += 2 { // those that give up must not keep their turns
		streams[i].Close()
	}
	wire.Repair()
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func listenPatiently(t *testing.T) (*rpc.Network, *rpctest.Wire) {
	listener := rpctest.Listener(t)
	wire := rpctest.NewWire(t, listener.Addr().String())
	n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(wire.Address), Key: rpctest.Key(), FailureTimeout: time.Hour})
	t.Cleanup(n.Close)
	return n, wire
}

func TestAStreamThatMustBeCurrentEndsHoweverPatientTheNode(t *testing.T) {
	t.Parallel()
	a, _ := listenPatiently(t)
	b, wire := listenPatiently(t)
	b.HandleStreams("echo", echoFrames)
	current, other := open(t, a, b, "echo"), open(t, a, b, "echo")
	current.KeepCurrent(true)
	wire.Cut()
	select {
	case <-current.Context().Done():
	case <-time.After(time.Minute):
		t.Error("it is still open")
	}
	wire.Repair()
	if err := roundTrip(other, []byte("still here")); err != nil {
		t.Error(err)
	}
}

func TestAPatientNodeIsNotSilentToOneThatIsLessSo(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Second
	near := rpctest.Listener(t)
	a := rpc.Listen(near, rpc.Config{Self: rpc.NewID(near.Addr().String()), Key: rpctest.Key(), FailureTimeout: patience})
	defer a.Close()
	b, _ := listenPatiently(t)
	awaitHealth(t, a, b.Self(), rpc.Alive)
	for began := time.Now(); time.Since(began) < 2*patience; time.Sleep(100 * time.Microsecond) {
		if health := a.Health(b.Self()); health != rpc.Alive {
			t.Fatalf("the peer is %v", health)
		}
	}
}
