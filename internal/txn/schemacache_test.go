package txn

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Each commit gives a remembered key and an ordinary one the same value, so every snapshot must agree.
func TestTheSchemaCacheFollowsTheSnapshot(t *testing.T) {
	ctx, m := t.Context(), NewManager(dbtest.Open(t))
	defer m.Close()
	m.CacheSchema(kv.Prefix([]byte("q")))
	var readers sync.WaitGroup
	done := make(chan struct{})
	for i := range 4 {
		readers.Go(func() {
			for pause := time.Duration(0); ; pause = (pause + 50*time.Microsecond) % ms {
				tx := m.Begin(Options{ReadOnly: i%2 == 0})
				ordinary, _ := tx.Get(ctx, []byte("o"), Access{})
				time.Sleep(pause)
				remembered, err := tx.Peek(ctx, []byte("q"))
				tx.Abort()
				if err != nil || string(remembered) != string(ordinary) {
					t.Errorf("read %q beside %q (%v)", remembered, ordinary, err)
					return
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for i := range 500 {
		_, err := m.Run(ctx, Options{}, func(tx *Txn) error {
			if i%5 == 0 {
				return tx.Clear(ctx, kv.Span{})
			}
			tx.Put(ctx, []byte("o"), value(strconv.Itoa(i)))
			return tx.Put(ctx, []byte("q"), value(strconv.Itoa(i)))
		})
		if err != nil {
			t.Error(err)
		}
	}
	close(done)
	readers.Wait()
}

func TestAReadFromTheSchemaCacheConflictsOnlyWithAChangeOfItsKey(t *testing.T) {
	ctx, m := t.Context(), NewManager(dbtest.Open(t))
	defer m.Close()
	m.CacheSchema(kv.Prefix([]byte("q")))
	for changed, want := range map[string]error{"q1": ErrConflict, "q2": nil, "p": nil} {
		tx := m.Begin(Options{})
		tx.Peek(ctx, []byte("q1")) // which caches it
		tx.Get(ctx, []byte("q1"), Access{})
		tx.Put(ctx, []byte("o"), value("mine"))
		if len(tx.reads.points) > 0 {
			t.Error("the read took the place of a row")
		}
		if _, err := m.Run(ctx, Options{}, func(other *Txn) error { return other.Put(ctx, []byte(changed), value("new")) }); err != nil {
			t.Fatal(err)
		}
		if _, err := tx.Commit(ctx); err != want {
			t.Errorf("after a change of %s: got %v, want %v", changed, err, want)
		}
		tx.Abort()
	}
}
