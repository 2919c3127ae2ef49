package lifecycle_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

func TestKnownBugTheLastRosterOfRelease030IsTrustedForLaterTimes(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.setPassword("app", "old")
		r.runBackup("", "", toTheEnd)
		r.setPassword("app", "new")
		at := later()
		r.runBackup("", "shop", toTheEnd)
		if c, err := r.FindCluster(r.ctx, lifecycle.RecoveryRequest{At: at}); err == nil && len(c.Lacks) == 0 && string(c.Accounts[0]) != "app:new" {
			// Shows as: it has app:old, and reports nothing
			t.Errorf("it has %s, and reports nothing", c.Accounts[0])
		}
	})
}
