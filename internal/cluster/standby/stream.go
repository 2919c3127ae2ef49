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

// listen connects a standby to each owner in turn, until ctx ends. Its readers may outlast it, and are then held in the same way.
func (s *Set) listen(ctx context.Context, id base.DatabaseID, following *db.Standby) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, redialAfter) {
		s.withOwner(ctx, id, following.Listen)
	}
	replica := following.Replica()
	select {
	case <-replica.Done():
	case <-s.running.Done():
	}
	for ; s.running.Err() == nil && replica.HasReaders(); clock.Sleep(s.running, redialAfter) {
		s.withOwner(s.running, id, replica.HoldOver)
	}
}

// withOwner does nothing unless another node has the database.
func (s *Set) withOwner(ctx context.Context, id base.DatabaseID, use func(context.Context, db.Link) error) {
	owner, remote := s.owner(id)
	if !remote {
		return
	}
	conn, err := s.cfg.Peers.Dial(ctx, owner, streamService)
	if err == nil {
		defer conn.Close()
		err = conn.SendJSON(id)
	}
	if err == nil {
		err = use(ctx, conn)
	}
	s.cfg.Env.Logger.Debug("a standby's stream has ended", "db", id, "from", owner, "err", err)
}
