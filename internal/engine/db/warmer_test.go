package db_test

import (
	"context"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

func (w *world) envWith(node string, limits cache.Config) *db.Env {
	cfg := w.env(node).EnvConfig
	c, err := cache.New(limits)
	w.must(err)
	w.Cleanup(func() { c.Close() })
	cfg.Cache = c
	return db.NewEnv(cfg)
}

// leaveHot writes 5 MB, and a heat map that names it all.
func (w *world) leaveHot() {
	var b kv.Batch
	for i := range 10_000 {
		b.Writes = append(b.Writes, kv.Write{Key: row(i), Value: kv.NewValue([]byte(noise(500)))})
	}
	d := w.open("writer", db.Options{})
	w.commit(d, b)
	w.must(d.Checkpoint(w.Context()))
	w.must(d.Close(w.Context()))
	d = w.open("reader", db.Options{})
	w.readHot(d)
	w.must(d.PrepareHandover(w.Context()))
	w.must(d.Close(w.Context()))
}

// readHot reads from every leaf, and returns how long that took.
func (w *world) readHot(d *db.DB) time.Duration {
	start := time.Now()
	s, err := d.Latest()
	w.must(err)
	defer s.Close()
	for i := 0; i < 10_000; i += 20 {
		if v, err := s.Get(w.Context(), row(i)); err != nil || !v.Exists() {
			w.Fatalf("row %d: %v", i, err)
		}
	}
	return time.Since(start)
}

func awaitWarm(d *db.DB) *db.DB {
	for !d.Stats().Warm {
		time.Sleep(100 * time.Millisecond)
	}
	return d
}

func TestWarmingAndSweepingWaitForATurnAndHoldUpNoRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveHot()
		idle := make(chan struct{})
		env := w.envWith("a", cache.Config{MemoryBytes: 64 << 20, AwaitTurn: func(ctx context.Context) {
			select {
			case <-idle:
			case <-ctx.Done():
			}
		}})
		d := w.openIn(env, db.Options{})
		collecting, stop := context.WithTimeout(w.Context(), 2*time.Minute)
		defer stop()
		_, err := gc.New(env, w.id).Round(collecting, d, gc.Policy{Retention: time.Hour})
		if collecting.Err() == nil {
			w.Errorf("the collector did not wait: %v", err)
		}
		if held := env.Cache.Stats().MemoryBytes; held > 100<<10 || d.Stats().Warm {
			w.Errorf("it has loaded %d bytes", held)
		}
		w.readHot(d)
		close(idle)
		awaitWarm(d)
	})
}

func TestStandbyEvictsNothingOfAnOwnersUntilItsDatabaseIsMoving(t *testing.T) {
	inWorld(t, func(w *world) {
		other := *w
		other.id = base.DatabaseID{2}
		w.must(db.Create(w.Context(), w.env("creator"), other.id))
		w.leaveHot()
		other.leaveHot()

		env := w.envWith("a", cache.Config{MemoryBytes: 9 << 20})
		held := func(w *world) int64 { return env.Cache.Stats().Databases[w.id].MemoryBytes }
		awaitWarm(w.openIn(env, db.Options{}))
		alone, standby := held(w), other.follow(env, db.Options{})
		time.Sleep(30 * time.Second)
		if held(w) < alone || held(&other) < 256<<10 || held(&other) > 2<<20 {
			w.Errorf("the owner has %d bytes of %d, and the standby %d", held(w), alone, held(&other))
		}
		w.must(standby.Warm(w.Context()))
		if held(&other) < 3<<20 {
			w.Errorf("before a move the standby has %d bytes", held(&other))
		}
	})
}

func TestNoBundleIsWrittenUntilTheUpgradeIsFinal(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveHot()
		cfg := w.env("a").EnvConfig
		cfg.Version = new(version.Gate)
		for _, e := range w.stored("heat") {
			w.must(w.objects.Delete(w.Context(), []string{e.Name}))
		}
		d := awaitWarm(w.openIn(db.NewEnv(cfg), db.Options{}))
		w.readHot(d)
		for i, want := range []string{"VHOT", "VBUNVHOB"} {
			cfg.Version.Raise(version.Release030 - 1 + version.Cluster(i))
			time.Sleep(30 * time.Second) // for listings to catch up
			w.must(d.PrepareHandover(w.Context()))
			kinds := ""
			for _, e := range w.stored("heat") {
				magic, err := w.objects.Get(w.Context(), e.Name, objstore.Range{Length: 4})
				w.must(err)
				kinds += string(magic)
			}
			if kinds != want {
				w.Errorf("the store has %s, not %s", kinds, want)
			}
		}
	})
}
