package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// another returns a second cluster, which reaches the same backups.
func (r *rig) another() *rig {
	cfg := dbtest.NewEnv(r.t, simstore.NewMemory()).EnvConfig
	cfg.OpenStore = r.Env.OpenStore
	other := newRig(r.t, db.NewEnv(cfg), db.Options{}, r.Retention)
	other.Grants = r.Grants
	other.beginAt(version.Latest)
	return other
}

func TestANameThatTwoClustersHaveIsNotGivenTheOneThatWasLeftBehind(t *testing.T) {
	withVault(t, func(east *rig, _ *simstore.Store) {
		west := east.another()
		east.create("shop")
		east.say("shop", "east")
		later()
		west.create("shop")
		west.say("shop", "west")
		west.backUp("shop", false)
		at := later()
		east.backUp("shop", false)
		for _, at := range []base.Timestamp{backup.End, at} {
			west.refused(second(west.Recover(west.ctx, lifecycle.RecoveryRequest{Database: "shop", As: fmt.Sprint("at", int64(at)), At: at})), backup.ErrRefused)
		}
	})
}

func TestAMovedTenantIsRecoveredAsItIsOnItsNewCluster(t *testing.T) {
	withVault(t, func(east *rig, _ *simstore.Store) {
		west := east.another()
		east.create("shop")
		handovers["drop and create"](east)
		east.say("shop", "east")
		east.backUp("shop", false)
		request := lifecycle.RecoveryRequest{Database: "shop", As: "shop", At: backup.End}
		west.must(second(west.Recover(west.ctx, request)))
		west.say("shop", "west")
		later()
		west.backUp("shop", false)
		later()
		east.backUp("shop", false)
		west.recovered(request, "west")

		east.say("shop", "still in use")
		east.backUp("shop", false)
		later()
		west.backUp("shop", false)
		request.As = "either"
		west.refused(second(west.Recover(west.ctx, request)), backup.ErrRefused)
	})
}

func TestTheLastRosterOfRelease030IsCheckedAgainstEachRound(t *testing.T) {
	for lacks, change := range map[string]func(*rig){
		"shop may have passed to another database": func(r *rig) {
			handovers["replace"](r)
			r.runBackup("", "shop", toTheEnd)
		},
		"called shop .* a round calls it private": func(r *rig) {
			r.must(r.Rename(r.ctx, "shop", "", "private", false))
			r.backUp("private", false)
		},
		"called shop .* a round calls it staging": func(r *rig) {
			r.must(r.Rename(r.ctx, "staging", "", "shop", true))
			r.runBackup("", "", func() bool { return false })
		},
	} {
		withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
			r.create("shop")
			r.create("staging")
			r.runBackup("", "", toTheEnd)
			at := later()
			change(r)
			r.cluster("", backup.End, lacks)
			r.cluster("", at, ".")
		})
	}
}

func TestABackupOfRelease030GivesANameNoDatabaseThatHadLostIt(t *testing.T) {
	for _, handover := range []string{"two renames", "drop and create"} {
		withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
			first := r.create("shop").ID()
			r.runBackup("", "", toTheEnd)
			handovers[handover](r)
			r.runBackup("", "", toTheEnd)
			at := later()
			r.backUp(first.String(), false)
			r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: at})), backup.ErrRefused)
		})
	}
}

func TestABackupOfRelease030GivesNoReplacedDatabaseWhoseSuccessorWasRenamed(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.runBackup("", "", toTheEnd)
		handovers["replace"](r)
		r.runBackup("", "", toTheEnd)
		r.must(r.Rename(r.ctx, "shop", "", "shop_eu", false))
		r.runBackup("", "", toTheEnd)
		r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End})), backup.ErrRefused)
	})
}

func TestATimeThatTwoClustersClaimNeedsAnID(t *testing.T) {
	withVault(t, func(east *rig, _ *simstore.Store) {
		west := east.another()
		lost := east.create("shop").ID()
		east.say("shop", "first")
		earlier := later()
		east.say("shop", "second")
		covered := later()
		east.backUp("shop", false)
		uncovered := later()
		west.must(second(west.Recover(west.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "shop", At: earlier})))
		west.say("shop", "west")
		later()
		west.backUp("shop", false)
		since := later()
		west.backUp("shop", false)
		for _, at := range []base.Timestamp{covered, uncovered} {
			west.refused(second(west.Recover(west.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: at})), backup.ErrRefused)
		}
		west.recovered(lifecycle.RecoveryRequest{Database: lost.String(), At: covered}, "second")
		west.recovered(lifecycle.RecoveryRequest{Database: "shop", At: since}, "west")
	})
}

// At each time another database had the name, and no round saw that.
func TestABackupOfRelease030NeedsAnIDForATime(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		id := r.create("next").ID().String()
		r.say("next", "next")
		beforeFirstRound := later()
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
		r.backUp("shop", false)
		handovers["replace"](r)
		whileDropped := later()
		r.must(r.Rename(r.ctx, "shop", "", "failed", false))
		r.must(second(r.Undrop(r.ctx, id, "shop")))
		r.backUp("shop", false)
		for _, at := range []base.Timestamp{beforeFirstRound, whileDropped} {
			r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: at})), backup.ErrRefused)
			r.recovered(lifecycle.RecoveryRequest{Database: id, At: at}, "next")
		}
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: backup.End}, "next")
	})
}

func TestTheLastRosterOfRelease030IsNotTrustedForLaterTimes(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.setPassword("app", "old")
		r.runBackup("", "", toTheEnd)
		r.setPassword("app", "new")
		at := later()
		r.runBackup("", "shop", toTheEnd)
		r.cluster("", at, "accounts and settings at .* are not known")
		r.cluster("", backup.End, "^$")
	})
}

func TestATimeWhoseHoldersWereForgottenBetweenTwoRoundsNeedsAnID(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		green := r.create("green").ID()
		swap := func() {
			for _, names := range [][2]string{{"shop", "aside"}, {"green", "shop"}, {"aside", "green"}} {
				r.must(r.Rename(r.ctx, names[0], "", names[1], false))
			}
		}
		r.say("shop", "blue")
		before := later()
		r.runBackup("", "", toTheEnd)
		swap()
		r.say("shop", "green")
		swapped := later()
		swap()
		for len(r.state().Formers()) > 0 {
			time.Sleep(time.Minute)
		}
		since := r.say("shop", "blue again")
		r.runBackup("", "", toTheEnd)
		r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: swapped})), backup.ErrRefused)
		r.recovered(lifecycle.RecoveryRequest{Database: green.String(), At: swapped}, "green")
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: before}, "blue")
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: since}, "blue again")
	})
}

func TestAGapInItsNamesDoesNotMakeALeftOverTheLastHolder(t *testing.T) {
	withVault(t, func(east *rig, _ *simstore.Store) {
		west := east.another()
		east.create("shop")
		east.backUp("shop", false)
		west.must(second(west.Recover(west.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "shop", At: backup.End})))
		west.say("shop", "west")
		later()
		west.backUp("shop", false)
		later()
		east.create("other")
		east.must(east.Rename(east.ctx, "other", "", "renamed", false))
		east.create("other")
		for len(east.state().Formers()) > 0 {
			time.Sleep(time.Minute)
		}
		east.backUp("shop", false)
		west.refused(second(west.Recover(west.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End})), backup.ErrRefused)
	})
}

func TestABackupOfRelease030EntersNoDatabaseAfterItsSuccessor(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		replaced := r.create("next").ID().String()
		r.runBackup("", "", toTheEnd)
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
		r.say("shop", "second")
		handovers["replace"](r)
		r.say("shop", "third")
		later()
		r.backUp("shop", false)
		later()
		request := lifecycle.BackupRequest{Database: replaced}
		if obstacle, err := r.LastRound(r.ctx, request, later()); obstacle == "" || err != nil {
			r.t.Errorf("its last round gave %q, %v", obstacle, err)
		}
		r.refused(second(r.Backup(r.ctx, request)), version.ErrNotFinalised)
		recovers := func(name, as, word string) {
			r.must(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: name, As: as, At: backup.End})))
			r.says(as, word)
		}
		recovers("shop", "before", "third")

		r.must(r.System.Apply(r.ctx, system.Change{Finalise: version.Release040}))
		r.runBackup("", "shop", toTheEnd)
		recovers("shop", "after", "third")
		recovers(replaced, "replaced", "second")
	})
}

func TestABackupOfRelease030NamesASuccessorWhoseFirstRoundWasCutShort(t *testing.T) {
	for _, handover := range []string{"replace", "drop and create", "two renames"} {
		withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
			first := r.create("shop").ID().String()
			r.backUp("shop", false)
			later()
			handovers[handover](r)
			successor := r.open("shop").ID()
			r.backUp("shop", false)
			vault, _ := r.others.Load("")
			r.must(vault.(objstore.Bucket).Delete(r.ctx, []string{backup.Prefix + layout.Manifest(successor, 1)}))
			later()
			if handover == "two renames" {
				r.say("old", "still in use")
			}
			r.backUp(first, false)
			got, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End})
			if err != nil || len(got.Lacks) != 1 {
				t.Errorf("after %s, it lacks %q: %v", handover, got.Lacks, err)
			}
		})
	}
}

func TestABackupOfRelease030GivesNoInterimHolderOfANameThatHasGoneBack(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.say("shop", "first")
		for _, change := range []func(*rig){
			func(*rig) {}, handovers["two renames"], func(r *rig) { r.must(r.Rename(r.ctx, "old", "", "shop", true)) },
		} {
			change(r)
			later()
			r.runBackup("", "", toTheEnd)
			later()
		}
		request := lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End}
		r.refused(second(r.Recover(r.ctx, request)), backup.ErrRefused)
		r.must(r.System.Apply(r.ctx, system.Change{Finalise: version.Release040}))
		r.runBackup("", "", toTheEnd)
		r.must(second(r.Recover(r.ctx, request)))
		r.says("x", "first")
	})
}
