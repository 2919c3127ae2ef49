package db_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

// The store refuses one database's packs, and its last commit has taken the node well over its budget.
func TestALargeCommitGoesThoughAStalledDatabaseHasAHugeOne(t *testing.T) {
	inWorld(t, func(w *world) {
		env := smallNode(w.T, refusing{w.store.Bucket("a"), func(name string) bool { return strings.HasPrefix(name, w.id.String()+"/pack/") }}, 2<<20)
		w.commit(w.openIn(env, db.Options{}), set("huge", strings.Repeat("x", 3<<20)))
		sound := dbtest.OpenIn(w, env, tenantID(1), db.Options{})
		if err := w.commitWithin(time.Minute, sound, "key", strings.Repeat("x", 300<<10)); err != nil {
			w.Errorf("the sound database's commit gave: %v", err)
		}
	})
}

// The store refuses the blobs of two databases, and each has one as large as the node's budget for uploads.
func TestAnUploadGoesThoughTwoStalledDatabasesHaveHugeOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		cfg := dbtest.NewEnv(w, refusing{w.store.Bucket("a"), func(name string) bool {
			return strings.Contains(name, "/blob/") && !strings.HasPrefix(name, w.id.String())
		}}).EnvConfig
		cfg.UploadBytes = 4000
		env := db.NewEnv(cfg)
		for i := range 2 {
			_, err := dbtest.OpenIn(w, env, tenantID(i+1), db.Options{}).Upload(w.Context(), make([]byte, cfg.UploadBytes))
			w.must(err)
		}
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		u, err := w.openIn(env, db.Options{}).Upload(ctx, make([]byte, 1000))
		if err != nil {
			w.Fatalf("the sound database's upload gave: %v", err)
		}
		u.Release()
	})
}

func TestNoNumberOfStalledDatabasesEmptiesTheReserve(t *testing.T) {
	inWorld(t, func(w *world) {
		env := smallNode(w.T, refusing{w.store.Bucket("a"), func(name string) bool {
			return strings.Contains(name, "/pack/") && !strings.HasPrefix(name, w.id.String())
		}}, 2<<20)
		accepted := 0
		for i := range 20 {
			if w.commitWithin(time.Minute, dbtest.OpenIn(w, env, tenantID(i+1), db.Options{}), "key", strings.Repeat("x", 200<<10)) == nil {
				accepted++
			}
		}
		if accepted > 12 {
			w.Errorf("%d commits of 200 KiB are held in a budget of 2 MiB", accepted)
		}
		sound := w.openIn(env, db.Options{})
		for _, kib := range []int{300, 300, 1000, 300} {
			w.must(w.commitWithin(20*time.Second, sound, "key", strings.Repeat("x", kib<<10)))
		}
	})
}
