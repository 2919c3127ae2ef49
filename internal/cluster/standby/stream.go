package standby

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/txn"
)

// A standby names its database, and the owner then streams to it.
const (
	logService = "standby/1"
	// positionService is all that release 0.2.0 has. It streams a db.Position, and the standby reads the log from the store.
	positionService = "position/1"
	redialAfter     = 500 * time.Millisecond
)

// handle serves each standby of a database that is open here.
func (s *Set) handle(service string, serve func(*txn.Manager, context.Context, db.Link) error) {
	s.cfg.Peers.Handle(service, func(ctx context.Context, conn *rpc.Conn) {
		var id base.DatabaseID
		if conn.ReceiveJSON(&id) != nil {
			return
		} else if manager := s.cfg.Node.Opened(id); manager != nil {
			serve(manager, ctx, conn)
		}
	})
}

// listen connects a standby to each owner in turn, until ctx ends.
func (s *Set) listen(ctx context.Context, id base.DatabaseID, following *db.Standby) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, redialAfter) {
		if owner, remote := s.owner(id); remote {
			err := s.listenTo(ctx, owner, id, following)
			s.cfg.Env.Logger.Debug("a standby has lost its stream", "db", id, "from", owner, "err", err)
		}
	}
}

func (s *Set) listenTo(ctx context.Context, owner rpc.ID, id base.DatabaseID, following *db.Standby) error {
	service, listen := logService, (*db.Standby).Listen
	if !owner.Supports(version.Release030) {
		service, listen = positionService, receivePositions
	}
	conn, err := s.cfg.Peers.Dial(ctx, owner, service)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	if err := conn.SendJSON(id); err != nil {
		return err
	}
	return listen(following, ctx, conn)
}

func sendPositions(manager *txn.Manager, ctx context.Context, link db.Link) (err error) {
	for err == nil && manager.DB().Err() == nil {
		if err = link.SendJSON(manager.DB().Position()); err == nil {
			err = clock.Sleep(ctx, db.StreamEvery)
		}
	}
	return err
}

func receivePositions(following *db.Standby, _ context.Context, link db.Link) error {
	for {
		var position db.Position
		if err := link.ReceiveJSON(&position); err != nil {
			return err
		}
		following.Advise(position)
	}
}
