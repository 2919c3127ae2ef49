package cache_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
)

// A small disk cache is filled, and then left alone. It must stop writing, or its size must be refused.
func TestKnownBugAnIdleDiskCacheComesToRest(t *testing.T) {
	for _, diskBytes := range []int64{128 << 10, 1 << 20} {
		t.Run(fmt.Sprint(diskBytes), func(t *testing.T) {
			c, err := cache.New(cache.Config{MemoryBytes: 64 << 20, Dir: t.TempDir(), DiskBytes: diskBytes})
			if err != nil {
				t.Logf("the size was refused, which is sound: %v", err)
				return
			}
			defer c.Close()
			row := make([]byte, 500)
			for i := range uint64(2 * diskBytes / 500) {
				c.Put(cache.Key{DB: base.DatabaseID{1}, Object: base.ObjectID{Number: i * 0x9e3779b97f4a7c15}}, cache.Dense, row, nil)
				if i%100 == 0 {
					time.Sleep(10 * time.Millisecond)
				}
			}
			written := c.Stats().Disk.WrittenBytes
			for range 5 {
				time.Sleep(time.Second)
				before := written
				if written = c.Stats().Disk.WrittenBytes; written == before {
					return
				}
			}
			t.Errorf("five seconds after its last entry it is still writing, and has written %d MiB", written>>20)
		})
	}
}
