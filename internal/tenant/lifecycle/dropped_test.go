package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestDroppedDatabasesAreNotAllOpenedAtOnce(t *testing.T) {
	const dropped, limit = 48, 32 + 1 // with the system database
	run(t, func(r *rig) {
		for i := range dropped {
			name := fmt.Sprint("d", i)
			id := r.create(name).ID()
			r.say(name, "word")
			r.drop(name)
			r.node.Release(id)
			r.must(r.node.Released(r.ctx, id))
		}
		most := 0
		for end := time.Now().Add(3 * retention); time.Now().Before(end); {
			most = max(most, r.node.Len())
			time.Sleep(250 * time.Millisecond)
		}
		if most > limit {
			r.t.Errorf("%d databases were open at once", most)
		}
		if left := len(r.state().Tombstones()); left > 0 {
			r.t.Errorf("%d databases have not been removed", left)
		}
	})
}

func TestADroppedDatabaseIsNotClosedUnderARestore(t *testing.T) {
	run(t, func(r *rig) {
		id := r.create("shop").ID()
		at := r.say("shop", "before")
		r.node.ReleaseNameless(r.state(), id)
		if r.node.Closing(id) {
			r.t.Fatal("a database that has its name was closed")
		}
		r.drop("shop")
		r.create("shop")
		state, closed := r.state(), 0
		for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
			tried := make(chan struct{})
			time.AfterFunc(delay, func() {
				defer close(tried)
				r.node.ReleaseNameless(state, id)
				if r.node.Closing(id) {
					closed++
				}
			})
			r.said("shop", at, "before")
			<-tried
		}
		if closed == 0 {
			r.t.Error("it was never closed")
		}
	})
}

// An expired database that a copy still pins is not purged, and so does not close by itself.
func TestAnExpiredDatabaseWithACopyDoesNotStayOpen(t *testing.T) {
	run(t, func(r *rig) {
		id := r.createWithImage("shop").ID()
		r.must(second(r.Branch(r.ctx, "shop", "copy")))
		r.drop("shop")
		time.Sleep(2 * retention)
		open, looks := 0, 0
		for end := time.Now().Add(retention); time.Now().Before(end); looks++ {
			time.Sleep(time.Minute)
			if r.node.Holds(id) {
				open++
			}
		}
		if open > looks/4 {
			r.t.Errorf("it was open at %d of %d looks", open, looks)
		}
		if left := r.state().Tombstones(); len(left) != 1 || left[0].Stage != system.Expired {
			r.t.Errorf("the tombstones are %v", left)
		}
	})
}

// Each opening writes manifests, which are never deleted.
func TestAnExpiredDatabaseWithACopyIsLeftInPeace(t *testing.T) {
	run(t, func(r *rig) {
		id := r.createWithImage("shop").ID()
		r.must(second(r.Branch(r.ctx, "shop", "copy")))
		r.drop("shop")
		time.Sleep(2 * retention)
		before := r.check(id).Manifest
		time.Sleep(2 * retention)
		if after := r.check(id).Manifest; after != before {
			r.t.Errorf("it went from %d manifests to %d with nothing to collect", before, after)
		}
		r.drop("copy")
		time.Sleep(4 * retention)
		if left := r.state().Tombstones(); len(left) > 0 {
			r.t.Errorf("the tombstones are %v", left)
		}
	})
}

func TestAnEarlierTenantNeverStandsInForOneThatHasExpired(t *testing.T) {
	run(t, func(r *rig) {
		first := r.create("trial").ID()
		r.drop("trial")
		r.create("trial")
		r.must(r.Rename(r.ctx, "trial", "", "paying", false)) // which is no drop
		if d, _ := r.state().LastDropped("trial"); d.ID != first {
			t.Errorf("the last to be dropped is %v", d)
		}
		r.create("trial")
		r.must(r.SetRetention(r.ctx, "trial", retention/100))
		r.drop("trial")
		for range 10 { // as its tombstone goes through its stages, and once that is gone
			time.Sleep(retention / 70)
			r.refused(second(r.Undrop(r.ctx, "trial", "")), lifecycle.ErrNotFound)
			r.refused(second(r.Branch(r.ctx, "trial", "copy")), lifecycle.ErrNotFound)
		}
		r.must(second(r.Undrop(r.ctx, first.String(), "")))
	})
}
