package lifecycle_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
)

func TestSizeAgreesWithAFullCheck(t *testing.T) {
	run(t, func(r *rig) {
		source := r.createWithImage("source")
		r.fill("source", 0, 10_000)
		r.fill("source", 0, 10_000)
		branch, err := r.Branch(r.ctx, "source", "branch")
		r.must(err)
		r.fill("branch", 20_000, 25_000)
		// The size leaves out the slots of the log, which are deleted only after the next merge.
		r.fill("source", 0, 1)
		r.fill("branch", 0, 1)
		time.Sleep(time.Minute)
		for _, id := range []base.DatabaseID{source.ID(), branch.ID} {
			size, err := r.Size(r.ctx, id)
			r.must(err)
			found := r.check(id)
			own, want := size.DataBytes+size.HistoryBytes-size.SharedBytes, found.Live.Bytes+found.History.Bytes+found.Garbage.Bytes
			if own < want*95/100 || own > want || size.DataBytes == 0 || (size.SharedBytes > 0) != (id == branch.ID) {
				t.Errorf("the size is %+v, and the check found %+v", size, found)
			}
		}
	})
}
