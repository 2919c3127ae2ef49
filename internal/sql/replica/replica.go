// Package replica finds the replica that should answer a read, and opens those that are on this node. See docs/replicas.md.
package replica

import (
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/standby"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Catalog is one node's way to the replicas.
type Catalog struct {
	Self     rpc.ID
	Standbys *standby.Set

	mu   sync.Mutex
	open sync.Map // system.Database to *storage.Database; added to under mu
}

// Choose returns the node that should answer a connection's reads of a database, or "" if that has no replica.
// It is this node if it can be. Otherwise each connection keeps to one.
func (c *Catalog) Choose(id base.DatabaseID, connection uint32) rpc.ID {
	switch nodes := c.Standbys.Replicas(id); {
	case len(nodes) == 0:
		return ""
	case slices.Contains(nodes, c.Self):
		return c.Self
	default:
		return nodes[int(connection)%len(nodes)]
	}
}

// Open returns this node's replica of a database, whoever may see it, or a *base.Elsewhere.
func (c *Catalog) Open(entry system.Database) (*storage.Database, error) {
	if d := c.serving(entry); d != nil {
		return d, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.serving(entry); d != nil {
		return d, nil
	}
	manager := c.Standbys.Replica(entry.ID)
	if manager == nil {
		return nil, &base.Elsewhere{DB: entry.ID}
	}
	d := storage.NewReplica(entry.Name, manager)
	c.open.Store(entry, d)
	go func() {
		base.Detach()
		<-manager.Source().Done()
		c.open.CompareAndDelete(entry, d)
		d.Close()
	}()
	return d, nil
}

func (c *Catalog) serving(entry system.Database) *storage.Database {
	if d, ok := c.open.Load(entry); ok && d.(*storage.Database).Err() == nil {
		return d.(*storage.Database)
	}
	return nil
}
