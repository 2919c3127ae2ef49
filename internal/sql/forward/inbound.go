package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
)

const (
	// goodbyeLimit is how long a node that is stopping waits for its last words to arrive.
	goodbyeLimit = 2 * time.Second
	// fullLinkLimit replaces it for as long as the stop has time left. A silent connection closes long before.
	fullLinkLimit = 30 * time.Second
)

// Session runs the statements that arrive on one link.
type Session interface {
	// Decode is parse.Decode, within the node's memory.
	Decode(statement []byte) (*parse.Statement, error)
	// Handle runs a request, which it must not keep, and may send rows ahead of its reply.
	Handle(request *Request, stream func(*sqltypes.Result) error) Reply
	// FinishStatement gives back the memory of a request and its reply.
	FinishStatement()
	// Sender says whom the next request is charged to.
	Sender() quota.Sender
	// AwaitMemory calls wait, which gets memory for the next request, and may end that with txn.ErrHoldingUp.
	AwaitMemory(ctx context.Context, wait func(context.Context) error) error
	// Interrupt and Kill may be called from any goroutine.
	Interrupt()
	Kill()
	Close()
}

// Inbound is the receiving end of a Link.
type Inbound struct {
	Identity
	server      *Server
	conn        *rpc.Stream
	session     Session
	spare       func() bool // keeps conn from being closed at closeLimit
	requests    atomic.Uint64
	interrupted atomic.Uint64 // the last request that was interrupted, which may not have arrived
	file        *file         // the last that the running statement asked for
	asked, told *repeats

	// These are here so that they are not allocated for each statement.
	request Request
	stream  func(*sqltypes.Result) error // sendRows

	reservation *quota.Reservation
	waiting     atomic.Pointer[requestWait]
}

// Peer returns the node that the client is connected to.
func (in *Inbound) Peer() rpc.ID { return in.conn.Peer }

// refuse answers the first request, and leaves the session as that found it.
func (in *Inbound) refuse(why error) {
	if data, err := in.conn.Receive(); err == nil {
		if request, _ := newReader(data, in.asked).request(); request.State != nil {
			in.conn.Send(frame(in.conn.Frame()).reply(&Reply{State: *request.State, Err: sqlerr.Translate(why)}, in.told))
		}
	} else {
		in.sayGoodbye()
	}
}

// sayGoodbye promises that no request has been run since the last reply, or will be.
func (in *Inbound) sayGoodbye() {
	in.conn.Send(append(in.conn.Frame(), goodbyeTag))
	limit := goodbyeLimit
	if by := in.server.stopBy.Load(); by != nil && in.spare() { // the last reply too may be queued behind other links' data
		limit = max(limit, min(fullLinkLimit, time.Until(*by)))
	}
	in.conn.Finish(limit)
}

// Close hangs up. It may be called from any goroutine.
func (in *Inbound) Close() { in.conn.HangUp() }

// AwaitHangUp ends the link. Until the other node knows of that, its client still relies on
// its locks. So this waits until that node has answered, or must have given the link up too.
func (in *Inbound) AwaitHangUp() {
	limit := time.Now().Add(in.server.peers.CutLimit())
	in.conn.Finish(time.Until(limit))
	if !in.conn.EndHeard() {
		clock.Sleep(in.server.closing, time.Until(limit))
	}
}

func (in *Inbound) serveOne(ctx context.Context) error {
	defer in.reservation.Release()
	var size int
	var noMemory error
	data, err := in.conn.ReceiveWithin(func(bytes int) error {
		size, noMemory = bytes, in.reserve(ctx, bytes)
		return noMemory
	})
	if noMemory != nil {
		return in.decline(noMemory, size)
	}
	if err == nil && size == 1 && data[0] == waitingTag {
		if err = in.shareWait(ctx); err == nil {
			return nil
		}
	}
	if errors.Is(err, rpc.ErrStopped) {
		in.sayGoodbye()
	}
	if err != nil {
		return err
	}
	r := newReader(data, in.asked)
	var encoded []byte
	request := &in.request
	*request, encoded = r.request()
	defer func() { *request = Request{} }() // an idle session keeps no arguments
	if err := r.Finish(); err != nil {
		return err
	}
	defer in.session.FinishStatement()
	if request.Op == Run {
		request.Statement, err = in.decode(encoded)
	}
	if errors.Is(err, workmem.ErrExhausted) {
		return in.decline(err, 0)
	} else if err != nil {
		return err
	}
	return in.answer(request)
}

func (in *Inbound) answer(request *Request) error {
	in.server.answering.Add(1) // first, so that either Drain sees this request, or it sees Drain
	if in.server.draining.Load() && !request.kills() {
		in.server.answering.Add(-1) // at once, since refused clients keep coming back, and their goodbyes would overlap
		in.sayGoodbye()
		return rpc.ErrStopped
	}
	defer in.server.answering.Add(-1)
	in.requests.Add(1)
	reply := in.session.Handle(request, in.stream)
	if reply.Declined != nil {
		return in.sendRefusal(reply.Declined, 0)
	}
	if in.file != nil {
		io.Copy(io.Discard, in.file)
		in.file = nil
	}
	return in.conn.Send(frame(in.conn.Frame()).reply(&reply, in.told))
}

func (o *Request) kills() (kills bool) {
	if o.Op == Run {
		_, kills = o.Statement.AST.(*sqlparser.Kill)
	}
	return kills
}

// interrupt ends a request, if that is still waiting for memory or running.
func (in *Inbound) interrupt(request uint64) {
	if request > in.interrupted.Load() { // the repeat for an earlier one may come late
		in.interrupted.Store(request)
	}
	if wait := in.waiting.Load(); wait != nil && wait.request == request {
		wait.cancel()
	} else if in.requests.Load() == request {
		in.session.Interrupt()
	}
}

// Overtaken reports whether the running request has been interrupted, perhaps before its session could be.
func (in *Inbound) Overtaken() bool { return in.interrupted.Load() == in.requests.Load() }

func (in *Inbound) sendRows(rows *sqltypes.Result) error {
	return in.conn.Send(append(frame(in.conn.Frame()), rowsTag).result(rows, in.told))
}

// ReadFile asks the client for a file.
func (in *Inbound) ReadFile(name string) (io.ReadCloser, error) {
	in.file = &file{conn: in.conn}
	return io.NopCloser(in.file), in.conn.Send(append(frame(in.conn.Frame()), wantFileTag).text(name))
}

type file struct {
	conn *rpc.Stream
	rest []byte
	err  error
}

func (f *file) Read(p []byte) (int, error) {
	for len(f.rest) == 0 {
		if f.err != nil {
			return 0, f.err
		}
		switch data, err := f.conn.Receive(); {
		case errors.Is(err, rpc.ErrStopped):
			f.err = fmt.Errorf("%w: the node that serves it is stopping", base.ErrClosed)
		case err != nil || len(data) == 0:
			f.err = errors.New("the client's node has gone") // never io.EOF, or half a file would be loaded
		case data[0] != fileTag:
			f.err = errors.New(string(data[1:]))
		case len(data) == 1:
			f.err = io.EOF
		default:
			f.rest = data[1:]
		}
	}
	n := copy(p, f.rest)
	f.rest = f.rest[n:]
	return n, nil
}
