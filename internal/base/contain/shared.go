package contain

import (
	"runtime"
	"slices"
	"strings"
)

// Whether a panic may be caught is read off its stack. That costs nothing until one happens, and no critical section has to announce itself.

const module = "github.com/varvedb/varve/internal/"

// sharedPackages do nothing but keep what sessions share: the log, locks, counters and budgets.
var sharedPackages = []string{
	"engine/memtable", "engine/sharedlog", "engine/wal", "txn/contention", "txn/lock", "tenant/quota",
	"sql/lockclaim", "sql/namedlock", "sql/sequence", "sql/tablelock", "sql/workmem",
}

// commitSteps make a commit, which must be whole or absent.
var commitSteps = []string{"engine/db.(*DB).Append", "txn.(*Txn).validateAndAppend"}

// damagesSharedState reports whether a panic arose in one of sharedPackages, or has cut short a commit or
// a function that runs under a mutex. It takes the functions that were cut short, the innermost first.
func damagesSharedState(functions []string) bool {
	for i, function := range functions {
		pkg, _, _ := strings.Cut(function, ".")
		if i == 0 && slices.Contains(sharedPackages, pkg) || slices.Contains(commitSteps, function) || strings.HasSuffix(function, "Locked") {
			return true
		}
	}
	return false
}

// unwound returns Varve's functions between a panic and the Run that has met it. It leaves out those of base, which anybody may call.
func unwound() (functions []string) {
	callers := make([]uintptr, 1024)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		frame, more := frames.Next()
		function, ours := strings.CutPrefix(frame.Function, module)
		if !more || function == "base/contain.Run" {
			return functions
		} else if ours && !strings.HasPrefix(function, "base") {
			functions = append(functions, function)
		}
	}
}
