package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestKnownBugAReplicasReaderOutlastsTwoMoves(t *testing.T) {
	// Shows as: its snapshot is gone
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		w.fill(d, "old")
		standby := w.follow(w.env("replica"), db.Options{})
		cut := w.connect(d, standby, nil)
		s := w.snapshotOf(standby.Replica())
		defer s.Close()
		cut()
		promoted, err := standby.Promote(w.Context(), db.HandoverState{}, nil)
		w.must(err)
		w.must(promoted.Close(w.Context()))
		d = w.open("b", db.Options{})
		w.commit(d, kv.Batch{Clears: []kv.Span{kv.Prefix([]byte("row"))}})
		w.fill(d, "new")
		time.Sleep(time.Minute)
		w.collect(d)
		time.Sleep(time.Minute)
		if _, err := s.Get(w.Context(), row(10_000)); err != nil {
			t.Errorf("its snapshot is gone: %v", err)
		}
	})
}
