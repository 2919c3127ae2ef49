package cluster_test

import (
	"net/http"
	"testing"
	"time"
)

// A node that cannot tell the time gives its databases up, even if no other could take them at the moment that it found out.
func TestKnownBugANodeThatHasStoodDownGivesItsDatabasesUpOnceAnotherCanTakeThem(t *testing.T) {
	r, clocks := newTimedRig(t)
	root, direct := r.dial("a", "root@/"), r.dial("timed", "root@/d")
	others := []string{"a", "b", "c"}
	for _, name := range others { // as if they were being restarted
		root.must("call varve.drain('" + name + "')")
	}
	root.must("call varve.move('d', 'timed')")
	clocks.store.Set(30*24*time.Hour, 0)
	eventually(t, "the node doubts its clock", func() bool {
		direct.run("update t set v = v + 1")
		code, _ := r.fetch("timed", "/readyz")
		return code == http.StatusServiceUnavailable
	})
	time.Sleep(2 * time.Second)
	for _, name := range others {
		root.must("call varve.undrain('" + name + "')")
	}

	client, reply := r.dial("a", "root@/d"), ""
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if reply = client.run("update t set v = v + 1"); len(reply) < 5 || reply[:5] != "error" {
			return
		}
	}
	t.Fatalf("45 s after three sound nodes could have taken the database, it is on %q, and a write gives: %s", r.owner("a", "d"), reply)
}
