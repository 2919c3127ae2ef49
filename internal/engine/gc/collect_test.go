package gc_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

const retention, grace = time.Hour, 10 * time.Minute

// fixture is one database, and its bucket.
type fixture struct {
	objstore.Bucket
	t         *testing.T
	ctx       context.Context
	env       *db.Env
	db        *db.DB
	collector *gc.Collector
	shape     btree.Shape

	creates       atomic.Int64
	refuseDeletes atomic.Bool
}

func (f *fixture) Create(ctx context.Context, name string, data []byte) error {
	f.creates.Add(1)
	return f.Bucket.Create(ctx, name, data)
}

func (f *fixture) Delete(ctx context.Context, names []string) error {
	if f.refuseDeletes.Load() && !strings.Contains(names[0], "/log/") {
		return objstore.ErrRejected
	}
	return f.Bucket.Delete(ctx, names)
}

func run(t *testing.T, test func(*fixture)) {
	runWith(t, btree.Shape{LeafBytes: 256}.Unbuffered(), test)
}

func runWith(t *testing.T, shape btree.Shape, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Bucket: simstore.NewMemory(), t: t, ctx: t.Context(), shape: shape}
		f.open(base.NewDatabaseID())
		test(f)
	})
}

func (f *fixture) open(id base.DatabaseID) {
	f.env = dbtest.NewEnv(f.t, f)
	f.db = dbtest.OpenIn(f.t, f.env, id, db.Options{Sizes: checkpoint.Sizes{Shape: f.shape, PackBytes: 4 << 10}})
	f.collector = gc.New(f.env, id)
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) round() (gc.Report, error) {
	open := func(context.Context) (*db.DB, error) { return f.db, nil }
	return f.collector.Round(f.ctx, f.db, gc.Policy{Retention: retention, Grace: grace, Open: open})
}

func (f *fixture) rounds(n int) {
	f.t.Helper()
	for range n {
		_, err := f.round()
		f.must(err)
	}
}

func (f *fixture) upload() *db.Upload {
	u, err := f.db.Upload(f.ctx, []byte("image"))
	f.must(err)
	f.must(u.Wait(f.ctx))
	return u
}

func (f *fixture) set(key string, value kv.Value) {
	_, err := f.db.Commit(f.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte(key), Value: value}}})
	f.must(err)
}

func (f *fixture) addImage(key string) base.BlobRef {
	u := f.upload()
	defer u.Release()
	f.set(key, kv.NewValue(nil, u.Ref))
	return u.Ref
}

// expiredImage returns a blob that was deleted from its row more than a retention ago.
func (f *fixture) expiredImage() base.BlobRef {
	ref := f.addImage("k")
	f.must(f.db.Checkpoint(f.ctx))
	f.set("k", nil)
	time.Sleep(retention + 2*time.Minute)
	return ref
}

func (f *fixture) exists(ref base.BlobRef) bool {
	_, err := f.Get(f.ctx, f.db.Log().Lineage.Chunk(ref.ID, 0), objstore.Range{})
	return err == nil
}

func (f *fixture) check() check.Report {
	f.t.Helper()
	report, err := check.Run(f.ctx, dbtest.NewEnv(f.t, f), f.db.ID(), true)
	f.must(err)
	if len(report.Problems) > 0 {
		f.t.Fatal(report.Problems)
	}
	return report
}

func TestSweepSparesWhatOnlyTheLogKnows(t *testing.T) {
	run(t, func(f *fixture) {
		committed, orphan := f.addImage("k"), f.upload().Ref
		f.db.Abort()
		f.open(f.db.ID())
		unpublished := f.upload().Ref
		f.rounds(1)
		if !f.exists(committed) || !f.exists(unpublished) || f.exists(orphan) {
			t.Errorf("committed: %v, unpublished: %v, orphan: %v", f.exists(committed), f.exists(unpublished), f.exists(orphan))
		}
	})
}

func TestReaderOfAnOlderManifestHasTheGrace(t *testing.T) {
	run(t, func(f *fixture) {
		ref := f.expiredImage()
		go f.round()
		for f.db.Manifest().Horizon == 0 {
			time.Sleep(time.Second)
		}
		time.Sleep(grace - 2*time.Second)
		if !f.exists(ref) {
			t.Error("it was deleted within the grace")
		}
		time.Sleep(5 * time.Minute)
		if f.exists(ref) {
			t.Error("it was not deleted")
		}
	})
}

func TestFailedDeleteIsNotForgotten(t *testing.T) {
	run(t, func(f *fixture) {
		ref := f.expiredImage()
		f.refuseDeletes.Store(true)
		if _, err := f.round(); err == nil || !f.exists(ref) {
			t.Fatalf("the round gave %v", err)
		}
		f.refuseDeletes.Store(false)
		f.rounds(1)
		if f.exists(ref) {
			t.Error("it has leaked")
		}
	})
}

func TestIdleDatabaseIsLeftInPeace(t *testing.T) {
	run(t, func(f *fixture) {
		f.expiredImage()
		f.rounds(3)
		before := f.creates.Load()
		for range 100 {
			time.Sleep(retention)
			f.rounds(1)
		}
		if n := f.creates.Load() - before; n > 0 {
			t.Errorf("%d objects were written", n)
		}
	})
}

func TestSparsePacksAreRewritten(t *testing.T) {
	run(t, func(f *fixture) {
		write := func(skip func(int) bool) {
			var b kv.Batch
			for i := range 5000 {
				if !skip(i) {
					b.Writes = append(b.Writes, kv.Write{Key: fmt.Appendf(nil, "k%04d", i), Value: kv.NewValue(fmt.Append(nil, rand.Uint64(), rand.Uint64()))})
				}
			}
			_, err := f.db.Commit(f.ctx, b)
			f.must(err)
			f.must(f.db.Checkpoint(f.ctx))
		}
		packBytes := func() (total int64) {
			entries, err := f.List(f.ctx, f.db.ID().String()+"/pack/", "", objstore.MaxBatch)
			f.must(err)
			for _, entry := range entries {
				total += entry.Bytes
			}
			return total
		}
		write(func(int) bool { return false })
		compact := packBytes()
		write(func(i int) bool { return i%60 < 12 }) // which leaves a page or two in every pack
		time.Sleep(2 * retention)
		sparse := packBytes()
		f.rounds(3)
		f.check()
		if sparse < compact*3/2 || packBytes() > compact*5/4 {
			t.Errorf("%d bytes grew to %d, and were brought down to %d", compact, sparse, packBytes())
		}
	})
}

func TestOpenReadersHoldWhatHasExpired(t *testing.T) {
	for _, reader := range []string{"snapshot", "view"} {
		run(t, func(f *fixture) {
			ref := f.addImage("k")
			f.must(f.db.Checkpoint(f.ctx))
			var held interface{ Close() }
			var err error
			if reader == "view" {
				held, err = f.db.ViewAt(f.ctx, base.TimestampOf(time.Now()), retention)
			} else {
				held, err = f.db.Snapshot()
			}
			f.must(err)
			f.set("k", nil)
			time.Sleep(2 * retention)
			f.rounds(2)
			if !f.exists(ref) {
				t.Errorf("the image was deleted under a %s", reader)
			}
			held.Close()
			f.rounds(1)
			if f.exists(ref) {
				t.Errorf("the image has outlived a %s", reader)
			}
		})
	}
}

func TestALongReaderHoldsItsLogBeyondTheRetention(t *testing.T) {
	run(t, func(f *fixture) {
		f.env.MemtableBytes = 4 << 20
		f.set("older", kv.NewValue([]byte("in the tree")))
		f.must(f.db.Checkpoint(f.ctx))
		f.set("newer", kv.NewValue([]byte("in the log")))
		reader, err := f.db.Snapshot()
		f.must(err)
		defer reader.Close()
		for i := range 12 { // other readers, until the first has lost its memtable
			f.set([]string{"older", "newer"}[i%2], kv.NewValue(make([]byte, 400<<10)))
			other, _ := f.db.Latest()
			defer other.Close()
			f.must(f.db.Checkpoint(f.ctx))
		}
		time.Sleep(2 * retention)
		f.rounds(3)
		for key, want := range map[string]string{"older": "in the tree", "newer": "in the log"} {
			if got, err := reader.Get(f.ctx, []byte(key)); string(got) != string(kv.NewValue([]byte(want))) {
				t.Errorf("%s: %.20q, %v", key, got, err)
			}
		}
	})
}
