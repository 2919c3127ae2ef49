package db_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/bundle"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func (w *world) follow(env *db.Env, opts db.Options) *db.Standby {
	s, err := db.Follow(w.Context(), env, w.id, opts)
	w.must(err)
	w.Cleanup(s.Close)
	return s
}

func (w *world) promote(s *db.Standby, p db.HandoverState) *db.DB {
	d, err := s.Promote(w.Context(), p, nil)
	w.must(err)
	w.Cleanup(d.Abort)
	return d
}

func TestStandbyLosesNothingWhateverItMissed(t *testing.T) {
	for _, how := range []string{"crash", "handover", "damaged handover", "cut off", "two owners later"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.store.SetFaults(simstore.Hostile())
				opts := db.Options{CheckpointBytes: 200 << 10, MergeEvery: 3 * time.Second}
				d, standby := w.open("a", opts), w.follow(w.env("standby"), opts)
				w.load(d, "k", 4000, 3*time.Millisecond, "value")
				switch how {
				case "cut off":
					w.store.SetOutage("standby", simstore.BlackHole)
				case "two owners later":
					w.open("b", opts)
					d = w.open("c", opts)
				}
				w.commit(d, set("large", noise(1<<20)))
				w.load(d, "l", 4000, 3*time.Millisecond, "value")
				if strings.HasSuffix(how, "handover") {
					w.must(d.PrepareHandover(w.Context()))
					w.commit(d, set("large", noise(100)))
					w.must(d.Close(w.Context()))
				}
				d.Abort()
				handover := d.HandoverState()
				if how == "damaged handover" {
					handover.Archive[len(handover.Archive)/2]++
				}
				w.store.SetOutage("standby", simstore.NoOutage)

				d = w.promote(standby, handover)
				w.must(d.Checkpoint(w.Context()))
				if got, again := len(w.contents(d)), len(w.contents(w.open("d", opts))); got != 8001 || again != got {
					w.Errorf("the standby has %d keys, and its successor %d", got, again)
				}
			})
		})
	}
}

func row(i int) []byte { return fmt.Appendf(nil, "row%06d", i) }

// readRows reads every 400th row, and returns how long that took.
func (w *world) readRows(d *db.DB) time.Duration {
	start := time.Now()
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	for i := 0; i < 20_000; i += 400 {
		if v, err := s.Get(w.Context(), row(i)); err != nil || !v.Exists() {
			w.Fatalf("row %d: %v", i, err)
		}
	}
	return time.Since(start)
}

func TestHeatMapWarmsTheWorkingSetEvenAfterItIsRewritten(t *testing.T) {
	inWorld(t, func(w *world) {
		rewrite := func(d *db.DB) {
			var b kv.Batch
			for i := range 20_000 {
				b.Writes = append(b.Writes, kv.Write{Key: row(i), Value: kv.NewValue([]byte(noise(500)))})
			}
			w.commit(d, b)
			w.must(d.Checkpoint(w.Context()))
		}
		first := w.open("a", db.Options{})
		rewrite(first)
		w.must(first.Close(w.Context()))

		d := w.open("b", db.Options{})
		if cold := w.readRows(d); cold < time.Second {
			w.Fatalf("a cold cache answered in %v", cold)
		}
		time.Sleep(2 * time.Minute)
		rewrite(d)
		env := w.env("standby")
		standby := w.follow(env, db.Options{})
		w.must(standby.Warm(w.Context()))
		if held := env.Cache.Stats().MemoryBytes; held > 5<<20 {
			w.Errorf("warming loaded %d bytes of a 10 MB database", held)
		}

		start := time.Now()
		w.must(d.Close(w.Context()))
		d = w.promote(standby, db.HandoverState{})
		if moved, took := time.Since(start), w.readRows(d); moved > time.Second || took > 0 {
			w.Errorf("the move took %v, and reads after it %v", moved, took)
		}

		d = w.open("c", db.Options{})
		for !d.Stats().Warm {
			time.Sleep(100 * time.Millisecond)
		}
		if took := w.readRows(d); took > 0 {
			w.Errorf("after warming, reads took %v", took)
		}
		time.Sleep(time.Hour)
		heatMap, err := w.objects.Get(w.Context(), layout.Heat(w.id, d.Manifest().Heat.ID), objstore.Range{})
		w.must(err)
		_, bundles, err := bundle.DecodeMap(heatMap)
		w.must(err)
		if stored := w.stored("heat"); len(stored) != 1+len(bundles) {
			w.Errorf("the last heat map lists %d bundles, and the store has %v", len(bundles), stored)
		}
	})
}

// Merges in quick succession delete slots that a standby has listed, and has yet to read.
func TestStandbyDoesNotWaitForSlotsThatHaveGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Typical())
		opts := db.Options{MergeEvery: 300 * time.Millisecond}
		d, standby := w.open("a", opts), w.follow(w.env("standby"), opts)
		var loading sync.WaitGroup
		defer loading.Wait()
		loading.Go(func() { w.load(d, "k", 3000, 10*time.Millisecond, "value") })
		for start := time.Now(); time.Since(start) < 30*time.Second; {
			asked := time.Now()
			if err := standby.Warm(w.Context()); err != nil || time.Since(asked) > 10*time.Second {
				w.Fatalf("catching up took %v: %v", time.Since(asked), err)
			}
		}
	})
}

// An owner's word is only a hint, so a wrong one can cost time and no more.
func TestStandbyLosesNothingWhateverItIsTold(t *testing.T) {
	for name, distort := range map[string]func(*db.Position){
		"the truth":        func(*db.Position) {},
		"an early slot":    func(p *db.Position) { p.Slot /= 2 },
		"an empty slot":    func(p *db.Position) { p.Slot += 100 },
		"a later manifest": func(p *db.Position) { p.Manifest += 5 },
		"another epoch":    func(p *db.Position) { p.Epoch++ },
		"an early win":     func(p *db.Position) { p.Landed.Slot /= 2 },
		"a later epoch's": func(p *db.Position) {
			p.Landed.Epoch++
			p.Landed.Slot += 100
		},
		"another log's": func(p *db.Position) {
			p.Landed.Log[0]++
			p.Landed.Slot += 100
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				faults := simstore.Typical()
				faults.StaleListings = simstore.Fixed(time.Minute)
				w.store.SetFaults(faults)
				opts := db.Options{MergeEvery: 3 * time.Second}
				d, standby := w.open("a", opts), w.follow(w.env("standby"), opts)
				for round := range 10 {
					w.load(d, string(rune('a'+round)), 40, 10*time.Millisecond, "value")
					position := d.Position()
					distort(&position)
					standby.Advise(position)
				}
				d.Abort()
				if got := len(w.contents(w.promote(standby, db.HandoverState{}))); got != 400 {
					w.Errorf("it has %d keys of 400", got)
				}
			})
		})
	}
}
