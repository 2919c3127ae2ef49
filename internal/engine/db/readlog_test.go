package db_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestAReaderOfTheLogGetsEachDurableRecordOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		ctx, d := t.Context(), dbtest.OpenIn(t, dbtest.NewEnv(t, store.Bucket("node")), base.NewDatabaseID(), dbtest.Unpaced())
		const commits = 1500 // in more archives than one call holds
		for range commits {
			time.Sleep(6 * time.Second)
			if _, err := d.Commit(ctx, kv.Batch{}); err != nil {
				t.Fatal(err)
			}
		}
		readFrom := func(after base.Seq) base.Seq {
			for before := base.Seq(1 << 62); before != after; {
				before = after
				if err := d.ReadLog(ctx, after, func(context.Context, int64) error { return nil }, func(records []wal.Record) error {
					if records[0].Seq != after+1 {
						t.Errorf("record %d follows %d", records[0].Seq, after)
					}
					after = records[len(records)-1].Seq
					return nil
				}); err != nil {
					t.Fatal(err)
				}
			}
			return after
		}
		for _, after := range []base.Seq{0, 1, 777} {
			if last := readFrom(after); last != commits {
				t.Errorf("from %d it read up to %d", after, last)
			}
		}
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(time.Second)})
		go d.Commit(ctx, kv.Batch{})
		synctest.Wait()
		if last := readFrom(commits); last != commits || d.Last().Seq != commits+1 {
			t.Errorf("with commit %d on its way to the store, it read up to %d", d.Last().Seq, last)
		}
		if err := d.AwaitLog(ctx, commits); err != nil || readFrom(commits) != commits+1 {
			t.Errorf("it did not read the commit that it had waited for: %v", err)
		}
	})
}
