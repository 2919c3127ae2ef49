package lifecycle_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// recovered checks what a recovery says, and returns what it lacks.
func (r *rig) recovered(request lifecycle.RecoveryRequest, want string) []string {
	r.t.Helper()
	request.As = base.NewDatabaseID().String()[:20]
	got, err := r.Recover(r.ctx, request)
	r.must(err)
	r.says(request.As, want)
	return got.Lacks
}

func (r *rig) cluster(url string, at base.Timestamp, lacks string) lifecycle.Cluster {
	r.t.Helper()
	c, err := r.FindCluster(r.ctx, lifecycle.RecoveryRequest{URL: url, At: at})
	r.must(err)
	if got := strings.Join(c.Lacks, " / "); !regexp.MustCompile(lacks).MatchString(got) {
		r.t.Errorf("it lacks %q, not %q", got, lacks)
	}
	return c
}

func (r *rig) setPassword(user, password string) {
	r.must(r.System.Apply(r.ctx, system.Change{AccountRows: []system.Row{{Key: []byte(user), Value: []byte(password)}}}))
}

func later() base.Timestamp {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return base.TimestampOf(time.Now())
}

func TestARecoveryHasTheLastRoundThoughTheStoreHidesIt(t *testing.T) {
	for _, readOnly := range []bool{false, true} {
		for _, all := range []bool{false, true} {
			withVault(t, func(r *rig, vault *simstore.Store) {
				r.create("shop")
				r.say("shop", "old")
				r.runBackup("", "", toTheEnd)
				time.Sleep(time.Minute)
				stale := simstore.Fixed(20 * time.Second)
				vault.SetFaults(simstore.Faults{StaleListings: stale, Cached404s: stale})
				store, _ := r.Env.Stores.At(r.ctx, "")
				r.must(second(store.Find(r.ctx, "shop", backup.End, backup.Glance))) // as a check does
				r.must(second(store.Last(r.ctx, base.SystemDatabase, backup.Glance)))
				handovers["replace"](r)
				r.say("shop", "new")
				r.runBackup("", "", toTheEnd)
				request := lifecycle.RecoveryRequest{Database: "shop", At: backup.End, ReadOnly: readOnly}
				if all {
					c, err := r.FindCluster(r.ctx, request)
					r.must(err)
					request.Database, request.Settings = c.Databases[0].ID.String(), new(system.Settings)
				}
				r.recovered(request, "new")
			})
		}
	}
}

func TestOnlyAReplacedDatabaseStandsInForOneWhoseFirstRoundWasCutShort(t *testing.T) {
	for handover, lacks := range map[string]string{"replace": "this is the one before", "drop and create": "called shop is lost"} {
		withVault(t, func(r *rig, _ *simstore.Store) {
			old := r.create("shop").ID()
			r.runBackup("", "", toTheEnd)
			handovers[handover](r)
			r.runBackup("", "", func() bool { return false })
			if c := r.cluster("", backup.End, lacks); slices.Contains(c.Databases, backup.Entry{Name: "shop", ID: old}) != (handover == "replace") {
				t.Errorf("after %s, shop is %v, and was %v", handover, c.Databases, old)
			}
		})
	}
}

func TestADroppedDatabaseAwaitsItsLastRoundBeyondItsRetention(t *testing.T) {
	withVault(t, func(r *rig, vault *simstore.Store) {
		id := r.create("shop").ID()
		r.runBackup("", "shop", toTheEnd)
		time.Sleep(time.Second)
		at := r.say("shop", "last")
		handovers["drop and create"](r)
		time.Sleep(24 * time.Hour)
		r.runBackup("", "shop", toTheEnd)
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: at}, "last")
		time.Sleep(time.Hour)
		if r.state().IsDropped(id) {
			t.Error("it is still kept")
		}
	})
}

func TestATenantThatWasErasedFromABackupIsNotCopiedAgain(t *testing.T) {
	withVault(t, func(r *rig, vault *simstore.Store) {
		prefix, bucket := backup.Prefix+r.create("shop").ID().String(), vault.Bucket("operator")
		r.runBackup("", "", toTheEnd)
		time.Sleep(time.Second)
		r.must(r.Rename(r.ctx, "shop", "", "closed", false))
		r.drop("closed")
		entries, _ := bucket.List(r.ctx, prefix, "", 1000)
		for _, entry := range entries {
			r.must(bucket.Delete(r.ctx, []string{entry.Name}))
		}
		r.runBackup("", "", toTheEnd)
		r.refused(second(r.Backup(r.ctx, lifecycle.BackupRequest{Database: "closed", Following: true})), lifecycle.ErrNotFound)
		if entries, _ = bucket.List(r.ctx, prefix, "", 1000); len(entries) > 0 {
			t.Errorf("the backup has %v", entries)
		}
	})
}

func TestABackupOfRelease030LeavesWhatItCannotTellToTheOperator(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		old := r.create("shop").ID()
		r.create("steady")
		r.setPassword("app", "old")
		r.setPassword("clerk", "same")
		first := r.say("shop", "first")
		beforeAny := later()
		r.runBackup("", "", toTheEnd)
		r.say("shop", "second")
		fresh := r.create("staging").ID()
		at := later()
		r.must(r.Rename(r.ctx, "staging", "", "demo", false))
		r.create("late")
		r.setPassword("app", "new")
		r.must(second(r.Restore(r.ctx, "shop", first, "copy")))
		r.must(r.Rename(r.ctx, "copy", "", "shop", true))
		r.runBackup("", "", toTheEnd)

		r.cluster("", backup.End, "^$")
		r.cluster("", beforeAny, "are not known")
		c := r.cluster("", at, "app:new was left out.*"+old.String()+" was left out")
		r.cluster("", at, fresh.String()+" was left out")
		if got := fmt.Sprintf("%s %s %d", c.Accounts, c.Databases[0].Name, len(c.Databases)); got != "[clerk:same] steady 1" {
			t.Errorf("recovered %s", got)
		}
		r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: at})), backup.ErrRefused)
		r.recovered(lifecycle.RecoveryRequest{Database: old.String(), At: at}, "second")
		time.Sleep(time.Second)
		r.backUp(old.String(), false)
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: backup.End}, "first")
		r.must(second(r.Undrop(r.ctx, old.String(), "back")))
		r.must(r.Rename(r.ctx, "back", "", "shop", true))
		r.backUp("shop", false)
		r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "x", At: backup.End})), backup.ErrRefused)

		r.must(r.System.Apply(r.ctx, system.Change{Finalise: version.Release040}))
		r.runBackup("", "", toTheEnd)
		r.cluster("", at, "^$")
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: backup.End}, "second")
	})
}

func TestAReplicaSaysWhichNamesAndAccountsItLacks(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.say("shop", "old")
		before := r.objects()
		r.setPassword("app", "new")
		during := r.objects()
		handovers["replace"](r)
		r.say("shop", "new")

		url := r.replicate(func(name string) bool {
			return strings.HasPrefix(name, base.SystemDatabase.String()) && !slices.Contains(before, name)
		})
		r.cluster(url, backup.End, "^the name of database "+r.open("shop").ID().String())
		url = r.replicate(func(name string) bool {
			return strings.HasPrefix(name, base.SystemDatabase.String()) && !slices.Contains(before, name) &&
				(slices.Contains(during, name) || strings.Contains(name, "/archive/"))
		})
		r.cluster(url, backup.End, "changes to names, accounts and settings after .* are lost")
		if lacks := r.recovered(lifecycle.RecoveryRequest{Database: "shop", URL: url, At: backup.End}, "old"); len(lacks) == 0 {
			t.Error("an outdated name was not reported")
		}
	})
}

func TestTheHistoryOfARecoveredDatabaseBeginsWithItsSources(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		at := r.say("shop", "old")
		time.Sleep(time.Minute)
		r.backUp("shop", false)
		r.must(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: backup.End})))
		if windows, err := r.Windows(r.ctx, "copy"); err != nil || windows[0].Earliest > at {
			t.Errorf("its history is %v, and lacks %v: %v", windows, at, err)
		}
	})
}

// bury commits a large value that only the history needs, and returns its name.
func (r *rig) bury(d *db.DB) string {
	u, err := d.Upload(r.ctx, []byte("large"))
	r.must(err)
	defer u.Release()
	r.must(u.Wait(r.ctx))
	r.must(second(d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue(nil, u.Ref)}}})))
	r.must(second(d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("k")}}})))
	return d.Manifest().Chunk(u.Ref.ID, 0)
}

func TestRoundsThatFailDoNotKeepTheCorruptObject(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.must(r.Env.Store.Delete(r.ctx, []string{r.bury(r.create("shop"))}))
		for began := time.Now(); ; time.Sleep(10 * time.Minute) {
			r.touch("shop")
			_, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop"})
			if err == nil && time.Since(began) > time.Hour {
				return
			} else if !base.IsCorruption(err) || time.Since(began) > 5*time.Hour {
				t.Fatalf("after %v, a round gave %v", time.Since(began), err)
			}
		}
	})
}

func TestARecoveryThatCannotFinishItsCopySaysWhy(t *testing.T) {
	withVault(t, func(r *rig, vault *simstore.Store) {
		name, bucket := r.bury(r.create("shop")), vault.Bucket("operator")
		r.backUp("shop", false)
		data, err := bucket.Get(r.ctx, backup.Prefix+name, objstore.Range{})
		r.must(cmp.Or(err, bucket.Delete(r.ctx, []string{backup.Prefix + name})))
		r.must(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: backup.End})))
		r.must(second(r.RecoveryProgress(r.ctx, "copy")))
		time.Sleep(5 * time.Minute)
		if _, err := r.RecoveryProgress(r.ctx, "copy"); !base.IsCorruption(err) || !strings.Contains(err.Error(), name) {
			t.Errorf("its progress is %v", err)
		}
		r.must(bucket.Create(r.ctx, backup.Prefix+name, data))
		time.Sleep(5 * time.Minute)
		if progress, err := r.RecoveryProgress(r.ctx, "copy"); progress != nil || err != nil {
			t.Errorf("with the object back, its progress is %v", err)
		}
	})
}

// onlyUnsure is all that a cluster lacks if the rosters around its time agree.
const onlyUnsure = "^[^/]* are not known for sure[^/]*$"

func TestRostersStillServeForTheTimesBeforeTheSystemDatabasesHistory(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.runBackup("", "", toTheEnd)
		at := later()
		for range 5 {
			time.Sleep(time.Hour)
			r.must(r.SetPace(r.ctx, "shop", 0))
		}
		r.must(r.System.Apply(r.ctx, system.Change{Finalise: version.Release040}))
		r.runBackup("", "", toTheEnd)
		if c := r.cluster("", at, onlyUnsure); len(c.Databases) != 1 {
			t.Errorf("it has %v", c.Databases)
		}
	})
}

func TestNoNameGetsAStateThatItNeverHad(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		withVault(t, func(r *rig, _ *simstore.Store) {
			want := []backup.Entry{{Name: "staging", ID: r.create("staging").ID()}}
			if replaces {
				want = append(want, backup.Entry{Name: "shop", ID: r.create("shop").ID()})
			}
			r.runBackup("", "", toTheEnd)
			later()
			r.must(r.Rename(r.ctx, "staging", "", "shop", true))
			r.runBackup("", "", func() bool { return false })
			if c := r.cluster("", backup.End, "called shop is lost"); !slices.Equal(c.Databases, want) {
				t.Errorf("it has %v, not %v", c.Databases, want)
			}
		})
	}
}

func TestARecoveryOfEverythingNamesALaterHolderThatWasBackedUpAlone(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.runBackup("", "", toTheEnd)
		later()
		handovers["replace"](r)
		r.cluster("", backup.End, r.backUp("shop", false).Latest.DB.String())
	})
}

func TestABackupOfRelease030HasTheSettingsOfTheRoundsAroundATime(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		id := r.create("shop").ID()
		var times []base.Timestamp
		for _, pace := range []int{10, 10, 20} {
			r.must(r.SetPace(r.ctx, "shop", pace))
			r.runBackup("", "", toTheEnd)
			times = append(times, later())
		}
		if c := r.cluster("", times[0], onlyUnsure); c.Own[id].Pace != 10 {
			t.Errorf("its settings are %+v", c.Own[id])
		}
		r.cluster("", times[1], "the settings of shop changed")
	})
}

func TestARepeatedRecoveryRepeatsWhatIsLost(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		d := r.create("shop")
		large := r.bury(d)
		url := r.replicate(func(name string) bool { return name == large })
		request := lifecycle.RecoveryRequest{Database: d.ID().String(), URL: url, As: "copy", At: backup.End, Settings: new(system.Settings)}
		r.must(second(r.Recover(r.ctx, request)))
		if _, err := r.Recover(r.ctx, request); !strings.Contains(fmt.Sprint(err), "is lost") {
			t.Errorf("the second gave %v", err)
		}
	})
}

func TestANameWhoseHolderWasRenamedLeadsToNoEarlierTenant(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.runBackup("", "", toTheEnd)
		handovers["drop and create"](r)
		r.say("shop", "second")
		r.must(r.Rename(r.ctx, "shop", "", "shop_eu", false))
		r.refused(second(r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop"})), lifecycle.ErrNotFound)
		r.runBackup("", "", toTheEnd)
		r.recovered(lifecycle.RecoveryRequest{Database: "shop", At: backup.End}, "second")
	})
}

func TestANameGetsNoRowsFromAfterItsDatabaseWasRenamed(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.runBackup("", "", toTheEnd)
		later()
		r.must(r.Rename(r.ctx, "shop", "", "private", false))
		r.backUp("private", false)
		if c := r.cluster("", backup.End, "has since been renamed private"); len(c.Databases) > 0 {
			t.Errorf("it has %v", c.Databases)
		}
	})
}

// Release 0.3.0, and this one without a Naming, take the holder whose periods end last to have the name.
func TestBeforeAnUpgradeALastRoundEndsBeforeItsSuccessors(t *testing.T) {
	withVaultAt(t, version.Release030, func(r *rig, _ *simstore.Store) {
		old := r.create("shop").ID()
		r.runBackup("", "", toTheEnd)
		r.say("shop", "last")
		handovers["replace"](r)
		replaced := later()
		r.runBackup("", "", toTheEnd)
		r.recovered(lifecycle.RecoveryRequest{Database: old.String(), At: backup.End}, "last")
		if _, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: old.String(), As: "x", At: replaced}); err == nil {
			t.Error("the replaced database's backup reaches past its replacement")
		}
	})
}
