package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/server/status"
)

// pair is a cluster of two nodes, with an administrator ops and a tenant app, whose database shop is on the second.
type pair struct {
	t             *testing.T
	rig           *localcluster.Rig
	etcd          *localcluster.Etcd
	first, second *localcluster.Node
}

func startPair(t *testing.T) pair {
	r := clustertest.Start(t, "--latency", "5ms")
	etcd, err := r.StartEtcd(t.Context(), "127.0.0.1:0")
	must(t, err)
	p := pair{t, r, etcd, clustertest.StartNode(t, r, "first", etcd.Join("first")...), clustertest.StartNode(t, r, "second", etcd.Join("second")...)}
	p.exec(p.first, "create database shop; create table shop.t (id int primary key, n int); insert into shop.t values (7, 0);"+
		"create user ops identified by 'secret'; grant super on *.* to ops; call varve.move('shop', 'second'); call varve.move('mysql', 'first')")
	return p
}

func (p pair) exec(through *localcluster.Node, statements string) {
	p.t.Helper()
	_, err := clustertest.Connect(p.t, through.MySQL, "").Exec(statements)
	must(p.t, err)
}

func (p pair) varve(args ...string) (string, error) {
	out, err := p.rig.Command("admin", append(args, "--server", p.first.MySQL)...).CombinedOutput()
	return string(out), err
}

// block has a client of the first node wait for a row that a client of the second holds, until release.
func (p pair) block() (release func()) {
	holder, err := clustertest.Connect(p.t, p.second.MySQL, "shop").Begin()
	must(p.t, err)
	_, err = holder.Exec("update t set n = n + 1 where id = 7")
	must(p.t, err)
	waiter, done := clustertest.Connect(p.t, p.first.MySQL, "shop"), make(chan error, 1)
	go func() {
		_, err := waiter.Exec("set innodb_lock_wait_timeout = 1000; update t set n = 0 where id = 7")
		done <- err
	}()
	return func() {
		must(p.t, holder.Commit())
		must(p.t, <-done)
	}
}

func (p pair) await(what string, holds func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatal("never saw", what)
		}
	}
}

func (p pair) get(path, password string) (code int, body string) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodGet, "http://"+p.first.HTTP+path, nil)
	must(p.t, err)
	request.SetBasicAuth("ops", password)
	response, err := http.DefaultClient.Do(request)
	must(p.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(p.t, err)
	return response.StatusCode, string(text)
}

func (p pair) status() (s status.Status) {
	p.t.Helper()
	code, body := p.get("/status.json", "secret")
	if code != http.StatusOK {
		p.t.Fatalf("status %d: %s", code, body)
	}
	must(p.t, json.Unmarshal([]byte(body), &s))
	return s
}

func (p pair) nodes() (states string) {
	for _, n := range p.status().Nodes {
		states += fmt.Sprintf("%s %s;", n.Name, n.State)
	}
	return states
}

func TestStatisticsCoverTheCluster(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	const read = "select n from shop.t where id = 7;"
	p.exec(p.first, read+read) // forwarded, and counted once
	p.exec(p.second, read+"call varve.move('shop', 'first');"+read+"call varve.move('shop', 'second')")
	for _, node := range []*localcluster.Node{p.first, p.second} {
		var calls, rows int
		must(t, clustertest.Connect(t, node.MySQL, "").QueryRow(`select calls, rows_returned from information_schema.varve_statements
			where db = 'shop' and statement = 'select n from shop.t where id = ?'`).Scan(&calls, &rows))
		if calls != 4 || rows != 4 {
			t.Errorf("%s counts %d calls and %d rows", node.Name, calls, rows)
		}
	}

	release := p.block()
	blocked := regexp.MustCompile(`(?s)WARNING: shop: a transaction has been waiting.*` +
		`shop +t id = "7" +\d+ \(root\), idle in its transaction for .* after: update t set n = n \+ \? where id = \?.*second +update t set n = \? where`)
	p.await("the wait in varve top", func() bool {
		out, err := p.varve("top", "shop")
		return err == nil && blocked.MatchString(out)
	})
	release()
}

func TestADeadNodeIsListedUntilItReturnsOrIsRemoved(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	if out, err := p.varve("remove-node", "second"); err == nil || !strings.Contains(out, "is not down") {
		t.Errorf("removing a live node: %s", out)
	}
	kill := func() {
		p.second.Kill()
		p.await("etcd lose it", func() bool {
			var members int
			rows, err := clustertest.Connect(t, p.first.MySQL, "").Query("call varve.nodes()")
			for must(t, err); rows.Next(); {
				members++
			}
			return members == 1
		})
	}
	kill()
	p.first.Stop() // so it is not only in the memory of a witness
	p.first = clustertest.StartNode(t, p.rig, "first", p.etcd.Join("first")...)
	if nodes, warnings := p.nodes(), p.status().Warnings; nodes != "first up;second down;" || !slices.Contains(warnings, "second is down") {
		t.Errorf("after its death: %s %q", nodes, warnings)
	}
	var warning struct {
		level, message string
		code           int
	}
	db := clustertest.Connect(t, p.first.MySQL, "")
	db.SetMaxOpenConns(1)
	_, err := db.Exec("select * from information_schema.varve_statements")
	must(t, err)
	must(t, db.QueryRow("show warnings").Scan(&warning.level, &warning.code, &warning.message))
	if !strings.HasSuffix(warning.message, "left out: second") {
		t.Errorf("the statistics come with %+v", warning)
	}

	p.second = clustertest.StartNode(t, p.rig, "second", p.etcd.Join("second")...)
	p.await("it return", func() bool { return p.nodes() == "first up;second up;" })
	kill()
	if out, err := p.varve("remove-node", "second"); err != nil || p.nodes() != "first up;" {
		t.Errorf("after %s: %s", out, p.nodes())
	}
	p.second = clustertest.StartNode(t, p.rig, "second", p.etcd.Join("second")...)
	p.second.Stop()
	p.await("a node that was stopped leave the list", func() bool { return p.nodes() == "first up;" })
}

func TestThePageOutlastsAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.rig.Store.Pause()
	defer p.rig.Store.Resume()
	unconfirmed := func() bool {
		return slices.ContainsFunc(p.status().Warnings, func(w string) bool { return strings.Contains(w, "the accounts that it last read") })
	}
	p.await("the accounts expire, with the page answering all the while", unconfirmed)
	if s := p.status(); len(s.Nodes) != 2 || len(s.Databases) != 2 || !strings.Contains(strings.Join(s.Warnings, "\n"), "the store has not answered") {
		t.Errorf("the status is:\n%s", s)
	}
	if code, _ := p.get("/status.json", "wrong"); code != http.StatusUnauthorized {
		t.Errorf("a wrong password gets status %d", code)
	}
	for _, path := range []string{"/status.json", "/metrics"} {
		if code, body := p.get(path, "secret"); code != http.StatusOK || strings.Contains(body, "shop") {
			t.Errorf("a login that cannot be confirmed gets status %d from %s, and is shown %s", code, path, body)
		}
	}
	if _, body := p.get("/top.json", "secret"); body != "null\n" {
		t.Errorf("a login that cannot be confirmed is shown %s", body)
	}
	if code, _ := p.get("/debug/pprof/heap", "secret"); code == http.StatusOK {
		t.Error("a login that cannot be confirmed is given a profile")
	}
	if _, err := exec.LookPath("chromium"); err == nil {
		awaitPage(t, p.first.HTTP, `<li class="">\w+: the store has not answered`, `<td class="">`+p.status().Databases[1].ID+`</td>`, `id="activity" hidden`)
	}
	p.rig.Store.Resume()
	p.await("the login confirmed again", func() bool { return !unconfirmed() })
}
