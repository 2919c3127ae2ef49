package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A node sends the owner a subscription, as JSON. Each frame of the answer begins with one of these bytes.
const (
	service = "feed/1"

	extentFrame = 'b' // JSON
	eventsFrame = 'e'
	endFrame    = 'x' // JSON
)

// end is why the owner has stopped.
type end struct {
	Elsewhere *base.Elsewhere `json:"elsewhere,omitempty"`
	Lost      bool            `json:"lost,omitempty"`
	Fatal     bool            `json:"fatal,omitempty"`
	Message   string          `json:"message"`
}

// errOwnerLost has rpc.Network.Chase look for the next owner.
var errOwnerLost = fmt.Errorf("%w: the database has left its node", rpc.ErrNotSent)

// Serve answers the other nodes.
func (s *Service) Serve() {
	s.Peers.Handle(service, func(ctx context.Context, conn *rpc.Conn) {
		var sub subscription
		if conn.ReceiveJSON(&sub) != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() { // it ends when the connection is closed, as it is once this handler returns
			conn.Receive()
			cancel()
		}()
		err := contain.Run(func() error { return s.publish(ctx, sub, peer{conn}) })
		elsewhere, _ := errors.AsType[*base.Elsewhere](err)
		lost := err == errOwnerLost || ctx.Err() != nil || errors.Is(err, base.ErrClosed) || errors.Is(err, base.ErrFenced)
		peer{conn}.send(endFrame, end{elsewhere, lost, errFatal.Is(err), sqlerr.Translate(err).Message})
	})
}

// peer is a sink on another node.
type peer struct{ *rpc.Conn }

func (p peer) begin(e extent) error { return p.send(extentFrame, e) }

func (p peer) hangUp() { p.Close() }

func (p peer) take(events []byte) error {
	return p.Send(append(append(p.Frame(), eventsFrame), events...))
}

func (p peer) send(kind byte, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return p.Send(append(append(p.Frame(), kind), body...))
}

// subscribe passes on the answers of a database's owner, wherever that is, until it stops.
func (s *Service) subscribe(ctx context.Context, sub subscription, to sink) (err error) {
	if s.Peers == nil {
		return s.publish(ctx, sub, to)
	}
	answered := &watched{sink: to}
	unserved := s.Peers.Chase(ctx, s.Peers.Self(), func(at rpc.ID) error {
		if at == s.Peers.Self() {
			err = s.publish(ctx, sub, answered)
		} else {
			err = s.subscribeAt(ctx, at, sub, answered)
		}
		if answered.begun {
			return nil
		}
		return err
	})
	if unserved != nil {
		return unserved
	}
	return err
}

// watched notices that an owner has been found.
type watched struct {
	sink
	begun bool
}

func (w *watched) begin(e extent) error {
	w.begun = true
	return w.sink.begin(e)
}

func (s *Service) subscribeAt(ctx context.Context, owner rpc.ID, sub subscription, to sink) error {
	conn, err := s.Peers.Dial(ctx, owner, service)
	if err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
	}
	defer conn.Close()
	ctx, evict := context.WithCancelCause(ctx)
	defer evict(nil)
	defer context.AfterFunc(ctx, conn.Close)()
	memory := s.Memory.NewAccount(evicting(evict, to))
	memory.WorkFor(readersOf(sub.Database.Name))
	defer memory.Close()
	admit := func(bytes int) error {
		err := memory.Pass(ctx, int64(bytes))
		if err != nil {
			evict(err)
		}
		return err
	}
	for lost := conn.SendJSON(sub); lost == nil; memory.FinishStatement() {
		var frame []byte
		if frame, lost = conn.ReceiveWithin(admit); lost != nil {
			break
		} else if err := deliver(frame, to); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errOwnerLost
}

func deliver(frame []byte, to sink) error {
	if frame[0] == eventsFrame {
		return to.take(frame[1:])
	}
	var message struct {
		extent
		end
	}
	switch err := json.Unmarshal(frame[1:], &message); {
	case err != nil:
		return err
	case frame[0] == extentFrame:
		message.relayed = true
		return to.begin(message.extent)
	case message.Elsewhere != nil:
		return message.Elsewhere
	case message.Fatal:
		return errFatal.New("%s", message.Message)
	case message.Lost:
		return errOwnerLost
	}
	return errors.New(message.Message)
}
