package test

import (
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/bench/fernleaf"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// roughStore is as slow as S3, and does most of what S3 is allowed to do.
var roughStore = []string{"--throttled", "0.02", "--failed", "0.01", "--lost-replies", "0.01", "--stale-listings", "0s-3s"}

// underLoad sells photos, with images and reads, while script injures the servers.
// Each call of its argument waits until a new sale has been acknowledged. The
// books are audited when the script is done, however slow the machine is.
func underLoad(t *testing.T, servers []string, script func(awaitSales func())) {
	cfg := fernleaf.Default(fernleaf.Sales)
	cfg.Servers, cfg.Seed, cfg.Keep = servers, uint64(rand.Uint32()), true
	cfg.Photos, cfg.Accounts, cfg.Connections = 5000, 500, 100
	cfg.Rate, cfg.ReadRate, cfg.ImageShare, cfg.ImageMax = 100, 50, 0.03, 2_000_000
	cfg.Warmup, cfg.Duration, cfg.Drain = 0, time.Hour, 0
	cfg.Timeout, cfg.Interval = 5*time.Second, 500*time.Millisecond
	finish := make(chan struct{})
	cfg.Finish = finish
	t.Log("seed", cfg.Seed)

	selling, unknown := make(chan struct{}), int64(0)
	cfg.OnTick = func(tick fernleaf.Tick) {
		t.Log(tick)
		unknown += tick.Unknown
		if tick.Commits > 0 {
			select {
			case selling <- struct{}{}:
			default:
			}
		}
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if report, err := fernleaf.Run(t.Context(), cfg); err != nil {
			t.Error(err)
		} else {
			t.Logf("%d sales audited, %d of them after an unknown outcome", report.Audited, unknown)
		}
	}()
	t.Cleanup(func() { <-ended })

	script(func() {
		for range 3 { // the first tick may have begun before the last injury
			select {
			case <-selling:
			case <-ended:
				t.FailNow()
			}
		}
	})
	close(finish)
	<-ended
}

func TestKillAndLostCacheLoseNothing(t *testing.T) {
	t.Parallel()
	r, address := clustertest.Start(t, roughStore...), clustertest.FreeAddress(t)
	node := clustertest.StartNode(t, r, "node", "--listen", address)
	underLoad(t, []string{address}, func(awaitSales func()) {
		for range 3 {
			awaitSales()
			node.Kill()
			if err := os.RemoveAll(node.CacheDir); err != nil {
				t.Fatal(err)
			}
			node = clustertest.StartNode(t, r, "node", "--listen", address)
		}
		awaitSales()
	})
}

func TestPauseAndTakeoverUnderLoad(t *testing.T) {
	t.Parallel()
	r, second := clustertest.Start(t, roughStore...), clustertest.FreeAddress(t)
	first := clustertest.StartNode(t, r, "first")
	underLoad(t, []string{first.MySQL, second}, func(awaitSales func()) {
		awaitSales()
		first.Pause()
		successor := clustertest.StartNode(t, r, "second", "--listen", second)
		awaitSales()
		first.Resume()
		awaitSales()
		// The first node, though it was fenced, must be fit to take over in turn.
		successor.Kill()
		awaitSales()
	})
}

func TestWokenNodeCommitsNothingAndAnswersNothingStale(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	first := clustertest.StartNode(t, r, "first")
	execute(t, clustertest.Connect(t, first.MySQL, ""), `CREATE DATABASE shop; USE shop;
		CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 1), (2, 1), (3, 1), (4, 1)`)

	// Each of these would succeed, or fail for the wrong reason, on what the first node remembers.
	probes := []struct{ before, after string }{
		{"SELECT * FROM stock", "SELECT n FROM stock WHERE id = 1"},
		{"", "SELECT COUNT(*) FROM stock"},
		{"", "UPDATE stock SET n = 9 WHERE id = 2"},
		{"", "UPDATE stock SET n = 9 WHERE id = 5"},
		{"", "INSERT INTO stock VALUES (4, 9)"},
		{"", "CREATE TABLE other (id INT PRIMARY KEY)"},
		{"", "CREATE DATABASE other"},
		{"BEGIN; UPDATE stock SET n = 9 WHERE id = 3", "COMMIT"},
		{"BEGIN", "SELECT n FROM stock WHERE id = 1; COMMIT"},
		{"START TRANSACTION READ ONLY", "SELECT n FROM stock WHERE id = 1"},
	}
	old, conns := clustertest.Connect(t, first.MySQL, "shop"), make([]*sql.Conn, len(probes))
	for i, probe := range probes {
		conn, err := old.Conn(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conns[i] = conn
		if probe.before != "" {
			execute(t, conn, probe.before)
		}
	}

	first.Pause()
	current := clustertest.Connect(t, clustertest.StartNode(t, r, "second").MySQL, "shop")
	execute(t, current, "UPDATE stock SET n = 2 WHERE id = 1; DELETE FROM stock WHERE id = 4; INSERT INTO stock VALUES (5, 2), (6, 2)")

	// The statements wait in the sockets, so they race the woken node's discovery that it was replaced.
	answers := make([]chan error, len(probes))
	for i, probe := range probes {
		answers[i] = make(chan error, 1)
		go func() {
			_, err := conns[i].ExecContext(t.Context(), probe.after)
			answers[i] <- err
		}()
	}
	time.Sleep(100 * time.Millisecond)
	first.Resume()
	for i, probe := range probes {
		if err := <-answers[i]; !isRefusal(err) {
			t.Errorf("%s: the woken node answered %v", probe.after, err)
		}
	}

	const summary = `SELECT CONCAT(GROUP_CONCAT(CONCAT(id, ':', n) ORDER BY id), ' ',
		(SELECT COUNT(*) FROM information_schema.tables WHERE table_name = 'other'), ' ',
		(SELECT COUNT(*) FROM information_schema.schemata WHERE schema_name = 'other')) FROM stock`
	var got string
	if err := current.QueryRow(summary).Scan(&got); err != nil || got != "1:2,2:1,3:1,5:2,6:2 0 0" {
		t.Errorf("the second node has %q, %v", got, err)
	}
}

// isRefusal reports whether err is one of the errors that make no claim about the data.
func isRefusal(err error) bool {
	e, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && slices.ContainsFunc([]sqlerr.Code{sqlerr.NotCommitted, sqlerr.UnknownOutcome, sqlerr.Replaced, sqlerr.NoLease},
		func(code sqlerr.Code) bool { return code.Number == int(e.Number) })
}

func execute(t testing.TB, on interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
}, statements string) {
	t.Helper()
	if _, err := on.ExecContext(t.Context(), statements); err != nil {
		t.Fatalf("%s: %v", statements, err)
	}
}
