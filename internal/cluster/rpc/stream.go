package rpc

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// windowBytes is how much of a stream may be on its way, or waiting to be read.
	// Between nodes that are 1 ms apart it allows one stream 256 MB/s.
	windowBytes = 256 << 10
	// Frames of over smallBytes take turns for roomBytes of their multiplexed connection's queue. Otherwise
	// a commit would wait behind a whole window of every long result and file.
	smallBytes = 4 << 10
	roomBytes  = 512 << 10
)

// ErrStopped is what a stream's reader gets after StopReading.
var ErrStopped = errors.New("this end has stopped reading")

// Stream carries frames, as a Conn does, over a connection that it shares. Only
// Close, HangUp, Closed, EndHeard, AfterClose, Context, Relayed and StopReading may be called while it is in use.
type Stream struct {
	Peer ID
	framer

	muxConn *muxConn
	id      uint64
	life    context.Context
	end     context.CancelFunc

	// muxConn.mu guards the rest.
	changed sync.Cond
	arrived bytes.Buffer
	owed    int // bytes that have been read, for which the other end has had no credit
	credit  int // bytes that may be sent
	stopped bool
	sentEnd bool
	ended   bool
	gotEnd  bool
	current bool // see KeepCurrent
}

// KeepCurrent is for the end that opened a stream. While it is set, the stream is closed here within Network.CutLimit
// of its end at the other node, however full the connection. So it is also closed if a round trip takes nearly that long.
func (s *Stream) KeepCurrent(current bool) {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	s.current = current
	s.muxConn.endLaggingLocked()
}

// Close hangs up at once. What has been sent is still delivered, unless the connection fails.
func (s *Stream) Close() {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	s.arrived = bytes.Buffer{}
	s.muxConn.removeLocked(s)
}

// HangUp is Close, except that the stream waits for the other end's answer: see EndHeard. Close or Finish must follow.
func (s *Stream) HangUp() {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	s.sendEndLocked()
	s.stopped = true
	s.changed.Broadcast()
}

// Finish is Close, but first waits, for at most limit, until the other process has
// all that was sent. This one can then exit without any of it being lost.
func (s *Stream) Finish(limit time.Duration) {
	defer s.Close()
	s.muxConn.mu.Lock()
	s.sendEndLocked()
	s.muxConn.mu.Unlock()
	select {
	case <-s.life.Done():
	case <-time.After(limit):
	}
}

func (s *Stream) sendEndLocked() {
	if !s.sentEnd && !s.muxConn.ended {
		s.muxConn.queueLocked(s.id, endPiece, 0, nil)
	}
	s.sentEnd = true
}

// Closed reports whether either end has hung up, as far as this one has heard.
func (s *Stream) Closed() bool { return s.life.Err() != nil || s.muxConn.conn.closed.Err() != nil }

// EndHeard reports whether the other end is known to know that the stream has ended.
func (s *Stream) EndHeard() bool {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	return s.gotEnd
}

// AfterClose calls f, in a goroutine of its own, once the stream is Closed.
func (s *Stream) AfterClose(f func()) (stop func() bool) { return context.AfterFunc(s.life, f) }

// Context ends once the stream is Closed.
func (s *Stream) Context() context.Context { return s.life }

// Relayed reports whether the stream goes through a third node.
func (s *Stream) Relayed() bool { return s.muxConn.conn.via != "" }

// StopReading makes the current Receive fail, and every later one. Send still works.
func (s *Stream) StopReading() {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	s.stopped = true
	s.changed.Broadcast()
}

func (s *Stream) awaitCredit() bool {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	return s.awaitCreditLocked()
}

func (s *Stream) awaitCreditLocked() bool {
	for s.credit == 0 && !s.sentEnd {
		s.changed.Wait()
	}
	return !s.sentEnd
}

// awaitRoomLocked lets go of the lock while it waits.
func (s *Stream) awaitRoomLocked(bytes int64) bool {
	t := s.muxConn
	if !t.room.TryAcquire(bytes) {
		t.mu.Unlock()
		err := t.room.Acquire(s.life, bytes)
		t.mu.Lock()
		if err != nil {
			return false
		} else if s.sentEnd {
			t.room.Release(bytes)
			return false
		}
	}
	t.largeBytes.Add(bytes)
	return true
}

// bytesOf is what a stream's frames are written to and read from.
type bytesOf struct{ *Stream }

func (s bytesOf) Write(p []byte) (written int, _ error) {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	for written < len(p) {
		if !s.awaitCreditLocked() {
			return written, errHungUp
		}
		n := min(len(p)-written, s.credit, maxPieceBytes)
		if len(p) > smallBytes && !s.awaitRoomLocked(int64(n)) {
			return written, errHungUp
		}
		s.muxConn.queueLocked(s.id, dataPiece, n, p[written:written+n])
		s.credit, written = s.credit-n, written+n
	}
	return written, nil
}

func (s bytesOf) Read(p []byte) (int, error) {
	s.muxConn.mu.Lock()
	defer s.muxConn.mu.Unlock()
	for s.arrived.Len() == 0 && !s.ended && !s.stopped {
		s.changed.Wait()
	}
	switch {
	case s.stopped:
		return 0, ErrStopped
	case s.arrived.Len() == 0:
		return 0, errHungUp
	}
	n, _ := s.arrived.Read(p)
	if n == len(p) && s.arrived.Len() == 0 && s.arrived.Cap() > keptBytes { // but not in the middle of a frame, whose rest would grow it again
		s.arrived = bytes.Buffer{}
	}
	s.owed += n
	if s.owed >= windowBytes/4 && !s.sentEnd {
		s.muxConn.queueLocked(s.id, creditPiece, s.owed, nil)
		s.owed = 0
	}
	return n, nil
}
