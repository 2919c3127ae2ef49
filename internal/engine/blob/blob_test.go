package blob

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	lineage = layout.Lineage{DB: base.DatabaseID{1}}
	someID  = base.ObjectID{Epoch: 1, Number: 7}
)

type fixture struct {
	*Store
	backing *simstore.Memory
	sim     *simstore.Store
}

func newFixture(t *testing.T, faults simstore.Faults, dir string) fixture {
	c, err := cache.New(cache.Config{MemoryBytes: 1 << 20, Dir: dir, DiskBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{backing: simstore.NewMemory()}
	f.sim = simstore.New(f.backing, 1)
	f.sim.SetFaults(faults)
	f.Store = NewStore(objstore.NewClient(f.sim.Bucket("node"), objstore.Config{}), c, lineage)
	t.Cleanup(func() {
		c.Close()
		f.sim.Close()
	})
	return f
}

func image(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func (f fixture) write(t *testing.T, id base.ObjectID, data []byte) base.BlobRef {
	t.Helper()
	ref := Describe(id, data)
	if err := f.Write(t.Context(), ref, data); err != nil {
		t.Fatal(err)
	}
	return ref
}

func expect(t *testing.T, s *Store, ref base.BlobRef, want []byte) {
	t.Helper()
	if got, err := s.Read(t.Context(), ref); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes that are not the %d written, error %v", len(got), len(want), err)
	}
}

func TestRoundTripOnAHostileStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, chunks := newFixture(t, simstore.Hostile(), ""), 0
		const c = base.ChunkBytes
		for i, size := range []int{0, 1, 200, 1019, 70_000, c - 1, c, c + 1, 2 * c, 9*c + 5} {
			data := image(size)
			ref := f.write(t, base.ObjectID{Epoch: 1, Number: uint64(i)}, data)
			expect(t, f.Store, ref, data)
			for _, name := range Names(lineage, ref) {
				chunks++
				if _, err := f.backing.Get(t.Context(), name, objstore.Range{}); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		}
		if stats := f.sim.Stats(); stats.Objects != int64(chunks) || stats.Rewrites != 0 {
			t.Errorf("%d names, but %d objects and %d rewrites", chunks, stats.Objects, stats.Rewrites)
		}
	})
}

func TestChunksTravelInBoundedWaves(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	for size, waves := range map[int]time.Duration{8 << 20: 1, (parallelChunks + 1) * base.ChunkBytes: 2} {
		synctest.Test(t, func(t *testing.T) {
			f, data := newFixture(t, simstore.Faults{Latency: simstore.Fixed(roundTrip)}, ""), image(size)
			start := time.Now()
			ref := f.write(t, someID, data)
			wrote := time.Now()
			expect(t, f.Store, ref, data)
			if write, read := wrote.Sub(start), time.Since(wrote); write != waves*roundTrip || read != write {
				t.Errorf("%d bytes: wrote in %v and read in %v, want %v", size, write, read, waves*roundTrip)
			}
		})
	}
}

func TestCorruptionNamesTheChunk(t *testing.T) {
	other, _ := encodeChunk(bytes.Repeat([]byte{1}, 100))
	for name, corruption := range map[string]func([]byte) []byte{
		"header": func(b []byte) []byte {
			b[4] ^= 1
			return b
		},
		"body": func(b []byte) []byte {
			b[50] ^= 1
			return b
		},
		"checksum": func(b []byte) []byte {
			b[len(b)-1] ^= 1
			return b
		},
		"truncated":     func(b []byte) []byte { return b[:len(b)-1] },
		"another chunk": func([]byte) []byte { return other },
		"missing":       func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, ctx := newFixture(t, simstore.Faults{}, ""), t.Context()
				ref := f.write(t, someID, image(base.ChunkBytes+100))
				victim := Names(lineage, ref)[1]
				stored, _ := f.backing.Get(ctx, victim, objstore.Range{})
				f.backing.Delete(ctx, []string{victim})
				if stored = corruption(stored); stored != nil {
					f.backing.Put(ctx, victim, stored)
				}
				var corrupted *base.CorruptionError
				if got, err := f.Read(ctx, ref); got != nil || !errors.As(err, &corrupted) || corrupted.Object != victim {
					t.Errorf("got %d bytes and error %v", len(got), err)
				}
			})
		})
	}
}

func TestWriteRefusesWhatItsRefDoesNotDescribe(t *testing.T) {
	f, data := newFixture(t, simstore.Faults{}, ""), image(100)
	ref := Describe(someID, data)
	for _, wrong := range [][]byte{data[:99], make([]byte, 100)} {
		if err := f.Write(t.Context(), ref, wrong); err == nil || f.sim.Stats().Puts != 0 {
			t.Errorf("error %v after %d PUTs", err, f.sim.Stats().Puts)
		}
	}
}

func TestWriteFailsInAnOutageAndCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, data := newFixture(t, simstore.Typical(), ""), image(2*base.ChunkBytes)
		f.sim.SetOutage("node", simstore.OneWay)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := f.Write(ctx, Describe(someID, data), data); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v", err)
		}
		f.sim.SetOutage("node", simstore.NoOutage)
		expect(t, f.Store, f.write(t, someID, data), data)
	})
}

func TestBranchSharesItsSourcesCachedChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, data := newFixture(t, simstore.Faults{}, t.TempDir()), image(2*base.ChunkBytes+1)
		ref := f.write(t, someID, data)
		branch := layout.Lineage{DB: base.DatabaseID{2}, Ancestors: []layout.Ancestor{{DB: lineage.DB, Through: 1}}}
		expect(t, NewStore(f.client, f.cache, branch), ref, data)
		synctest.Wait()
		expect(t, f.Store, ref, data)
		if gets, memory := f.sim.Stats().Gets, f.cache.Stats().MemoryBytes; gets != 3 || memory != 0 {
			t.Errorf("%d GETs for 3 chunks, which hold %d bytes of memory", gets, memory)
		}
	})
}

func TestAnUploadIsReadBackWithNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, data := newFixture(t, simstore.Faults{}, t.TempDir()), image(2*base.ChunkBytes+1)
		ref := Describe(someID, data)
		if err := f.Upload(t.Context(), ref, data); err != nil {
			t.Fatal(err)
		}
		expect(t, f.Store, ref, data)
		if stats, memory := f.sim.Stats(), f.cache.Stats().MemoryBytes; stats.Puts != 3 || stats.Gets != 0 || memory != 0 {
			t.Errorf("%d PUTs and %d GETs for 3 chunks, which hold %d bytes of memory", stats.Puts, stats.Gets, memory)
		}
	})
}

func TestChunkFormatIsStable(t *testing.T) {
	chunk, _ := encodeChunk([]byte("varve"))
	if got, want := hex.EncodeToString(chunk), "56424c42017661727665029bafd90c70a9b2"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzDecodeChunk(f *testing.F) {
	chunk, _ := encodeChunk([]byte("varve"))
	f.Add([]byte("varve"), chunk)
	f.Add([]byte("other"), chunk)
	f.Fuzz(func(t *testing.T, data, chunk []byte) {
		if len(data) == 0 || len(data) > base.ChunkBytes {
			return
		}
		want, _ := encodeChunk(data)
		got, err := decodeChunk(chunk, Describe(someID, data), 0)
		if (err == nil) != bytes.Equal(chunk, want) || err == nil && !bytes.Equal(got, data) {
			t.Errorf("decoded %x, error %v", got, err)
		}
	})
}
