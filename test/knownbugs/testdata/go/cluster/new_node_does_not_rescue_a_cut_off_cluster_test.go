package cluster_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestKnownBugANewNodeStartsThoughEveryMemberIsCutOff(t *testing.T) {
	// Shows as: it did not start while the members were cut off
	r := newRig(t, nil)
	setOutage := func(outage simstore.Outage) {
		for _, name := range []string{"a", "b", "c"} {
			r.store.SetOutage(name, outage)
		}
	}
	setOutage(simstore.Refuse)
	time.Sleep(3 * failureTimeout)
	heal := time.AfterFunc(time.Minute, func() { setOutage(simstore.NoOutage) })
	err := r.start("z", "secret")
	if !heal.Stop() || err != nil {
		t.Errorf("it did not start while the members were cut off (error: %v)", err)
	}
}
