package test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

const frozenShop = `CREATE DATABASE shop; USE shop; CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 1);
	CREATE USER clerk; GRANT ALL ON shop.* TO clerk`

// A thawProbe is a client whose second statement gives 1 only if the node goes by what it knew before a freeze.
// One with no first statement logs in during the freeze.
type thawProbe struct{ user, before, after string }

var (
	readProbes = []thawProbe{
		{"root", "SELECT n FROM stock", "SELECT n FROM stock"},
		{"root", "BEGIN", "SELECT n FROM stock"},
		{"root", "START TRANSACTION READ ONLY", "SELECT n FROM stock"},
		{"root", "SET autocommit = 0", "SELECT n FROM stock"},
		{"root", "BEGIN; SELECT n FROM stock", "COMMIT AND CHAIN; SELECT n FROM stock"},
		{"root", "BEGIN; SELECT n FROM stock", "BEGIN; SELECT n FROM stock"},
		{"root", "DO 0", "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT n FROM stock"},
		{"root", "DO GET_LOCK('a', 30)", "SELECT IS_USED_LOCK('a') = CONNECTION_ID()"},
	}
	accountProbes = []thawProbe{{"clerk", "DO 0", "SELECT 1"}, {"clerk", "", "SELECT 1"}}
)

// wantNothingStale freezes a node, with both of its clocks, for as long as meanwhile takes.
// The probes wait in its sockets, so they come before it hears of anything else.
func wantNothingStale(t *testing.T, node *localcluster.Node, clockFile string, probes []thawProbe, meanwhile func()) {
	setClock := func(offset time.Duration, drift int) {
		if err := os.WriteFile(clockFile, fmt.Appendln(nil, offset, drift), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var clients []*sql.DB
	for _, p := range probes {
		client, _ := sql.Open("mysql", p.user+"@tcp("+node.MySQL+")/shop?multiStatements=true")
		defer client.Close()
		clients = append(clients, client)
		if p.before != "" {
			execute(t, client, p.before)
		}
	}
	execute(t, clients[0], "INSERT INTO stock VALUES (2, 1); DELETE FROM stock WHERE id = 2") // so that the lease is new
	frozen := time.Now()
	setClock(0, -1)
	time.Sleep(100 * time.Millisecond)
	node.Pause()
	meanwhile()

	var answers sync.WaitGroup
	for i, p := range probes {
		answers.Go(func() {
			var got int
			if clients[i].QueryRow(p.after).Scan(&got) == nil && got == 1 {
				t.Errorf("the answer to %q is stale", p)
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	setClock(-time.Since(frozen), 0)
	node.Resume()
	answers.Wait()
}

func TestALoneNodeThatWasFrozenAnswersNothingStale(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first", "--clock-file", r.Path("clock"))
	execute(t, clustertest.Connect(t, first.MySQL, ""), frozenShop)
	wantNothingStale(t, first, r.Path("clock"), readProbes, func() {
		execute(t, clustertest.Connect(t, clustertest.StartNode(t, r, "second").MySQL, "shop"), "UPDATE stock SET n = 2")
	})
}

func TestALoneNodeThatWasFrozenEndsADroppedAccountsTransaction(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first", "--clock-file", r.Path("clock"))
	execute(t, clustertest.Connect(t, first.MySQL, ""), frozenShop)
	probes := []thawProbe{readProbes[0], {"clerk", "BEGIN; SELECT n FROM stock WHERE id = 1", "SELECT n FROM stock WHERE id = 1"}}
	wantNothingStale(t, first, r.Path("clock"), probes, func() {
		execute(t, clustertest.Connect(t, clustertest.StartNode(t, r, "second").MySQL, "shop"), "UPDATE stock SET n = 2; DROP USER clerk")
	})
}

// The second node takes only the system database, so no seal stops the first one's commits.
func TestALoneNodeThatWasFrozenCommitsNothingForADroppedAccount(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first", "--clock-file", r.Path("clock"))
	execute(t, clustertest.Connect(t, first.MySQL, ""), frozenShop)
	probes := []thawProbe{
		{"root", "DO 0", "DO 0"},
		{"clerk", "BEGIN; INSERT INTO stock VALUES (11, 1)", "COMMIT"},
		{"clerk", "BEGIN; SELECT n FROM stock WHERE id = 1", "INSERT INTO stock VALUES (12, 1); COMMIT"},
		{"clerk", "DO 0", "INSERT INTO stock VALUES (13, 1)"},
	}
	var second *localcluster.Node
	wantNothingStale(t, first, r.Path("clock"), probes, func() {
		second = clustertest.StartNode(t, r, "second")
		execute(t, clustertest.Connect(t, second.MySQL, ""), "DROP USER clerk")
	})
	first.Kill()
	var rows int
	if err := clustertest.Connect(t, second.MySQL, "shop").QueryRow("SELECT COUNT(*) FROM stock WHERE id > 10").Scan(&rows); err != nil || rows > 0 {
		t.Errorf("the dropped account has committed %d rows (%v)", rows, err)
	}
}

func TestALoneNodeThatWasFrozenDeniesNoNewAccount(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first", "--clock-file", r.Path("clock"))
	execute(t, clustertest.Connect(t, first.MySQL, ""), frozenShop)
	wantNothingStale(t, first, r.Path("clock"), []thawProbe{{"root", "DO 0", "SET @a = 0"}}, func() {
		execute(t, clustertest.Connect(t, clustertest.StartNode(t, r, "second").MySQL, ""), "CREATE USER newcomer")
	})
	client, _ := sql.Open("mysql", "newcomer@tcp("+first.MySQL+")/")
	defer client.Close()
	if denied, ok := errors.AsType[*mysql.MySQLError](client.Ping()); ok && denied.Number == 1045 {
		t.Error(denied)
	}
}

func TestClusterOutlastsAFrozenOwnerWithNothingStale(t *testing.T) {
	c := newCluster(t)
	c.start(names[1:]...)
	c.flags = []string{"--clock-file", c.rig.Path("clock")}
	c.start(names[0])
	owner, other := c.members[names[0]], clustertest.Connect(t, c.members[names[1]].mysql, "")
	execute(t, other, frozenShop)
	_, err := c.varve(names[1], "move", "shop", "--to", owner.Name)
	c.must(err)
	wantNothingStale(t, owner.Node, c.rig.Path("clock"), append(readProbes, accountProbes...), func() {
		for _, change := range []string{"UPDATE shop.stock SET n = 2", "DROP USER IF EXISTS clerk"} {
			c.await(change+" succeeds", func() bool {
				_, err := other.Exec(change)
				return err == nil
			})
		}
	})
	thawed := clustertest.Connect(t, owner.mysql, "shop")
	c.await("the node serves again", func() bool {
		var n int
		return thawed.QueryRow("SELECT n FROM stock").Scan(&n) == nil && n == 2
	})
}
