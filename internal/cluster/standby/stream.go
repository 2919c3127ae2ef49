package standby

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
)

// A standby names its database, and the owner then streams to it.
const (
	streamService = "position/1"
	redialAfter   = 500 * time.Millisecond
)

// serve streams to one standby, for as long as its database is open here.
func (s *Set) serve(ctx context.Context, conn *rpc.Conn) {
	var id base.DatabaseID
	if conn.ReceiveJSON(&id) != nil {
		return
	} else if manager := s.cfg.Node.Opened(id); manager != nil {
		s.cfg.Peers.CloseOnFailure(conn) // or a paused standby would hold history for ever
		manager.ServeStandby(ctx, conn)
	}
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
	conn, err := s.cfg.Peers.Dial(ctx, owner, streamService)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SendJSON(id); err != nil {
		return err
	}
	return following.Listen(ctx, conn)
}
