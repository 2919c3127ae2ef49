package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// clocks are a node's own, and the store's as that node hears it.
type clocks struct{ machine, store *clock.Faulty }

func newClocks() clocks {
	return clocks{clock.NewFaulty(clock.System{}), clock.NewFaulty(clock.System{})}
}

func (c clocks) install(cfg *server.Config) {
	cfg.Clock, cfg.Bucket = c.machine, simstore.Dated{Bucket: cfg.Bucket, Now: c.store.Wall}
}

// newTimedRig adds the node "timed", and moves the database d to it.
func newTimedRig(t *testing.T) (*rig, clocks) {
	r, c := newRig(t, nil), newClocks()
	r.edit = c.install
	if err := r.start("timed", "secret"); err != nil {
		t.Fatal(err)
	}
	r.dial("timed", "root@/").must("call varve.move('d', 'timed')")
	return r, c
}

func (r *rig) fetch(node, path string) (code int, body string) {
	reply, err := http.Get(fmt.Sprint("http://", r.nodes[node].HTTPAddr, path))
	if err != nil {
		r.t.Fatal(err)
	}
	defer reply.Body.Close()
	data, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(data)
}

func (r *rig) expectReady(node string, code int, metric string) {
	r.t.Helper()
	got, _ := r.fetch(node, "/readyz")
	if _, metrics := r.fetch(node, "/metrics"); got != code || !strings.Contains(metrics, "\n"+metric+"\n") {
		r.t.Errorf("/readyz gave %d, not %d, or the metrics lack %q", got, code, metric)
	}
}

func TestANodeWhoseClockJumpsGoesByTheStores(t *testing.T) {
	r, clocks := newTimedRig(t)
	c := r.dial("timed", "root@/d")
	time.Sleep(clock.MaxError) // NOW() may be that far behind, and the table must exist by then
	for i, offset := range []time.Duration{5 * time.Hour, -30 * 24 * time.Hour} {
		clocks.machine.Set(offset, 0)
		earliest := time.Now().Add(-clock.MaxError)
		c.must(fmt.Sprint("update t set v = ", i), fmt.Sprint("create database gone", i), fmt.Sprint("drop database gone", i))
		for _, query := range []string{"select last_commit_time()", "select date_format(utc_timestamp(6), '%Y-%m-%dT%T.%fZ')"} {
			at, err := time.Parse(time.RFC3339, strings.Trim(c.run(query), "()"))
			if err != nil || at.Before(earliest) || time.Until(at) > clock.MaxError {
				t.Errorf("with a clock %v out, %s gave %v, %v", offset, query, at, err)
			}
		}
		c.must("select v from t as of now(6)")
		// Had the drop been dated a month ago, its retention would be over.
		r.dial("a", "root@/").must(fmt.Sprintf("call varve.undrop('gone%d', '')", i))
		r.expectReady("timed", http.StatusOK, "varve_clock_corrected 1")
		if status := c.run("call varve.status()"); !strings.Contains(status, "so it goes by the store's") {
			t.Errorf("status has no warning: %s", status)
		}
	}
}

// The machine's clock stays a month behind the store's, and nothing shows which is right.
func TestANodeThatCannotTellTheTimeStandsDown(t *testing.T) {
	r, clocks := newTimedRig(t)
	r.dial("a", "root@/").must("call varve.branch('d', 'e')")
	direct, other := r.dial("timed", "root@/"), r.dial("a", "root@/d")
	clocks.store.Set(30*24*time.Hour, 0)
	// On an overloaded machine d may also leave because the node's lease in etcd has lapsed, which proves nothing.
	eventually(t, "the time is disputed, and d has left the node", func() bool {
		other.run("update t set v = v + 1")
		owner := r.owner("a", "d")
		_, metrics := r.fetch("timed", "/metrics")
		return owner != "timed" && owner != "" && strings.Contains(metrics, "\nvarve_clock_disputed 1\n")
	})
	other.must("update t set v = 1")
	r.expectReady("timed", http.StatusServiceUnavailable, "varve_clock_disputed 1")
	// The drop would be dated a month ago, so the others would purge the database at once.
	direct.expect("error 50001", "call varve.replace_database('e', 'd')")

	clocks.store.Set(0, 0)
	eventually(t, "it takes databases again", func() bool { return !strings.HasPrefix(direct.run("call varve.move('d', 'timed')"), "error") })
	r.expectReady("timed", http.StatusOK, "varve_clock_disputed 0")
	other.must("update t set v = 2")
}

func TestANodeThatHasStoodDownGivesItsDatabasesUpOnceAnotherCanTakeThem(t *testing.T) {
	r, clocks := newTimedRig(t)
	root, direct := r.dial("a", "root@/"), r.dial("timed", "root@/d")
	root.must("call varve.move('mysql', 'timed')", "call varve.drain('a')", "call varve.drain('b')", "call varve.drain('c')")
	clocks.store.Set(30*24*time.Hour, 0)
	eventually(t, "the node doubts its clock", func() bool {
		direct.run("update t set v = v + 1")
		code, _ := r.fetch("timed", "/readyz")
		return code == http.StatusServiceUnavailable
	})
	time.Sleep(time.Second) // in which it finds no successor
	root.must("call varve.undrain('a')")
	eventually(t, "a commit succeeds", func() bool { return root.run("update d.t set v = v + 1") == "ok" })
}

func TestANodeDoesNotStartWithItsClockFarOut(t *testing.T) {
	c := newClocks()
	c.machine.Set(-30*24*time.Hour, 0)
	ctx, giveUp := context.WithCancel(t.Context())
	log := &watchedLog{awaited: "the time of day is in doubt", seen: giveUp}
	cfg := server.Config{Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, Logger: log.logger()}
	c.install(&cfg)
	if p, err := server.Start(ctx, cfg); !errors.Is(err, context.Canceled) {
		p.Close()
		t.Fatalf("it started, with error %v", err)
	}

	log.seen = func() { c.machine.Set(0, 0) }
	p, err := server.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	p.Close()
}

// watchedLog calls seen for each line that has the awaited text.
type watchedLog struct {
	awaited string
	seen    func()
}

func (l *watchedLog) logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

func (l *watchedLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.awaited) {
		l.seen()
	}
	return len(line), nil
}

func TestADrainOutlastsADisputeOfTheClock(t *testing.T) {
	r, clocks := newTimedRig(t)
	root, direct := r.dial("a", "root@/"), r.dial("timed", "root@/d")
	draining := func() bool { return strings.Contains(root.run("call varve.nodes()"), "(timed draining ") }
	clocks.store.Set(30*24*time.Hour, 0)
	eventually(t, "the node stands down", func() bool {
		direct.run("update t set v = v + 1")
		return draining()
	})
	eventually(t, "it is drained", func() bool { return !strings.HasPrefix(root.run("call varve.drain('timed')"), "error") })
	clocks.store.Set(0, 0)
	eventually(t, "the dispute is over", func() bool {
		_, metrics := r.fetch("timed", "/metrics")
		return strings.Contains(metrics, "\nvarve_clock_disputed 0\n")
	})
	time.Sleep(time.Second) // in which it resumes
	root.expect("error 1105", "call varve.move('d', 'timed')")
}
