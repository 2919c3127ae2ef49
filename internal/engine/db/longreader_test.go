package db_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

// crowdOut overwrites keys under a dozen other readers, until the node has taken back the memtables of older ones.
func (w *world) crowdOut(d *db.DB, keys []string) {
	probe, _ := d.Latest()
	defer probe.Close()
	for i := range 12 {
		w.commit(d, set(keys[i%len(keys)], noise(400<<10)))
		other, _ := d.Latest()
		defer other.Close()
		w.must(d.Checkpoint(w.Context()))
	}
	if _, err := probe.Get(w.Context(), []byte(keys[0])); !errors.Is(err, base.ErrSnapshotExpired) {
		w.Fatalf("the memtables have not been taken back: %v", err)
	}
}

func TestALongReaderOutlastsItsMemtables(t *testing.T) {
	for _, valueBytes := range []int{10, 30 << 10} { // whose log is kept in memory, and written to scratch packs
		for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
			inWorld(t, func(w *world) { w.readThroughEviction(noise(valueBytes), dir) })
		}
	}
}

func (w *world) readThroughEviction(value string, dir kv.Direction) {
	env := w.env("a")
	env.MemtableBytes = 4 << 20
	d := w.openIn(env, db.Options{})
	var keys []string
	for i := range 10 {
		keys = append(keys, fmt.Sprint("k", i))
		w.commit(d, set(keys[i], keys[i]+value))
		if i == 4 {
			w.must(d.Checkpoint(w.Context()))
		}
	}
	w.commit(d, kv.Batch{Clears: []kv.Span{kv.Point([]byte("k2"))}})
	want := slices.Delete(slices.Clone(keys), 2, 3)
	if dir == kv.Descending {
		slices.Reverse(want)
	}

	s, err := d.Snapshot()
	w.must(err)
	it := s.Scan(w.Context(), kv.Span{}, dir)
	var got []string
	for it.Next() {
		got = append(got, string(it.Key()))
		if string(it.Value()) != string(kv.NewValue([]byte(string(it.Key())+value))) {
			w.Errorf("%s has a later value", it.Key())
		}
		if len(got) == 3 {
			w.crowdOut(d, keys)
		}
	}
	w.must(it.Err())
	it.Close()
	if !slices.Equal(got, want) {
		w.Errorf("got %v, want %v", got, want)
	}

	packs := len(w.stored("pack"))
	s.Close()
	time.Sleep(10 * time.Second)
	if left := len(w.stored("pack")); len(value) > 10 && left >= packs {
		w.Errorf("%d packs of %d are left, so the scratch packs were not deleted", left, packs)
	}
}
