package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

func (w *world) statistic(d *db.DB, id uint64) string {
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	return string(s.Statistic(id))
}

func TestStatisticsPassFromOwnerToOwnerOnceTheUpgradeIsFinal(t *testing.T) {
	for cluster, want := range map[version.Cluster]string{version.Release040: "", version.Release050: "first"} {
		inWorld(t, func(w *world) {
			w.leaveHot()
			var d *db.DB
			for i, value := range []string{"first", "second", "third"} {
				cfg := w.env(value).EnvConfig
				cfg.Version = new(version.Gate)
				cfg.Version.Raise(cluster)
				time.Sleep(30 * time.Second) // for listings to catch up
				d = awaitWarm(w.openIn(db.NewEnv(cfg), db.Options{}))
				d.SetStatistic(uint64(i), []byte(value))
				if got := w.statistic(d, 0); i > 0 && got != want {
					w.Errorf("at version %d the %s owner has %q, not %q", cluster, value, got, want)
				}
				w.must(d.PrepareHandover(w.Context()))
				w.must(d.Close(w.Context()))
			}
		})
	}
}

func TestOnlyASmallDatabaseIsFetchedWholeWhenItOpens(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("writer", db.Options{})
		for _, step := range []int{1, 97} { // the second leaves its writes in delta pages
			var b kv.Batch
			for i := 0; i < 10_000; i += step {
				b.Writes = append(b.Writes, kv.Write{Key: row(i), Value: kv.NewValue([]byte(noise(200)))})
			}
			w.commit(d, b)
			w.must(d.Checkpoint(w.Context()))
		}
		w.must(d.Close(w.Context()))
		for node, limit := range map[string]int64{"a": 1 << 20, "b": db.DefaultWholeBytes} {
			d = awaitWarm(w.open(node, db.Options{WholeBytes: limit}))
			s, err := d.Snapshot()
			w.must(err)
			cached := 0
			for i := range 10_000 {
				if _, ok := s.GetCached(row(i)); ok {
					cached++
				}
			}
			s.Close()
			if limit == db.DefaultWholeBytes && cached < 10_000 || limit < db.DefaultWholeBytes && cached > 500 {
				w.Errorf("with a limit of %d bytes, %d rows are cached", limit, cached)
			}
			w.must(d.Close(w.Context()))
		}
	})
}
