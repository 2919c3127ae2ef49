package db_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// stuckPacks holds up checkpoints until resume is closed, and counts them.
type stuckPacks struct {
	objstore.Bucket
	databases *sync.Map
	resume    chan struct{}
}

func (b stuckPacks) Create(ctx context.Context, name string, data []byte) error {
	if id, _, isPack := strings.Cut(name, "/pack"); isPack {
		b.databases.Store(id, true)
		select {
		case <-b.resume:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return b.Bucket.Create(ctx, name, data)
}

func smallNode(t *testing.T, bucket objstore.Bucket, memtableBytes int64) *db.Env {
	cfg := dbtest.NewEnv(t, bucket).EnvConfig
	cfg.MemtableBytes = memtableBytes
	return db.NewEnv(cfg)
}

func TestCheckpointsTakeTurnsOnACrowdedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databases = 40
		bucket := stuckPacks{simstore.NewMemory(), new(sync.Map), make(chan struct{})}
		env := smallNode(t, bucket, 256<<20)
		var checkpoints sync.WaitGroup
		for range databases {
			d := dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})
			for _, key := range strings.Fields("a b c d e f g h i j") {
				commitNoise(t, d, key, 100_000)
			}
			checkpoints.Go(func() { d.Checkpoint(t.Context()) })
		}
		time.Sleep(time.Second)
		began := 0
		for range bucket.databases.Range {
			began++
		}
		if began == 0 || began > 25 {
			t.Errorf("%d of %d checkpoints ran at once", began, databases)
		}
		close(bucket.resume)
		checkpoints.Wait()
	})
}

func TestInheritedDatabasesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databases = 8
		bucket := stuckPacks{simstore.NewMemory(), new(sync.Map), make(chan struct{})}
		opts := db.Options{CheckpointEvery: time.Hour, Lease: 100 * time.Millisecond}
		var ids []base.DatabaseID
		for range databases {
			ids = append(ids, base.NewDatabaseID())
			d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), ids[len(ids)-1], opts)
			for _, key := range strings.Fields("a b c d e f g h i j") {
				commitNoise(t, d, key, 100_000)
			}
			time.Sleep(5 * time.Minute) // for the log to be archived
			d.Abort()
		}

		successor := smallNode(t, bucket, 2<<20)
		var opened atomic.Int64
		var opens sync.WaitGroup
		for _, id := range ids {
			opens.Go(func() {
				dbtest.OpenIn(t, successor, id, opts)
				opened.Add(1)
			})
		}
		time.Sleep(1500 * time.Millisecond)
		if opened.Load() == 0 || opened.Load() > 3 {
			t.Errorf("%d of %d were replayed into room for two", opened.Load(), databases)
		}
		close(bucket.resume)
		opens.Wait()
	})
}
