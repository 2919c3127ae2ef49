package cluster

import (
	"context"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/objstore"
)

// A node's number is the top of its connections' IDs, by which KILL and named locks know a session. etcd cannot keep numbers
// apart: a node may start without it, or outlive its entry. So the directory only proposes a number, and the store grants it.

// Number returns a number that the store has reserved for this node.
func (c *Cluster) Number() uint32 { return c.number.Load() }

// Numbered returns the member with a number, or "".
func (c *Cluster) Numbered(number uint32) rpc.ID { return c.Directory.Numbered(number) }

// reserveNumber reserves for the node's address, so that a node which keeps crashing does not use up the numbers.
func (c *Cluster) reserveNumber(ctx context.Context) error {
	for {
		number := c.Directory.Number()
		granted, err := c.env.Store.ReserveNumber(ctx, number, c.self.Address())
		if err != nil {
			return err
		} else if !granted {
			c.Directory.Renumber(number)
			continue
		}
		if old := c.number.Swap(number); old != 0 && old != number {
			c.log.Warn("another node has this node's number, so its connections are being closed", "old", old, "new", number)
			c.cfg.Renumbered()
		}
		return nil
	}
}

// numberLoop renews the reservation, and follows the directory if etcd has refused the number.
func (c *Cluster) numberLoop() {
	wall := c.env.Store.Clock().Wall
	for renewed := wall(); clock.Sleep(c.running, c.cfg.ReportEvery) == nil; {
		now := wall()
		due := now.Sub(renewed).Abs() >= objstore.NumberTerm/2 || c.Directory.Number() != c.Number()
		if due && c.reserveNumber(c.running) == nil {
			renewed = now
			c.env.Store.DiscardOldReservation(c.running, c.Number())
		}
	}
}
