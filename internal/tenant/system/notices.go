package system

import (
	"context"
	"sync"
	"time"
)

// notices lets changes share a call of Audience.Tell, as commits share a write. A reader is sent
// one notice at a time, and the changes that are made meanwhile all wait for the next.
//
// Invariant: a change is never counted as heard through a notice that was sent before it was made.
type notices struct {
	mu   sync.Mutex
	last map[addressee]*notice
}

type addressee struct {
	reader       Reader
	storeTimeout time.Duration // how long it may try to read the change, before it gives up its copy instead
}

type notice struct {
	closed  bool // no other change may join it
	waiters int
	cancel  context.CancelFunc
	done    chan struct{}
	heard   bool // set before done is closed
}

// tell is Audience.Tell.
func (ns *notices) tell(ctx context.Context, audience Audience, to addressee) bool {
	n := ns.join(audience, to)
	defer func() {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		n.waiters--
		if n.waiters == 0 {
			n.closed = true
			n.cancel()
		}
	}()
	select {
	case <-n.done:
		return n.heard
	case <-ctx.Done():
		return false
	}
}

func (ns *notices) join(audience Audience, to addressee) *notice {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	previous := ns.last[to]
	if previous != nil && !previous.closed {
		previous.waiters++
		return previous
	}
	ctx, cancel := context.WithCancel(WithStoreTimeout(context.Background(), to.storeTimeout))
	n := &notice{waiters: 1, cancel: cancel, done: make(chan struct{})}
	if ns.last == nil {
		ns.last = map[addressee]*notice{}
	}
	ns.last[to] = n
	go func() {
		defer close(n.done)
		if previous != nil {
			<-previous.done
		}
		ns.mu.Lock()
		n.closed = true
		ns.mu.Unlock()
		n.heard = ctx.Err() == nil && audience.Tell(ctx, to.reader)
		ns.mu.Lock()
		defer ns.mu.Unlock()
		if ns.last[to] == n {
			delete(ns.last, to)
		}
	}()
	return n
}
