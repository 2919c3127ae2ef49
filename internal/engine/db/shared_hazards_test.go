package db_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// These are hazards of shared logs that the simulation seldom or never reaches.

// noBlobs fails every upload of a blob.
type noBlobs struct{ objstore.Bucket }

func (b noBlobs) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/blob/") {
		return errors.New("no blobs today")
	}
	return b.Bucket.Create(ctx, name, data)
}

// A shared log sends whatever it is given, so it must not be given a group whose body is not in the store.
func TestAMoveWaitsForTheOldLogsSpill(t *testing.T) {
	inWorld(t, func(w *world) {
		env := dbtest.NewSharingEnv(w, noBlobs{w.store.Bucket("a")})
		d := dbtest.OpenIn(w, env, tenantID(0), db.Options{Log: db.LogOwn})
		w.commit(d, set("first", "value"))

		// Each is too small to be uploaded beforehand, and together they are too much to carry.
		var commits sync.WaitGroup
		var acknowledged atomic.Int64
		for i := range 200 {
			commits.Go(func() {
				value := make([]byte, 20<<10)
				rand.Read(value)
				if _, err := d.Commit(w.Context(), set(fmt.Sprint(i), string(value))); err == nil {
					acknowledged.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		d.ChooseLog(db.LogShared)
		time.Sleep(5 * time.Second)
		(&sharingNode{Env: env, dbs: []*db.DB{d}}).crash()
		commits.Wait()
		if acknowledged.Load() == 200 {
			t.Error("commits were acknowledged whose bodies are nowhere")
		}
		next := dbtest.OpenIn(w, w.env("b"), tenantID(0), db.Options{})
		w.wantCounts(1+int(acknowledged.Load()), next)
	})
}

// Once the floor has passed a member's parts, only the log's manifest shows that there were any.
func TestAReaderWithAnOldManifestDoesNotTakeATrimmedLogForIdleness(t *testing.T) {
	inWorld(t, func(w *world) {
		node := w.sharing(w.store.Bucket("a"), 3)
		d, reader := node.dbs[0], w.env("reader")
		time.Sleep(time.Minute) // until the stay in its own log has been dropped
		old, err := manifest.Newest(w.Context(), reader.Store, d.ID())
		w.must(err)
		w.commit(d, set("key", "value"))

		for _, after := range []string{"it is archived", "it has left the log"} {
			time.Sleep(time.Minute)
			if _, last, err := db.Peek(w.Context(), reader, old); !base.IsCorruption(err) {
				t.Errorf("after %s, a reader got as far as %v: %v", after, last, err)
			}
			w.must(d.Err())
			d.ChooseLog(db.LogOwn)
		}
	})
}

// A member's node is cut off, and its first successor ends the shared log but dies while it waits out the lease.
// The next one must wait too, although the log holds nothing of the member's, and even if it has been collected.
func TestTheNextSuccessorAlsoWaitsOutASharedLogsLease(t *testing.T) {
	for _, state := range []string{"ended", "collected"} {
		t.Run(state, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.store.SetFaults(simstore.Faults{})
				cfg := w.env("a").EnvConfig
				cfg.Sharing = &sharedlog.Config{Lease: time.Minute}
				env := db.NewEnv(cfg)
				w.Cleanup(func() { env.Close(w.Context()) })
				old := w.openTenantsIn(env, 3).dbs[0]
				time.Sleep(time.Minute) // until the stay in its own log has been dropped
				w.wantShared(true, old)
				w.must(old.Confirm(w.Context(), 0))
				w.store.SetOutage("a", simstore.BlackHole)

				dying, cancel := context.WithTimeout(w.Context(), 5*time.Second)
				defer cancel()
				if d, err := db.Open(dying, w.env("b"), old.ID(), db.Options{}); err == nil {
					d.Abort()
					w.Fatal("the first successor did not wait")
				}
				if state == "collected" {
					_, err := sharedlog.Collector{Store: w.env("collector").Store, Clock: env.Clock}.Pass(w.Context())
					w.must(err)
				}
				if !old.Stats().Leased {
					w.Fatal("the old lease is over too soon to show anything")
				}
				dbtest.OpenIn(w, w.env("c"), old.ID(), db.Options{})
				if old.Stats().Leased {
					w.Error("the second successor serves while the old lease holds")
				}
			})
		})
	}
}

// lateListing lists nothing under one prefix.
type lateListing struct {
	objstore.Bucket
	prefix string
}

func (b lateListing) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if prefix == b.prefix {
		return nil, nil
	}
	return b.Bucket.List(ctx, prefix, after, limit)
}

// A reader that starts from a log's first manifest misses the slots that later ones let the writer delete.
// Those are not lost, but one that is missing above the newest floor is.
func TestAReaderWithALateListingTellsATrimmedSlotFromALostOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Faults{})
		d, bucket := w.sharing(w.store.Bucket("a"), 3).dbs[0], w.store.Bucket("reader")
		time.Sleep(time.Minute) // until the stay in its own log has been dropped
		w.commit(d, set("trimmed", "value"))
		time.Sleep(time.Minute)
		w.commit(d, set("lost", "value"))
		time.Sleep(time.Second)
		want := w.commit(d, set("last", "value"))
		w.store.SetOutage("a", simstore.BlackHole)
		w.wantShared(true, d)

		m := d.Manifest()
		log := m.Epochs[len(m.Epochs)-1].Stay.Log
		late := lateListing{bucket, layout.LogManifestPrefix(log)}
		if _, last, err := db.Peek(w.Context(), dbtest.NewEnv(w, late), m); err != nil || last != want {
			w.Fatalf("a reader got as far as %v of %v: %v", last, want, err)
		}

		slots, err := bucket.List(w.Context(), layout.EpochPrefix(log, layout.SharedEpoch), "", objstore.MaxBatch)
		w.must(err)
		lost := slots[len(slots)-3].Name // its closing segment comes between it and the last
		w.must(bucket.Delete(w.Context(), []string{lost}))
		if _, _, err := db.Peek(w.Context(), dbtest.NewEnv(w, late), m); !base.IsCorruption(err) || !strings.Contains(err.Error(), lost) {
			w.Errorf("with %s lost, a reader got %v", lost, err)
		}
	})
}
