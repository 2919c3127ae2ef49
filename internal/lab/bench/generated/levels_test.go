package generated

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/cache"
)

// lookUpCold reads 1,500 rows for the first time, and returns the requests that the last 500 waited for.
func (s *scattered) lookUpCold() int64 {
	var before int64
	for i, row := range s.random.Perm(s.rows) {
		if i == 1000 {
			time.Sleep(time.Minute)
			before = s.bucket.queries.Load()
		}
		s.read(row)
	}
	return s.bucket.queries.Load() - before
}

// The tables are of 1 and 100 GB.
func TestColdLookupsSoonTakeOneRequestAtSizesAHundredTimesApart(t *testing.T) {
	for _, gap := range []int{1300, 130_000} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScattered(t, shape{1500, gap, cache.Config{MemoryBytes: 16 << 20, DiskBytes: 512 << 20}})
				var requests int64
				loading, tableBytes := s.measure(func() { requests = s.lookUpCold() }), int64(s.rows*gap*rowBytes)
				t.Logf("500 lookups took %d requests; in all: %+v", requests, loading)
				if requests != 500 || loading.gets > 10+tableBytes/3e8 || loading.readBytes > 20e6+tableBytes/500 {
					t.Error("that is too many")
				}
			})
		})
	}
}

func TestLevelThatWouldCrowdTheDiskIsNotLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScattered(t, shape{1500, 130_000, roomy})
		if loading := s.measure(func() { s.lookUpCold() }); loading.readBytes > 30e6 {
			t.Errorf("it cost %+v", loading)
		}
	})
}
