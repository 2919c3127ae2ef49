package db_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// A segment of a dead node's shared log is corrupt, and is put back after ten minutes, during which
// a member's clients keep asking for it. The work of a takeover must not grow with the attempts that failed.
func TestKnownBugFailedTakeoversDoNotPileUp(t *testing.T) {
	inWorld(t, func(w *world) {
		node := w.sharing(w.store.Bucket("a"), 3)
		time.Sleep(time.Minute)
		w.wantShared(true, node.dbs...)
		w.commit(node.dbs[0], set("key", "value"))
		node.crash()

		listed, err := w.objects.List(w.Context(), layout.SharedLogs, "", objstore.MaxBatch)
		w.must(err)
		var name string
		for _, entry := range listed {
			if strings.Contains(entry.Name, "/slot/") {
				name = entry.Name
			}
		}
		good, err := w.objects.Get(w.Context(), name, objstore.Range{})
		w.must(err)
		bad := bytes.Clone(good)
		bad[len(bad)/2] ^= 1
		w.must(w.objects.Put(w.Context(), name, bad))

		env, attempts := w.env("b"), 0
		for start := time.Now(); time.Since(start) < 10*time.Minute; attempts++ {
			if d, err := db.Open(w.Context(), env, tenantID(0), db.Options{}); err == nil {
				d.Abort()
				w.Skip("the corrupt segment was not needed")
			}
			time.Sleep(100 * time.Millisecond)
		}
		w.must(w.objects.Put(w.Context(), name, good))
		m, err := manifest.Newest(w.Context(), env.Store, tenantID(0))
		w.must(err)

		before := env.Store.Stats().Creates
		d, err := db.Open(w.Context(), env, tenantID(0), db.Options{})
		w.must(err)
		defer d.Abort()
		if creates := env.Store.Stats().Creates - before; creates > 300 {
			w.Errorf("%d failed takeovers sent %d creates and left %d epochs in the manifest, and the next sent %d creates",
				attempts, before, len(m.Epochs), creates)
		}
		w.wantKeys(d, "key")
	})
}
