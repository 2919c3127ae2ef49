package db_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// takeoverOnLoad appends so many megabytes of commits that do not compress, one each gap.
func takeoverOnLoad(w *world, d *db.DB, megabytes int, gap time.Duration) {
	value := make([]byte, 20<<10)
	for i := range megabytes * 50 {
		rand.Read(value)
		p, err := d.Prepare(w.Context(), set(fmt.Sprint(i), string(value)))
		w.must(err)
		_, err = d.Append(p)
		w.must(err)
		time.Sleep(gap)
	}
	w.must(d.WaitDurable(w.Context(), d.Last().Seq))
}

// The owner dies with less than one memtable of log after its checkpoint. The link could carry that log
// in under a minute, and a node gives a takeover ten.
func TestKnownBugATakeoverOverANarrowLinkEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		takeoverOnLoad(w, d, 55, 15*time.Millisecond)
		d.Abort()

		narrow := simstore.Typical()
		narrow.TotalBandwidth = 10e6 / 8
		w.store.SetFaults(narrow)
		env := w.env("b")
		var err error
		for range 3 {
			ctx, cancel := context.WithTimeout(w.Context(), 10*time.Minute)
			d, err = db.Open(ctx, env, w.id, db.Options{})
			cancel()
			if err == nil {
				d.Abort()
				return
			}
		}
		w.Errorf("three takeovers of ten minutes each did not read 55 MB at 10 Mbit/s: %v", err)
	})
}

// Eight databases with 45 MB of log each pass to one node, whose link could carry it all in about a minute.
func TestKnownBugANodeCanInheritSeveralDatabases(t *testing.T) {
	inWorld(t, func(w *world) {
		const n = 8
		loaded := make(chan struct{})
		for i := range n {
			env := w.env(fmt.Sprint("a", i))
			w.must(db.Create(w.Context(), env, tenantID(i)))
			d, err := db.Open(w.Context(), env, tenantID(i), db.Options{})
			w.must(err)
			go func() {
				takeoverOnLoad(w, d, 45, 15*time.Millisecond)
				d.Abort()
				loaded <- struct{}{}
			}()
		}
		for range n {
			<-loaded
		}

		narrow := simstore.Typical()
		narrow.TotalBandwidth = 50e6 / 8
		w.store.SetFaults(narrow)
		cfg := w.env("b").EnvConfig
		cfg.MemtableBytes = 2 << 30
		env, results := db.NewEnv(cfg), make(chan error)
		for i := range n {
			go func() {
				ctx, cancel := context.WithTimeout(w.Context(), 10*time.Minute)
				defer cancel()
				d, err := db.Open(ctx, env, tenantID(i), db.Options{})
				if err == nil {
					d.Abort()
				}
				results <- err
			}()
		}
		for range n {
			if err := <-results; err != nil {
				w.Errorf("not opened in ten minutes at 50 Mbit/s: %v", err)
			}
		}
	})
}
