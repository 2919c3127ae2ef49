package cache

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

const (
	// A node holds up to MaxBuffers bundles in memory, of up to BufferBytes each.
	MaxBuffers, BufferBytes = 32, 4 << 20

	// Warming looks every diskPoll at a disk that is behind, and gives up on one that writes nothing for diskPatience.
	diskPoll, diskPatience = 5 * time.Millisecond, 2 * time.Second
)

// Buffers has a place for each bundle that the node may hold in memory.
func (c *Cache) Buffers() chan struct{} { return c.buffers }

// Stored returns an entry's stored bytes if they are on disk, and otherwise nil. It does not count as a use.
func (c *Cache) Stored(key Key) []byte {
	if c.disk == nil {
		return nil
	}
	stored, _ := c.disk.get(key, Scan, asStored)
	return stored
}

func asStored(stored []byte) ([]byte, error) { return stored, nil }

// Yielding returns a context for warming the cache, or for surveying it. Its work gives way to
// statements, and does not outrun the disk, which would then drop their puts with its own.
func (c *Cache) Yielding(ctx context.Context) context.Context {
	return base.WithYield(ctx, func(ctx context.Context) {
		for c.disk != nil && c.disk.isCatchingUp() && clock.Sleep(ctx, diskPoll) == nil {
		}
		if c.awaitTurn != nil {
			c.awaitTurn(ctx)
		}
	})
}

// isCatchingUp reports whether the buffers are half full, and the disk is still writing.
func (d *disk) isCatchingUp() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stats.BufferBytes < d.bufferBytes/2 {
		return false
	}
	if d.awaitedSince.IsZero() {
		d.awaitedSince = time.Now()
	}
	return time.Since(d.awaitedSince) < diskPatience
}
