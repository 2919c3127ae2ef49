package cache

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// readWait is about the longest that the store takes to answer instead.
	readWait = 200 * time.Millisecond
	// maxReads bounds the threads that a hung disk can hold.
	maxReads = 128
	// With this many reads overdue, it is the disk that hangs, not one sector.
	hungReads = 8
)

var errSlowDisk = errors.New("the cache's disk is not answering")

// A guard keeps a slow or hung disk from holding up queries. A system call
// cannot be cancelled, so each read runs in a goroutine that its caller can
// walk away from. The disk is used again as soon as those reads return.
type guard struct {
	slots   chan struct{}
	overdue atomic.Int32
}

func newGuard() *guard { return &guard{slots: make(chan struct{}, maxReads)} }

func (g *guard) hung() bool { return g.overdue.Load() >= hungReads }

// guarded returns what read does, or errSlowDisk within readWait.
func guarded[T any](g *guard, read func() (T, error)) (none T, _ error) {
	if g.hung() {
		return none, errSlowDisk
	}
	deadline := time.NewTimer(readWait)
	defer deadline.Stop()
	select {
	case g.slots <- struct{}{}:
	case <-deadline.C:
		return none, errSlowDisk
	}
	var (
		value   T
		err     error
		settled atomic.Bool // by the read or by the deadline, whichever is first
		done    = make(chan struct{})
	)
	go func() {
		value, err = read()
		if settled.Swap(true) {
			g.overdue.Add(-1)
		}
		<-g.slots
		close(done)
	}()
	select {
	case <-done:
	case <-deadline.C:
		if !settled.Swap(true) {
			g.overdue.Add(1)
			return none, errSlowDisk
		}
	}
	return value, err
}

// shut waits for the reads in progress, and lets no more begin.
func (g *guard) shut() {
	for range maxReads {
		g.slots <- struct{}{}
	}
}
