package server

import (
	"cmp"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/sql/spill"
)

// These bound the default sizes. The cache's index takes memory, and few statements could use more space.
const (
	maxDefaultCacheBytes = 200 << 30
	maxDefaultSpillBytes = 64 << 30
	minDefaultBytes      = 64 << 20
)

// fitDisk gives CacheBytes and SpillBytes their defaults, if they are zero.
func (c *Config) fitDisk() {
	if c.CacheDir == "" || c.CacheBytes != 0 && c.SpillBytes != 0 {
		return
	}
	roomBytes, err := cache.Room(c.CacheDir)
	if err != nil { // The node serves without its disk, which may come back. Small sizes would then cripple it.
		c.Logger.Warn("cannot measure the disk; give --cache-size and --spill-size", "dir", c.CacheDir, "err", err)
		roomBytes = 2 * (maxDefaultCacheBytes + maxDefaultSpillBytes)
	}
	c.CacheBytes, c.SpillBytes = divideDisk(roomBytes, c.CacheBytes, c.SpillBytes)
	c.Logger.Info("sizing the disk", "dir", c.CacheDir, "cache", humanize.IBytes(uint64(c.CacheBytes)), "spill", humanize.IBytes(uint64(c.SpillBytes)))
}

// divideDisk leaves a tenth of the room free, and gives spilling a quarter of the rest. A size that is not zero is kept.
func divideDisk(roomBytes, cacheBytes, spillBytes int64) (int64, int64) {
	usable := roomBytes / 10 * 9
	spillBytes = cmp.Or(spillBytes, max(min(usable/4, usable-cacheBytes, maxDefaultSpillBytes), minDefaultBytes))
	return cmp.Or(cacheBytes, max(min(usable-spillBytes, maxDefaultCacheBytes), minDefaultBytes)), spillBytes
}

// openSpill returns nil for a node that has no disk.
func openSpill(cfg Config) *spill.Dir {
	if cfg.CacheDir == "" {
		return nil
	}
	return spill.Open(filepath.Join(cfg.CacheDir, "spill"), cfg.SpillBytes)
}
