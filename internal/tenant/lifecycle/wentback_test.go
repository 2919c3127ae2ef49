package lifecycle_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

// The first database gets its name back, with no commit since, and no round under another name.
func TestABackupOfRelease030KnowsThatANameHasGoneBack(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		first := r.create("shop").ID()
		r.backUp("shop", false)
		later()
		handovers["two renames"](r)
		r.backUp("shop", false)
		later()
		r.must(r.Rename(r.ctx, "old", "", "shop", true))
		r.backUp("shop", false)
		got, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End})
		if err == nil && len(got.Lacks) == 0 && got.Source != first {
			t.Error("it gave the interim holder")
		}
	})
}
