package db_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// lose corrupts a leaf, and has a new owner meet it.
func (t *table) lose(remove bool, env *db.Env) (putBack func() error) {
	putBack = t.corrupt(t.Manifest().Checkpoint.Data, page.Leaf, remove, env)
	if err := t.scanError(t.DB); !base.IsCorruption(err) {
		t.Fatalf("a scan gave %v", err)
	}
	return putBack
}

// restoreNow returns a copy of the database on a node with an empty cache, and how many commits were replayed for it.
func (t *table) restoreNow() (_ *db.DB, replayed uint64) {
	id := base.NewDatabaseID()
	_, now := t.Window(time.Hour)
	_, err := t.Restore(t.Context(), id, now, time.Hour, func(done, _ uint64) { replayed = done })
	t.must(err)
	return dbtest.OpenIn(t.T, t.env("restored"), id, smallPages), replayed
}

func withLostLeaf(t *testing.T, name string, test func(t *table, remove bool)) {
	for _, remove := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s,missing=%v", name, remove), func(t *testing.T) {
			inWorld(t, func(w *world) { test(newTable(w), remove) })
		})
	}
}

// The error of a corrupt page advises a restore. A rename, a move or a restart may come first, and each opens the database again.
func TestARestoreAvoidsAPageThatAnEarlierOwnerFoundCorrupt(t *testing.T) {
	for _, how := range []string{"closed at once", "crashed", "moved to a node that has the page cached"} {
		withLostLeaf(t, how, func(t *table, remove bool) {
			next := t.env("third")
			if how == "moved to a node that has the page cached" {
				t.DB = t.openIn(next, smallPages)
				t.wantAll(t.DB)
			}
			t.lose(remove, t.env("second"))
			if how == "crashed" {
				time.Sleep(2 * time.Second)
				t.Abort()
			} else {
				t.must(t.Close(t.Context()))
			}
			for range 2 {
				t.DB = t.openIn(next, smallPages)
				time.Sleep(time.Minute)
			}
			restored, _ := t.restoreNow()
			t.wantAll(restored)
		})
	}
}

func TestARestoreIsAdvisedOnlyIfItCanRebuildThePage(t *testing.T) {
	for ingests, cure := range map[bool]string{false: "use varve restore", true: "use varve recover"} {
		withLostLeaf(t, cure, func(t *table, remove bool) {
			if ingests {
				in, err := t.Ingest(t.Context())
				t.must(err)
				t.must(errors.Join(in.Write(set("~", "loaded").Writes), in.Finish(t.Context())))
				in.Close()
			}
			t.lose(remove, t.env("second"))
			if got := t.Corruption()[0].Err.Advice; !strings.Contains(got, cure) {
				t.Errorf("the advice is %q", got)
			}
		})
	}
}

func TestALostPageIsForgotten(t *testing.T) {
	for _, how := range []string{"put back", "cleared"} {
		withLostLeaf(t, how, func(t *table, remove bool) {
			putBack := t.lose(remove, t.env("second"))
			t.must(t.Close(t.Context()))
			t.DB = t.open("third", smallPages)
			time.Sleep(time.Minute)
			if len(t.Manifest().Lost) != 1 {
				t.Fatalf("the lost pages are %v", t.Manifest().Lost)
			}
			if how == "put back" {
				t.must(putBack())
				time.Sleep(time.Minute) // for which the store may remember a 404
			} else {
				// The first key keeps the pack alive, unless that is missing.
				cleared := kv.Span{Start: []byte("00100")}
				if remove {
					cleared = kv.Span{}
				}
				t.commit(t.DB, kv.Batch{Clears: []kv.Span{cleared}})
				for range 3 {
					t.commit(t.DB, set("other", ""))
					t.must(t.Checkpoint(t.Context()))
				}
			}
			restored, replayed := t.restoreNow()
			t.must(t.scanError(restored))
			time.Sleep(time.Minute)
			if replayed > 1 || len(t.Manifest().Lost) > 0 {
				t.Errorf("a restore replayed %d commits, and the lost pages are %v", replayed, t.Manifest().Lost)
			}
		})
	}
}

func TestLostPagesAreNotRecordedBeforeTheirClusterVersion(t *testing.T) {
	inWorld(t, func(w *world) {
		t, env := newTable(w), w.env("second")
		env.Version = new(version.Gate)
		env.Version.Raise(version.LostPages - 1)
		t.lose(false, env)
		t.must(t.Close(t.Context()))
		if lost := t.Manifest().Lost; len(lost) > 0 {
			t.Errorf("the manifest has %v", lost)
		}
	})
}

func TestWriteLostPageBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	inWorld(t, func(w *world) {
		t := newTable(w)
		t.lose(false, t.env("second"))
		t.must(t.Close(t.Context()))
		w.saveBucket(filepath.Join("testdata", "lost", *writeBucket+".zip"))
	})
}

func TestOldLostPagesAreStillAvoided(t *testing.T) {
	paths, _ := filepath.Glob("testdata/lost/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, path := range paths {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, id: base.DatabaseID{1}, objects: simstore.NewMemory()}
			w.store = simstore.New(w.objects, 1)
			t.Cleanup(w.store.Close)
			w.loadBucket(path)
			time.Sleep(10 * time.Minute) // until after the bucket was written
			restored, _ := (&table{world: w, DB: w.open("next", smallPages)}).restoreNow()
			if keys := len(w.contents(restored)); keys != tableKeys {
				t.Errorf("%s: the copy has %d keys", path, keys)
			}
		})
	}
}

// Avoiding a lost page takes old log, which a restore does not otherwise need.
func TestALostPageDoesNotMakeARestoreDependOnOldLog(t *testing.T) {
	withLostLeaf(t, "restore", func(t *table, remove bool) {
		archives := t.stored("archive")
		putBack := t.lose(remove, t.env("second"))
		t.must(t.Close(t.Context()))
		t.must(t.objects.Put(t.Context(), archives[len(archives)-1].Name, []byte("corrupt")))
		t.DB = t.open("third", smallPages)
		restored, _ := t.restoreNow()
		if pins := t.Manifest().Pins; len(pins) != 1 || pins[0].Checkpoint != t.Manifest().Checkpoint.Number {
			t.Errorf("the pins are %v", pins)
		}
		t.must(putBack())
		t.wantAll(restored)
	})
}
