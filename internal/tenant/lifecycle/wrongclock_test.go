package lifecycle_test

import (
	"context"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

// backUpAhead has the next round made by a process that has started with its clock ahead, on a store that tells no time.
func (r *rig) backUpAhead(name string, by time.Duration) backup.Result {
	id := r.open(name).ID()
	r.node.Release(id)
	r.must(r.node.Released(r.ctx, id))
	ahead := clock.NewFaulty(clock.Runtime())
	ahead.Set(by, 0)
	env := db.NewEnv(db.EnvConfig{
		Store: objstore.NewClient(r.bucket, objstore.Config{Clock: ahead}), Cache: r.Env.Cache, OpenStore: r.Env.OpenStore, Version: r.Env.Version,
	})
	d, err := db.Open(r.ctx, env, id, db.Options{})
	r.must(err)
	store, err := env.Stores.At(r.ctx, "")
	r.must(err)
	result, err := store.Update(r.ctx, d, backup.Request{Description: backup.Description{Name: name}, AtLeast: time.Hour})
	r.must(err)
	r.must(d.Close(r.ctx))
	return result
}

func TestARoundUnderAClockThatStartedAheadExpiresNothingAndTheNextTakesBackItsClaim(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		at := r.say("shop", "early")
		r.backUp("shop", false)
		time.Sleep(time.Minute)
		if periods := r.backUpAhead("shop", 28*24*time.Hour).Periods; !periods.Hold(at) {
			r.t.Errorf("the backup holds only %v", periods)
		}
		time.Sleep(time.Minute)
		if periods := r.backUp("shop", false).Periods; !periods.Hold(at) || periods.Until() > base.TimestampOf(time.Now()) {
			r.t.Errorf("at %v the backup holds %v", time.Now(), periods)
		}
	})
}

func TestARoundClaimsNoTimeThatIsYetToComeByTheClockOfTheBackupsStore(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		open := r.Env.OpenStore
		r.Env.OpenStore = func(ctx context.Context, url string) (objstore.Bucket, error) {
			vault, err := open(ctx, url)
			return simstore.Dated{Bucket: vault, Now: time.Now}, err
		}
		r.create("shop")
		r.say("shop", "early")
		time.Sleep(time.Minute)
		if ahead := time.Until(r.backUpAhead("shop", 28*24*time.Hour).Periods.Until().Time()); ahead.Abs() > clock.MaxError {
			r.t.Errorf("the backup ends %v from now", ahead)
		}
	})
}

// Where neither store tells the time, this looks just like a process that has started with its clock ahead.
func TestARoundAfterALongStopClaimsThePresent(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		r.say("shop", "early")
		r.node.Release(r.open("shop").ID())
		time.Sleep(30 * time.Minute)
		if behind := time.Since(r.backUpAhead("shop", 0).Periods.Until().Time()); behind > time.Minute {
			r.t.Errorf("the backup ends %v ago", behind)
		}
	})
}

func TestADroppedDatabaseGetsItsLastRoundThoughAnEarlierOneClaimedThatTime(t *testing.T) {
	for name, closed := range map[string]bool{"open": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			withVault(t, func(r *rig, _ *simstore.Store) {
				id := r.create("shop").ID()
				r.say("shop", "early")
				r.backUpAhead("shop", time.Minute)
				r.say("shop", "last")
				time.Sleep(time.Second)
				r.drop("shop")
				dropped := base.TimestampOf(time.Now())
				if closed {
					r.node.Release(id)
				}
				time.Sleep(2 * time.Minute)
				store, err := r.Env.Stores.At(r.ctx, "")
				r.must(err)
				var rounds [2]uint64
				for i := range rounds {
					r.must(second(r.LastRound(r.ctx, lifecycle.BackupRequest{Database: id.String()}, dropped)))
					m, err := store.Recent(r.ctx, id)
					r.must(err)
					rounds[i] = m.Number
				}
				if rounds[0] != rounds[1] {
					r.t.Error("it got a second last round")
				}
				r.must(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: id.String(), As: "again", At: backup.End})))
				r.says("again", "last")
			})
		})
	}
}
