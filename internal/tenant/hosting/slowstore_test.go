package hosting_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestAPlannedStopOnAVerySlowStoreIsClean(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := simstore.NewMemory()
		store := simstore.New(objects, 1)
		defer store.Close()
		n, _ := newNode(t, store.Bucket("a"), "a")
		if err := write(t, n); err != nil {
			t.Fatal(err)
		}
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(7 * time.Second)})
		defer store.SetFaults(simstore.Faults{})
		n.Close()
		if claim, err := db.LastOwner(t.Context(), dbtest.NewEnv(t, objects), id); err != nil || !claim.Released {
			t.Errorf("the database was not released: %+v, %v", claim, err)
		}

		began := time.Now()
		dbtest.OpenIn(t, dbtest.NewEnv(t, store.Bucket("b")), id, db.Options{})
		if took := time.Since(began); took > time.Minute {
			t.Errorf("the takeover took %v", took)
		}
	})
}

func TestAVerySlowStoreDoesNotKeepANodePastItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		n, _ := newNode(t, store.Bucket("a"), "a")
		if err := write(t, n); err != nil {
			t.Fatal(err)
		}
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(7 * time.Second)})
		deadline := time.Now().Add(25 * time.Second)
		n.CloseBy(deadline)
		n.Close()
		if late := time.Since(deadline); late > 0 {
			t.Errorf("it closed %v late", late)
		}
	})
}
