package cluster_test

import (
	"strings"
	"testing"
	"time"
)

// fillLink has some clients of c run a statement on b, over a narrow link. It returns when they are under way.
func (r *rig) fillLink(count int, statement string) (widen func()) {
	var clients []*client
	for range count {
		clients = append(clients, r.dial("c", "root@/d").must("select * from t"))
	}
	r.nodes["b"].inbound.Narrow(64 << 10)
	var ends []<-chan string
	for _, c := range clients {
		ends = append(ends, c.start(statement))
	}
	time.Sleep(3 * time.Second)
	return func() {
		r.nodes["b"].inbound.Narrow(0)
		for _, ended := range ends {
			<-ended
		}
	}
}

func TestNothingCommitsAfterKillHasReturned(t *testing.T) {
	r := newRig(t, nil)
	victim, reader := r.dial("c", "root@/d").must("begin", "update t set v = 11"), r.dial("b", "root@/d")
	other := r.dial("c", "root@/d").must("select * from t where id = 2")
	id := strings.Trim(victim.run("select connection_id()"), "()")
	defer r.fillLink(40, "select length('"+strings.Repeat("a", 60<<10)+"') from t where id = 2")()
	ended := victim.start("commit")
	time.Sleep(500 * time.Millisecond)
	between := other.start("select length('" + strings.Repeat("a", 1<<20) + "') from t where id = 2") // so the stream's end comes well after the COMMIT
	defer func() { <-between }()
	r.dial("c", "root@/").must("do sleep(0.5)", "kill "+id)
	before := reader.run("select v from t")
	r.nodes["b"].inbound.Narrow(512 << 10)
	<-ended
	if after := reader.run("select v from t for update"); after != before {
		t.Errorf("after the KILL the row had %s, and later %s", before, after)
	}
}

// insertBesideAStop returns the outcome of an insert that has committed on b, which then stops while so many results fill its link.
// The link widens once the stop has lasted for narrowFor.
func insertBesideAStop(t *testing.T, results int, narrowFor time.Duration) string {
	r := newRig(t, nil)
	writer := r.dial("c", "root@/d").must("select * from t")
	defer r.fillLink(results, "select repeat('a', 200000) from t where id = 1")()
	ended := writer.start("insert into t values (2, 20)")
	reader := r.dial("b", "root@/d")
	eventually(t, "it has committed", func() bool { return reader.run("select count(*) from t") == "(2)" })
	link := r.nodes["b"].inbound
	defer time.AfterFunc(narrowFor, func() { link.Narrow(0) }).Stop()
	r.nodes["b"].Close()
	r.nodes["b"].inbound.Reject() // the process has gone, with whatever it had yet to send
	return <-ended
}

func TestAStoppingOwnerDeliversItsLastReplies(t *testing.T) {
	if got := insertBesideAStop(t, 5, 6*time.Second); got != "ok" {
		t.Errorf("the insert gave %s", got)
	}
}
