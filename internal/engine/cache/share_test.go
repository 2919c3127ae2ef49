package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// eachTier runs a test on each tier alone, with room for about diskPages.
func eachTier(t *testing.T, test func(*testing.T, client)) {
	bubble(t, "memory", func(t *testing.T) { test(t, inMemory(t, diskPages)) })
	bubble(t, "disk", func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		test(t, c)
	})
}

// readAs gets a neighbour's first pages, and returns how many came from the store.
func (c client) readAs(neighbour byte, pages int) (fetches int) {
	for n := range pages {
		key := keyOf(n)
		key.DB = base.DatabaseID{2, neighbour}
		if c.get(key, Point, pageBytes) {
			fetches++
		}
		synctest.Wait()
	}
	return fetches
}

// flood reads three caches' worth of pages, each often enough to prove itself.
func (c client) flood(from int) {
	for n := from; n < from+3*diskPages; n++ {
		for range 1 + usesToProve {
			c.read(n, n+1, Point)
		}
	}
}

func TestFloodSparesQuietNeighbours(t *testing.T) {
	const small, quiet = 30, diskPages * 15 / 100 // more than an equal part for each of 32
	eachTier(t, func(t *testing.T, c client) {
		readAll := func() int {
			fetches := c.readAs(small, quiet)
			for neighbour := range byte(small) {
				fetches += c.readAs(neighbour, 2)
			}
			return fetches
		}
		pages := readAll()
		c.flood(0)
		if lost := readAll(); lost > 0 {
			t.Errorf("%d of %d were lost", lost, pages)
		}
		if held := c.held(0, 3*diskPages); held < diskPages*7/10 {
			t.Errorf("the busy database has only %d pages", held)
		}
	})
}

func TestLargeNeighbourKeepsOnlyItsShare(t *testing.T) {
	const share = diskPages * pageBytes * sharedPercent / 100 / 2
	eachTier(t, func(t *testing.T, c client) {
		c.readAs(0, diskPages*8/10)
		c.flood(0)
		flush()
		usage := c.Stats().Databases[base.DatabaseID{2}]
		if held := usage.MemoryBytes + usage.DiskBytes; held < share*3/4 || held > share*5/4 {
			t.Errorf("it holds %d bytes, and its share is %d", held, share)
		}
	})
}

func TestShareOfAnUnusedDatabaseLapses(t *testing.T) {
	eachTier(t, func(t *testing.T, c client) {
		c.readAs(0, 50)
		flush() // a file that is mostly spared is kept whole
		c.readAs(1, 50)
		time.Sleep(shareLapse)
		for range 200 { // hits in memory are sampled
			c.readAs(1, 50)
		}
		c.flood(0)
		c.flood(3 * diskPages)
		if unused, used := c.readAs(0, 50), c.readAs(1, 50); unused != 50 || used != 0 {
			t.Errorf("of 50 pages, the unused database lost %d and the used one %d", unused, used)
		}
	})
}
