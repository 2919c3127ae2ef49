package db_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

const (
	tableKeys  = 2000
	shareBytes = 32 << 10
)

var smallPages = db.Options{CheckpointBytes: shareBytes, Sizes: checkpoint.Sizes{Shape: btree.Shape{LeafBytes: 500, InteriorBytes: 500}}}

// table is a database with a deep tree that has delta pages, and the values that were acknowledged.
type table struct {
	*world
	*db.DB
	want map[string]string
}

func newTable(w *world) *table {
	t := &table{w, w.open("first", smallPages), map[string]string{}}
	for _, step := range []int{1, 53} {
		t.must(t.overwrite(t.DB, step, "old"))
		t.must(t.Checkpoint(w.Context()))
	}
	return t
}

// overwrite sets every step-th key, without reading any.
func (t *table) overwrite(d *db.DB, step int, value string) error {
	var b kv.Batch
	for i := 0; i < tableKeys; i += step {
		b.Writes = append(b.Writes, set(fmt.Sprintf("%05d", i), fmt.Sprint(value, step)).Writes[0])
	}
	_, err := d.Commit(t.Context(), b)
	for _, w := range b.Writes {
		if err == nil && d == t.DB {
			t.want[string(w.Key)] = string(w.Value.Data())
		}
	}
	return err
}

// corrupt spoils a page, and has a node with an empty cache take over.
func (t *table) corrupt(root btree.Root, kind page.Kind, remove bool, env *db.Env) (putBack func() error) {
	reader := t.env("reader")
	all := btreetest.Pages(t.Context(), pack.NewStore(reader.Store, reader.Cache, t.DB.Log().Lineage), root)
	all = slices.DeleteFunc(all, func(p btreetest.Page) bool { return p.Kind != kind })
	putBack, err := btreetest.Corrupt(t.Context(), t.objects, t.DB.Log().Lineage, all[len(all)/2].Pointer, remove)
	t.must(err)
	t.DB = t.openIn(env, smallPages)
	return putBack
}

func (t *table) wantAll(d *db.DB) {
	t.Helper()
	if got := t.contents(d); !maps.Equal(got, t.want) {
		t.Errorf("it has %d keys, which are not the %d that were acknowledged", len(got), len(t.want))
	}
}

func (t *table) scanError(d *db.DB) error {
	s, err := d.Snapshot()
	t.must(err)
	defer s.Close()
	it := s.Scan(t.Context(), kv.Span{}, kv.Ascending)
	defer it.Close()
	for it.Next() {
	}
	return it.Err()
}

func TestCorruptionStaysWhereItIs(t *testing.T) {
	for kind := range page.Kinds {
		for _, remove := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v,missing=%v", kind, remove), func(t *testing.T) {
				inWorld(t, func(w *world) { testCorruption(newTable(w), kind, remove) })
			})
		}
	}
}

func testCorruption(t *table, kind page.Kind, remove bool) {
	ctx := t.Context()
	putBack := t.corrupt(t.Manifest().Checkpoint.Data, kind, remove, t.env("second"))
	for round := range 20 { // many times what the memtables can hold
		t.must(t.overwrite(t.DB, 7, fmt.Sprint("round ", round)))
		if used := t.Stats().MemtableBytes; used > 5*shareBytes {
			t.Fatalf("the memtables have %d bytes", used)
		}
	}
	t.must(t.Checkpoint(ctx))
	if t.Manifest().Checkpoint.Quarantine.IsZero() {
		t.Fatal("nothing is in quarantine, so the test has missed the corrupt page")
	}

	// A new owner finds the corruption without waiting for a client to.
	t.DB = t.open("third", smallPages)
	time.Sleep(time.Minute)
	if len(t.Corruption()) != 1 || !base.IsCorruption(t.scanError(t.DB)) {
		t.Fatalf("corruption is %v, and a scan gets %v", t.Corruption(), t.scanError(t.DB))
	}

	// A branch shares the corrupt page and goes on too. A restore makes it anew from the log.
	branch, restored := base.DatabaseID{2}, base.DatabaseID{3}
	_, err := t.Branch(ctx, branch)
	t.must(err)
	branched := dbtest.OpenIn(t.T, t.env("branch"), branch, smallPages)
	t.must(t.overwrite(branched, 3, "branch"))
	t.must(branched.Checkpoint(ctx))
	_, now := t.Window(time.Hour)
	_, err = t.Restore(ctx, restored, now, time.Hour, func(_, _ uint64) {})
	t.must(err)
	t.wantAll(dbtest.OpenIn(t.T, t.env("restored"), restored, smallPages))

	t.must(putBack())
	time.Sleep(time.Minute)
	t.wantAll(t.DB)
	for range 5 {
		t.must(t.overwrite(t.DB, 501, "last"))
		t.must(t.Checkpoint(ctx))
	}
	t.wantAll(t.DB)
	if !t.Manifest().Checkpoint.Quarantine.IsZero() || len(t.Corruption()) > 0 {
		t.Errorf("with the object back, corruption is %v and the quarantine %+v", t.Corruption(), t.Manifest().Checkpoint.Quarantine)
	}
}

// The last copy of a page that was corrupt is replaced before it can be corrupt too.
func TestAMirrorStandsInForAPageThatCheckpointsNeed(t *testing.T) {
	for _, where := range []string{"ledger", "quarantine", "system database"} {
		for _, remove := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,missing=%v", where, remove), func(t *testing.T) {
				inWorld(t, func(w *world) { testMirror(w, where, remove) })
			})
		}
	}
}

func testMirror(w *world, where string, remove bool) {
	ctx := w.Context()
	if where == "system database" {
		w.id = base.SystemDatabase
		w.must(db.Create(ctx, w.env("creator"), w.id))
	}
	t := newTable(w)
	root, putBack := t.Manifest().Checkpoint.Ledger.Tree, func() error { return nil }
	switch where {
	case "system database":
		root = t.Manifest().Checkpoint.Data
	case "quarantine":
		putBack = t.corrupt(t.Manifest().Checkpoint.Data, page.Leaf, false, t.env("second"))
		t.must(t.overwrite(t.DB, 1, "around"))
		t.must(t.Checkpoint(ctx))
		root = t.Manifest().Checkpoint.Quarantine.Layers
	}
	t.corrupt(root, page.Leaf, remove, t.env("third"))
	for round := range 10 { // many times what the memtables can hold
		t.must(t.overwrite(t.DB, 3, fmt.Sprint("round ", round)))
		t.must(t.Checkpoint(ctx))
	}
	t.must(putBack())
	time.Sleep(time.Minute)
	t.wantAll(t.DB)

	for range 3 {
		t.must(t.overwrite(t.DB, 501, "last"))
		t.must(t.Checkpoint(ctx))
	}
	t.removeMirrors()
	reader := t.env("reader")
	_, err := checkpoint.Check(ctx, pack.NewStore(reader.Store, reader.Cache, t.DB.Log().Lineage), t.Manifest().Checkpoint)
	if err != nil {
		t.Errorf("the database still depends on a mirror: %v", err)
	}
}

func (t *table) removeMirrors() {
	for _, entry := range t.stored("pack") {
		if strings.HasSuffix(entry.Name, layout.MirrorSuffix) {
			t.must(t.objects.Delete(t.Context(), []string{entry.Name}))
		}
	}
}

// No checkpoint can go around a page of the ledger that has no mirror, or any page before the cluster version allows it.
func TestStuckDatabaseHoldsUpNoOther(t *testing.T) {
	for _, where := range []string{"ledger", "data"} {
		t.Run(where, func(t *testing.T) {
			inWorld(t, func(w *world) {
				t, env := newTable(w), w.env("second")
				env.MemtableBytes = 2 * shareBytes
				root := t.Manifest().Checkpoint.Ledger.Tree
				if where == "data" {
					root, env.Version = t.Manifest().Checkpoint.Data, new(version.Gate)
				}
				t.removeMirrors()
				putBack := t.corrupt(root, page.Leaf, where == "ledger", env)
				var err error
				for i := 0; err == nil && i < 100; i++ {
					err = t.overwrite(t.DB, 3, "new")
				}
				if !errors.Is(err, base.ErrNotCommitted) || !base.IsCorruption(err) || !strings.Contains(err.Error(), "checkpoints have stopped") {
					t.Fatalf("commits ended with %v", err)
				}
				if _, err := t.Branch(t.Context(), base.DatabaseID{2}); err == nil || t.Checkpoint(t.Context()) == nil {
					t.Error("it was branched or checkpointed")
				}
				neighbour := dbtest.OpenIn(t.T, env, base.DatabaseID{3}, smallPages)
				for range 10 {
					t.must(t.overwrite(neighbour, 3, "neighbour"))
				}

				t.must(putBack())
				time.Sleep(2 * time.Minute)
				t.must(t.overwrite(t.DB, 5, "cured"))
				t.must(t.Checkpoint(t.Context()))
				t.wantAll(t.DB)
			})
		})
	}
}
