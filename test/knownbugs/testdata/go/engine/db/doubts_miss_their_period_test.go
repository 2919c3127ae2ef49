package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// Every clock is right, and no request is slow. A copy renews each object's Last-Modified.
func TestKnownBugACopyOfACrashedNodesBucketLeavesNoDoubt(t *testing.T) {
	// Shows as: the copy refuses ... are in doubt
	withClocks(t, func(s timed) {
		time.Sleep(time.Second)
		at := s.write("before")
		time.Sleep(time.Second) // or the next commit is dated at+1, and a commit's own time is never refused
		s.writeFor(2 * time.Second)
		s.Abort()
		time.Sleep(time.Hour)
		entries, err := s.bucket.List(s.t.Context(), "", "", 1000)
		s.ok(err)
		copied := simstore.NewMemory()
		for _, entry := range entries {
			data, err := s.bucket.Get(s.t.Context(), entry.Name, objstore.Range{})
			s.ok(err)
			s.ok(simstore.Dated{Bucket: copied, Now: time.Now}.Create(s.t.Context(), entry.Name, data))
		}
		s.bucket = copied
		if _, err := s.successor(s.ID()).restore(at + 1); err != nil {
			s.t.Errorf("the copy refuses a restore: %v", err)
		}
	})
}

// No reply of so slow a store rules out so small an error.
func TestKnownBugASmallStepLeavesEarlierHistoryOutOfDoubt(t *testing.T) {
	// Shows as: ten minutes before the step ... are in doubt
	withSlowStore(t, 1, func(s timed, store *simstore.Store) {
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(250 * time.Millisecond)})
		s.writeFor(time.Minute)
		at := s.write("long before")
		s.writeFor(10 * time.Minute)
		s.machine.Set(150*time.Millisecond, 0)
		s.writeFor(3 * time.Second)
		s.machine.Set(0, 0)
		s.writeFor(time.Minute)
		if _, err := s.restore(at + 1); err != nil {
			s.t.Errorf("a restore to ten minutes before the step gave: %v", err)
		}
	})
}
