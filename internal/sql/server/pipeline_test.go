package server_test

import (
	"fmt"
	"strings"
	"testing"
)

// GET_LOCK keeps the slow client from being replayed, so it is no failed replay that spares its second try.
func TestASlowLeaderIsEvictedOnlyOnce(t *testing.T) {
	t.Parallel()
	const followers, waiters = 15, 4
	var script strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&script, format+"\n", args...) }
	crowd := func(row int) {
		for i := range 1 + followers + waiters {
			name := fmt.Sprint("s", row, "_", i)
			if i == 0 {
				name = "slow"
			}
			say("%s: set varve_pipeline_hot_rows = on\n%[1]s: begin", name)
			if i == 0 {
				say("slow: select get_lock('x', 0)")
			}
			if i > followers {
				say("%s: select id from t where id = %d for update => blocks", name, row)
			} else {
				say("%s: select id from t where id = %d for update\n%[1]s: update t set v = v + 1 where id = %[2]d", name, row)
			}
		}
	}
	crowd(1)
	say("s1_%d: ... => (1)\nslow: commit => error 1213", followers+1)
	crowd(2)
	say("other: select sleep(0.5)\nslow: commit")
	for i := waiters; i > 0; i-- { // or the test would end only when their waits time out
		say("other: kill {s1_%d}\nother: kill {s2_%[1]d}", followers+i)
	}
	runScript(t, script.String())
}
