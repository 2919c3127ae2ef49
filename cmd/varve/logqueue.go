package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	logStallLimit = 250 * time.Millisecond
	logFlushLimit = 2 * time.Second
	logQueueBytes = 1 << 20
)

// logQueue keeps a log that is not being read from stopping the node. Write normally waits for its line, so that a
// crash loses none. Once a line has taken logStallLimit, Write waits no more until the log has caught up.
// Meanwhile it queues up to logQueueBytes, and drops the rest.
type logQueue struct {
	out    io.Writer
	onLoss func(lines int) // called when the log has caught up

	mu      sync.Mutex
	queue   bytes.Buffer
	drained chan struct{} // nil unless drain is running
	stalled bool
	dropped int
}

func newLogQueue(out io.Writer) *logQueue { return &logQueue{out: out} }

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if q.stalled && q.queue.Len()+len(line) > logQueueBytes {
		q.dropped++
	} else {
		q.queue.Write(line)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	drained, stalled := q.drained, q.stalled
	q.mu.Unlock()
	if stalled {
		return len(line), nil
	}
	select {
	case <-drained:
	case <-time.After(logStallLimit):
		q.mu.Lock()
		q.stalled = q.drained == drained
		q.mu.Unlock()
	}
	return len(line), nil
}

// flush gives a log that has fallen behind a last chance to catch up, before the process exits.
func (q *logQueue) flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushLimit):
		}
	}
}

func (q *logQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.queue.Len() > 0 {
		lines := q.queue.Bytes()
		q.queue = bytes.Buffer{}
		q.mu.Unlock()
		_, _ = q.out.Write(lines) // there is nowhere to report a failure
		q.mu.Lock()
	}
	if q.dropped > 0 {
		go q.onLoss(q.dropped)
	}
	close(q.drained)
	q.drained, q.stalled, q.dropped = nil, false, 0
}
