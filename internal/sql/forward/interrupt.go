package forward

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base/clock"
)

// interruption names a statement by its place on its link.
type interruption struct {
	Connection uint32
	Request    uint64 `json:"Order"`
}

// watch interrupts a link's request if the request's context ends. A session's statements
// share one context until that happens, so they share one watch, and each pays only for two stores.
type watch struct {
	link    *Link
	ctx     context.Context
	running atomic.Uint64 // the number of the request that is running under ctx, or zero
	stop    context.CancelFunc
}

// watchFor returns the watch for the link's latest request, which the caller must take out of it once it is answered.
func (l *Link) watchFor(ctx context.Context) *watch {
	if w := l.watch; w != nil {
		if w.ctx == ctx {
			w.running.Store(l.requests)
			if ctx.Err() == nil { // after the store, so a watch that fires later finds this request
				return w
			}
			w.running.Store(0)
		}
		w.stop()
	}
	needed, stop := context.WithCancel(l.conn.Context())
	w := &watch{link: l, ctx: ctx, stop: stop}
	w.running.Store(l.requests)
	forget := context.AfterFunc(ctx, func() { w.interrupt(w.running.Load()) })
	context.AfterFunc(needed, func() { forget() }) // a session may outlive any number of links
	l.watch = w
	return w
}

// interrupt goes on until the request has been answered.
func (w *watch) interrupt(request uint64) {
	for request != 0 && w.running.Load() == request {
		w.link.interruptOnce(request)
		if clock.Sleep(w.link.conn.Context(), interruptEvery) != nil {
			return
		}
	}
}

func (l *Link) interruptOnce(request uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), interruptLimit)
	defer cancel()
	interrupt.Call(ctx, l.peers, l.Peer(), interruption{l.connection, request})
}

// NextCancel returns a process.Remote for the statement of the next Run. An interruption hits no other statement. It does not stop a
// COMMIT, and the end of the link may be queued behind that, so the session of a statement that may commit is killed by a call.
func (l *Link) NextCancel(mayCommit bool) func(kill bool) error {
	next := l.requests + 1
	return func(kill bool) error {
		if !kill || !mayCommit {
			l.interruptOnce(next)
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), interruptLimit)
		defer cancel()
		if _, err := abandon.Call(ctx, l.peers, l.Peer(), l.id); err != nil {
			return fmt.Errorf("node %s does not answer: %w", l.Peer().Address(), err)
		}
		return nil
	}
}
