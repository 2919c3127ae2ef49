package rpc

import (
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// One connection can fall silent while the peer's heartbeats go on, and TCP does not notice that behind a proxy.
// So the end that dials asks for pings in its greeting, and hangs up if it waits long without any. An end that
// will send them shows so with one before it answers the greeting.
//
// None goes the other way. If the answering end closed with one unread, TCP would drop the rest of its answer.
// A multiplexed connection has pings of its own.

func (n *Network) pingEvery() time.Duration {
	return n.cfg.FailureTimeout / heartbeatsPerFailureTimeout
}

// keepPinging may run beside Send, since each frame is one write, and TLS does not mix two writes.
func (c *Conn) keepPinging(every time.Duration) {
	for clock.Sleep(c.closed, every) == nil && c.ping() == nil {
	}
}

// closeWhenSilent counts its own turns and not the time, so a pause of this process is not held against the connection.
func (c *Conn) closeWhenSilent(pingEvery time.Duration) {
	w := &watchedWire{wire: c.wire}
	c.wire = w
	go func() {
		for clock.Sleep(c.closed, pingEvery) == nil {
			if w.waiting.Load() > 0 && w.quiet.Add(1) > failureTimeoutsToHangUp*heartbeatsPerFailureTimeout {
				c.Close()
			}
		}
	}()
}

// watchedWire shows whether its user is waiting for it. One who is busy elsewhere leaves the pings unread.
type watchedWire struct {
	wire    io.ReadWriter
	waiting atomic.Int32 // reads and writes under way
	quiet   atomic.Int32 // turns of waiting since the last of those ended
}

func (w *watchedWire) await(transfer func([]byte) (int, error), p []byte) (int, error) {
	w.waiting.Add(1)
	defer w.quiet.Store(0)
	defer w.waiting.Add(-1)
	return transfer(p)
}

func (w *watchedWire) Read(p []byte) (int, error) { return w.await(w.wire.Read, p) }

func (w *watchedWire) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, maxPieceBytes) {
		n, err := w.await(w.wire.Write, piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
