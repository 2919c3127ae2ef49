package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A multiplexed connection is one connection that carries many streams, a piece at a time:
//
//	| stream uint64 | kind | number uint32 | as many bytes, if it is data |
//
// Only the end that dialled opens streams. Neither end's reader ever waits for a
// stream, so one that is not being read holds up no other.
const (
	openPiece   = iota + 1
	dataPiece   // number is its length
	creditPiece // the other end may send number more bytes; the first answers an open
	endPiece    // nothing follows; it is answered in kind
	pingPiece   // it belongs to no stream; the end that dialled numbers its own, and the other sends those back

	pieceHeaderBytes = 13
	maxPieceBytes    = 32 << 10
	// keptQueueBytes is the largest queue whose memory is used again.
	keptQueueBytes = 1 << 20
	// muxConnLinger is how long a multiplexed connection outlasts its last stream.
	muxConnLinger = 30 * time.Second
	// A connection that brings nothing for this many failure timeouts is closed. It is less than
	// Network.CutLimit, so the other end has given up too before this one frees its sessions' locks.
	failureTimeoutsToHangUp = 3
	// maxLag bounds the same for a stream that must be current, however patient the node. It is less than db.Grace.
	maxLag = 4500 * time.Millisecond
)

var errHungUp = errors.New("the connection has closed")

type muxConn struct {
	conn   *Conn
	queued chan struct{} // the queue is not empty
	// room is for the pieces of large frames in the queue, which have taken largeBytes of it.
	room       *semaphore.Weighted
	largeBytes atomic.Int64
	// quiet counts the pings sent since a piece last arrived.
	quiet               atomic.Int32
	pingEvery, patience time.Duration

	mu      sync.Mutex // also guards the streams' fields
	streams map[uint64]*Stream
	lastID  uint64
	queue   []byte      // pieces to be written; bounded by the streams' windows
	linger  *time.Timer // nil at the end that was dialled
	ended   bool
	// pinged is the number of the last ping, and echoed that of the last to have come back. Release 0.3.0 sends none back.
	pinged, echoed int
}

func (n *Network) newMuxConn(conn *Conn) *muxConn {
	t := &muxConn{conn: conn, queued: make(chan struct{}, 1), room: semaphore.NewWeighted(roomBytes), streams: map[uint64]*Stream{}}
	t.pingEvery, t.patience = n.beatEvery(), failureTimeoutsToHangUp*n.cfg.FailureTimeout
	return t
}

// A route names a multiplexed connection that this node has dialled. A dialling is one that is still being set up.
type (
	route struct {
		to, via ID // a relayed multiplexed connection gets no more streams once there is a direct way
		service string
	}
	dialling struct {
		done    chan struct{} // closed once the connection or err is set
		muxConn *muxConn
		err     error
	}
)

// HandleStreams serves each stream to a service, which is closed when serve returns.
// Its context ends when either end closes it, or the peer has long been silent.
func (n *Network) HandleStreams(service string, serve func(context.Context, *Stream)) {
	n.HandleAdmittedStreams(service, func() bool { return true }, serve)
}

// HandleAdmittedStreams is HandleStreams, but first asks admit, which must not block. If that
// reports true, serve is sure to be called. Otherwise the other end's Open fails, so it has sent nothing.
func (n *Network) HandleAdmittedStreams(service string, admit func() bool, serve func(context.Context, *Stream)) {
	n.Handle(service, func(_ context.Context, c *Conn) {
		n.CloseOnFailure(c)
		var serving sync.WaitGroup
		defer serving.Wait()
		n.newMuxConn(c).run(func(s *Stream) bool {
			if !admit() {
				return false
			}
			serving.Go(func() {
				defer s.Close()
				serve(s.life, s)
			})
			return true
		})
	})
}

// Open is Dial for a service of which there are thousands of users at once. They
// share one connection, and so its handshake, its file and its system calls.
func (n *Network) Open(ctx context.Context, to ID, service string) (*Stream, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard, via := n.watch(to).heard()
	if heard.Err() != nil {
		return nil, fmt.Errorf("node %s is %v", to, n.Health(to))
	}
	defer context.AfterFunc(heard, cancel)()
	d := n.dialOnce(route{to, via, service})
	select {
	case <-d.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("node %s: no answer", to)
	}
	if d.err != nil {
		return nil, d.err
	}
	s, err := d.muxConn.open(ctx)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", to, err)
	}
	return s, nil
}

func (n *Network) dialOnce(r route) *dialling {
	n.mu.Lock()
	defer n.mu.Unlock()
	d := n.muxConns[r]
	if d != nil && !d.over() {
		return d
	}
	d = &dialling{done: make(chan struct{})}
	if d.err = n.closed.Err(); d.err != nil {
		close(d.done)
		return d
	}
	n.muxConns[r] = d
	n.workers.Go(func() {
		n.keepMuxConn(r, d)
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.muxConns[r] == d {
			delete(n.muxConns, r)
		}
	})
	return d
}

func (d *dialling) over() bool {
	select {
	case <-d.done:
		return d.err != nil || d.muxConn.conn.closed.Err() != nil
	default:
		return false
	}
}

func (n *Network) keepMuxConn(r route, d *dialling) {
	var c *Conn
	if c, d.err = n.dialHeard(n.closed, greeting{To: r.to, Service: r.service}); d.err != nil {
		close(d.done)
		return
	}
	defer context.AfterFunc(n.closed, c.Close)()
	d.muxConn = n.newMuxConn(c)
	d.muxConn.linger = time.AfterFunc(muxConnLinger, d.muxConn.closeIfUnused)
	defer d.muxConn.linger.Stop()
	d.muxConn.ping() // so that one has come back before any stream is open
	close(d.done)
	d.muxConn.run(nil)
}

func (t *muxConn) closeIfUnused() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.streams) == 0 {
		t.ended = true
		t.conn.Close()
	}
}

// open waits for the other end to answer. That proves that it was still running
// just now, and so spares a commit from being sent to a process that was not.
func (t *muxConn) open(ctx context.Context) (*Stream, error) {
	t.mu.Lock()
	if t.ended {
		t.mu.Unlock()
		return nil, errHungUp
	}
	t.lastID++
	s := t.addLocked(t.lastID, 0)
	t.queueLocked(s.id, openPiece, 0, nil)
	t.mu.Unlock()

	// A peer whose heartbeats arrive, but not this, has lost the connection without our knowing.
	defer time.AfterFunc(greetLimit, t.conn.Close).Stop()
	stop := context.AfterFunc(ctx, s.Close)
	answered := s.awaitCredit()
	if !stop() {
		return nil, errors.New("no answer")
	} else if !answered {
		return nil, errHungUp
	}
	return s, nil
}

func (t *muxConn) addLocked(id uint64, credit int) *Stream {
	s := &Stream{Peer: t.conn.Peer, muxConn: t, id: id, credit: credit}
	s.framer, s.changed.L = newFramer(bytesOf{s}), &t.mu
	s.life, s.end = context.WithCancel(context.Background())
	t.streams[id] = s
	return s
}

// removeLocked ends a stream. What has arrived can still be read.
func (t *muxConn) removeLocked(s *Stream) {
	s.sendEndLocked()
	s.ended = true
	s.end()
	s.changed.Broadcast()
	delete(t.streams, s.id)
	if len(t.streams) == 0 && t.linger != nil && !t.ended {
		t.linger.Reset(muxConnLinger)
	}
}

func (t *muxConn) queueLocked(id uint64, kind byte, number int, data []byte) {
	if len(t.queue) == 0 {
		select {
		case t.queued <- struct{}{}:
		default:
		}
	}
	t.queue = append(binary.LittleEndian.AppendUint64(t.queue, id), kind)
	t.queue = append(binary.LittleEndian.AppendUint32(t.queue, uint32(number)), data...)
}

// run returns when the connection, and so every stream, has ended. It passes new streams to accept, which may refuse them.
func (t *muxConn) run(accept func(*Stream) bool) {
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(t.writeLoop)
	writing.Go(t.pingLoop)
	for in := bufio.NewReaderSize(t.conn.tls, pieceHeaderBytes+maxPieceBytes); t.readPiece(in, accept) == nil; {
	}
	t.conn.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = true
	for _, s := range t.streams {
		t.removeLocked(s)
	}
}

// pingLoop closes a connection that has fallen silent by itself, while the peer's heartbeats go on.
// It counts its own turns and not the time, so a pause of this process is not held against the connection.
func (t *muxConn) pingLoop() {
	defer t.conn.Close()
	ticker := time.NewTicker(t.pingEvery)
	defer ticker.Stop()
	for time.Duration(t.quiet.Add(1))*t.pingEvery <= t.patience {
		select {
		case <-ticker.C:
		case <-t.conn.closed.Done():
			return
		}
		t.ping()
	}
}

func (t *muxConn) ping() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.linger != nil {
		t.pinged++
	}
	t.queueLocked(0, pingPiece, t.pinged, nil)
	t.endLaggingLocked()
}

// endLaggingLocked ends the streams that must be current, if news of their end could be stuck behind other streams' data.
func (t *muxConn) endLaggingLocked() {
	if t.echoed == 0 || time.Duration(t.pinged-t.echoed)*t.pingEvery <= min(t.patience, maxLag) {
		return
	}
	for _, s := range t.streams {
		if s.current {
			t.removeLocked(s)
		}
	}
}

func (t *muxConn) writeLoop() {
	defer t.conn.Close()
	for batch := []byte(nil); ; {
		select {
		case <-t.queued:
		case <-t.conn.closed.Done():
			return
		}
		// Yield first, since goroutines that are ready to run may have something to add. So an idle node sends
		// at once, and the busier it is, the more each system call carries.
		runtime.Gosched()
		t.mu.Lock()
		batch, t.queue = t.queue, batch[:0]
		t.mu.Unlock()
		t.room.Release(t.largeBytes.Swap(0))
		if err := t.conn.writeAtOnce(batch); err != nil {
			return
		}
		if cap(batch) > keptQueueBytes {
			batch = nil
		}
	}
}

func (t *muxConn) readPiece(in *bufio.Reader, accept func(*Stream) bool) error {
	piece, err := in.Peek(pieceHeaderBytes)
	if err != nil {
		return err
	}
	id, kind, number := binary.LittleEndian.Uint64(piece), piece[8], int(binary.LittleEndian.Uint32(piece[9:]))
	if kind == dataPiece {
		if piece, err = in.Peek(pieceHeaderBytes + number); err != nil {
			return err
		}
	}
	defer in.Discard(len(piece))
	t.quiet.Store(0)
	if kind != pingPiece {
		t.conn.heard.Store(true)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := t.streams[id]; {
	case kind == pingPiece && accept == nil:
		t.echoed = max(t.echoed, number)
	case kind == pingPiece && number != 0:
		t.queueLocked(0, pingPiece, number, nil)
	case kind == openPiece && s == nil && accept != nil:
		if s = t.addLocked(id, windowBytes); accept(s) {
			t.queueLocked(id, creditPiece, windowBytes, nil)
		} else {
			t.removeLocked(s)
		}
	case s == nil: // this end has closed it
	case kind == dataPiece && s.arrived.Len()+number <= windowBytes:
		s.arrived.Write(piece[pieceHeaderBytes:])
		s.changed.Broadcast()
	case kind == creditPiece:
		s.credit += number
		s.changed.Broadcast()
	case kind == endPiece:
		s.gotEnd = true
		t.removeLocked(s)
	default:
		return fmt.Errorf("a piece of kind %d is out of place", kind)
	}
	return nil
}
