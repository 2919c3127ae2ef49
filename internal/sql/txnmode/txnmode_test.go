package txnmode

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

var (
	modes   = strings.Fields("Idle Reading Implicit ImplicitReadOnly Explicit ExplicitReadOnly Snapshot ReadLocks Past Lost Uncommitted")
	events  = strings.Fields("Aside Read Step Share Write Begin Commit Rollback ImplicitCommit Unlock Expected FailedCommit Unexpected")
	actions = strings.Fields("Proceed CommitOpen RollBackOpen DropSavepoints Upgrade RefuseWrite RunAside RepeatLoss UnlockAndRepeatLoss Disconnect")
)

// The file lists every transition that changes the mode or needs an action.
func TestTheWholeTable(t *testing.T) {
	var got strings.Builder
	for m := range Uncommitted + 1 {
		for e := range Unexpected + 1 {
			if next, action := m.On(e); next != m || action != Proceed {
				fmt.Fprintf(&got, "%-16s %-14s => %-11s %s\n", modes[m], events[e], modes[next], actions[action])
			}
		}
	}
	want, err := os.ReadFile("testdata/table.txt")
	if err != nil || got.String() != string(want) {
		t.Errorf("the table is now as follows (%v)\n%s", err, &got)
	}
}

// Half a transaction would commit if a statement could use rows, or a commit succeed, while its client takes it for open.
func TestNothingFollowsALossUntilTheClientEndsItsTransaction(t *testing.T) {
	for m := range Uncommitted + 1 {
		if !m.Open() {
			continue
		}
		lost, _ := m.On(Unexpected)
		for e := range Unexpected + 1 {
			next, action := lost.On(e)
			refused := action == RepeatLoss || action == UnlockAndRepeatLoss
			if e != Begin && e != Rollback && e != Commit && next != lost {
				t.Errorf("%s ends the loss of %s", events[e], modes[m])
			}
			if e != Begin && e != Rollback && e != Aside && e < Expected && !refused {
				t.Errorf("%s runs after the loss of %s", events[e], modes[m])
			}
		}
	}
}

// This takes a Machine through every event in every mode that it can reach.
func TestAnOpenTransactionKeepsItsModeUntilItEnds(t *testing.T) {
	for m := range Past + 1 {
		for e := range Opens(Uncommitted) + 1 {
			var machine Machine
			machine.Step(Opens(m))
			panicked := func() (panicked bool) {
				defer func() { panicked = recover() != nil }()
				machine.Step(e)
				return false
			}()
			next := machine.Mode()
			upgraded := m == Snapshot && next == Explicit && (e == Write || e == Share)
			switch {
			case next.Failed(), panicked && next != m:
				t.Errorf("event %d takes %s to %s", e, modes[m], modes[next])
			case m.Open() && next != m && next != Idle && !upgraded:
				t.Errorf("event %d changes the open %s to %s", e, modes[m], modes[next])
			case e == Ended && next != Idle:
				t.Errorf("%s outlasts its end", modes[m])
			case e >= Opens(Idle) && panicked != (m.Open() || e >= Opens(Lost)):
				t.Errorf("opening %s in %s: panicked is %t", modes[e-Opens(Idle)], modes[m], panicked)
			case e >= Opens(Idle) && !panicked && Opens(next) != e:
				t.Errorf("opening %s in %s gives %s", modes[e-Opens(Idle)], modes[m], modes[next])
			}
		}
	}
}
