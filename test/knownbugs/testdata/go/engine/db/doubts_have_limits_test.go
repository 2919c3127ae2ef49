package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// The node has no peer. It hears one date after the freeze, which is too coarse to show it.
func TestKnownBugAQuietNodeThatDiesLeavesADoubtAboutAShortFreeze(t *testing.T) {
	// Shows as: the value is "thawed", and not "before"
	withClocks(t, func(s timed) {
		s.write("before")
		during := s.freeze(700 * time.Millisecond)
		s.write("thawed")
		s.Abort()
		s = s.successor(s.ID())
		if _, err := s.restore(during); err == nil {
			s.wantAsOf(during, "before")
		}
	})
}

// Every clock is right. The store takes seconds to receive each request, and the owner's process ends before it is quick again.
func TestKnownBugAStopBesideASlowStoreLeavesNoDoubt(t *testing.T) {
	// Shows as: commit times ... are in doubt
	withSlowStore(t, 1, func(s timed, store *simstore.Store) {
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(6 * time.Second)})
		var times []base.Timestamp
		for range 10 {
			times = append(times, s.write("slowly"))
			s.ok(s.Close(s.t.Context()))
			s = s.takeOver(s.ID())
		}
		store.SetFaults(simstore.Faults{})
		for _, at := range times {
			s.wantAsOf(at+1, "slowly")
		}
	})
}

func TestKnownBugCommitsGoOnAfterTheStoresDatesLeapByAnHour(t *testing.T) {
	// Shows as: the time of day is in doubt
	withClocks(t, func(s timed) {
		s.write("before")
		s.store.Set(time.Hour, 0)
		s.writeFor(time.Minute)
	})
}

// Every clock is right. No later commit lands promptly, so nothing brings the archiving of the late one forward.
func TestKnownBugALateSegmentBeforeACrashLeavesNoDoubt(t *testing.T) {
	// Shows as: commit times ... are in doubt
	withSlowStore(t, 1, func(s timed, store *simstore.Store) {
		time.Sleep(time.Second)
		store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
		time.AfterFunc(3*time.Second, func() { store.SetFaults(simstore.Faults{}) })
		at := s.write("late")
		time.Sleep(2 * time.Second)
		s.Abort()
		s.successor(s.ID()).wantAsOf(at+1, "late")
	})
}

// Every commit time is right. The store's dates are ahead until the owner's process has ended, so it leaves no note.
func TestKnownBugWrongDatesThatOutlastAnOwnerLeaveNoDoubt(t *testing.T) {
	// Shows as: commit times ... are in doubt
	withClocks(t, func(s timed) {
		at := s.closeInDoubt()
		s.store.Set(0, 0)
		s = s.successor(s.ID())
		time.Sleep(time.Minute)
		s.wantAsOf(at+1_000_000, "during")
	})
}

// The node's clock is right, but neither NTP nor a peer says so. The store renews its Date late in each second.
func TestKnownBugALaggingDateLeavesNoDoubt(t *testing.T) {
	// Shows as: commit times ... are in doubt
	withClocks(t, func(s timed) {
		s.store.Set(-900*time.Millisecond, 0)
		s.writeFor(time.Minute)
		s.wantExactRestore()
	})
}
