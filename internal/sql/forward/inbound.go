package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

const (
	// An Inbound caches the statements that it may be sent again, and so their plans.
	maxKept      = 256
	maxKeptBytes = 16 << 10
	// freeBytes is the size up to which a request does not count against the budget.
	freeBytes = 64 << 10
	// goodbyeLimit is how long a node that is stopping waits for its last words to arrive.
	goodbyeLimit = 2 * time.Second
)

// Session runs the statements that arrive on one link.
type Session interface {
	// Handle runs a request, and may send rows ahead of its reply.
	Handle(request *Request, stream func(*sqltypes.Result) error) Reply
	// ReserveMemory waits for room in its tenant's share of memory.
	ReserveMemory(ctx context.Context, bytes int64) (release func(), _ error)
	// Interrupt and Kill may be called from any goroutine.
	Interrupt()
	Kill()
	Close()
}

// Inbound is the receiving end of a Link.
type Inbound struct {
	Identity
	server   *Server
	conn     *rpc.Stream
	session  Session
	requests atomic.Uint64
	kept     map[string]*parse.Statement
	file     *file // the last that the running statement asked for
}

// Peer returns the node that the client is connected to.
func (in *Inbound) Peer() rpc.ID { return in.conn.Peer }

// refuse answers the first request, and leaves the session as that found it.
func (in *Inbound) refuse(why error) {
	if data, err := in.conn.Receive(); err == nil {
		if request, _ := (reader{codec.NewReader(data)}).request(); request.State != nil {
			in.conn.Send(frame(in.conn.Frame()).reply(&Reply{State: *request.State, Err: sqlerr.Translate(why)}))
		}
	}
}

// sayGoodbye promises that no request has been run since the last reply, or will be.
func (in *Inbound) sayGoodbye() {
	in.conn.Send(append(in.conn.Frame(), goodbyeTag))
	in.conn.Finish(goodbyeLimit)
}

// Close hangs up. It may be called from any goroutine.
func (in *Inbound) Close() { in.conn.Close() }

func (in *Inbound) serveOne(ctx context.Context) (err error) {
	defer func() { // as for a client of this node's own, a panic in the parser costs only its connection
		if r := recover(); r != nil {
			slog.Error("forwarded statement panicked", "panic", r, "stack", string(debug.Stack()))
			err = errors.New("panicked")
		}
	}()
	var release func()
	data, err := in.conn.ReceiveWithin(func(bytes int) (err error) {
		if bytes > freeBytes {
			release, err = in.reserve(ctx, int64(bytes))
		}
		return err
	})
	if release != nil {
		defer release()
	}
	if errors.Is(err, rpc.ErrStopped) {
		in.sayGoodbye()
	}
	if err != nil {
		return err
	}
	r := reader{codec.NewReader(data)}
	request, encoded := r.request()
	if err = r.Finish(); err == nil {
		request.Statement, err = in.statement(encoded)
	}
	if err != nil {
		return err
	}
	in.requests.Add(1)
	reply := in.session.Handle(&request, in.stream)
	if in.file != nil {
		io.Copy(io.Discard, in.file)
		in.file = nil
	}
	return in.conn.Send(frame(in.conn.Frame()).reply(&reply))
}

func (in *Inbound) reserve(ctx context.Context, bytes int64) (release func(), _ error) {
	bytes = min(bytes, in.server.limits.RequestBytes)
	releaseTenant, err := in.session.ReserveMemory(ctx, bytes)
	if err != nil {
		return nil, err
	}
	if err := in.server.budget.Acquire(ctx, bytes); err != nil {
		releaseTenant()
		return nil, err
	}
	return func() {
		in.server.budget.Release(bytes)
		releaseTenant()
	}, nil
}

func (in *Inbound) statement(encoded []byte) (*parse.Statement, error) {
	if st := in.kept[string(encoded)]; st != nil {
		return st, nil
	}
	st, err := parse.Decode(encoded)
	if err == nil && st.Reusable() && len(encoded) <= maxKeptBytes {
		for victim := range in.kept { // one at random
			if len(in.kept) >= maxKept {
				delete(in.kept, victim)
			}
			break
		}
		in.kept[string(encoded)] = st
	}
	return st, err
}

func (in *Inbound) stream(rows *sqltypes.Result) error {
	return in.conn.Send(append(frame(in.conn.Frame()), rowsTag).result(rows))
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
