package db_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestTheFirstReadOfAnIdleDatabaseTakesTwoRoundTrips(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for wrongBy, want := range map[int]time.Duration{0: 2, -1: 4, 1: 4} {
		synctest.Test(t, func(t *testing.T) {
			store, id, key := simstore.New(simstore.NewMemory(), 1), base.NewDatabaseID(), []byte("key")
			t.Cleanup(store.Close)
			first := dbtest.OpenIn(t, dbtest.NewEnv(t, store.Bucket("first")), id, dbtest.Unpaced())
			_, err := first.Commit(t.Context(), kv.Batch{Writes: []kv.Write{{Key: key, Value: kv.NewValue(key)}}})
			if err := errors.Join(err, first.Checkpoint(t.Context()), first.Close(t.Context())); err != nil {
				t.Fatal(err)
			}
			store.SetFaults(simstore.Faults{Latency: simstore.Delay{Min: roundTrip, Max: roundTrip}})

			ctx, began := db.WithIdleAt(t.Context(), first.Manifest().Number+uint64(wrongBy)), time.Now()
			d, err := db.Open(ctx, dbtest.NewEnv(t, store.Bucket("next")), id, db.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer d.Abort()
			snapshot, err := d.Snapshot()
			if err != nil {
				t.Fatal(err)
			}
			defer snapshot.Close()
			value, err := snapshot.Get(ctx, key)
			err = errors.Join(err, d.Confirm(ctx, snapshot.Seq()))
			if took := time.Since(began) / roundTrip; err != nil || !bytes.Equal(value, kv.NewValue(key)) || took != want {
				t.Errorf("with a hint that is wrong by %d, it read %q in %d round trips: %v", wrongBy, value, took, err)
			}
		})
	}
}
