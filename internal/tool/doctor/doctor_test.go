package doctor

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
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
		report, err = Examine(t.Context(), Config{Bucket: bucket, Clock: clock.Runtime(), Pace: wal.DefaultPace, Timeout: 20 * time.Second, OnCheck: func(Check) {}})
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
	stale := typical(func(f *simstore.Faults) { f.StaleListings = simstore.Fixed(10 * time.Second) })
	unordered := stale
	unordered.UnorderedListings = true
	for name, c := range map[string]struct {
		faults simstore.Faults
		wrap   func(objstore.Bucket) objstore.Bucket
		check  string
		err    error
	}{
		"silent":                       {faults: simstore.Faults{Outage: simstore.BlackHole}, check: "list", err: context.DeadlineExceeded},
		"unconditional":                {faults: simstore.Faults{IgnoreConditions: true}, check: "atomic create", err: objstore.ErrNotAtomic},
		"racy":                         {faults: typical(func(f *simstore.Faults) { f.RacyCreates = true }), check: "atomic create", err: objstore.ErrNotAtomic},
		"undeletable":                  {wrap: func(b objstore.Bucket) objstore.Bucket { return undeletable{b} }, check: "delete", err: objstore.ErrRejected},
		"cuts large bodies":            {wrap: func(b objstore.Bucket) objstore.Bucket { return cutting{b} }, check: "large objects", err: errSpoiled},
		"overwrites large objects":     {wrap: func(b objstore.Bucket) objstore.Bucket { return overwriting{b} }, check: "large objects", err: objstore.ErrNotAtomic},
		"403 for 404":                  {faults: simstore.Faults{ForbidMissing: true}, check: "missing name", err: objstore.ErrRejected},
		"stale, and in no order":       {faults: unordered, check: "listing order", err: objstore.ErrBadListing},
		"one write a second to a name": {faults: simstore.Typical(), wrap: func(b objstore.Bucket) objstore.Bucket { return &nameLimited{Bucket: b} }, check: "delete"},
		"merely stale":                 {faults: stale, check: "delete"},
		"merely rough":                 {faults: typical(func(f *simstore.Faults) { f.Throttled, f.Failed = 0.05, 0.05 }), check: "delete"},
	} {
		report, _, err := examine(t, c.faults, c.wrap)
		last := report.Checks[len(report.Checks)-1]
		if !errors.Is(err, c.err) || last.Name != c.check || last.Passed != (c.err == nil) || (last.Advice == "") != last.Passed {
			t.Errorf("%s: ended with %+v: %v", name, last, err)
		}
	}
}

type cutting struct{ objstore.Bucket }

func (b cutting) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, r)
	return data[:min(len(data), 1<<20)], err
}

type overwriting struct{ objstore.Bucket }

func (b overwriting) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > 1<<20 {
		b.Delete(ctx, []string{name})
	}
	return b.Bucket.Create(ctx, name, data)
}

// nameLimited is the harshest reading of GCS's limit: even a create that would lose uses up its name's second.
type nameLimited struct {
	objstore.Bucket
	limiters sync.Map
}

func (b *nameLimited) Create(ctx context.Context, name string, data []byte) error {
	if limiter, _ := b.limiters.LoadOrStore(name, rate.NewLimiter(1, 1)); !limiter.(*rate.Limiter).Allow() {
		time.Sleep(50 * time.Millisecond)
		return objstore.ErrThrottled
	}
	return b.Bucket.Create(ctx, name, data)
}

// contended is a bucket that never answers the loser of a race.
type contended struct{ objstore.Bucket }

func (b contended) Create(ctx context.Context, name string, data []byte) error {
	if err := b.Bucket.Create(ctx, name, data); !errors.Is(err, objstore.ErrExists) {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestOnlyAnUnsafeStoreIsSaidToLoseData(t *testing.T) {
	slow, _, _ := examine(t, simstore.Typical(), func(b objstore.Bucket) objstore.Bucket { return contended{b} })
	unsafe, _, _ := examine(t, simstore.Faults{IgnoreConditions: true}, nil)
	for want, report := range map[string]Report{"ran out of time": slow, "would lose data": unsafe} {
		if last := report.Checks[len(report.Checks)-1]; last.Name != "atomic create" || !strings.Contains(last.Advice, want) {
			t.Errorf("want %q: %+v", want, last)
		}
	}
}

// sluggish is a sound bucket on which the requests that are timed take longer together than a check may.
type sluggish struct{ objstore.Bucket }

func (b sluggish) Create(ctx context.Context, name string, data []byte) error {
	if len(data) == smallBytes {
		if err := clock.Sleep(ctx, 2500*time.Millisecond); err != nil {
			return err
		}
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestRequestsThatTheTimeLimitEndsHaveNotFailed(t *testing.T) {
	report, _, err := examine(t, simstore.Faults{}, func(b objstore.Bucket) objstore.Bucket { return sluggish{b} })
	if err != nil {
		t.Fatal(err)
	}
	for _, check := range report.Checks {
		if strings.Contains(check.Detail, "failed") || check.Name == "small writes" && !strings.Contains(check.Detail, "--timeout") {
			t.Errorf("%s: %s", check.Name, check.Detail)
		}
	}
}

func TestAStoreFailsIfItsDatesWouldRaiseADoubt(t *testing.T) {
	for _, habit := range simstore.Habits {
		for _, ahead := range []time.Duration{0, 500 * time.Millisecond, -500 * time.Millisecond, 30 * time.Second, time.Hour} {
			report, left, err := examine(t, simstore.Faults{Latency: simstore.Typical().Latency}, func(b objstore.Bucket) objstore.Bucket {
				return simstore.Dated{Bucket: b, Now: func() time.Time { return time.Now().Add(ahead) }, Habit: habit}
			})
			last := report.Checks[len(report.Checks)-1]
			if refused := last.Name == "clock" && strings.Contains(last.Detail, "dates differ"); refused != (ahead != 0) || refused != (err != nil) || left > 0 {
				t.Errorf("%s with dates %v ahead: the last check is %+v, and %d objects are left", habit, ahead, last, left)
			}
		}
	}
}

// examineWithLogStores spoils the second of three.
func examineWithLogStores(t *testing.T, spoil func(*simstore.Faults)) (report Report, err error) {
	synctest.Test(t, func(t *testing.T) {
		stores := simstore.NewLogStores(3, 1)
		defer stores.Close()
		pool := stores.Pool("doctor")
		defer pool.Close()
		faults := simstore.Zonal()
		spoil(&faults)
		stores.Stores[1].SetFaults(faults)
		report, err = Examine(t.Context(), Config{
			Bucket: simstore.NewMemory(), LogStores: stores.Set.URLs(), Pool: pool, Clock: clock.Runtime(), Pace: wal.DefaultPace, Timeout: 20 * time.Second, OnCheck: func(Check) {},
		})
		if left := stores.Stores[0].Stats().Objects; left != 1 {
			t.Errorf("a log store has %d objects, with its marker", left)
		}
	})
	return report, err
}

// journal/quick-log.md has a segment at p50 6.4 ms and p99 10.7 ms on such stores, and at 11.5 and 17.7 without one of them.
func TestPredictionsForLogStores(t *testing.T) {
	for _, c := range []struct {
		latency  simstore.Delay
		p50, p99 float64
	}{{simstore.Zonal().Latency, 6.4, 10.7}, {simstore.Fixed(100 * time.Millisecond), 11.5, 17.7}} {
		report, err := examineWithLogStores(t, func(f *simstore.Faults) { f.Latency = c.latency })
		if err != nil {
			t.Fatal(err)
		}
		const perSegment = (3*0.00113 + 2*0.00003) / 1000 * 730 * 3600
		near := func(got, want float64) bool { return math.Abs(got-want) < want/5 }
		quiet, busy := report.QuickPredictions[0], report.QuickPredictions[4]
		if !near(quiet.P50Millis, c.p50) || !near(quiet.P99Millis, c.p99) || !near(busy.DollarsPerMonth, busy.RequestsPerSecond*perSegment) {
			t.Errorf("predicted %+v and %+v", quiet, busy)
		}
	}
}

func TestALogStoreThatShowsDeletedObjectsFails(t *testing.T) {
	report, err := examineWithLogStores(t, func(f *simstore.Faults) { f.StaleDeletes = simstore.Fixed(time.Second) })
	if last := report.Checks[len(report.Checks)-1]; !errors.Is(err, logstore.ErrUnfit) || last.Name != "fresh reads" || last.LogStore != "sim://log-1" {
		t.Errorf("ended with %+v: %v", last, err)
	}
}

type configured struct {
	objstore.Bucket
	versioned bool
}

func (configured) ExpiryRules(context.Context) ([]string, error) { return nil, nil }
func (b configured) Versioned(context.Context) (bool, error)     { return b.versioned, nil }

func TestVersioningIsAdvisedUnlessItIsOn(t *testing.T) {
	for _, on := range []bool{false, true} {
		report, _, err := examine(t, simstore.Faults{}, func(b objstore.Bucket) objstore.Bucket { return configured{b, on} })
		check := report.Checks[slices.IndexFunc(report.Checks, func(c Check) bool { return c.Name == "versioning" })]
		if err != nil || !check.Passed || strings.Contains(check.Advice, "Turn versioning on") == on {
			t.Errorf("with versioning %v: %+v, %v", on, check, err)
		}
	}
}
