// Package rpctest gives tests nodes to talk between, and wires to cut.
package rpctest

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Listen returns a node's Network. It is too patient to doubt a peer on a busy machine.
func Listen(t testing.TB) *rpc.Network {
	t.Helper()
	listener := Listener(t)
	n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(listener.Addr().String()), Key: Key(), FailureTimeout: time.Minute})
	t.Cleanup(n.Close)
	return n
}

// Key returns the key of every Network from Listen.
var Key = sync.OnceValue(func() *rpc.Key {
	key, err := rpc.NewKey("secret", "")
	if err != nil {
		panic(err)
	}
	return key
})

// Listener listens on a free port until the test ends.
func Listener(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// Wire passes connections on to an address. While it is cut it holds their bytes
// back and closes nothing, as a network that loses packets does.
type Wire struct {
	Address string
	cut     sync.RWMutex
	isCut   bool

	target                 atomic.Pointer[string]
	ignoresNew, losesLarge atomic.Bool
	bytesPerSecond         atomic.Int64

	listener net.Listener
	whole    context.Context // until Reject
	reset    context.CancelFunc
	over     context.Context // ends after the cleanup of all that was started after the wire

	callers sync.Map // the near ends that have not been stranded, each with a *flow
}

// NewWire returns a wire to target that lasts until the test ends.
func NewWire(t testing.TB, target string) *Wire {
	listener := Listener(t)
	w := &Wire{Address: listener.Addr().String(), listener: listener}
	w.whole, w.reset = context.WithCancel(context.Background())
	over, end := context.WithCancel(context.Background())
	w.over = over
	t.Cleanup(end)
	w.Divert(target)
	t.Cleanup(w.Repair)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if w.ignoresNew.Load() {
				go discard(near)
			} else {
				go w.connect(near, *w.target.Load())
			}
		}
	}()
	return w
}

// Cut stops all traffic. It and Repair are for one goroutine.
func (w *Wire) Cut() {
	w.cut.Lock()
	w.isCut = true
}

// Reject ends every connection and refuses new ones for good, as a firewall may.
func (w *Wire) Reject() {
	w.listener.Close()
	w.reset()
	w.keepPort()
}

// keepPort binds the wire's port without listening. Its callers go on dialling, and if
// the port were given to another test's etcd, they would join that test's cluster.
func (w *Wire) keepPort() {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return
	}
	syscall.CloseOnExec(fd)
	context.AfterFunc(w.over, func() { syscall.Close(fd) })
	syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) // its connections may linger
	syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: w.listener.Addr().(*net.TCPAddr).Port})
}

// Strand ends every connection for the node that dialled it, and tells the other nothing, as a router that has lost its tables may.
func (w *Wire) Strand() {
	for near := range w.callers.Range {
		w.callers.Delete(near)
		near.(net.Conn).Close()
	}
}

// DelayBusiest holds back the bytes of the connection that has carried the most, until deliver is called, and never passes its closing on.
func (w *Wire) DelayBusiest() (deliver func()) {
	var near any
	busiest := &flow{}
	for c, f := range w.callers.Range {
		if f := f.(*flow); f.bytes.Load() > busiest.bytes.Load() {
			near, busiest = c, f
		}
	}
	w.callers.Delete(near)
	delivered := make(chan struct{})
	busiest.delayedUntil.Store(&delivered)
	return sync.OnceFunc(func() { close(delivered) })
}

// Narrow limits each connection's rate, in each direction.
func (w *Wire) Narrow(bytesPerSecond int64) { w.bytesPerSecond.Store(bytesPerSecond) }

// Divert passes new connections on to another address.
func (w *Wire) Divert(target string) { w.target.Store(&target) }

// IgnoreNew leaves new connections unanswered while the old ones work, as a stateful firewall may.
func (w *Wire) IgnoreNew(ignore bool) { w.ignoresNew.Store(ignore) }

// LoseLarge makes each connection that carries a large write from now on drop all that it is sent, even its closing.
func (w *Wire) LoseLarge() { w.losesLarge.Store(true) }

func discard(c net.Conn) {
	defer c.Close()
	io.Copy(io.Discard, c)
}

// Repair lets traffic through again.
func (w *Wire) Repair() {
	if w.isCut {
		w.isCut = false
		w.cut.Unlock()
	}
}

func (w *Wire) await() {
	w.cut.RLock()
	defer w.cut.RUnlock()
}

func (w *Wire) connect(near net.Conn, target string) {
	defer near.Close()
	defer context.AfterFunc(w.whole, func() { near.Close() })()
	w.await()
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	f := &flow{}
	w.callers.Store(near, f)
	go func() {
		io.Copy(far, gated{near, w, f})
		if _, connected := w.callers.LoadAndDelete(near); connected && !f.lost.Load() {
			far.Close()
		}
	}()
	io.Copy(near, gated{far, w, f})
	if f.lost.Load() {
		io.Copy(io.Discard, near)
	}
	near.Close()
	io.Copy(io.Discard, far)
	far.Close()
}

// flow is the state of one connection, in both directions.
type flow struct {
	bytes        atomic.Int64
	lost         atomic.Bool
	delayedUntil atomic.Pointer[chan struct{}]
}

type gated struct {
	io.Reader
	wire *Wire
	*flow
}

func (g gated) Read(p []byte) (int, error) {
	defer g.wire.await()
	for {
		n, err := g.Reader.Read(p)
		g.bytes.Add(int64(n))
		if rate := g.wire.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
		if delivered := g.delayedUntil.Load(); delivered != nil {
			<-*delivered
		}
		if n > 8<<10 && g.wire.losesLarge.Load() {
			g.lost.Store(true)
		}
		if !g.lost.Load() {
			return n, err
		} else if err != nil {
			return 0, err
		}
	}
}
