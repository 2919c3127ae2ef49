package main

import "testing"

func TestAJumpOfTheClockLeavesOnlyTimesOfDayUnjudged(t *testing.T) {
	// Each history has one commit, which is acknowledged at 20 s.
	history := func(datedAt int64, stored bool, jumpAt int64) []*Entry {
		var reads []Read
		if stored {
			reads = []Read{{K: 1, Ver: 1, By: 1}}
		}
		all := []*Entry{
			{Type: "txn", ID: 1, Start: 19e6, Ending: 19e6, End: 20e6, At: datedAt, Outcome: committed, Writes: []int64{1}},
			{Type: "final", Kind: "log", Reads: reads},
			{Type: "final", Kind: "rows", Reads: reads},
			{Type: "final", Kind: "auto"},
		}
		if jumpAt != 0 {
			all = append(all, &Entry{Type: "clock", Start: jumpAt, End: jumpAt, At: jumpAt + 30e6})
		}
		return all
	}
	// restored adds a restore that has found some version of the commit's row.
	restored := func(all []*Entry, to, version int64) []*Entry {
		return append(all, &Entry{Type: "past", Start: 60e6, End: 60e6, At: to, Reads: []Read{{K: 1, Ver: version}}})
	}
	refusal := &Entry{Type: "observation", End: 60e6, Kind: "an ID reaches every time", Got: "commit times around then are in doubt, because a machine was frozen"}
	for _, c := range []struct {
		name   string
		record []*Entry
		status int
	}{
		{"a right time", history(20e6, true, 0), 0},
		{"a wrong time", history(50e6, true, 0), 1},
		{"a wrong time before a jump", history(50e6, true, 21e6), 1},
		{"a wrong time after a jump", history(50e6, true, 10e6), 2},
		{"a right time after a jump", history(20e6, true, 10e6), 2},
		{"a lost commit after a jump", history(50e6, false, 10e6), 1},
		{"a restore that only the clients' clock contradicts", restored(history(50e6, true, 10e6), 40e6, 0), 2},
		{"a restore that has a commit of a later time", restored(history(50e6, true, 10e6), 40e6, 1), 1},
		{"a restore that lacks the commit of its time", restored(history(50e6, true, 10e6), 50e6, 0), 1},
		{"a commit's own time that is refused", append(history(50e6, true, 10e6), refusal), 1},
	} {
		if got := judge(c.record).report(); got != c.status {
			t.Errorf("%s: the exit status is %d, want %d", c.name, got, c.status)
		}
	}
}

func TestOnlyAFaultThatCanDelayASegmentOrEndItsOwnerExcusesADoubt(t *testing.T) {
	refusal := "commit times around " + stamp(21e6) + " are in doubt: use a time up to then, or exactly " + stamp(20e6) + " for the last commit"
	for _, c := range []struct {
		fault   Entry
		excused bool
	}{
		{Entry{Kind: "kill", Start: 25e6, End: 30e6}, true},
		{Entry{Kind: "kill", Start: 45e6, End: 50e6}, false},
		{Entry{Kind: "none", Start: 20e6, End: 30e6}, false},
		{Entry{Kind: "cut-etcd", Start: 20e6, End: 30e6}, false},
		{Entry{Kind: "move", Start: 20e6, End: 30e6}, false},
		{Entry{Kind: "move", Start: 20e6, End: 30e6, Got: storm}, true},
	} {
		if got := (&verdict{faults: []*Entry{&c.fault}}).fairlyDoubted(refusal); got != c.excused {
			t.Errorf("after %s at %d, in the weather %q, excused is %v", c.fault.Kind, c.fault.Start, c.fault.Got, got)
		}
	}
}
