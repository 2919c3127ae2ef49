package cluster_test

import "testing"

func TestKnownBugAListingInASnapshotFailsOnceItsDatabaseHasMoved(t *testing.T) {
	// Shows as: got (u), want error 50001
	r := newRig(t, nil)
	const listing = "select table_name from information_schema.tables where table_schema = 'd'"
	c := r.dial("b", "root@/d").must("start transaction with consistent snapshot", "select * from t")
	c.expect("(t)", listing)
	r.dial("a", "root@/").must("call varve.move('d', 'c')", "rename table d.t to d.u")
	c.expect("error 50001", listing)
	c.expect("(u)", listing)
}
