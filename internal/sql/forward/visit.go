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
	// A visit keeps the statements that it may be sent again, and so their plans.
	maxKept      = 256
	maxKeptBytes = 16 << 10
	// freeBytes is the size up to which an order does not count against the budget.
	freeBytes = 64 << 10
	// goodbyeLimit is how long a node that is stopping waits for its last words to arrive.
	goodbyeLimit = 2 * time.Second
)

// Session is what runs a visitor's statements.
type Session interface {
	// Obey runs an order, and may send rows ahead of its reply.
	Obey(order *Order, stream func(*sqltypes.Result) error) Reply
	// Borrow waits for room in its tenant's share of memory.
	Borrow(ctx context.Context, bytes int64) (repay func(), _ error)
	// Interrupt and Kill may be called from any goroutine.
	Interrupt()
	Kill()
	Close()
}

// Visit is the far end of a Link.
type Visit struct {
	Visitor
	host    *Host
	conn    *rpc.Stream
	session Session
	orders  atomic.Uint64
	kept    map[string]*parse.Statement
	file    *file // the last that the running statement asked for
}

// Peer returns the node that the client is connected to.
func (v *Visit) Peer() rpc.ID { return v.conn.Peer }

// refuse answers the first order, and leaves the session as that found it.
func (v *Visit) refuse(why error) {
	if data, err := v.conn.Receive(); err == nil {
		if order, _ := (reader{codec.NewReader(data)}).order(); order.State != nil {
			v.conn.Send(frame(v.conn.Frame()).reply(&Reply{State: *order.State, Err: sqlerr.Translate(why)}))
		}
	}
}

// sayGoodbye promises that no order has been run since the last reply, or will be.
func (v *Visit) sayGoodbye() {
	v.conn.Send(append(v.conn.Frame(), goodbyeTag))
	v.conn.Finish(goodbyeLimit)
}

// Close hangs up. It may be called from any goroutine.
func (v *Visit) Close() { v.conn.Close() }

func (v *Visit) serveOne(ctx context.Context) (err error) {
	defer func() { // as for a client of this node's own, a panic in the parser costs only its connection
		if r := recover(); r != nil {
			slog.Error("forwarded statement panicked", "panic", r, "stack", string(debug.Stack()))
			err = errors.New("panicked")
		}
	}()
	var repay func()
	data, err := v.conn.ReceiveWithin(func(bytes int) (err error) {
		if bytes > freeBytes {
			repay, err = v.borrow(ctx, int64(bytes))
		}
		return err
	})
	if repay != nil {
		defer repay()
	}
	if errors.Is(err, rpc.ErrStopped) {
		v.sayGoodbye()
	}
	if err != nil {
		return err
	}
	r := reader{codec.NewReader(data)}
	order, encoded := r.order()
	if err = r.Finish(); err == nil {
		order.Statement, err = v.statement(encoded)
	}
	if err != nil {
		return err
	}
	v.orders.Add(1)
	reply := v.session.Obey(&order, v.stream)
	if v.file != nil {
		io.Copy(io.Discard, v.file)
		v.file = nil
	}
	return v.conn.Send(frame(v.conn.Frame()).reply(&reply))
}

func (v *Visit) borrow(ctx context.Context, bytes int64) (repay func(), _ error) {
	bytes = min(bytes, v.host.limits.OrderBytes)
	repayTenant, err := v.session.Borrow(ctx, bytes)
	if err != nil {
		return nil, err
	}
	if err := v.host.budget.Acquire(ctx, bytes); err != nil {
		repayTenant()
		return nil, err
	}
	return func() {
		v.host.budget.Release(bytes)
		repayTenant()
	}, nil
}

func (v *Visit) statement(encoded []byte) (*parse.Statement, error) {
	if st := v.kept[string(encoded)]; st != nil {
		return st, nil
	}
	st, err := parse.Decode(encoded)
	if err == nil && st.Reusable() && len(encoded) <= maxKeptBytes {
		for victim := range v.kept { // one at random
			if len(v.kept) >= maxKept {
				delete(v.kept, victim)
			}
			break
		}
		v.kept[string(encoded)] = st
	}
	return st, err
}

func (v *Visit) stream(rows *sqltypes.Result) error {
	return v.conn.Send(append(frame(v.conn.Frame()), rowsTag).result(rows))
}

// ReadFile asks the client for a file.
func (v *Visit) ReadFile(name string) (io.ReadCloser, error) {
	v.file = &file{conn: v.conn}
	return io.NopCloser(v.file), v.conn.Send(append(frame(v.conn.Frame()), wantFileTag).text(name))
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
