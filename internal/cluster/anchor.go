package cluster

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/txn"
)

// askAnchored is the last question before one of the balancer's moves, since the directory lags by a report.
const askAnchored rpc.Method[base.DatabaseID, bool] = "anchored/1"

// anchored reports whether a move would cost a client more than a retry. An even load is not worth that.
func anchored(manager *txn.Manager) bool { return manager.DB().HasHolders() || manager.HasLongReader() }

// tellAnchored counts a slow node as failing, so nothing keeps a database on it.
func (c *Cluster) tellAnchored(_ context.Context, _ rpc.ID, id base.DatabaseID) (bool, error) {
	self, _ := c.Directory.Member(c.self)
	manager := c.Opened(id)
	return manager != nil && anchored(manager) && !self.Slow, nil
}
