package simstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/objstore"
)

const ms = time.Millisecond

var (
	ctx   = context.Background()
	whole = objstore.Range{}
)

// world is a Store on virtual time, with a view of what it truly holds.
type world struct {
	*testing.T
	*Conn
	truth *Memory
}

func simulate(t *testing.T, f Faults, test func(w world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		truth := NewMemory()
		s := New(truth, 1)
		defer s.Close()
		s.SetFaults(f)
		test(world{t, s.Connect("a"), truth})
	})
}

func (w world) holds(name string) bool {
	_, err := w.truth.Get(ctx, name, whole)
	return err == nil
}

func (w world) expect(got, want error) {
	w.Helper()
	if !errors.Is(got, want) {
		w.Fatalf("got error %v, want %v", got, want)
	}
}

func (w world) equal(got, want any) {
	w.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		w.Fatalf("(-want +got)\n%s", diff)
	}
}

func (w world) create(names ...string) {
	w.Helper()
	for _, name := range names {
		w.expect(w.Create(ctx, name, []byte(name)), nil)
	}
}

func (w world) read(name string) string {
	data, err := w.Get(ctx, name, whole)
	if err != nil {
		return err.Error()
	}
	return string(data)
}

func (w world) names(prefix, after string, limit int) (names []string) {
	w.Helper()
	entries, err := w.List(ctx, prefix, after, limit)
	w.expect(err, nil)
	for _, e := range entries {
		names = append(names, e.Name)
	}
	return names
}

func (w world) impatient(patience time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(ctx, patience)
	w.Cleanup(cancel)
	return ctx
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func inParallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { f(i) })
	}
	wg.Wait()
}

func TestLatencyIsUniformAndEffectFallsWithinIt(t *testing.T) {
	simulate(t, Faults{Latency: Typical().Latency}, func(w world) {
		const n = 2000
		var byThird, effectByThird [3]int
		for i := range n {
			name, start := fmt.Sprint(i), time.Now()
			took := timed(func() { w.create(name) })
			if took < 50*ms || took >= 200*ms {
				w.Fatalf("took %v", took)
			}
			entries, _ := w.truth.List(ctx, name, "", 1)
			byThird[(took-50*ms)/(50*ms)]++
			effectByThird[3*entries[0].Modified.Sub(start)/took]++
		}
		if min(slices.Min(byThird[:]), slices.Min(effectByThird[:])) < n*3/10 {
			w.Errorf("latencies by third %v, effects by third %v", byThird, effectByThird)
		}
	})
}

func TestSlowTailAndBandwidthAddToLatency(t *testing.T) {
	f := Faults{Latency: Fixed(100 * ms), Slow: 1, SlowBy: Fixed(time.Second), ConnectionBandwidth: 1e6}
	simulate(t, f, func(w world) {
		w.equal(timed(func() { w.expect(w.Create(ctx, "x", make([]byte, 2e6)), nil) }), 3100*ms)
		w.equal(timed(func() { _, _ = w.Get(ctx, "x", objstore.Range{Length: 5e5}) }), 1600*ms)
	})
}

func TestTotalBandwidthIsSharedFairly(t *testing.T) {
	simulate(t, Faults{ConnectionBandwidth: 8 << 20, TotalBandwidth: 16 << 20}, func(w world) {
		w.equal(timed(func() { _ = w.Create(ctx, "alone", make([]byte, 1<<20)) }), 125*ms)
		var small time.Duration
		all := timed(func() {
			inParallel(9, func(i int) {
				if i < 8 {
					_ = w.Create(ctx, fmt.Sprint(i), make([]byte, 2<<20))
					return
				}
				time.Sleep(100 * ms)
				small = timed(func() { _ = w.Create(ctx, "small", []byte{1}) })
			})
		})
		if all < 1000*ms || all > 1010*ms || small > 70*ms {
			w.Errorf("16 MiB took %v, and one byte meanwhile %v", all, small)
		}
	})
}

func TestPrefixLimits(t *testing.T) {
	simulate(t, Faults{PrefixWrites: 2, PrefixReads: 1}, func(w world) {
		w.create("a/1", "a/2", "a/b/1", "b/1")
		w.expect(w.Create(ctx, "a/3", nil), objstore.ErrThrottled)
		for i := range 3 * minSweep { // a sweep must not refill a busy directory
			w.create(fmt.Sprint(i, "/x"))
		}
		w.expect(w.Delete(ctx, []string{"a/1"}), objstore.ErrThrottled)
		w.equal(w.read("a/1"), "a/1")
		w.equal(w.read("a/1"), objstore.ErrThrottled.Error())
		time.Sleep(500 * ms)
		w.create("a/3")
		w.expect(w.Create(ctx, "a/4", nil), objstore.ErrThrottled)
	})
}

func TestFailedCreates(t *testing.T) {
	for name, c := range map[string]struct {
		faults     Faults
		err        error
		now, later bool // whether the object exists
	}{
		"throttled":    {Faults{Throttled: 1}, objstore.ErrThrottled, false, false},
		"failed":       {Faults{Failed: 1}, ErrInternal, false, false},
		"conflicts":    {Faults{Conflicts: 1}, ErrConflict, false, false},
		"lost-replies": {Faults{LostReplies: 1}, ErrReset, true, true},
		"late":         {Faults{Late: 1, LateBy: Fixed(time.Minute)}, ErrReset, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.faults, func(w world) {
				w.expect(w.Create(ctx, "x", nil), c.err)
				time.Sleep(59 * time.Second)
				w.equal(w.holds("x"), c.now)
				time.Sleep(2 * time.Second)
				w.equal(w.holds("x"), c.later)
				w.equal(w.store.Stats().Injected, map[string]int64{name: 1})
			})
		})
	}
}

func TestGivingUpCancelsOnlyAnUnfinishedUpload(t *testing.T) {
	simulate(t, Faults{Latency: Fixed(time.Hour), ConnectionBandwidth: 1000}, func(w world) {
		data := []byte("sent")
		w.expect(w.Create(w.impatient(10*ms), "small", data), context.DeadlineExceeded)
		copy(data, "gone")
		w.expect(w.Create(w.impatient(10*ms), "large", make([]byte, 100)), context.DeadlineExceeded)
		w.equal(w.holds("small"), false)
		time.Sleep(2 * time.Hour)
		w.equal(w.read("small"), "sent")
		w.equal(w.holds("large"), false)
	})
}

func TestCloseDropsLateWritesAndFreesWaiters(t *testing.T) {
	simulate(t, Faults{Late: 1, LateBy: Fixed(time.Minute)}, func(w world) {
		w.expect(w.Create(ctx, "x", nil), ErrReset)
		w.store.SetFaults(Faults{Outage: BlackHole})
		time.AfterFunc(time.Second, w.store.Close)
		w.expect(w.Create(ctx, "y", nil), ErrReset)
		time.Sleep(time.Hour)
		w.equal(w.holds("x"), false)
	})
}

func TestOutageOfOneClient(t *testing.T) {
	for outage, want := range map[Outage]error{Refuse: ErrReset, BlackHole: context.DeadlineExceeded, OneWay: context.DeadlineExceeded} {
		simulate(t, Faults{Latency: Fixed(100 * ms)}, func(w world) {
			time.AfterFunc(1, func() { w.store.SetOutage("a", outage) }) // with the request on its way
			w.expect(w.Create(w.impatient(time.Minute), "x", nil), want)
			w.expect(w.Create(w.impatient(1), "hasty", nil), context.DeadlineExceeded)
			w.expect(w.store.Bucket("b").Create(ctx, "y", nil), nil)
			w.equal([]bool{w.holds("x"), w.holds("hasty")}, []bool{outage == OneWay, outage == OneWay})

			time.AfterFunc(time.Second, func() { w.store.SetOutage("a", NoOutage) })
			w.equal(w.read("y"), ErrReset.Error()) // a lost request stays lost
			time.Sleep(time.Second)
			w.create("z")
		})
	}
}

func TestBodiesAreSpoiledOnlyOnTheWay(t *testing.T) {
	simulate(t, Faults{Corrupted: 1}, func(w world) {
		zeros := make([]byte, 100)
		w.expect(w.Create(ctx, "x", zeros), nil)
		flipped := 0
		for _, b := range []byte(w.read("x")) {
			flipped += bits.OnesCount8(b)
		}
		w.equal(flipped, 1)
		w.store.SetFaults(Faults{Truncated: 1})
		if got := []byte(w.read("x")); len(got) >= len(zeros) || !bytes.HasPrefix(zeros, got) {
			w.Errorf("truncated to %q", got)
		}
		w.store.SetFaults(Faults{})
		w.equal(w.read("x"), string(zeros))
	})
}

func TestStaleListings(t *testing.T) {
	simulate(t, Faults{}, func(w world) {
		w.create("d/1", "d/5", "d/6", "d/8", "e/1")
		w.store.SetFaults(Faults{StaleListings: Fixed(time.Second)})
		w.create("d/2", "d/3", "d/4", "d/7")
		w.expect(w.Delete(ctx, []string{"d/5", "d/8", "d/9", "e/1"}), nil)
		w.equal(w.names("d/", "", 0), []string{"d/1", "d/5", "d/6", "d/8"})
		w.equal(w.names("d/", "d/1", 2), []string{"d/5", "d/6"})
		w.equal(w.read("d/2"), "d/2")
		time.Sleep(time.Second)
		w.equal(w.names("", "", 0), []string{"d/1", "d/2", "d/3", "d/4", "d/6", "d/7"})
	})
}

func TestCached404HidesAnObjectButDoesNotFreeItsName(t *testing.T) {
	simulate(t, Faults{Cached404s: Fixed(time.Second)}, func(w world) {
		missing := objstore.ErrNotFound.Error()
		w.equal(w.read("asked"), missing)
		w.create("asked", "fresh")
		time.Sleep(999 * ms)
		w.equal([]string{w.read("asked"), w.read("fresh")}, []string{missing, "fresh"})
		w.expect(w.Create(ctx, "asked", nil), objstore.ErrExists)
		time.Sleep(ms)
		w.equal(w.read("asked"), "asked")
	})
}

func TestNamesWrittenTwice(t *testing.T) {
	simulate(t, Faults{StaleOverwrites: Fixed(time.Second)}, func(w world) {
		w.create("old", "deleted", "contested")
		w.expect(w.Create(ctx, "contested", nil), objstore.ErrExists)
		_, err := w.Put(ctx, "old", []byte("newer"), false)
		w.expect(err, nil)
		w.equal(w.read("old"), "old")
		time.Sleep(time.Second)
		w.equal(w.read("old"), "newer")
		w.expect(w.Delete(ctx, []string{"deleted", "unused"}), nil)
		w.create("deleted", "unused")
		w.equal(w.store.Stats().WrittenTwice, []Rewrite{{"old", false}, {"deleted", true}})
	})
}

func TestOnlyABadStoreLetsRacersWin(t *testing.T) {
	for _, c := range []struct {
		faults  Faults
		winners int32
		late    error // what a create gets after the race
	}{
		{Faults{}, 1, objstore.ErrExists},
		{Faults{RacyCreates: true}, 16, objstore.ErrExists},
		{Faults{IgnoreConditions: true}, 16, nil},
	} {
		c.faults.Latency = Typical().Latency
		simulate(t, c.faults, func(w world) {
			var winners atomic.Int32
			inParallel(16, func(int) {
				if w.Create(ctx, "x", nil) == nil {
					winners.Add(1)
				}
			})
			w.equal(winners.Load(), c.winners)
			w.expect(w.Create(ctx, "x", nil), c.late)
		})
	}
}

func TestSeedReplaysWhateverTheGoroutineOrder(t *testing.T) {
	history := func(seed uint64) (outcomes [200]string) {
		synctest.Test(t, func(t *testing.T) {
			s := New(NewMemory(), seed)
			defer s.Close()
			s.SetFaults(Hostile())
			inParallel(len(outcomes), func(i int) {
				for range 5 {
					err := s.Bucket("a").Create(ctx, fmt.Sprint(i), []byte("some bytes"))
					data, getErr := s.Bucket("a").Get(ctx, fmt.Sprint(i), whole)
					outcomes[i] += fmt.Sprintln(time.Now(), err, data, getErr)
				}
			})
		})
		return outcomes
	}
	if diff := cmp.Diff(history(7), history(7)); diff != "" {
		t.Errorf("one seed, two histories:\n%s", diff)
	}
	if history(7) == history(8) {
		t.Error("two seeds, one history")
	}
}

func TestRetriesHaveIndependentFates(t *testing.T) {
	simulate(t, Faults{Failed: 0.1}, func(w world) {
		for range 10_000 {
			w.read("x")
		}
		if failed := w.store.Stats().Injected["failed"]; failed < 900 || failed > 1100 {
			w.Errorf("%d of 10,000 failed", failed)
		}
	})
}

func TestBrowseRollsUpDirectories(t *testing.T) {
	simulate(t, Faults{}, func(w world) {
		w.create("p/a", "p/b/1", "p/b/2/x", "p/b0", "p/c/1", "p/c/2", "q")
		for limit := 1; limit <= 5; limit++ {
			var got []string
			for after := ""; ; {
				page, err := w.Browse(ctx, "p/", "/", after, limit)
				w.expect(err, nil)
				got = append(got, page.Directories...)
				for _, e := range page.Objects {
					got = append(got, e.Name)
				}
				if after = page.Next; after == "" {
					break
				}
			}
			slices.Sort(got)
			w.equal(got, []string{"p/a", "p/b/", "p/b0", "p/c/"})
		}
	})
}

func TestStats(t *testing.T) {
	simulate(t, Faults{}, func(w world) {
		w.expect(w.truth.Create(ctx, "log/db/pack/00/1", make([]byte, 1000)), nil)
		w.Conn = New(w.truth, 1).Connect("a")
		w.create("db/log/1", "db/log/2", "pack")
		w.read("log/db/pack/00/1")
		w.names("db/log/", "", 0)
		w.expect(w.Delete(ctx, []string{"db/log/1", "db/log/3"}), nil)

		stats := w.store.Stats()
		w.equal(stats.ByKind, map[string]Usage{
			"log":   Usage{Puts: 2, Lists: 1, Deletes: 1, BytesIn: 16, BytesStored: 8, Objects: 1}.priced(),
			"pack":  Usage{Gets: 1, BytesOut: 1000, BytesStored: 1000, Objects: 1}.priced(),
			"other": Usage{Puts: 1, BytesIn: 4, BytesStored: 4, Objects: 1}.priced(),
		})
		w.equal(fmt.Sprintf("%d %.7f", stats.BytesStored, stats.Dollars), "1012 0.0000204")
	})
}
