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
