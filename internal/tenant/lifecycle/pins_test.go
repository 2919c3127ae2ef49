package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tool/check"
)

// fill writes some rows, and checkpoints them.
func (r *rig) fill(name string, from, to int) {
	var b kv.Batch
	for i := from; i < to; i++ {
		b.Writes = append(b.Writes, kv.Write{Key: fmt.Appendf(nil, "row %05d", i), Value: kv.NewValue(fmt.Append(nil, base.NewDatabaseID()))})
	}
	r.must(second(r.open(name).Commit(r.ctx, b)))
	r.must(r.open(name).Checkpoint(r.ctx))
}

func (r *rig) check(id base.DatabaseID) check.Report {
	r.t.Helper()
	cold := dbtest.NewEnv(r.t, nil)
	cold.Store = r.Env.Store
	report, err := check.Run(r.ctx, cold, id, true)
	r.must(err)
	if len(report.Problems) > 0 {
		r.t.Fatal(report.Problems)
	}
	return report
}

func TestPinNarrowsAsItsCopyOutgrowsIt(t *testing.T) {
	run(t, func(r *rig) {
		source := r.createWithImage("source")
		r.fill("source", 0, 10_000)
		branch, err := r.Branch(r.ctx, "source", "branch")
		r.must(err)
		r.drop("source")

		// after waits until what has been replaced has expired, and returns what the source holds.
		after := func() (objects, bytes int64) {
			time.Sleep(2 * retention)
			r.check(branch.ID)
			held := r.check(source.ID())
			return held.Live.Objects + held.History.Objects + held.Garbage.Objects, held.History.Bytes
		}
		r.fill("branch", 0, 1000)
		if _, bytes := after(); bytes < 100_000 {
			t.Errorf("%d bytes are kept for a branch that shares most rows", bytes)
		}
		r.fill("branch", 0, 9000)
		if _, bytes := after(); bytes == 0 || bytes > 10_000 {
			t.Errorf("%d bytes are kept for a branch that shares a few rows and an image", bytes)
		}
		r.say("branch", "no image")
		if objects, _ := after(); objects > 0 {
			t.Errorf("%d objects are kept for a branch that shares nothing", objects)
		}
	})
}

func TestBranchesOfATemplateShareAPinUntilTheLastIsGone(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		const tenants = 2*manifest.MaxPins + 10
		template := r.createWithImage("template")
		r.fill("template", 0, 1000)
		for i := range tenants {
			r.say("template", fmt.Sprint(i))
			r.must(second(r.Branch(r.ctx, "template", fmt.Sprint("tenant", i))))
		}
		if pins := len(template.Manifest().Pins); pins > 20 {
			r.t.Errorf("there are %d pins", pins)
		}
		const survivor = "tenant200" // whose pin has been folded twice
		for _, d := range r.state().Databases() {
			if d.Name != survivor {
				r.drop(d.Name)
			}
		}
		time.Sleep(3 * time.Hour)
		r.check(r.open(survivor).ID())
		r.says(survivor, "200")

		r.drop(survivor)
		time.Sleep(5 * time.Hour)
		if left := r.state().Tombstones(); len(left) > 0 {
			r.t.Errorf("these are left: %+v", left)
		}
	})
}

func TestNoNumberOfCopiesTakesAwayARestore(t *testing.T) {
	for _, at := range []version.Cluster{version.Release040, version.Latest} {
		synctest.Test(t, func(t *testing.T) {
			env := dbtest.NewEnv(t, simstore.NewMemory())
			env.Version = new(version.Gate)
			env.Version.Raise(at)
			r := newRig(t, env, db.Options{}, time.Hour)
			shop := r.create("shop")
			var last base.Timestamp
			change := func(word string) {
				last = r.say("shop", word)
				r.must(shop.Checkpoint(r.ctx))
			}
			for i := range manifest.MaxPins {
				change("branched")
				r.must(second(r.Branch(r.ctx, "shop", fmt.Sprint("branch", i))))
			}
			change("refused")
			r.refused(second(r.Branch(r.ctx, "shop", "another")), base.ErrTooLarge)
			for i := range manifest.MaxPins + 1 {
				name := fmt.Sprint("restored", i)
				if i%16 == 0 {
					change(name)
				}
				r.must(second(r.Restore(r.ctx, "shop", last, name)))
			}
			r.says(fmt.Sprint("restored", 17), "restored16")
			folded := slices.ContainsFunc(shop.Manifest().Pins, func(p manifest.Pin) bool { return p.Folded != 0 })
			if folded != (at == version.Latest) {
				r.t.Errorf("at version %d, folded is %v", at, folded)
			}
		})
	}
}
