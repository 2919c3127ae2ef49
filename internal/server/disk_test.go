package server

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
)

func TestTheDiskIsDividedBetweenTheCacheAndSpilling(t *testing.T) {
	const gb = 1_000_000_000
	for _, c := range []struct{ room, cache, spill, wantCache, wantSpill int64 }{
		{200 * gb, 0, 0, 135 * gb, 45 * gb},
		{200 * gb, 170 * gb, 0, 170 * gb, 10 * gb},
		{200 * gb, 0, 100 * gb, 80 * gb, 100 * gb},
		{200 * gb, 300 * gb, 0, 300 * gb, minDefaultBytes},
		{4000 * gb, 0, 0, maxDefaultCacheBytes, maxDefaultSpillBytes},
		{0, 0, 0, minDefaultBytes, minDefaultBytes},
	} {
		if cache, spill := divideDisk(c.room, c.cache, c.spill); cache != c.wantCache || spill != c.wantSpill {
			t.Errorf("%+v: got a cache of %d, and %d for spilling", c, cache, spill)
		}
	}
}

func TestTheDefaultSizesFitThisDisk(t *testing.T) {
	cfg := Config{CacheDir: filepath.Join(t.TempDir(), "not", "yet", "made"), Logger: slog.New(slog.DiscardHandler)}
	cfg.fitDisk()
	var disk syscall.Statfs_t
	if err := syscall.Statfs(cfg.CacheDir, &disk); err != nil {
		t.Fatal(err)
	}
	if total := int64(disk.Blocks) * int64(disk.Bsize); cfg.CacheBytes <= 0 || cfg.SpillBytes <= 0 || cfg.CacheBytes+cfg.SpillBytes > total {
		t.Errorf("a disk of %d bytes gets a cache of %d, and %d for spilling", total, cfg.CacheBytes, cfg.SpillBytes)
	}
}
