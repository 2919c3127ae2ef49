package standby

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
)

// An owner streams its db.Position to the database's standby, which could otherwise only go by listings.
const (
	positionService = "position/1"
	// In positionEvery a log at full pace goes on by a third of its window, so the first seals usually find its end.
	positionEvery = 100 * time.Millisecond
	redialAfter   = time.Second
)

// sendPositions serves one standby, for as long as the database is open here.
func (s *Set) sendPositions(ctx context.Context, conn *rpc.Conn) {
	var id base.DatabaseID
	if conn.ReceiveJSON(&id) != nil {
		return
	}
	for manager := s.cfg.Node.Opened(id); manager != nil && manager.DB().Err() == nil; {
		if conn.SendJSON(manager.DB().Position()) != nil || clock.Sleep(ctx, positionEvery) != nil {
			return
		}
	}
}

// advise passes the owner's positions to a standby until ctx ends.
func (s *Set) advise(ctx context.Context, id base.DatabaseID, following *db.Standby) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, redialAfter) {
		if owner, remote := s.owner(id); remote {
			s.receivePositions(ctx, id, owner, following)
		}
	}
}

func (s *Set) receivePositions(ctx context.Context, id base.DatabaseID, owner rpc.ID, following *db.Standby) {
	conn, err := s.cfg.Peers.Dial(ctx, owner, positionService)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for err = conn.SendJSON(id); err == nil; {
		var position db.Position
		if err = conn.ReceiveJSON(&position); err == nil {
			following.Advise(position)
		}
	}
}
