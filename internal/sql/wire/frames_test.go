package wire_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// A statement once passed 26 frames on its way, and nobody could follow it. The stack is that of an UPDATE which waits for a row.
func TestFewFramesLieBetweenTheProtocolAndTheExecutor(t *testing.T) {
	const most = 8
	r := newRig(t, wire.Config{})
	holder, waiter := r.dial("root@/d"), r.dial("root@/d")
	holder.must("create table t (id int primary key, n int)", "insert into t values (1, 0)", "begin", "select n from t where id = 1 for update")
	done := make(chan string)
	go func() { done <- waiter.run("update t set n = n + 1 where id = 1") }()
	var frames []string
	for began := time.Now(); frames == nil && time.Since(began) < waitLimit; time.Sleep(time.Millisecond) {
		frames = framesAboveExecutor()
	}
	holder.must("commit")
	if reply := <-done; reply != "ok" || len(frames) == 0 || len(frames) > most {
		t.Errorf("the reply is %s, and there are %d frames:\n%s", reply, len(frames), strings.Join(frames, "\n"))
	}
}

// framesAboveExecutor returns the functions between a protocol, a client's or another node's, and the executor, if a statement is there.
func framesAboveExecutor() []string {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		functions := slices.DeleteFunc(strings.Split(stack, "\n"), func(line string) bool { return strings.HasPrefix(line, "\t") })
		executor := slices.IndexFunc(functions, func(f string) bool { return strings.Contains(f, "sql/exec.(*Program).Run(") })
		protocol := slices.IndexFunc(functions, func(f string) bool { return strings.Contains(f, "sql/wire.") || strings.Contains(f, "sql/forward.") })
		if executor >= 0 && protocol > executor {
			return functions[executor+1 : protocol]
		}
	}
	return nil
}
