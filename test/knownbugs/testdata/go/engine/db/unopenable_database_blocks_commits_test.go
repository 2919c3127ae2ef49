package db_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

// One database has lost an archive, so each attempt to open it fails after half a minute. Its clients keep
// asking for it. A sound database on the same node must go on committing.
func TestKnownBugADatabaseThatCannotBeOpenedHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		const memtableBytes = 120 << 20 // what --memory 1GiB gives
		node := func(name string) *db.Env {
			cfg := w.env(name).EnvConfig
			cfg.MemtableBytes = memtableBytes
			return db.NewEnv(cfg)
		}
		broken := w.openIn(node("a"), db.Options{})
		rows := set("row", "")
		rows.Writes = nil
		for i := range 640 {
			value := make([]byte, 50<<10)
			rand.Read(value)
			rows.Writes = append(rows.Writes, set(fmt.Sprintf("%04d", i), string(value)).Writes...)
		}
		w.commit(broken, rows) // 32 MB
		w.must(broken.Close(w.Context()))
		archives := broken.Manifest().Archives
		if len(archives) == 0 {
			w.Skip("the commit was checkpointed before the close")
		}
		w.must(w.objects.Delete(w.Context(), []string{broken.Log().Lineage.Archive(archives[0].ID)}))

		env := node("b")
		sound := dbtest.OpenIn(w, env, tenantID(1), db.Options{})
		ctx, stop := context.WithCancel(w.Context())
		var opening sync.WaitGroup
		defer opening.Wait()
		defer stop()
		opening.Go(func() {
			for ctx.Err() == nil {
				if d, err := db.Open(ctx, env, w.id, db.Options{}); err == nil {
					d.Abort()
				}
			}
		})

		var waits []time.Duration
		slow := 0
		for range 10 {
			time.Sleep(time.Second)
			start := time.Now()
			w.commit(sound, set("key", "value"))
			waits = append(waits, time.Since(start).Round(100*time.Millisecond))
			if time.Since(start) > 10*time.Second {
				slow++
			}
		}
		if slow > 0 {
			w.Errorf("the commits of a sound database waited %v", waits)
		}
	})
}
