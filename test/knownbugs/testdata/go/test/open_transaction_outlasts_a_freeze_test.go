package test

import (
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestKnownBugALoneNodeThatWasFrozenEndsADroppedAccountsTransaction(t *testing.T) {
	// Shows as: the answer to {"clerk" ...} is stale
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first", "--clock-file", r.Path("clock"))
	execute(t, clustertest.Connect(t, first.MySQL, ""), frozenShop)
	probes := []thawProbe{readProbes[0], {"clerk", "BEGIN; SELECT n FROM stock WHERE id = 1", "SELECT n FROM stock WHERE id = 1"}}
	wantNothingStale(t, first, r.Path("clock"), probes, func() {
		execute(t, clustertest.Connect(t, clustertest.StartNode(t, r, "second").MySQL, "shop"), "UPDATE stock SET n = 2; DROP USER clerk")
	})
}
