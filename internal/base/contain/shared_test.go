package contain

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestWhichPanicsDamageSharedState(t *testing.T) {
	for stack, want := range map[string]bool{
		"sql/expr.concat sql/exec.(*project).Next":                      false,
		"engine/page.decode engine/btree.(*Tree).Get txn.(*Txn).Get":    false,
		"sql/feed.(*cursor).visit engine/wal.(*Log).Replay":             false,
		"txn/lock.(*Table).Acquire txn.(*Txn).Lock":                     true,
		"engine/kv.Span.Contains txn.(*recentCommits).recordLocked":     true,
		"engine/kv.Span.Contains txn.(*Txn).validateAndAppend txn.kept": true,
	} {
		if got := damagesSharedState(strings.Fields(stack)); got != want {
			t.Errorf("%s: got %v", stack, got)
		}
	}
}

// A renaming would otherwise lift the protection in silence.
func TestWhatIsListedAsSharedExists(t *testing.T) {
	for _, name := range slices.Concat(sharedPackages, commitSteps) {
		pkg, method, _ := strings.Cut(name, ".(")
		files, _ := filepath.Glob("../../" + pkg + "/*.go")
		declares := func(file string) bool {
			source, _ := os.ReadFile(file)
			return strings.Contains(string(source), strings.Replace(method, ").", ") ", 1)+"(")
		}
		if !slices.ContainsFunc(files, declares) {
			t.Errorf("there is no %s", name)
		}
	}
}
