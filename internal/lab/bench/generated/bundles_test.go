package generated

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

var roomy = cache.Config{MemoryBytes: 4 << 20, DiskBytes: 128 << 20}

// cost is what some work asked of the store, besides what its queries did.
type cost struct{ gets, readBytes, puts, writtenBytes int64 }

func (s *scattered) measure(work func()) cost {
	b := s.bucket
	before := cost{b.others.Load(), b.bytes.Load(), b.bundles.Load(), b.bundledBytes.Load()}
	work()
	return cost{b.others.Load() - before.gets, b.bytes.Load() - before.readBytes, b.bundles.Load() - before.puts, b.bundledBytes.Load() - before.writtenBytes}
}

func (s *scattered) saveHeat() { must(s.T, s.db.PrepareHandover(s.Context())) }

// failOver returns when an empty node has warmed its cache.
func (s *scattered) failOver() {
	s.db.Abort()
	for s.open(); !s.db.Stats().Warm; {
		time.Sleep(100 * time.Millisecond)
	}
}

// misses checks every row in use, and returns how many requests that took.
func (s *scattered) misses() int64 {
	before := s.bucket.queries.Load()
	s.readAll()
	return s.bucket.queries.Load() - before
}

func (s *scattered) storedBundles() (entries []objstore.Entry, bytes int64) {
	entries, err := s.bucket.List(s.Context(), layout.HeatPrefix(s.id), "", objstore.MaxBatch)
	must(s.T, err)
	entries = slices.DeleteFunc(entries, func(e objstore.Entry) bool { return !isBundle(e.Name) })
	for _, e := range entries {
		bytes += e.Bytes
	}
	return entries, bytes
}

// The tables are of 0.5 and 50 GB. In the larger, each row has a parent page to itself as well as a leaf.
func TestWarmingTakesFewRequestsAtSizesAHundredTimesApart(t *testing.T) {
	for _, gap := range []int{1000, 100_000} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScattered(t, shape{1000, gap, roomy})
				fetched := s.measure(s.readAll).readBytes
				first, again := s.measure(s.saveHeat), s.measure(s.saveHeat)
				warming := s.measure(s.failOver)
				misses, inherited := s.misses(), s.measure(s.saveHeat)
				t.Logf("lookups fetched %d bytes; bundling: %+v; warming: %+v", fetched, first, warming)
				if first.puts > 10 || first.writtenBytes > fetched*11/10 || again.puts+inherited.puts > 0 {
					t.Errorf("bundling cost too much; with nothing new it took %d and %d PUTs", again.puts, inherited.puts)
				}
				if warming.gets > 2*first.puts+20 || warming.readBytes > fetched*12/10 || misses > 0 {
					t.Errorf("warming cost too much, or left %d misses", misses)
				}
			})
		})
	}
}

func TestLookupsHitBeforeTheBundlesOfLeavesHaveCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScattered(t, shape{1000, 4000, cache.Config{MemoryBytes: 64 << 20, DiskBytes: 128 << 20}})
		s.readAll()
		s.saveHeat()
		entries, _ := s.storedBundles()
		s.bucket.withheld.Store(entries[len(entries)-1].Name)
		s.db.Abort()
		s.open()
		time.Sleep(10 * time.Second)
		if misses := s.misses(); misses > 0 || s.db.Stats().Warm {
			t.Errorf("%d misses; warm: %v", misses, s.db.Stats().Warm)
		}
		time.Sleep(2 * time.Minute)
		if !s.db.Stats().Warm {
			t.Error("warming is still waiting for a bundle")
		}
	})
}

func TestPlannedMoveWarmsFromBundlesAndReadsThemOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScattered(t, shape{500, 1000, roomy})
		fetched := s.measure(s.readAll).readBytes
		s.saveHeat()
		moving := s.measure(func() {
			standby, err := db.Follow(t.Context(), s.newNode(), s.id, db.Options{})
			must(t, err)
			defer standby.Close()
			must(t, standby.Warm(t.Context()))
			must(t, s.db.Close(t.Context()))
			s.db, err = standby.Promote(t.Context(), s.db.HandoverState(), nil)
			must(t, err)
			t.Cleanup(s.db.Abort)
			if misses := s.misses(); misses > 0 {
				t.Errorf("%d misses", misses)
			}
			time.Sleep(30 * time.Second)
		})
		if moving.gets > 60 || moving.readBytes > fetched*12/10 {
			t.Errorf("%d bytes moved at a cost of %+v", fetched, moving)
		}
	})
}

func TestBundlesThatAreStaleMissingOrDamagedCostOnlyTime(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"stale":     func(data []byte) []byte { return data },
		"missing":   func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"contents": func(data []byte) []byte {
			data[20]++
			return data
		},
		"data": func(data []byte) []byte {
			for i := 9 + int(binary.LittleEndian.Uint32(data[5:])); i < len(data); i += 100 {
				data[i]++
			}
			return data
		},
	} {
		for tier, limits := range map[string]cache.Config{"disk": roomy, "memory": {MemoryBytes: 32 << 20}} {
			t.Run(name+"/"+tier, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newScattered(t, shape{200, 1000, limits})
					s.readAll()
					s.saveHeat()
					s.trade(1)
					s.spoilBundles(spoil)
					if limits.DiskBytes > 0 {
						s.limits.MemoryBytes = 1 // so that lookups use rows, and not their pages
					}
					s.failOver()
					if misses := s.misses(); misses > 0 {
						t.Errorf("%d misses", misses)
					}
				})
			})
		}
	}
}

func (s *scattered) spoilBundles(spoil func([]byte) []byte) {
	entries, _ := s.storedBundles()
	if len(entries) == 0 {
		s.Fatal("there is no bundle")
	}
	for _, e := range entries {
		data, err := s.bucket.Get(s.Context(), e.Name, objstore.Range{})
		must(s.T, err)
		must(s.T, s.bucket.Delete(s.Context(), []string{e.Name}))
		if data = spoil(slices.Clone(data)); data != nil {
			must(s.T, s.bucket.Create(s.Context(), e.Name, data))
		}
	}
}

func TestBundlesStayFewAndSmallWhileTheWorkingSetIsRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScattered(t, shape{400, 1000, roomy})
		s.readAll()
		first := s.measure(s.saveHeat)
		const rounds = 24
		upkeep := s.measure(func() {
			for range rounds {
				s.trade(1)
				s.saveHeat()
			}
		})
		entries, stored := s.storedBundles()
		t.Logf("at first: %+v; then %+v; %d bundles of %d bytes are left", first, upkeep, len(entries), stored)
		if upkeep.puts > rounds+2 || upkeep.writtenBytes > 2*first.writtenBytes || len(entries) > 20 || stored > 2*first.writtenBytes {
			t.Error("that is too many")
		}
		s.failOver()
		if s.misses() > 0 {
			t.Error("the next owner missed")
		}
	})
}
