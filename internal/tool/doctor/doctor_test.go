package doctor

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// undeletable is a bucket whose policy lacks one permission.
type undeletable struct{ objstore.Bucket }

func (undeletable) Delete(context.Context, []string) error { return objstore.ErrRejected }

func examine(t *testing.T, faults simstore.Faults, wrap func(objstore.Bucket) objstore.Bucket) (report Report, left int, err error) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		store.SetFaults(faults)
		bucket := store.Bucket("doctor")
		if wrap != nil {
			bucket = wrap(bucket)
		}
		report, err = Examine(t.Context(), Config{Bucket: bucket, Pace: wal.DefaultPace, Timeout: 20 * time.Second, OnCheck: func(Check) {}})
		store.SetFaults(simstore.Faults{})
		entries, _ := bucket.List(t.Context(), "", "", objstore.MaxBatch)
		left = len(entries)
	})
	return report, left, err
}

// journal/log.md has the real engine at p50 97 ms, p99 157 ms and 95 requests a second on this store.
func TestPredictionMatchesTheEngine(t *testing.T) {
	report, left, err := examine(t, simstore.Typical(), nil)
	if err != nil || left > 0 {
		t.Fatalf("left %d objects: %v", left, err)
	}
	near := func(got, want float64) bool { return math.Abs(got-want) < want/10 }
	if p := report.Predictions[4]; p.CommitsPerSecond != 5000 || !near(p.P50Millis, 97) || !near(p.P99Millis, 157) || !near(p.DollarsPerMonth, 95*13.14) {
		t.Errorf("predicted %+v", p)
	}
}

func TestUnfitStoresFailTheRightCheck(t *testing.T) {
	typical := func(edit func(*simstore.Faults)) simstore.Faults {
		faults := simstore.Typical()
		edit(&faults)
		return faults
	}
	for name, c := range map[string]struct {
		faults simstore.Faults
		wrap   func(objstore.Bucket) objstore.Bucket
		check  string
		err    error
	}{
		"silent":        {faults: simstore.Faults{Outage: simstore.BlackHole}, check: "list", err: context.DeadlineExceeded},
		"unconditional": {faults: simstore.Faults{IgnoreConditions: true}, check: "atomic create", err: objstore.ErrNotAtomic},
		"racy":          {faults: typical(func(f *simstore.Faults) { f.RacyCreates = true }), check: "atomic create", err: objstore.ErrNotAtomic},
		"undeletable":   {wrap: func(b objstore.Bucket) objstore.Bucket { return undeletable{b} }, check: "delete", err: objstore.ErrRejected},
		"merely rough":  {faults: typical(func(f *simstore.Faults) { f.Throttled, f.Failed = 0.05, 0.05 }), check: "delete"},
	} {
		report, _, err := examine(t, c.faults, c.wrap)
		last := report.Checks[len(report.Checks)-1]
		if !errors.Is(err, c.err) || last.Name != c.check || last.Passed != (c.err == nil) || (last.Advice == "") != last.Passed {
			t.Errorf("%s: ended with %+v: %v", name, last, err)
		}
	}
}
