package cluster

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/peer"
)

// Relieve has this node take a database, as when its owner is overloaded.
func (c *Cluster) Relieve(ctx context.Context, id base.DatabaseID, owner peer.ID) error {
	return c.adopt(ctx, adoption{DB: id, WarmLimit: warmLimit, Relieves: owner})
}
