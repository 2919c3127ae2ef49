package lifecycle_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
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
	"github.com/varvedb/varve/internal/txn"
)

// skewed lets one node play several, whose clocks differ.
type skewed struct {
	clock.Clock
	skew atomic.Int64
}

func (c *skewed) Wall() time.Time { return c.Clock.Wall().Add(time.Duration(c.skew.Load())) }

func (r *rig) setSkew(skew time.Duration) { r.Env.Clock.(*skewed).skew.Store(int64(skew)) }

// said checks what a name's database said at a time.
func (r *rig) said(name string, at base.Timestamp, want string) {
	r.t.Helper()
	as := fmt.Sprint("copy ", base.NewDatabaseID())
	r.must(second(r.Restore(r.ctx, name, at, as)))
	r.says(as, want)
}

// handovers are the ways in which the name shop can pass to another database.
var handovers = map[string]func(*rig){
	"replace": func(r *rig) {
		r.create("next")
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
	},
	"drop and create": func(r *rig) {
		r.drop("shop")
		r.create("shop")
	},
	"two renames": func(r *rig) {
		r.create("next")
		r.must(r.Rename(r.ctx, "shop", "", "old", false))
		r.must(r.Rename(r.ctx, "next", "", "shop", false))
	},
	"undrop under another name": func(r *rig) {
		r.drop("shop")
		r.create("shop")
		r.must(second(r.Undrop(r.ctx, "shop", "old")))
	},
	"branch": func(r *rig) {
		r.must(r.Rename(r.ctx, "shop", "", "old", false))
		r.must(second(r.Branch(r.ctx, "old", "shop")))
	},
}

func TestANameLeadsToTheDatabaseThatMadeTheCommit(t *testing.T) {
	for way, handOver := range handovers {
		t.Run(way, func(t *testing.T) {
			run(t, func(r *rig) {
				r.create("shop")
				before := r.say("shop", "before")
				time.Sleep(time.Minute)
				handOver(r)
				after := r.say("shop", "after")
				time.Sleep(time.Hour)

				r.said("shop", before, "before")
				r.said("shop", before+30e6, "before")
				r.said("shop", after, "after")
			})
		})
	}
}

func TestANameIsRefusedIfClocksMakeItsHoldersOverlap(t *testing.T) {
	for way, handOver := range handovers {
		if way == "branch" {
			continue // a copy's commits come after its source's
		}
		t.Run(way, func(t *testing.T) {
			run(t, func(r *rig) {
				r.create("shop")
				r.setSkew(40 * time.Second)
				before := r.say("shop", "before")
				r.setSkew(0)
				handOver(r)
				after := r.say("shop", "after")
				time.Sleep(time.Minute)
				if after >= before {
					r.t.Fatal("they do not overlap")
				}

				r.refused(second(r.Restore(r.ctx, "shop", before, "copy")), lifecycle.ErrInvalid)
				r.refused(second(r.Restore(r.ctx, "shop", after, "copy")), lifecycle.ErrInvalid)
				r.said("shop", before+1, "after")
			})
		})
	}
}

func TestANameIsRefusedForATimeAtWhichItWasChangingHands(t *testing.T) {
	run(t, func(r *rig) {
		old := r.create("shop").ID()
		r.create("next")
		before := r.say("shop", "before")
		var during base.Timestamp
		r.interloper.Store(&interloper{system.Dropped, func() {
			time.Sleep(time.Second)
			during = r.say("shop", "during")
		}})
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
		after := r.say("shop", "after")

		r.refused(second(r.Restore(r.ctx, "shop", during, "by name")), lifecycle.ErrInvalid)
		r.said(old.String(), during, "during")
		r.said("shop", before, "before")
		r.said("shop", after, "after")
	})
}

func TestACommitUnderWayCannotSlipInAfterAHandover(t *testing.T) {
	for way, handOver := range handovers {
		t.Run(way, func(t *testing.T) {
			run(t, func(r *rig) {
				late := r.node.Opened(r.create("shop").ID()).Begin(txn.Options{})
				defer late.Abort()
				r.must(late.Put(r.ctx, []byte("k"), kv.NewValue([]byte("late"))))
				handOver(r)
				r.refused(second(late.Commit(r.ctx)), txn.ErrConflict)
			})
		})
	}
}

func TestFormerNamesAreForgottenWithTheLongestRetention(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		r.must(r.SetRetention(r.ctx, "shop", 2*retention))
		then := r.say("shop", "old")
		handovers["two renames"](r)
		time.Sleep(retention * 3 / 2)
		r.said("shop", then, "old")
		time.Sleep(retention)
		if len(r.state().Formers()) > 0 {
			r.t.Errorf("left: %+v", r.state().Formers())
		}
	})
}

// A database's horizon may lag, and then raising the retention brings back times that had expired.
func TestANameIsRefusedForATimeWhoseHoldersHaveBeenForgotten(t *testing.T) {
	run(t, func(r *rig) {
		r.create("shop")
		next := r.create("next").ID()
		r.say("next", "another tenant's")
		synctest.Wait()
		r.Placed = func(id base.DatabaseID) bool { return id != next } // as if its collector were on a node that is down
		then := r.say("shop", "old")
		time.Sleep(time.Minute)
		r.must(r.Rename(r.ctx, "shop", "", "old", false))
		r.must(r.Rename(r.ctx, "next", "", "shop", false))
		for len(r.state().Formers()) > 0 {
			time.Sleep(retention / 100)
		}
		r.must(r.SetRetention(r.ctx, "shop", 3*retention))

		r.said(next.String(), then, "another tenant's")
		r.refused(second(r.Restore(r.ctx, "shop", then, "copy")), lifecycle.ErrInvalid)
		r.said("shop", then+3600e6, "another tenant's")
	})
}

// closing closes a database the first time that it is opened, as a statement does on learning of a drop.
type closing struct {
	*hosting.Node
	once sync.Once
}

func (c *closing) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	m, err := c.Node.Open(ctx, id)
	c.once.Do(func() {
		c.Release(id)
		err = cmp.Or(err, c.Released(ctx, id))
	})
	return m, err
}

func TestMarkOutlastsTheClosingOfItsDatabase(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID()
		last := r.say("shop", "last")
		if barrier, err := (system.Local{Opener: &closing{Node: r.node}}).Barrier(r.ctx, id); err != nil || barrier.Last != last {
			r.t.Errorf("got %+v, %v, after a commit at %v", barrier, err, last)
		}
	})
}

func TestAnIDNeverLeadsToADatabaseThatHasItForAName(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID().String()
		r.create("other")
		r.refused(second(r.Branch(r.ctx, "shop", id)), lifecycle.ErrExists)
		r.refused(r.Rename(r.ctx, "other", "", id, true), lifecycle.ErrExists)
	})
	run(t, func(r *rig) {
		id := r.create("shop").ID().String()
		r.create(id) // as earlier builds allowed
		r.say(id, "impostor")
		at := r.say("shop", "shop")
		r.said("shop", at, "shop")
		r.said(id, at, "shop")
		r.drop("shop")
		r.drop(id)
		r.must(second(r.Undrop(r.ctx, id, "back")))
		r.says("back", "shop")
	})
}

func TestANameIsRefusedNearAHandoverThatWasDatedInDoubt(t *testing.T) {
	for _, at := range []version.Cluster{version.Latest, version.Release030} { // at which the record of a name has no room for a doubt
		handOverInDoubt(t, at, 5*time.Second, false)
	}
	handOverInDoubt(t, version.Latest, -5*time.Second, false)
}

func TestANameIsRefusedNearAHandoverWhoseDateIsDoubtedLater(t *testing.T) {
	handOverInDoubt(t, version.Latest, 800*time.Millisecond, true)
}

// handOverInDoubt has a name pass while the store's dates say that the clock of the new holder's owner is wrong.
// If unseen is set, the replies to the handover itself are too coarse to show that.
func handOverInDoubt(t *testing.T, at version.Cluster, wrongBy time.Duration, unseen bool) {
	synctest.Test(t, func(t *testing.T) {
		dates, vault := clock.NewFaulty(clock.Runtime()), simstore.NewMemory()
		cfg := dbtest.NewEnv(t, simstore.NewMemory()).EnvConfig
		store := objstore.NewClient(simstore.Dated{Bucket: simstore.NewMemory(), Now: dates.Wall}, objstore.Config{Clock: clock.Runtime()})
		open := func(context.Context, string) (objstore.Bucket, error) { return vault, nil }
		r := newRig(t, db.NewEnv(db.EnvConfig{Store: store, Cache: cfg.Cache, OpenStore: open}), db.Options{}, time.Hour)
		r.Grants = func(*system.State, string) []string { return nil }
		r.beginAt(at)
		old := r.create("shop").ID()
		r.create("next")
		r.say("shop", "before")
		r.must(r.Rename(r.ctx, "shop", "", "old", false))
		time.Sleep(10 * time.Minute) // so that the old holder has no commit in doubt
		r.say("next", "ready")
		time.Sleep(time.Second)
		synctest.Wait()
		time.Sleep(time.Millisecond) // or a reply of this very instant might vouch for the clock
		dates.Set(-wrongBy, 0)
		if unseen {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1850 * time.Millisecond)))
		}
		r.must(r.Rename(r.ctx, "next", "", "shop", false))
		record := r.state().Holders("shop")[0]
		if unseen && record.Doubt != 0 {
			t.Fatal("the record has the doubt")
		}
		dated := record.Succeeded
		for range 3 {
			time.Sleep(time.Second)
			r.must(r.Env.WatchClock(r.ctx))
		}
		time.Sleep(time.Minute)
		r.backUp("old", false)
		r.backUp("shop", false)

		between := base.TimestampOf(dated.Time().Add(-wrongBy / 2))
		if _, err := r.Restore(r.ctx, "shop", between, "by name"); !errors.As(err, new(*system.AmbiguousError)) {
			t.Errorf("a restore to between the two clocks' times of the handover gave %v", err)
		}
		r.refused(second(r.Recover(r.ctx, lifecycle.RecoveryRequest{Database: "shop", As: "by name", At: between})), backup.ErrRefused)
		r.said(old.String(), between, "before")
		r.said("shop", dated-30e6, "before")
		r.said("shop", dated+30e6, "ready")
	})
}
