package lifecycle_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

func TestKnownBugABackupOfRelease030GivesItsFirstHolderForEarlierTimes(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		holder := r.create("shop").ID()
		r.create("next")
		at := later()
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
		r.runBackup("", "shop", toTheEnd)
		if got, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: at}); err == nil && len(got.Lacks) == 0 && got.Source != holder {
			// Shows as: it gave a database that got the name later
			t.Error("it gave a database that got the name later")
		}
	})
}

func TestKnownBugABackupOfRelease030GivesADatabaseForATimeWhenItLayDropped(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		first := r.create("shop").ID()
		r.runBackup("", "", toTheEnd)
		handovers["replace"](r)
		at := later()
		r.must(r.Rename(r.ctx, "shop", "", "failed", false))
		r.runBackup("", "", toTheEnd)
		r.must(second(r.Undrop(r.ctx, first.String(), "shop")))
		r.runBackup("", "", toTheEnd)
		if got, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: at}); err == nil && len(got.Lacks) == 0 && got.Source == first {
			// Shows as: it gave the database that had been replaced
			t.Error("it gave the database that had been replaced")
		}
	})
}
