package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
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
