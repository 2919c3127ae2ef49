package cache

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// expectWorking checks that c caches new pages, and on the disk itself.
func expectWorking(t *testing.T, c client, from int) {
	t.Helper()
	time.Sleep(2 * retryInterval)
	flush()
	c.read(from, from+200, Point)
	flush()
	stats := c.Stats().Disk
	if fetches := c.read(from, from+200, Point); fetches > 0 || stats.Failure != "" || stats.BufferBytes > 0 {
		t.Errorf("%d of 200 were fetched again; %+v", fetches, stats)
	}
}

// corrupts strike files that the cache believes in.
var corruptions = map[string]func(v *faultyVolume){
	"directory deleted": func(v *faultyVolume) { os.RemoveAll(v.path) },
	"lock deleted":      func(v *faultyVolume) { os.Remove(filepath.Join(v.path, lockName)) },
	"files deleted": func(v *faultyVolume) {
		for _, name := range v.files() {
			os.Remove(name)
		}
	},
	"truncated": func(v *faultyVolume) {
		v.rewrite(func(i int, data []byte) []byte { return data[:len(data)*(i%8)/8] })
	},
	"bits flipped": func(v *faultyVolume) {
		v.rewrite(func(i int, data []byte) []byte {
			for at := i % 12; at < len(data); at += 3001 {
				data[at] ^= 4
			}
			if i < len(data) {
				data[len(data)-1-i] ^= 1
			}
			return data
		})
	},
	"blocks zeroed": func(v *faultyVolume) {
		v.rewrite(func(_ int, data []byte) []byte {
			clear(data[len(data)/4 : len(data)/2])
			return data
		})
	},
	"files swapped": func(v *faultyVolume) {
		var previous []byte
		v.rewrite(func(_ int, data []byte) []byte {
			data, previous = previous, data
			return data
		})
	},
}

func TestCorruptionCostsOneFetch(t *testing.T) {
	for name, corruption := range corruptions {
		for when, restart := range map[string]bool{" while running": false, " while down": true} {
			bubble(t, name+when, func(t *testing.T) {
				c, v := onDisk(t, filepath.Join(t.TempDir(), "cache"))
				c.read(0, 300, Point)
				flush()
				if restart {
					c.Close()
				}
				corruption(v)
				if restart {
					c, _ = onDisk(t, v.path)
				}
				if fetches := c.read(0, 300, Point); (fetches == 0) != (name == "lock deleted") && !(restart && name == "files swapped") {
					t.Errorf("%d fetches", fetches)
				}
				flush()
				if fetches := c.read(0, 300, Point); fetches > 0 {
					t.Errorf("%d pages were fetched twice", fetches)
				}
				c.read(1000, 1000+diskPages, Point) // reclaims the corrupt files
				expectWorking(t, c, 5000)
			})
		}
	}
}

func TestCrashLosesOnlyTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		c.read(0, 3, Point)
		flush()
		c.read(3, 300, Point)
		image := t.TempDir() // what kill -9 would leave, with the last file half written
		if err := os.CopyFS(image, os.DirFS(v.path)); err != nil {
			t.Fatal(err)
		}
		torn := filepath.Join(image, filepath.Base(v.files()[len(v.files())-1]))
		os.Truncate(torn, 30_000)

		c, _ = onDisk(t, image)
		if _, err := os.Stat(torn); err == nil {
			t.Error("the torn file was kept")
		}
		if held, fetches := c.held(0, 3), c.read(0, 300, Point); held != 3 || fetches == 0 || fetches > 32 {
			t.Errorf("%d of the first 3 held, %d fetches", held, fetches)
		}
	})
}

func TestReadOnlyDiskStillServesAndHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		c.read(0, 1200, Point)
		flush()
		v.set(faults{writeErr: syscall.EROFS})
		for from := 2000; from < 4000; from += 20 {
			c.read(from, from+20, Point)
			time.Sleep(retryInterval)
		}
		stats := c.Stats().Disk
		if stats.Failure == "" || stats.DroppedPuts == 0 || stats.BufferBytes > c.disk.bufferBytes {
			t.Errorf("%+v", stats)
		}
		if fetches := c.read(400, 1200, Scan); fetches > 0 {
			t.Errorf("%d pages were lost", fetches)
		}
		v.set(faults{})
		expectWorking(t, c, 5000)
	})
}

func TestUnreadableDiskHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		c.read(0, 500, Point)
		v.set(faults{readErr: syscall.EIO})
		c.read(0, 2000, Point)
		v.set(faults{})
		expectWorking(t, c, 5000)
	})
}

func TestFullDiskIsUsedAsFarAsItGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		v.set(faults{capacityBytes: 1})
		c.read(0, 100, Point)
		if c.Stats().Disk.Failure == "" {
			t.Error("no failure is reported")
		}
		v.set(faults{capacityBytes: v.limitBytes / 2})
		time.Sleep(retryInterval)
		c.read(100, 2000, Point)
		expectWorking(t, c, 5000)
		v.set(faults{})
		c.read(6000, 7000, Point)
		if used := c.Stats().Disk.Bytes; used < v.limitBytes*9/10 {
			t.Errorf("only %d bytes are used once there is room", used)
		}
	})
}

func TestHungDiskDelaysAFewReadsBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, v := onDisk(t, t.TempDir())
		c.read(0, 300, Point)
		flush()
		hang, start := make(chan struct{}), time.Now()
		v.set(faults{hang: hang})
		fetches := c.read(0, 300, Point)
		if took := time.Since(start); fetches != 300 || took != hungReads*readWait || c.held(0, 300) > 0 {
			t.Errorf("%d fetches took %v", fetches, took)
		}
		c.read(1000, 1100, Point)
		c.Heat(keyOf(0))
		close(hang)
		synctest.Wait()
		if fetches := c.read(0, 300, Point); fetches > 0 {
			t.Errorf("%d pages were lost", fetches)
		}
		expectWorking(t, c, 5000)
	})
}

func TestHungDiskHoldsUpNeitherNewNorClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := make(chan struct{})
		defer close(hang)
		v := &faultyVolume{directory: &directory{path: t.TempDir()}, t: t, limitBytes: 1 << 20, faults: faults{hang: hang}}
		c := newClient(t, v, Config{MemoryBytes: 1, Dir: v.path, DiskBytes: v.limitBytes})
		c.read(0, 100, Point)
		if c.Close() == nil {
			t.Error("Close did not say that it gave up")
		}
	})
}

func TestDirectoryIsTakenWhenItBecomesUsable(t *testing.T) {
	for name, block := range map[string]func(t *testing.T, dir string) (unblock func() error){
		"in use": func(t *testing.T, dir string) func() error {
			first, _ := onDisk(t, dir)
			first.read(9000, 9100, Point)
			return first.Close
		},
		"a file": func(t *testing.T, dir string) func() error {
			os.WriteFile(dir, nil, 0o600)
			return func() error { return os.Remove(dir) }
		},
	} {
		bubble(t, name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "cache")
			unblock := block(t, dir)
			c, _ := onDisk(t, dir)
			c.read(0, 100, Point)
			flush()
			if stats := c.Stats().Disk; stats.Failure == "" || stats.WrittenBytes > 0 {
				t.Errorf("%+v", stats)
			}
			unblock()
			expectWorking(t, c, 5000)
		})
	}
}

// Two caches share a directory, whose lock is deleted now and then, while every
// fault strikes under concurrent load.
func TestEveryFaultUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{MemoryBytes: 200_000, Dir: filepath.Join(t.TempDir(), "cache"), DiskBytes: 2 << 20}
		var workers sync.WaitGroup
		var clients [2]client
		var volumes [2]*faultyVolume
		for i := range clients {
			clients[i], volumes[i] = openSized(t, cfg)
		}
		for seed := range uint64(8) {
			workers.Go(func() { mixedTraffic(clients[seed%2], rand.New(rand.NewPCG(seed, 0))) })
		}
		for range 2 {
			for _, corruption := range corruptions {
				time.Sleep(retryInterval)
				synctest.Wait()
				corruption(volumes[0])
			}
			hang := make(chan struct{})
			time.AfterFunc(3*retryInterval, func() { close(hang) })
			for _, f := range []faults{{readErr: syscall.EIO}, {hang: hang}, {writeErr: syscall.EROFS}, {capacityBytes: 1 << 19}, {}} {
				volumes[0].set(f)
				volumes[1].set(f)
				time.Sleep(retryInterval)
			}
		}
		workers.Wait()
		clients[0].Close()
		expectWorking(t, clients[1], 50_000)
	})
}

func mixedTraffic(c client, rng *rand.Rand) {
	for range 2500 {
		n := rng.IntN(1 + rng.IntN(2000))
		switch key, size := keyOf(n), 1+n*37%9000; rng.IntN(100) {
		case 0:
			c.Stats()
			c.Heat(key)
		case 1, 2, 3, 4, 5:
			c.Evict(key)
		default:
			c.get(key, Class(max(n%8-5, 0)), size)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
