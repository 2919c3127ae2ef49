package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
)

var buffered = btree.Shape{LeafBytes: 256, InteriorBytes: 512}

func row(i int) string { return fmt.Sprintf("k%06d", i) }

// setRows checkpoints a write to every step-th row.
func (f *fixture) setRows(rows, step int, value kv.Value) {
	var b kv.Batch
	for i := 0; i < rows; i += step {
		b.Writes = append(b.Writes, kv.Write{Key: []byte(row(i)), Value: value})
	}
	_, err := f.db.Commit(f.ctx, b)
	f.must(err)
	f.must(f.db.Checkpoint(f.ctx))
}

func (f *fixture) wanted() bool {
	wanted, err := f.collector.Wanted(f.ctx, gc.Policy{Retention: retention})
	f.must(err)
	return wanted
}

func TestImageThatIsSetToNullIsDeleted(t *testing.T) {
	runWith(t, buffered, func(f *fixture) {
		ref := f.addImage(row(501))
		f.setRows(1000, 2, kv.NewValue([]byte("a row")))
		f.set(row(501), kv.NewValue([]byte("no image")))
		f.must(f.db.Checkpoint(f.ctx))
		if !f.db.Manifest().Checkpoint.Data.Blobs {
			t.Fatal("the write did not wait")
		}
		time.Sleep(retention + 2*time.Minute)
		f.rounds(2)
		if f.exists(ref) {
			t.Error("it is kept")
		}
	})
}

func TestDeletionsReachTheLeavesOfAnIdleDatabaseInSteps(t *testing.T) {
	const rows, step = 40_000, 10
	runWith(t, buffered, func(f *fixture) {
		f.setRows(rows, 1, kv.NewValue([]byte("a row")))
		f.setRows(rows, step, nil)
		keys := func() int64 { return f.db.Manifest().Checkpoint.Data.Keys }
		f.rounds(1)
		if keys() != rows {
			t.Fatalf("%d rows are left before a pass is due", keys())
		}
		time.Sleep(retention)

		go f.round()
		for keys() == rows {
			time.Sleep(time.Second)
		}
		if keys() == rows-rows/step {
			t.Fatal("it was all done in one checkpoint")
		}
		id := f.db.ID()
		f.must(f.db.Close(f.ctx))
		time.Sleep(time.Second)
		f.collector = gc.New(f.env, id)
		if !f.wanted() {
			t.Fatal("the rest is not wanted")
		}
		f.open(id)
		f.rounds(1)
		if keys() != rows-rows/step {
			t.Errorf("%d rows are left", keys())
		}

		for range 20 {
			time.Sleep(retention)
			f.rounds(1)
		}
		f.check()
		f.must(f.db.Close(f.ctx))
		if f.wanted() {
			t.Error("it is not left in peace")
		}
	})
}

func TestAClearedSpanIsReleasedByCheckpointsThatFollowClosely(t *testing.T) {
	const rows = 700_000
	runWith(t, buffered, func(f *fixture) {
		f.setRows(rows, 1, kv.NewValue(make([]byte, 40)))
		_, err := f.db.Commit(f.ctx, kv.Batch{Clears: []kv.Span{kv.Prefix([]byte("k"))}})
		f.must(err)
		f.must(f.db.Checkpoint(f.ctx))
		first := f.db.Manifest().Checkpoint
		if first.Ledger.Detached == 0 || !f.db.InMaintenance() {
			t.Fatalf("with %d subtrees left, the database may be closed", first.Ledger.Detached)
		}
		time.Sleep(30 * time.Second)
		if last := f.db.Manifest().Checkpoint; last.Ledger.Detached > 0 || last.Number < first.Number+2 || f.db.InMaintenance() {
			t.Errorf("%d more checkpoints left %d subtrees", last.Number-first.Number, last.Ledger.Detached)
		}
		f.check()
	})
}

func TestASuccessorGoesOnReleasingAClearedSpan(t *testing.T) {
	runWith(t, buffered, func(f *fixture) {
		f.setRows(700_000, 1, kv.NewValue(make([]byte, 40)))
		_, err := f.db.Commit(f.ctx, kv.Batch{Clears: []kv.Span{kv.Prefix([]byte("k"))}})
		f.must(err)
		f.must(f.db.Checkpoint(f.ctx))
		f.must(f.db.Close(f.ctx))
		f.open(f.db.Manifest().Lineage.DB)
		if !f.db.InMaintenance() {
			t.Fatal("nothing was left to release")
		}
		time.Sleep(time.Hour)
		if f.db.InMaintenance() {
			t.Errorf("%d subtrees are left, and keep the database open", f.db.Manifest().Checkpoint.Ledger.Detached)
		}
		f.check()
	})
}
