package db_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// world is one database on a slow store, on virtual time.
type world struct {
	*testing.T
	id      base.DatabaseID
	objects *simstore.Memory
	store   *simstore.Store
}

func inWorld(t *testing.T, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, id: base.DatabaseID{1}, objects: simstore.NewMemory()}
		w.store = simstore.New(w.objects, 1)
		t.Cleanup(w.store.Close)
		w.store.SetFaults(simstore.Typical())
		w.must(db.Create(t.Context(), w.env("creator"), w.id))
		test(w)
	})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) env(node string) *db.Env { return dbtest.NewEnv(w, w.store.Bucket(node)) }

// open takes the database over on a node with an empty cache.
func (w *world) open(node string, opts db.Options) *db.DB { return w.openIn(w.env(node), opts) }

func (w *world) openIn(env *db.Env, opts db.Options) *db.DB {
	w.Helper()
	d, err := db.Open(w.Context(), env, w.id, opts)
	w.must(err)
	w.Cleanup(d.Abort)
	return d
}

func set(key, value string) kv.Batch {
	return kv.Batch{Writes: []kv.Write{{Key: []byte(key), Value: kv.NewValue([]byte(value))}}}
}

func (w *world) commit(d *db.DB, b kv.Batch) base.Commit {
	w.Helper()
	commit, err := d.Commit(w.Context(), b)
	w.must(err)
	return commit
}

// load commits n distinct keys, one each gap, and returns the longest wait.
func (w *world) load(d *db.DB, prefix string, n int, gap time.Duration, value string) time.Duration {
	waits := make([]time.Duration, n)
	var commits sync.WaitGroup
	for i := range n {
		commits.Go(func() {
			start := time.Now()
			if _, err := d.Commit(w.Context(), set(fmt.Sprintf("%s%06d", prefix, i), value)); err != nil {
				w.Error(err)
			}
			waits[i] = time.Since(start)
		})
		time.Sleep(gap)
	}
	commits.Wait()
	return slices.Max(waits)
}

// contents returns a confirmed read of the whole database.
func (w *world) contents(d *db.DB) map[string]string {
	w.Helper()
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	it := s.Scan(w.Context(), kv.Span{}, kv.Ascending)
	defer it.Close()
	contents := make(map[string]string)
	for it.Next() {
		contents[string(it.Key())] = string(it.Value().Data())
	}
	w.must(it.Err())
	w.must(d.Confirm(w.Context(), s.Seq()))
	return contents
}

// stored lists the objects of one kind that are really in the store.
func (w *world) stored(kind string) []objstore.Entry {
	entries, err := w.objects.List(w.Context(), w.id.String()+"/"+kind+"/", "", objstore.MaxBatch)
	w.must(err)
	return entries
}

func (w *world) wantKeys(d *db.DB, want ...string) {
	w.Helper()
	var got []string
	for key := range w.contents(d) {
		got = append(got, key)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		w.Errorf("keys are %s, want %s", strings.Join(got, " "), strings.Join(want, " "))
	}
}
