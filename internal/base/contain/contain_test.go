package contain_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/sql/workmem"
)

func TestAMembersPanicIsTheGroupsError(t *testing.T) {
	group, ctx := contain.WithContext(t.Context())
	group.Go(func() error {
		<-ctx.Done()
		return ctx.Err()
	})
	group.Go(func() error { panic("planted") })
	if err := group.Wait(); !errors.Is(err, contain.ErrPanicked) || !strings.Contains(err.Error(), "planted") {
		t.Errorf("got %v", err)
	}
}

// Each panics for want of a receiver.
var inSharedState = map[string]func(){
	"a commit": func() { (*db.DB)(nil).Append(nil) },
	"a budget": func() { (*workmem.Pool)(nil).Used() },
}

func TestAPanicInSharedStateEndsTheProcess(t *testing.T) {
	if work := inSharedState[os.Getenv("PANIC_IN")]; work != nil {
		defer func() { select {} }() // as cleanup does that needs a mutex which was left locked
		contain.Run(func() error {
			work()
			return nil
		})
		os.Exit(3)
	}
	for name := range inSharedState {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "PANIC_IN="+name)
		if output, _ := child.CombinedOutput(); child.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "in shared state") {
			t.Errorf("after a panic in %s: %v\n%s", name, child.ProcessState, output)
		}
	}
}
