package seasons

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/tool/check"
)

var retentions = flag.Int("retentions", 0, "how long TestSizeStaysLevel runs; it is skipped without this")

// overwrite writes to a database for some retentions, and returns an audit from the end of each.
func (w *world) overwrite(retentions int, between func()) (audits []check.Report) {
	w.spills = false
	tenant := w.create()
	for range retentions {
		for end := time.Now().Add(w.retention); time.Now().Before(end) && !w.failed(); w.wait(2 * time.Minute) {
			w.write(tenant, nil)
		}
		audits = append(audits, w.audit(tenant))
		between()
	}
	return audits
}

func liveBytes(r check.Report) int64   { return r.Live.Bytes }
func liveObjects(r check.Report) int64 { return r.Live.Objects }
func allBytes(r check.Report) int64    { return r.Live.Bytes + r.History.Bytes + r.Garbage.Bytes }
func allObjects(r check.Report) int64  { return r.Live.Objects + r.History.Objects + r.Garbage.Objects }

func series(audits []check.Report, size func(check.Report) int64) (sizes []int64) {
	for _, r := range audits {
		sizes = append(sizes, size(r))
	}
	return sizes
}

// This is short enough for make test, and so catches only a fast leak.
func TestSizeLevelsOffUnderSteadyOverwrites(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	simulate(t, 1, 2*time.Hour, func(w *world) {
		audits := w.overwrite(5, func() {})
		live, all := series(audits, liveBytes), series(audits, allBytes)
		t.Log("live:", live, "in all:", all)
		if live[4] > live[1]*3/2 || all[4] > all[1]*5/4 {
			w.fail("leak: the bytes stored go on growing: %v, of which %v are live", all, live)
		}
	})
}

// TestSizeStaysLevel compares the last third of a long run with the first, less its start.
func TestSizeStaysLevel(t *testing.T) {
	const warmUp, tolerance = 3, 1.1
	if *retentions == 0 {
		t.Skip("run by make seasons")
	}
	third := (*retentions - warmUp) / 3
	sum := func(sizes []int64) (total float64) {
		for _, size := range sizes[:third] {
			total += float64(size)
		}
		return total
	}
	for name, between := range map[string]func(*world){"one owner": func(*world) {}, "handovers": (*world).handOver} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, *first, 2*time.Hour, func(w *world) {
				w.alike = rand.NewPCG(*first, 1) // other sizes of page and pack would change the totals threefold
				w.handOver()
				audits := w.overwrite(*retentions, func() { between(w) })
				for what, size := range map[string]func(check.Report) int64{
					"live bytes": liveBytes, "live objects": liveObjects, "bytes": allBytes, "objects": allObjects,
				} {
					sizes := series(audits, size)
					growth := sum(sizes[len(sizes)-third:]) / sum(sizes[warmUp:])
					t.Logf("%s: %.2f times, in %v", what, growth, sizes)
					if growth > tolerance {
						w.fail("leak: the %s have grown %.2f times", what, growth)
					}
				}
			})
		})
	}
}
