package cluster_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestAMoveGivesUpInAnOutage(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("a", "root@/").must("set varve_store_timeout = 2")
	for _, name := range []string{"b", "c"} {
		r.store.SetOutage(name, simstore.BlackHole)
		defer r.store.SetOutage(name, simstore.NoOutage)
	}
	select {
	case got := <-root.start("call varve.move('d', 'c')"):
		if got != "error 1105" {
			t.Errorf("got %s", got)
		}
	case <-time.After(time.Minute):
		t.Error("it does not return")
	}
}
