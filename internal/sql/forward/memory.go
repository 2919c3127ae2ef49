package forward

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/txn"
)

// A large statement waits for memory twice: on its client's node, and then on the owner. The memory may be held by
// statements that wait for the rows of its own transaction, so the owner must know of both waits. It learns of the first like this:
//
//	client's node                      owner
//	waitingTag            ->           calls Session.AwaitMemory
//	                      <-           waitEndedTag, with whether the wait holds up others: at once if it does
//	doneWaitingTag        ->           or else now

// Refusal is the error of a request that the other node had no memory for. The request has not been run, and the link may still be used.
// If the request had a State, the next must have one with all the variables.
type Refusal struct{ Why *mysql.SQLError }

func (r *Refusal) Error() string { return r.Why.Error() }

// AwaitMemory calls wait, which gets memory for the next request and reports any waiting
// with base.Stall. The other node may end that with txn.ErrHoldingUp.
func (l *Link) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return wait(base.WithStallObserver(ctx, &announcedWait{link: l, cancel: cancel}))
}

// announcedWait tells the other node of stalls, which must not overlap. If the link fails, the next request finds out.
type announcedWait struct {
	link     *Link
	cancel   context.CancelCauseFunc
	answered chan struct{}
}

func (w *announcedWait) StallBegan() {
	conn := w.link.conn
	conn.Send(append(conn.Frame(), waitingTag))
	w.answered = make(chan struct{})
	go func() {
		defer close(w.answered)
		data, _ := conn.Receive()
		if r := newReader(data, nil); r.Byte() != waitEndedTag {
			conn.Close()
		} else if r.flag() {
			w.cancel(txn.ErrHoldingUp)
		}
	}()
}

func (w *announcedWait) StallEnded() {
	w.link.conn.Send(append(w.link.conn.Frame(), doneWaitingTag))
	<-w.answered
}

// shareWait makes the session wait for as long as the client's node does.
func (in *Inbound) shareWait(ctx context.Context) error {
	var failure error
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, failure = in.conn.Receive() // doneWaitingTag
	}()
	err := in.session.AwaitMemory(ctx, func(ctx context.Context) error {
		defer base.Stall(ctx)()
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	err = in.conn.Send(append(frame(in.conn.Frame()), waitEndedTag).flag(errors.Is(err, txn.ErrHoldingUp)))
	<-done
	return errors.Join(err, failure)
}

// requestWait lets KILL QUERY end the wait of a request that has not been read.
type requestWait struct {
	request uint64
	cancel  context.CancelFunc
}

// reserve waits until a request of so many bytes may be read.
func (in *Inbound) reserve(ctx context.Context, bytes int) error {
	if bytes <= quota.FreePacketBytes {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(in.server.closing, cancel)()
	in.waiting.Store(&requestWait{in.requests.Load() + 1, cancel})
	defer in.waiting.Store(nil)
	return in.session.AwaitMemory(ctx, func(ctx context.Context) error {
		return in.reservation.Grow(ctx, in.session.Sender(), int64(bytes))
	})
}

// decline answers a request that got no memory, and has not been run.
func (in *Inbound) decline(why error, unreadBytes int) error {
	in.requests.Add(1)
	return in.sendRefusal(why, unreadBytes)
}

func (in *Inbound) sendRefusal(why error, unreadBytes int) error {
	if in.server.closing.Err() != nil || in.conn.Discard(unreadBytes) != nil {
		in.sayGoodbye()
		return why
	}
	return in.conn.Send(append(frame(in.conn.Frame()), refusedTag).sqlError(sqlerr.Translate(why)))
}
