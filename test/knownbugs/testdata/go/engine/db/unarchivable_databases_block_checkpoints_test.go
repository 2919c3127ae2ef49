package db_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/objstore"
)

// unarchivableDatabasesNoArchives throttles every upload of an archive of the first two tenants.
type unarchivableDatabasesNoArchives struct{ objstore.Bucket }

func (b unarchivableDatabasesNoArchives) Create(ctx context.Context, name string, data []byte) error {
	for i := range 2 {
		if strings.HasPrefix(name, tenantID(i).String()+"/archive/") {
			time.Sleep(50 * time.Millisecond)
			return objstore.ErrThrottled
		}
	}
	return b.Bucket.Create(ctx, name, data)
}

// Two members cannot archive. Between them they hold a fifth of the node's memory for memtables.
// The store is sound for the third, which must go on making checkpoints and so taking commits.
func TestKnownBugMembersThatCannotArchiveCostTheOthersOnlyAPause(t *testing.T) {
	inWorld(t, func(w *world) {
		cfg := dbtest.NewEnv(w, unarchivableDatabasesNoArchives{w.store.Bucket("a")}).EnvConfig
		cfg.MemtableBytes = 120 << 20 // what --memory 1GiB gives
		env := db.NewEnv(cfg)
		value := strings.Repeat("x", 1<<20)
		for i := range 2 {
			d := dbtest.OpenIn(w, env, tenantID(i), db.Options{})
			for key := range 12 {
				w.commit(d, set(fmt.Sprint(key), value))
			}
		}
		time.Sleep(2 * time.Minute)

		sound := dbtest.OpenIn(w, env, tenantID(2), db.Options{})
		for key := range 100 {
			ctx, cancel := context.WithTimeout(w.Context(), 30*time.Minute)
			_, err := sound.Commit(ctx, set(fmt.Sprint(key), value))
			cancel()
			if err != nil {
				w.Fatalf("commit %d of a sound database waited for half an hour: %v; its checkpoints have reached commit %d",
					key+1, err, sound.Stats().Checkpointed)
			}
		}
	})
}
