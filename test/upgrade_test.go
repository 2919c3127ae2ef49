package test

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/server/status"
)

var previous = flag.String("previous", "", "the `path` of the previous release's program, for the tests of upgrades")

// thisBuild stands for the program under test, where *previous might be given.
const thisBuild = ""

func needPreviousRelease(t *testing.T) {
	if *previous == "" {
		t.Skip("run by make upgrade")
	}
}

// startOlderBuild starts a cluster of an older program, on a store that it makes.
func startOlderBuild(t *testing.T, build string) *cluster {
	needPreviousRelease(t)
	c := newCluster(t)
	c.flags = []string{"--retention", "1m"} // so that both builds collect garbage
	for _, name := range names {
		c.rig.UseBuild(name, build)
	}
	c.start(names...)
	return c
}

// replace follows docs/upgrading.md for one node.
func (c *cluster) replace(name, build string, clients *tellers) {
	c.t.Helper()
	c.t.Logf("replacing %s with %q", name, build)
	_, err := c.varve(name, "drain", name)
	c.must(err)
	back := clients.avoid(name)
	c.members[name].Stop()
	c.rig.UseBuild(name, build)
	c.start(name)
	back()
	c.owners()
}

func (c *cluster) expectFailure(wanted string, args ...string) {
	c.t.Helper()
	if out, err := c.varve(names[0], args...); err == nil || !strings.Contains(string(out), wanted) {
		c.t.Errorf("varve %v should have failed with %q, but: %v\n%s", args, wanted, err, out)
	}
}

// rollout replaces the nodes of a cluster that is under load.
type rollout struct {
	*cluster
	clients    *tellers
	schemas    *keptSchemas
	awaitSales func()
}

// rollUnderLoad starts a cluster of an older build, takes the steps, and audits what the clients were told.
func rollUnderLoad(t *testing.T, older string, steps func(*rollout)) {
	c := startOlderBuild(t, older)
	r := &rollout{cluster: c, clients: startTellers(c), schemas: &keptSchemas{cluster: c}}
	var servers []string
	for _, name := range names {
		servers = append(servers, c.members[name].mysql)
	}
	underLoad(t, servers, func(awaitSales func()) {
		r.awaitSales = awaitSales
		r.settle()
		steps(r)
	})
	r.clients.stopAndAudit()
	c.checkStoreWith(thisBuild)
}

func (r *rollout) settle() {
	r.clients.spread()
	r.awaitSales()
	r.clients.awaitProgress()
	r.schemas.addAndCheck()
}

func (r *rollout) roll(build string, names ...string) {
	for _, name := range names {
		r.replace(name, build, r.clients)
		r.settle()
	}
}

// rollBackAndFinalise takes a cluster of this build back to the older one, forward again, and past the point of no return.
func (r *rollout) rollBackAndFinalise(older string) {
	r.checkStoreWith(older)
	r.roll(older, names...)
	r.checkStoreWith(older)

	r.roll(thisBuild, names...)
	out, err := r.varve(names[0], "upgrade", "--yes")
	r.must(err)
	if strings.Contains(string(out), "not accepted") {
		r.t.Errorf("this build refuses what the older one stored:\n%s", out)
	}
	r.clients.expectSharedLog()
	r.settle()
	r.expectRefused(older)
	r.settle()
}

func TestUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	rollUnderLoad(t, *previous, func(r *rollout) {
		r.roll(thisBuild, names[:2]...)
		r.expectFailure(names[2], "upgrade", "--yes")
		r.expectStatisticsOfEveryNode()
		r.roll(thisBuild, names[2])
		r.clients.expectSharedLog()
		r.rollBackAndFinalise(*previous)
	})
}

func (c *cluster) expectStatisticsOfEveryNode() {
	c.t.Helper()
	out, err := c.varve(names[0], "top")
	c.must(err)
	var top status.Top
	c.must(json.Unmarshal(out, &top))
	if len(top.Missing) > 0 || len(top.Statements) == 0 {
		c.t.Errorf("varve top, in a mixed cluster:\n%s", out)
	}
}

// checkStoreWith runs one build's varve check on each of the tellers' databases. It also checks a branch of each, which holds still.
func (c *cluster) checkStoreWith(build string) {
	c.rig.UseBuild("check", build)
	check := func(database string) {
		out, err := c.rig.Command("check", "check", database, "--store", c.rig.StoreURL).CombinedOutput()
		if err != nil {
			c.t.Errorf("varve check %s, of build %q: %v\n%s", database, build, err, out[max(0, len(out)-2000):])
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, name := range names {
		source, branch := tellerDatabase(name), "checked_"+rand.Text()
		out, err := c.varve(name, "branch", source, "--as", branch)
		c.must(err)
		var made struct{ ID string } // a listing may be too stale for the check to find it by name
		c.must(json.Unmarshal(out, &made))
		checks.Go(func() { check(source) })
		checks.Go(func() { check(made.ID) })
	}
}

// expectRefused starts one more node of an older build, which must end at once and say why.
func (c *cluster) expectRefused(build string) {
	c.t.Helper()
	c.rig.UseBuild("late", build)
	_, err := c.rig.StartNode(c.t.Context(), "late", append(c.etcd.Join("late"), "--memory", "1GiB")...)
	if err == nil || !strings.Contains(err.Error(), "the store has been upgraded") {
		c.t.Errorf("a node of an older build joined a finalised cluster, with %v", err)
	}
}

// A node that is paused is no member, but may wake at any time with the databases that it had.
func TestUpgradeOutwaitsAPausedOlderNodeAndThenShutsItOut(t *testing.T) {
	c := startOlderBuild(t, *previous)
	clients := startTellers(c)
	c.replace(names[0], thisBuild, clients)
	c.replace(names[1], thisBuild, clients)
	clients.spread()
	clients.stopAndAudit()

	old, root := c.members[names[2]], clustertest.Connect(t, c.members[names[0]].mysql, "")
	table := tellerDatabase(old.Name) + ".entries"
	stale := clustertest.Connect(t, old.mysql, "")
	before := queryText(t, stale, "SELECT COUNT(*) FROM "+table)
	execute(t, stale, "CREATE USER reader") // so that its copy of the system database is fresh
	old.Pause()
	paused := time.Now()
	c.await("the upgrade is finalised", func() bool {
		_, err := c.varve(names[0], "upgrade", "--yes")
		return err == nil
	})
	if took := time.Since(paused); took < 25*time.Second {
		t.Errorf("the upgrade was finalised after %v, while the paused node could still act", took)
	}
	old.Resume()

	if _, err := stale.Exec("DELETE FROM " + table); err == nil {
		t.Error("the older node ran a statement on a finalised store")
	}
	c.await("the status warns of the older node", func() bool {
		out, _ := c.varve(names[0], "status")
		return strings.Contains(string(out), old.Name+" runs a build that is too old")
	})
	for i := range 10 { // it is a member again, but must be given nothing
		execute(t, root, fmt.Sprintf("CREATE DATABASE new%d; CREATE TABLE new%[1]d.t (id INT PRIMARY KEY)", i))
	}
	if after := queryText(t, root, "SELECT COUNT(*) FROM "+table); after != before {
		t.Errorf("its database had %s rows, and now has %s", before, after)
	}

	// Left alone, it takes the system database, which it cannot serve.
	opened := func() int {
		return strings.Count(readFile(t, old.Log), `"database opened" db=`+base.SystemDatabase.String())
	}
	earlier := opened()
	c.members[names[0]].Kill()
	c.members[names[1]].Kill()
	c.await("the older node has opened the system database", func() bool {
		stale.Exec("SELECT 1")
		return opened() > earlier
	})
	c.start(names[0])
	if after := queryText(t, clustertest.Connect(t, c.members[names[0]].mysql, ""), "SELECT COUNT(*) FROM "+table); after != before {
		t.Errorf("after a restart it has %s rows, not %s", after, before)
	}
}

func TestUpgradeLeavesAStoreThatThePreviousReleaseRefusesAlone(t *testing.T) {
	needPreviousRelease(t)
	t.Parallel()
	r := clustertest.Start(t)
	node := clustertest.StartNode(t, r, "node")
	execute(t, clustertest.Connect(t, node.MySQL, ""), "CREATE DATABASE shop; CREATE TABLE shop.t (id INT PRIMARY KEY); INSERT INTO shop.t VALUES (1)")
	node.Stop()

	r.UseBuild("old", *previous)
	_, err := r.StartNode(t.Context(), "old", "--memory", "1GiB")
	if err == nil || !strings.Contains(err.Error(), "needs a newer build") || strings.Contains(err.Error(), "damaged") {
		t.Errorf("the previous release started on a new store, with %v", err)
	}
	if got := queryText(t, clustertest.Connect(t, clustertest.StartNode(t, r, "node").MySQL, ""), "SELECT id FROM shop.t"); got != "1" {
		t.Errorf("afterwards the store has %q", got)
	}
}

// A cluster of the previous release may still be serving an older store, if it has never been finalised.
func TestUpgradeRollsAClusterThatWasNeverFinalised(t *testing.T) {
	needPreviousRelease(t)
	c := newCluster(t)
	c.flags = []string{"--store", "file://" + filepath.Join(unzipped(t, "testdata/releases/0a20bc70.zip"), "store")}
	c.rig.UseBuild(names[1], *previous)
	c.start(names[1])
	c.start(names[0])
	expectOldAccountsWork(t, c.members[names[0]].mysql)
	c.expectFailure(names[1], "upgrade", "--yes")
	c.members[names[1]].Stop()
	_, err := c.varve(names[0], "upgrade", "--yes")
	c.must(err)
	expectOldAccountsWork(t, c.members[names[0]].mysql)
	expectOldGrantsWrite(t, c.members[names[0]].mysql)
}

func TestUpgradeWaitsForAnOlderSpare(t *testing.T) {
	needPreviousRelease(t)
	t.Parallel()
	r := clustertest.Start(t)
	r.UseBuild("old", *previous)
	clustertest.StartNode(t, r, "old").Stop()
	s := site{t: t, rig: r, Node: clustertest.StartNode(t, r, "node")}
	spare := r.Command("old", "serve", "--store", r.StoreURL, "--memory", "1GiB", "--listen", clustertest.FreeAddress(t), "--http", clustertest.FreeAddress(t))
	stop := s.awaitReport(spare, "standing by")
	s.varve(1, "a spare at 127.0.0.1", "upgrade", "--yes")
	stop()
	s.varve(0, "", "upgrade", "--yes")
}
