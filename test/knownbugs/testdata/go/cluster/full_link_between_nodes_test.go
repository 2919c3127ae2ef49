package cluster_test

import (
	"testing"
	"time"
)

func TestKnownBugAStoppingOwnerDeliversRepliesBehindMinutesOfData(t *testing.T) {
	// Shows as: the insert gave error 50002
	if got := insertBesideAStop(t, 40, time.Hour); got != "ok" {
		t.Errorf("the insert gave %s", got)
	}
}
