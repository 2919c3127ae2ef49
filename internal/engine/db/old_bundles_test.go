package db_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
)

func (w *world) bundles() map[string]bool {
	time.Sleep(30 * time.Second) // for listings to catch up
	names := map[string]bool{}
	for _, e := range w.stored("heat") {
		if strings.HasSuffix(e.Name, layout.BundleSuffix) {
			names[e.Name] = true
		}
	}
	return names
}

func TestNoBundleKeepsDroppedRowsBeyondTheRetention(t *testing.T) {
	for name, dropped := range map[string]kv.Span{"all": {}, "a tenth": {End: row(1000)}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.leaveHot()
				d := awaitWarm(w.open("a", db.Options{}))
				old := w.bundles()
				w.commit(d, kv.Batch{Clears: []kv.Span{dropped}})
				w.must(d.Checkpoint(w.Context()))
				w.must(d.PrepareHandover(w.Context()))

				collector := gc.New(w.env("a"), w.id)
				time.Sleep(70 * time.Minute)
				_, err := collector.Round(w.Context(), d, gc.Policy{Retention: time.Hour, Open: func(context.Context) (*db.DB, error) { return d, nil }})
				w.must(err)
				w.must(d.PrepareHandover(w.Context()))
				now := w.bundles()
				for name := range now {
					if old[name] {
						w.Errorf("%s is kept", name)
					}
				}
				if len(old) == 0 || (len(now) == 0) != (name == "all") {
					w.Errorf("there were %d bundles, and are %d", len(old), len(now))
				}
			})
		})
	}
}

func TestNoHeatMapOrUnlistedBundleOutlastsTheRetention(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveHot()
		d := awaitWarm(w.open("a", db.Options{}))
		unlisted := d.Manifest().Heat.ID
		unlisted.Number += 1000
		w.must(d.Log().Store.Create(w.Context(), layout.Bundle(w.id, unlisted), row(0), nil))
		w.commit(d, kv.Batch{Clears: []kv.Span{{}}})
		w.must(d.Checkpoint(w.Context()))

		collector := gc.New(w.env("a"), w.id)
		time.Sleep(70 * time.Minute)
		_, err := collector.Round(w.Context(), d, gc.Policy{Retention: time.Hour, Open: func(context.Context) (*db.DB, error) { return d, nil }})
		w.must(err)
		time.Sleep(30 * time.Second) // for listings to catch up
		if kept := w.stored("heat"); len(kept) > 0 {
			w.Errorf("these are kept: %v", kept)
		}
		w.must(d.Close(w.Context()))
		awaitWarm(w.open("b", db.Options{}))
	})
}
