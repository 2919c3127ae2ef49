package cluster_test

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/server"
)

// To the new node this is a restart after a loss of power, which must not wait.
func TestKnownBugACopyAtTheSameAddressDoesNotReplaceSilentNodes(t *testing.T) {
	// Shows as: its start gave <nil>
	r := newRig(t, nil)
	r.silence()
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backup() }
	if err := r.start("restored", "secret"); !errors.Is(err, cluster.ErrWrongStore) {
		t.Errorf("its start gave %v", err)
	}
}
