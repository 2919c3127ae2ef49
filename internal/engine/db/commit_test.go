package db_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func noise(n int) string {
	b := make([]byte, n)
	rand.Read(b)
	return string(b)
}

func TestOnlyLatestSeesWhatIsNotDurable(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		p, err := d.Prepare(w.Context(), set("k", "v"))
		w.must(err)
		commit, err := d.Append(p)
		w.must(err)
		durable, _ := d.Snapshot()
		latest, _ := d.Latest()
		before, _ := d.LatestUpTo(commit.Seq - 1)
		w.must(d.WaitVisible(w.Context(), commit.Seq))
		after, _ := d.LatestUpTo(commit.Seq - 1)
		w.must(d.Checkpoint(w.Context()))
		for s, want := range map[*db.Snapshot]bool{durable: false, latest: true, before: false, after: true} {
			if v, err := s.Get(w.Context(), []byte("k")); err != nil || v.Exists() != want {
				w.Errorf("snapshot at %d has %q, %v", s.Seq(), v, err)
			}
		}
	})
}

func TestLoadOfMiddlingCommitsHoldsUpNoSmallOne(t *testing.T) {
	inWorld(t, func(w *world) {
		const latency = 100 * time.Millisecond
		d := w.open("a", db.Options{})
		w.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(latency)})
		var loaders sync.WaitGroup
		defer loaders.Wait()
		for i := range 32 {
			loaders.Go(func() {
				if _, err := d.Commit(w.Context(), set(fmt.Sprint(i), noise(200<<10))); err != nil {
					w.Error(err)
				}
			})
		}
		time.Sleep(latency / 5)
		start := time.Now()
		_, err := d.Commit(w.Context(), set("k", "v"))
		w.must(err)
		if time.Since(start) > latency*3/2 {
			w.Errorf("a small commit took %v", time.Since(start))
		}
	})
}

func TestClientThatLoadsAloneWaitsForOneTrip(t *testing.T) {
	inWorld(t, func(w *world) {
		const latency = 100 * time.Millisecond
		d := w.open("a", db.Options{})
		w.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(latency)})
		rows := noise(300<<10) + strings.Repeat("row", 300<<10)
		for i := range 5 {
			start := time.Now()
			_, err := d.Commit(w.Context(), set(fmt.Sprint(i), rows))
			w.must(err)
			if time.Since(start) > latency*3/2 {
				w.Errorf("commit %d took %v", i, time.Since(start))
			}
		}
		d.Abort()
		if w.contents(w.open("b", db.Options{}))["4"] != rows {
			w.Error("the last was lost")
		}
	})
}

func TestOutageStallsCommitsAndThenCatchesUp(t *testing.T) {
	for _, outage := range []simstore.Outage{simstore.Refuse, simstore.BlackHole, simstore.OneWay} {
		t.Run(string(outage), func(t *testing.T) {
			inWorld(t, func(w *world) {
				d := w.open("a", db.Options{})
				w.store.SetOutage("a", outage)
				ctx, cancel := context.WithTimeout(w.Context(), time.Second)
				defer cancel()
				if _, err := d.Commit(ctx, set("doubt", "")); !errors.Is(err, base.ErrUnknownOutcome) {
					w.Errorf("a commit in the outage gave %v", err)
				}
				time.AfterFunc(30*time.Second, func() { w.store.SetOutage("a", simstore.NoOutage) })
				// More than a segment may carry, so the backlog is spilled.
				if wait := w.load(d, "k", 3000, 10*time.Millisecond, noise(2000)); wait < 29*time.Second || wait > 36*time.Second {
					w.Errorf("the longest wait was %v", wait)
				}
				if wait := w.load(d, "l", 100, 10*time.Millisecond, ""); wait > 400*time.Millisecond {
					w.Errorf("after the outage, the longest wait was %v", wait)
				}
				d.Abort()
				if got := len(w.contents(w.open("b", db.Options{}))); got != 3101 {
					w.Errorf("recovered %d keys", got)
				}
			})
		})
	}
}

func TestLargeCommitIsUploadedOnceAndHoldsUpNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		large := noise(3 << 20)
		go d.Commit(w.Context(), set("large", large))
		if wait := w.load(d, "k", 1000, time.Millisecond, ""); wait > 250*time.Millisecond {
			w.Errorf("the longest wait was %v", wait)
		}
		var logBytes int64
		for _, entry := range w.stored("log") {
			logBytes += entry.Bytes
		}
		d.Abort()
		if logBytes > 1<<20 || w.contents(w.open("b", db.Options{}))["large"] != large {
			w.Errorf("the large value was lost, or carried in %d bytes of log", logBytes)
		}
	})
}

func TestOversizedCommitChangesNothing(t *testing.T) {
	d := dbtest.Open(t)
	_, err := d.Commit(t.Context(), set("k", strings.Repeat("x", kv.MaxValueBytes)))
	if !errors.Is(err, base.ErrTooLarge) || !errors.Is(err, base.ErrNotCommitted) || d.Stats().Appended != 0 {
		t.Errorf("got %v with %+v", err, d.Stats())
	}
}

func TestBlobCommitsOnlyOnceUploaded(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		image := []byte(noise(5 << 20))
		u, err := d.Upload(w.Context(), image)
		w.must(err)
		defer u.Release()
		batch := kv.Batch{Writes: []kv.Write{{Key: []byte("photo"), Value: kv.NewValue(nil, u.Ref)}}}
		if _, err := d.Commit(w.Context(), batch); !errors.Is(err, base.ErrNotCommitted) {
			w.Errorf("a commit ahead of its blob gave %v", err)
		}
		w.must(u.Wait(w.Context()))
		w.commit(d, batch)

		successor := w.open("b", db.Options{})
		s, _ := successor.Snapshot()
		v, err := s.Get(w.Context(), []byte("photo"))
		w.must(err)
		if got, err := successor.ReadBlob(w.Context(), v.Blobs()[0]); err != nil || !bytes.Equal(got, image) {
			w.Errorf("read %d bytes, %v", len(got), err)
		}
	})
}

// slowPacks is a bucket on which checkpoints fall behind.
type slowPacks struct{ objstore.Bucket }

func (b slowPacks) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/pack/") {
		time.Sleep(2 * time.Second)
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestSlowCheckpointsSlowCommitsAndBoundMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		const share = 64 << 10
		d := w.openIn(dbtest.NewEnv(w, slowPacks{w.store.Bucket("a")}), db.Options{CheckpointBytes: share})
		var peak int64
		loaded := make(chan time.Duration)
		go func() { loaded <- w.load(d, "k", 2000, time.Millisecond, noise(1000)) }()
		for waiting := true; waiting; peak = max(peak, d.Stats().MemtableBytes) {
			select {
			case <-loaded:
				waiting = false
			case <-time.After(10 * time.Millisecond):
			}
		}
		if peak > 4*share+2000 || d.Stats().Throttled == 0 || len(w.contents(d)) != 2000 {
			w.Errorf("memtables reached %d bytes: %+v", peak, d.Stats())
		}
		d.Abort()
		time.Sleep(time.Minute) // for slowPacks
	})
}

func TestLoadThatOutrunsCheckpointsHoldsUpNoSmallCommit(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.openIn(dbtest.NewEnv(w, slowPacks{w.store.Bucket("a")}), db.Options{CheckpointBytes: 512 << 10})
		loaded := make(chan time.Duration)
		go func() { loaded <- w.load(d, "large", 100, time.Millisecond, noise(64<<10)) }()
		small := w.load(d, "small", 500, 10*time.Millisecond, "")
		if large := <-loaded; small > 300*time.Millisecond || large < 2*time.Second {
			w.Errorf("the longest waits were %v for a small commit, and %v for a large", small, large)
		}
		d.Abort()
		time.Sleep(time.Minute) // for slowPacks
	})
}

func TestOldSnapshotsAreCutOffBeforeTheyFillMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		env := w.env("a")
		env.MemtableBytes = 4 << 20
		d := w.openIn(env, db.Options{})
		var snapshots []*db.Snapshot
		for range 10 {
			w.commit(d, set("k", noise(400<<10)))
			s, _ := d.Latest()
			snapshots = append(snapshots, s)
			w.must(d.Checkpoint(w.Context()))
		}
		_, oldest := snapshots[0].Get(w.Context(), []byte("k"))
		_, newer := snapshots[7].Get(w.Context(), []byte("k"))
		if !errors.Is(oldest, base.ErrSnapshotExpired) || newer != nil {
			w.Errorf("the oldest snapshot gave %v, and a newer one %v", oldest, newer)
		}
	})
}

func TestSteadyReadersNeverWaitAndIdleCostsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		env := w.env("a")
		d := w.openIn(env, db.Options{})
		w.commit(d, set("k", ""))
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			w.must(d.Confirm(w.Context(), 1))
			if time.Since(start) > 0 {
				w.Fatal("a read waited for the lease")
			}
		}
		time.Sleep(5 * time.Minute)
		before := env.Store.Stats()
		time.Sleep(24 * time.Hour)
		if s := d.Stats(); env.Store.Stats() != before || s.MemtableBytes != 0 || s.Leased {
			w.Errorf("idle, with %+v; requests went from %+v to %+v", s, before, env.Store.Stats())
		}
		w.wantKeys(d, "k")
	})
}
