package db_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// commitNoise commits a value that does not compress, within a minute.
func commitNoise(t *testing.T, d *db.DB, key string, bytes int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	value := make([]byte, bytes)
	rand.Read(value)
	if _, err := d.Commit(ctx, kv.Batch{Writes: []kv.Write{{Key: []byte(key), Value: kv.NewValue(value)}}}); err != nil {
		t.Errorf("committing %s: %v", key, err)
	}
}

// lateSlotReads cannot read the log until resume is closed.
type lateSlotReads struct {
	objstore.Bucket
	resume chan struct{}
}

func (b lateSlotReads) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if strings.Contains(name, "/log/") {
		select {
		case <-b.resume:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return b.Bucket.Get(ctx, name, r)
}

// noListings shows nothing under some prefixes. That keeps a successor from
// skipping ahead, so that it meets each segment by losing a create to it.
type noListings struct {
	objstore.Bucket
	containing string
}

func (b noListings) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if strings.Contains(prefix, b.containing) {
		return nil, nil
	}
	return b.Bucket.List(ctx, prefix, after, limit)
}

// overtake lets one successor delete the segment that another, on the slow
// bucket, is about to read. It returns how long the loser then took to give up.
func overtake(t *testing.T, slowBucket func(objstore.Bucket) objstore.Bucket) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		bucket, id := simstore.NewMemory(), base.NewDatabaseID()
		first := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, db.Options{})
		synctest.Wait() // or its first merge may archive the commits below
		commitNoise(t, first, "a", 10)
		first.Abort()

		slow, result := lateSlotReads{slowBucket(bucket), make(chan struct{})}, make(chan error)
		env := dbtest.NewEnv(t, slow)
		go func() {
			_, err := db.Open(t.Context(), env, id, db.Options{})
			result <- err
		}()
		time.Sleep(time.Second)

		dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, db.Options{})
		time.Sleep(time.Minute)
		close(slow.resume)
		resumed := time.Now()
		if err, corruption := <-result, new(*base.CorruptionError); !errors.Is(err, base.ErrFenced) || errors.As(err, corruption) {
			t.Errorf("Open returned %v, want only ErrFenced", err)
		}
		took = time.Since(resumed)
	})
	return took
}

func TestOvertakenSuccessorIsFencedNotCorrupted(t *testing.T) {
	overtake(t, func(b objstore.Bucket) objstore.Bucket { return noListings{b, "/"} })
}

func TestOvertakenSuccessorGivesUpSoon(t *testing.T) {
	if took := overtake(t, func(b objstore.Bucket) objstore.Bucket { return noListings{b, "/log/"} }); took > 5*time.Second {
		t.Errorf("it waited %v for a segment that a later claim had deleted", took)
	}
}

// Segments in flight share the link, and none of them can be made smaller once
// it is sent. If together they miss their deadline, they must not do so for ever.
func TestLogOutlastsASlowLink(t *testing.T) {
	for _, faults := range []simstore.Faults{{TotalBandwidth: 1e6}, {TotalBandwidth: 200e3}, {ConnectionBandwidth: 200e3}} {
		t.Run(fmt.Sprintf("total=%d,each=%d", faults.TotalBandwidth, faults.ConnectionBandwidth), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := simstore.New(simstore.NewMemory(), 1)
				t.Cleanup(store.Close)
				faults.Latency = simstore.Typical().Latency
				store.SetFaults(faults)
				d := dbtest.OpenIn(t, dbtest.NewEnv(t, store.Bucket("node")), base.NewDatabaseID(), db.Options{})

				var commits sync.WaitGroup
				for i := range 10 {
					commits.Go(func() { commitNoise(t, d, fmt.Sprint("key", i), 100_000) })
				}
				commits.Wait()
			})
		})
	}
}

// When an outage ends, every database on the node has a backlog to send at once.
func TestDatabasesShareALinkAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, faults := simstore.New(simstore.NewMemory(), 1), simstore.Typical()
		t.Cleanup(store.Close)
		faults.TotalBandwidth = 10e6
		store.SetFaults(faults)
		env := dbtest.NewEnv(t, store.Bucket("node"))
		var dbs []*db.DB
		for range 20 {
			dbs = append(dbs, dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{}))
		}

		store.SetOutage("node", simstore.BlackHole)
		var commits sync.WaitGroup
		for _, d := range dbs {
			for i := range 9 {
				commits.Go(func() { commitNoise(t, d, fmt.Sprint("key", i), 100_000) })
			}
		}
		time.Sleep(10 * time.Second)
		store.SetOutage("node", simstore.NoOutage)
		commits.Wait()
	})
}

func TestSweepCatchesUpAfterShortLivedOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, id := simstore.NewMemory(), base.NewDatabaseID()
		for i := range 3 {
			d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, db.Options{})
			synctest.Wait() // or its first merge might catch the commit, and bring on a sweep
			commitNoise(t, d, fmt.Sprint("key", i), 10)
			if err := d.Close(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		commitNoise(t, dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, db.Options{}), "last", 10)
		time.Sleep(time.Minute)

		entries, _ := bucket.List(t.Context(), layout.LogPrefix(id), "", objstore.MaxBatch)
		for _, entry := range entries {
			data, _ := bucket.Get(t.Context(), entry.Name, objstore.Range{})
			if epoch, slot, _ := layout.ParseSlot(id, entry.Name); epoch < 4 && !wal.IsSeal(data) {
				t.Errorf("slot %d of epoch %d is still there", slot, epoch)
			}
		}
	})
}

// justBooted is the clock of a machine that started a moment before the process.
type justBooted struct{ at time.Time }

func (justBooted) Wall() time.Time      { return time.Now() }
func (c justBooted) Now() clock.Instant { return clock.Instant(time.Since(c.at)) }

func TestLeaseLongerThanUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := dbtest.NewEnv(t, simstore.NewMemory())
		env.Clock = justBooted{time.Now().Add(-time.Second)}
		d := dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{Lease: 30 * time.Second})

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := d.Confirm(ctx, 0); err != nil {
			t.Error(err)
		}
	})
}
