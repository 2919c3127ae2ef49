package cache

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
)

func flush() {
	time.Sleep(flushInterval)
	synctest.Wait()
}

func TestPutCopiesAndIsReadableAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		for n := range 3 * diskPages {
			page := contentOf(keyOf(n), pageBytes)
			c.Put(keyOf(n), Point, page, nil)
			clear(page)
			if c.get(keyOf(n), Scan, pageBytes) {
				t.Fatalf("page %d was fetched", n)
			}
			synctest.Wait()
		}
	})
}

func TestDiskHitIsNoStallAndFailedDecodeIsAMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		store, stalls := slowStore{}, stallCounter{}
		src := store.source()
		src.Decode = func(stored []byte) ([]byte, error) {
			if string(stored) != "page" {
				return nil, errors.New("checksum")
			}
			return stored, nil
		}
		c.Put(keyOf(0), Point, []byte("of a store that was wiped"), nil)
		for range 3 {
			flush()
			if got, err := c.Get(base.WithStallObserver(t.Context(), &stalls), keyOf(0), Point, src); string(got) != "page" {
				t.Fatalf("got %q, %v", got, err)
			}
		}
		if fetches, began := store.fetches.Load(), stalls.began.Load(); fetches != 1 || began != 1 {
			t.Errorf("%d fetches and %d stalls", fetches, began)
		}
	})
}

func TestImagesLeaveRoomForPagesInTheBuffersOfADiskThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		v.set(faults{writeErr: errSlowDisk})
		for n := range 2 * diskPages {
			c.Put(keyOf(n+1), Bulk, make([]byte, pageBytes), nil)
		}
		c.Put(keyOf(0), Point, make([]byte, pageBytes), nil)
		if !c.Contains(keyOf(0)) {
			t.Errorf("the page was dropped: %+v", c.Stats().Disk)
		}
	})
}

func TestHotPagesOnDiskSurvive(t *testing.T) {
	const hot = diskPages * 6 / 10
	for name, flood := range map[string]func(c client){
		"a scan":      func(c client) { c.read(diskPages, 5*diskPages, Scan) },
		"a bulk load": func(c client) { c.read(diskPages, 5*diskPages, Point) },
		"uploads": func(c client) {
			for n := range 200 {
				c.Put(keyOf(diskPages+n), Bulk, make([]byte, 200_000), nil)
				synctest.Wait()
			}
		},
		"images": func(c client) {
			for n := range 200 {
				c.get(keyOf(diskPages+n/2), Bulk, 200_000)
				synctest.Wait()
			}
		},
	} {
		bubble(t, name, func(t *testing.T) {
			c, _ := onDisk(t, t.TempDir())
			for n := range hot { // mixed with cold ones, so that they must be copied out
				c.read(n, n+1, Point)
				c.read(n, n+1, Point)
				c.read(100*diskPages+n, 100*diskPages+n+1, Point)
			}
			flood(c)
			if fetches := c.read(0, hot, Point); fetches > 0 {
				t.Errorf("%d of %d were lost", fetches, hot)
			}
		})
	}
}

func TestDiskFollowsAShiftingHotSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		for range 2 {
			c.read(0, diskPages*9/10, Point)
		}
		for range 8 { // a loop, in which no page is used twice while it is new
			c.read(1000, 1700, Point)
		}
		if fetches := c.read(1000, 1700, Point); fetches > 0 {
			t.Errorf("%d of 700 still miss", fetches)
		}
	})
}

func TestPagesThatMemoryServesStayOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{MemoryBytes: 1 << 20, Dir: t.TempDir(), DiskBytes: diskPages * 4200}
		c, _ := openSized(t, cfg)
		for from := diskPages; from < 4*diskPages; from += 20 {
			c.read(0, 50, Point)
			c.read(from, from+20, Point)
		}
		c.Close()
		if c, _ = openSized(t, cfg); c.held(0, 50) != 50 {
			t.Errorf("%d of 50 are left after a restart", c.held(0, 50))
		}
	})
}

// Pages that nobody reads for a long while must outlast pages that are dead.
func TestWorkingSetSurvivesCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		rng, current := rand.New(rand.NewPCG(1, 1)), make([]int, diskPages*6/10)
		c.read(0, len(current), Point)
		for i := range current {
			current[i] = i
		}
		for next := diskPages; next < 6*diskPages; next++ {
			i := rng.IntN(1 + rng.IntN(len(current)))
			c.Evict(keyOf(current[i]))
			if !c.Contains(keyOf(current[i])) {
				t.Fatalf("page %d, or its last copy for older snapshots, was lost", current[i])
			}
			current[i] = next
			c.Put(keyOf(next), Point, contentOf(keyOf(next), pageBytes), nil)
			synctest.Wait()
		}
		for _, n := range current {
			if c.read(n, n+1, Point) > 0 {
				t.Fatalf("page %d was lost", n)
			}
		}
	})
}

func TestTrickleIsCompactedAndIdleCacheWritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onDisk(t, t.TempDir())
		for n := range 800 {
			c.get(keyOf(n), Point, 100)
			flush()
		}
		flush()
		before := c.Stats().Disk
		time.Sleep(time.Hour)
		if after := c.Stats().Disk; after != before || c.held(0, 800) != 800 {
			t.Errorf("%d of 800 held; %+v became %+v", c.held(0, 800), before, after)
		}
	})
}

func TestRestartIsWarmAndTouchesOnlyItsOwnFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		foreign := []string{"notes", "1" + fileSuffix, "0000000000000001", fileName(1) + ".bak", "sub/" + fileName(1)}
		os.Mkdir(filepath.Join(dir, "sub"), 0o700)
		os.Mkdir(filepath.Join(dir, fileName(3)), 0o700)
		for _, name := range foreign {
			os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o600)
		}
		c, _ := onDisk(t, dir)
		c.read(0, 800, Point)
		if err := c.Close(); err != nil {
			t.Fatal(err)
		}
		c.read(0, 10, Point) // a closed cache still answers

		c, _ = onDisk(t, dir)
		if fetches := c.read(0, 800, Point); fetches > 0 {
			t.Errorf("%d fetches after a restart", fetches)
		}
		c.Close()

		c, _ = openSized(t, Config{MemoryBytes: 1, Dir: dir, DiskBytes: 1 << 20})
		if used := c.Stats().Disk.Bytes; used > 1<<20 || used < 1<<19 {
			t.Errorf("%d bytes after a restart with a lower limit", used)
		}
		c.read(1000, 1500, Point)
		for _, name := range append(foreign, fileName(3)) {
			if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestHeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := openSized(t, Config{MemoryBytes: 100_000, Dir: t.TempDir(), DiskBytes: 64 << 20})
		c.read(0, 300, Point)
		flush()
		c.read(100, 101, Point) // from disk
		c.read(1000, 1100, Scan)
		c.read(2000, 2010, Bulk)
		c.read(300, 301, Point) // still buffered
		c.Evict(keyOf(5))
		for n, uses := range map[int]int{7: 50, 200: 20} {
			for range uses {
				c.read(n, n+1, Point)
			}
		}
		other := Key{DB: base.DatabaseID{2}}
		c.get(other, Point, 10)

		for n, want := range map[int]Heat{7: Hot, 300: Hot, 50: Warm, 1000: Cold, 5000: Cold} {
			if got := c.Heat(keyOf(n)); got != want {
				t.Errorf("page %d has heat %d, want %d", n, got, want)
			}
		}
		flush()
		if usage := c.Stats().Databases[other.DB]; usage != (Usage{10 + entryOverheadBytes, 10 + recordHeaderBytes}) {
			t.Errorf("usage is %+v", usage)
		}
	})
}

// wearingVolume fails once too much has been written to it, which stops a flusher that would never rest.
type wearingVolume struct {
	volume
	leftBytes *atomic.Int64
}

func (v wearingVolume) create(number uint64, data []byte) error {
	if v.leftBytes.Add(-int64(len(data))) < 0 {
		return errors.New("worn out")
	}
	return v.volume.create(number, data)
}

// Much of the size of a small cache's files is the rounding to whole blocks, which no compaction can free.
func TestSmallDiskComesToRest(t *testing.T) {
	for _, diskBytes := range []int64{64 << 10, 128 << 10, 1 << 20} {
		bubble(t, fmt.Sprint(diskBytes), func(t *testing.T) {
			const rowBytes, amplification = 500, 10
			cfg := Config{MemoryBytes: 64 << 20, Dir: t.TempDir(), DiskBytes: diskBytes}
			v := wearingVolume{&directory{path: cfg.Dir}, new(atomic.Int64)}
			v.leftBytes.Store(amplification * diskBytes)
			c := newClient(t, v, cfg)
			for n := range int(2 * diskBytes / rowBytes) {
				c.Put(keyOf(n), Dense, make([]byte, rowBytes), nil)
				synctest.Wait()
			}
			flush()
			if v.leftBytes.Load() < 0 {
				t.Errorf("filling it twice wrote over %d times its size", amplification)
			}
		})
	}
}
