package cluster_test

import (
	"testing"

	"github.com/varvedb/varve/internal/server"
)

func TestKnownBugACopyAtTheSameAddressAcknowledgesNoCommit(t *testing.T) {
	r := newRig(t, nil)
	mend := r.silence()
	r.edit = func(cfg *server.Config) { cfg.Bucket = r.backupOfTheSilent() }
	if r.start("restored", "secret") != nil {
		return
	}
	r.dial("restored", "root@/").must("update d.t set v = 11")
	mend()
	eventually(t, "the copy is ousted", func() bool { return r.nodes["restored"].Ousted().Err() != nil })
	reader, got := r.dial("b", "root@/"), ""
	eventually(t, "the cluster answers", func() bool {
		got = reader.run("select v from d.t")
		return got[0] == '('
	})
	if got != "(11)" {
		// Shows as: after an acknowledged update to 11, the cluster has (10)
		t.Errorf("after an acknowledged update to 11, the cluster has %s", got)
	}
}
