package lifecycle_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// withVault runs a test on a node for which the empty URL leads to one other store, and any other to one of r.others.
func withVault(t *testing.T, test func(r *rig, vault *simstore.Store)) {
	withVaultAt(t, version.Latest, test)
}

func withVaultAt(t *testing.T, at version.Cluster, test func(r *rig, vault *simstore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		vault, cfg := simstore.New(simstore.NewMemory(), 1), dbtest.NewEnv(t, bucket).EnvConfig
		t.Cleanup(vault.Close)
		var others sync.Map
		cfg.OpenStore = func(_ context.Context, url string) (objstore.Bucket, error) {
			bucket, _ := others.LoadOrStore(url, vault.Bucket("node"))
			return bucket.(objstore.Bucket), nil
		}
		r := newRig(t, db.NewEnv(cfg), db.Options{}, time.Hour)
		r.bucket, r.others, r.Grants = bucket, &others, func(*system.State, string) []string { return nil }
		r.AccountName = func(account []byte) string { return string(account) }
		r.Roster = rosterOf
		r.beginAt(at)
		test(r, vault)
	})
}

func rosterOf(state *system.State) backup.Roster {
	roster := backup.Roster{Format: state.ClusterVersion()}
	for _, d := range state.Databases() {
		roster.Databases = append(roster.Databases, backup.Entry(d))
	}
	for user, password := range state.Accounts.Scan(kv.Span{}) {
		roster.Accounts = append(roster.Accounts, []byte(user+":"+password))
	}
	return roster
}

func (r *rig) beginAt(at version.Cluster) {
	names, err := r.node.Open(r.ctx, base.SystemDatabase)
	r.must(err)
	header := kv.Write{Key: []byte("h"), Value: kv.NewValue(fmt.Appendf(nil, `{"format": %d, "version": 1}`, at))}
	r.must(second(names.DB().Commit(r.ctx, kv.Batch{Writes: []kv.Write{header}})))
}

func (r *rig) touch(name string) {
	_, err := r.open(name).Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("key"), Value: kv.NewValue([]byte(name))}}})
	r.must(err)
}

func (r *rig) backUp(name string, following bool) backup.Result {
	r.t.Helper()
	result, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: name, Following: following})
	r.must(err)
	return result
}

func TestTheEmptyingOfAnExpiredDatabaseReachesNoBackup(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		shop := system.Database{Name: "shop", ID: r.create("shop").ID()}
		r.touch("shop")
		r.backUp("shop", false)
		r.beforeOpen.Store(new(func() {
			expired := system.Tombstone{Database: shop, Stage: system.Expired}
			r.must(r.System.Apply(r.ctx, system.Change{Unlink: []system.Database{shop}, Bury: []system.Tombstone{expired}}))
		}))
		if _, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop"}); !errors.Is(err, lifecycle.ErrNotFound) {
			r.t.Errorf("a round that was overtaken by the expiry gave %v", err)
		}
	})
}

func TestANameStandsForTheBackupThatStillHasIt(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.backUp("shop", false)
		r.must(r.Rename(r.ctx, "shop", "", "old", false))
		want := r.create("shop").ID()
		r.backUp("shop", false)
		time.Sleep(time.Second)
		r.backUp("old", false)
		got, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: backup.End})
		if err != nil || got.Source != want || got.ID == want {
			r.t.Errorf("recovered %v from %v, not from %v: %v", got.ID, got.Source, want, err)
		}
	})
}

func TestOnlyAFollowingBackupThatLacksACommitLags(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		d := r.create("shop")
		expect := func(when string, least, most time.Duration) {
			time.Sleep(40 * time.Second)
			if lag := d.BackupLag(); lag < least || lag > most {
				r.t.Errorf("%s, the lag is %v", when, lag)
			}
		}
		r.touch("shop")
		r.backUp("shop", true)
		expect("with nothing new", 0, 0)
		r.touch("shop")
		expect("after a commit", 80*time.Second, 85*time.Second)
		r.backUp("shop", false)
		r.touch("shop")
		expect("once it no longer follows", 0, 0)
	})
}

func TestTheLagOfADeadFollowerOutlastsIdlenessAndARestart(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		id := r.create("shop").ID()
		r.backUp("shop", true)
		time.Sleep(time.Second)
		r.touch("shop")
		r.stop()

		node := hosting.New(hosting.Config{Env: r.Env, IdleAfter: time.Minute})
		names := system.NewCache(system.Local{Opener: node}, r.Env.Clock)
		restarted := &rig{node: node, Manager: lifecycle.Start(lifecycle.Config{Env: r.Env, Host: node, System: names, Retention: system.DefaultRetention})}
		defer restarted.stop()
		for range 3 {
			time.Sleep(time.Hour)
			if opened := node.Opened(id); opened == nil || opened.DB().BackupLag() < time.Hour {
				r.t.Fatal("no node reports the lag")
			}
		}
		time.Sleep(backup.PinLife)
		if opened := node.Opened(id); opened != nil && opened.DB().BackupLag() > 0 {
			r.t.Error("a pin that has expired keeps the database open")
		}
	})
}

func TestNothingComesToDependOnADatabaseThatIsBeingRecovered(t *testing.T) {
	withVault(t, func(r *rig, vault *simstore.Store) {
		d := r.create("shop")
		r.touch("shop")
		r.must(d.Checkpoint(r.ctx))
		r.backUp("shop", false)
		_, err := r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "copy", At: backup.End})
		r.must(err)
		vault.SetOutage("node", simstore.Refuse)
		if _, err := r.Branch(r.ctx, "copy", "branch"); !errors.Is(err, db.ErrRecovering) {
			r.t.Errorf("a branch gave %v", err)
		}
		if _, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop"}); !errors.Is(err, backup.ErrUnreachable) {
			r.t.Errorf("a backup in an outage gave %v", err)
		}
		time.Sleep(time.Hour) // in which an idle database would be closed
		vault.SetOutage("node", simstore.NoOutage)
		time.Sleep(5 * time.Minute)
		_, err = r.Branch(r.ctx, "copy", "branch")
		r.must(err)
	})
}

func TestARoundThatOutlastsItsOwnerReportsNoCorruption(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		d := r.create("shop")
		r.touch("shop")
		r.must(d.Checkpoint(r.ctx))
		m := d.Manifest()
		r.must(r.Env.Store.Delete(r.ctx, []string{m.Pack(m.Checkpoint.Data.Page.Pack)})) // as the next owner may
		time.AfterFunc(10*time.Second, d.Abort)
		if _, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop"}); !errors.Is(err, base.ErrClosed) {
			r.t.Errorf("the round gave %v", err)
		}
	})
}
