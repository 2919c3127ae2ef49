// Package dbtest opens databases for tests.
package dbtest

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// Unpaced returns options under which the log never waits to save requests, so
// that a test on a store without latency runs as fast as the CPU allows.
func Unpaced() db.Options {
	return db.Options{Lease: 200 * time.Millisecond, Pace: wal.Pace{Base: 1e6, Max: 1e6, CommitsPerSegment: 1}}
}

// NewEnv returns a node with a small memory cache, on a clock that works both
// inside and outside testing/synctest.
func NewEnv(t testing.TB, bucket objstore.Bucket) *db.Env {
	t.Helper()
	return NewEnvWithCache(t, bucket, 64<<20)
}

// NewEnvWithCache is NewEnv with a cache of a given size.
func NewEnvWithCache(t testing.TB, bucket objstore.Bucket, memoryBytes int64) *db.Env {
	t.Helper()
	c, err := cache.New(cache.Config{MemoryBytes: memoryBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return db.NewEnv(db.EnvConfig{Store: objstore.NewClient(bucket, objstore.Config{}), Cache: c, Clock: clock.Runtime()})
}

// NewSharingEnv is NewEnv for a node whose quiet databases share a log.
func NewSharingEnv(t testing.TB, bucket objstore.Bucket) *db.Env {
	t.Helper()
	cfg := NewEnv(t, bucket).EnvConfig
	cfg.Sharing = new(sharedlog.Config)
	env := db.NewEnv(cfg)
	t.Cleanup(func() { env.Close(t.Context()) }) // that context has ended by then
	return env
}

// Open returns a new database on a perfect store in memory.
func Open(t testing.TB) *db.DB {
	t.Helper()
	return OpenIn(t, NewEnv(t, simstore.NewMemory()), base.NewDatabaseID(), Unpaced())
}

// OpenIn creates a database if need be, and opens it until the test ends.
func OpenIn(t testing.TB, env *db.Env, id base.DatabaseID, opts db.Options) *db.DB {
	t.Helper()
	if err := db.Create(t.Context(), env, id); err != nil {
		t.Fatal(err)
	}
	d, err := db.Open(t.Context(), env, id, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Abort)
	return d
}
