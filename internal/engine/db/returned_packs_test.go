package db_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

// hidingPacks answers 404 for every pack while it is told to.
type hidingPacks struct {
	objstore.Bucket
	hiding *atomic.Bool
}

func (b hidingPacks) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if b.hiding.Load() && strings.Contains(name, "/pack/") {
		time.Sleep(50 * time.Millisecond)
		return nil, objstore.ErrNotFound
	}
	return b.Bucket.Get(ctx, name, r)
}

func spreadKey(i int) []byte { return fmt.Appendf(nil, "%06d", i) }

// afterPacksReturn opens a database of many packs on a cold node. Its packs are missing while one statement
// asks for rows all over it, and then they are back for an hour.
func afterPacksReturn(w *world) *db.DB {
	const rows = 20000
	opts := db.Options{Sizes: checkpoint.Sizes{PackBytes: 256 << 10}}
	first := w.open("a", opts)
	var b kv.Batch
	for i := range rows {
		value := make([]byte, 200)
		rand.Read(value)
		b.Writes = append(b.Writes, kv.Write{Key: spreadKey(i), Value: kv.NewValue(value)})
	}
	w.commit(first, b)
	w.must(first.Checkpoint(w.Context()))
	w.must(first.Close(w.Context()))

	hiding := new(atomic.Bool)
	d := w.openIn(dbtest.NewEnv(w, hidingPacks{w.store.Bucket("b"), hiding}), opts)
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	var keys [][]byte
	for i := 0; i < rows; i += 500 {
		keys = append(keys, spreadKey(i))
		_, _, err := s.Estimate(w.Context(), kv.Point(spreadKey(i))) // which loads the interior pages alone
		w.must(err)
	}
	hiding.Store(true)
	w.must(s.Prefetch(w.Context(), keys))
	if _, err := s.Get(w.Context(), keys[0]); !base.IsCorruption(err) {
		w.Fatalf("a read of a missing pack gave %v", err)
	}
	hiding.Store(false)
	time.Sleep(time.Hour)
	return d
}

func TestAScanSucceedsOnceThePacksAreBack(t *testing.T) {
	inWorld(t, func(w *world) {
		d := afterPacksReturn(w)
		s, err := d.Snapshot()
		w.must(err)
		defer s.Close()
		it := s.Scan(w.Context(), kv.Span{}, kv.Ascending)
		defer it.Close()
		for it.Next() {
		}
		w.must(it.Err())
	})
}

func TestACheckpointQuarantinesNothingOnceThePacksAreBack(t *testing.T) {
	inWorld(t, func(w *world) {
		d := afterPacksReturn(w)
		var b kv.Batch
		for i := 0; i < 20000; i += 2 {
			b.Writes = append(b.Writes, kv.Write{Key: spreadKey(i), Value: kv.NewValue([]byte("new"))})
		}
		w.commit(d, b)
		w.must(d.Checkpoint(w.Context()))
		if q := d.Manifest().Checkpoint.Quarantine; !q.IsZero() {
			w.Errorf("%d sound subtrees were put in quarantine, an hour after every object was back", q.Layers.Keys)
		}
	})
}
