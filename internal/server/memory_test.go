package server

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogShedsOnlyNearTheLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var sheds, excess atomic.Int64
		go watchMemory(ctx, excess.Store, func() { sheds.Add(1) })
		shedsAt := func(limit int64) int64 {
			debug.SetMemoryLimit(limit)
			runtime.GC()
			runtime.GC()
			time.Sleep(time.Second)
			synctest.Wait()
			return sheds.Swap(0)
		}
		for _, limit := range []int64{math.MaxInt64, 1, 1, math.MaxInt64} {
			if got := shedsAt(limit); (got > 0) != (limit == 1) {
				t.Errorf("it shed %d times with a limit of %d", got, limit)
			}
			if got := excess.Swap(0); (got > 0) != (limit == 1) {
				t.Errorf("it thinned by %d bytes with a limit of %d", got, limit)
			}
		}
	})
}

type shortEngine struct{ hasHolders, hasCaches, guessed bool }

func (e *shortEngine) ShedHolders() bool { return e.hasHolders }
func (e *shortEngine) DropCaches() bool  { return e.hasCaches }
func (e *shortEngine) Shed()             { e.guessed = true }

func TestAStatementFailsOnAGuessOnlyIfNothingExplainsTheShortage(t *testing.T) {
	for _, cause := range []string{"sessions", "caches", "commits", "nothing known"} {
		engine := &shortEngine{hasHolders: cause == "sessions", hasCaches: cause == "caches"}
		shed(engine, cause == "commits")
		if engine.guessed != (cause == "nothing known") {
			t.Errorf("with the memory in %s, guessed: %v", cause, engine.guessed)
		}
	}
}

func TestReadAheadFitsTheSmallestNode(t *testing.T) {
	for memory, want := range map[int64]int64{MinMemoryBytes: 32 << 20, 1 << 30: 128 << 20} {
		shares, err := divideMemory(Config{MemoryBytes: memory, CacheDir: "cache"})
		if err != nil || shares.readAhead != want {
			t.Errorf("%d of %d bytes (%v), want %d", shares.readAhead, memory, err, want)
		}
	}
}
