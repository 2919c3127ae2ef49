package txn_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/txn"
)

const shadowedRows = 100

func shadowedRow(i int) []byte { return fmt.Appendf(nil, "row%03d", i) }

// coldShadow returns the Shadow of a database in which each row has a leaf of its own. Only the root, and the index of the rows, are cached.
func coldShadow(t *testing.T) *txn.Shadow {
	bucket, id := simstore.NewMemory(), base.NewDatabaseID()
	d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, dbtest.Unpaced())
	_, err := txn.NewManager(d).Run(t.Context(), txn.Options{}, func(tx *txn.Txn) (err error) {
		for i := 0; i < shadowedRows && err == nil; i++ {
			padding := make([]byte, 20<<10)
			rand.Read(padding)
			if err = tx.Put(t.Context(), shadowedRow(i), kv.NewValue(padding)); err == nil {
				err = tx.Put(t.Context(), append([]byte("index "), shadowedRow(i)...), kv.NewValue([]byte{1}))
			}
		}
		return err
	})
	if err != nil || d.Checkpoint(t.Context()) != nil || d.Close(t.Context()) != nil {
		t.Fatal("could not fill the database: ", err)
	}
	s := txn.NewManager(dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), id, dbtest.Unpaced())).NewShadow()
	s.Pass(t.Context(), nil, func(ctx context.Context, tx *txn.Txn) { followIndex(ctx, tx, 0) })
	return s
}

// followIndex returns how many entries of the index it has read, and how many of their rows it has found.
func followIndex(ctx context.Context, tx *txn.Txn, demand int64) (entries, rows int) {
	view := tx.Freeze()
	it := view.ScanSome(ctx, kv.Prefix([]byte("index ")), kv.Ascending, txn.Access{}, demand)
	defer it.Close()
	for ; it.Next(); entries++ {
		if row, _ := tx.Get(ctx, it.Key()[len("index "):], txn.Access{Mode: txn.Update}); row.Exists() {
			rows++
		}
	}
	return entries, rows
}

func TestAShadowFindsInItsNextPassAllThatItMissed(t *testing.T) {
	s := coldShadow(t)
	for _, last := range []bool{false, true} {
		var entries, rows int
		fetched, err := s.Pass(t.Context(), nil, func(ctx context.Context, tx *txn.Txn) { entries, rows = followIndex(ctx, tx, 0) })
		if err != nil || fetched == last || entries != shadowedRows || (rows == shadowedRows) != last {
			t.Errorf("a pass read %d entries and %d rows, and fetched: %v, %v", entries, rows, fetched, err)
		}
	}
}

func TestAShadowTakesEachMissForOneOfTheRowsThatALimitWants(t *testing.T) {
	var entries, rows int
	coldShadow(t).Pass(t.Context(), nil, func(ctx context.Context, tx *txn.Txn) { entries, rows = followIndex(ctx, tx, 30) })
	if entries-rows != 30 {
		t.Errorf("it read %d entries, and found %d rows", entries, rows)
	}
}

func TestAShadowSeesItsOwnWritesOnlyUntilItsPassEnds(t *testing.T) {
	s := coldShadow(t)
	for range 2 {
		s.Pass(t.Context(), nil, func(ctx context.Context, tx *txn.Txn) {
			before, _ := followIndex(ctx, tx, 0)
			tx.Delete(ctx, append([]byte("index "), shadowedRow(5)...))
			tx.Clear(ctx, kv.Prefix([]byte("index row09")))
			if after, _ := followIndex(ctx, tx, 0); before != shadowedRows || after != shadowedRows-11 {
				t.Errorf("it had %d entries, and then %d", before, after)
			}
		})
	}
}
