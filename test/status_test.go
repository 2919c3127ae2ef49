package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// browse has Chromium use the page for five seconds of its virtual time, and
// returns what the page came to and how often it asked for the status.
func browse(t *testing.T, node, login string) (page string, polls int64) {
	var asked atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path == "/status.json" {
			asked.Add(1)
		} else if r.Request.URL.Path == "/" && r.StatusCode == http.StatusOK {
			r.Header.Del("Content-Length")
			r.Body = io.NopCloser(io.MultiReader(r.Body, strings.NewReader(`<script src="drive-status.js"></script>`)))
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		if r.URL.Path == "/drive-status.js" {
			http.ServeFile(w, r, "testdata/drive-status.js")
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer server.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var console bytes.Buffer
	cmd := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(), "--window-size=1280,1100",
		"--enable-logging=stderr", "--virtual-time-budget=5000", "--dump-dom", strings.Replace(server.URL, "//", "//"+login+"@", 1))
	cmd.Stderr = &console
	dom, err := cmd.Output()
	must(t, err)
	for line := range strings.Lines(console.String()) {
		// The browser's own pages complain if the machine has no network.
		if strings.Contains(line, ":CONSOLE") && !strings.Contains(line, ", source: chrome://") {
			t.Error(line)
		}
	}
	return string(dom), asked.Load()
}

func TestStatusPageInABrowser(t *testing.T) {
	need(t, "chromium")
	t.Parallel()
	p := startPair(t)
	r, first, second := p.rig, p.first, p.second
	p.exec(first, "call varve.set_backup_policy('file://"+r.Path("backups")+"')") // or the page would warn
	p.exec(first, "create database `<img src=x onerror=alert(1)>`; create table shop.sales (id int);"+
		"set long_query_time = 0; select n as `<img src=x onerror=alert(2)>` from shop.t")
	db := clustertest.Connect(t, first.MySQL, "")
	selling, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for selling.Err() == nil {
			db.ExecContext(selling, "insert into shop.sales values (1)")
			time.Sleep(50 * time.Millisecond)
		}
	}()

	page := awaitPage(t, first.HTTP,
		`All is well · 2 nodes · 3 databases`,
		`id="commits">[1-9]`,
		`<td class="">current</td>`,
		`id="waits-plot".*class="line" d="(M[\d.,]+(L[\d.,]+)?)*M[\d.,]+L[\d.,]+L`, // a gap may follow the commits that set the test up
		`>shop</td><td class=""><span class=""><i class="dot good"></i>open</span></td><td class="">second<`,
		`&lt;img src=x onerror=alert\(1\)&gt;`,
		`id="statements".*>insert into shop.sales values \(\.\.\.\)</code>`,
		`id="slow".*>select n as .&lt;img src=x onerror=alert\(2\)&gt;`,
		`data-lately="insert into shop.sales[^"]*" data-since-start="[^"]*create table shop.t`,
		`data-rows-unfiltered="3" data-rows-filtered="1"`,
		`<code class="">varve restore shop --to \S+Z --as shop_restored</code>`)
	if strings.Contains(page, "NaN") || strings.Contains(page, "undefined") || strings.Contains(page, "<img src=\"x\"") {
		t.Errorf("the page is garbled:\n%s", page)
	}
	checkGaps(t, page)
	restore := strings.Fields(regexp.MustCompile(`varve (restore .*?)</code>`).FindStringSubmatch(page)[1])
	if out, err := r.Command("admin", append(restore, "--server", first.MySQL)...).CombinedOutput(); err != nil {
		t.Errorf("the command that the page offered failed: %s", out)
	}

	stop()
	release := p.block()
	awaitPage(t, first.HTTP, `id="lock-waits".*root #\d+</b> holds shop\..*id = "7".*idle in its transaction.*blocks root #\d+`,
		`id="running".*>update t set n = \? where id = \?</code>`)
	release()

	second.Pause()
	awaitPage(t, first.HTTP, `<li class="">second is down`, `<tr class="down"><td class="">second<`, `varve remove-node second`)
	second.Resume()
}

// checkGaps checks that both lines of commit waits join all the steps that had commits, and break only at those that had none.
func checkGaps(t *testing.T, page string) {
	t.Helper()
	lines := func(plot string) [][]string {
		return regexp.MustCompile(`class="line" d="M([^"]*)"`).FindAllStringSubmatch(regexp.MustCompile(`id="`+plot+`".*?</svg>`).FindString(page), -1)
	}
	axis := regexp.MustCompile(`id="commits-plot".*? y1="(\d+)"`).FindStringSubmatch(page)
	commits, waits := lines("commits-plot"), lines("waits-plot")
	if axis == nil || len(commits) != 1 || len(waits) != 2 {
		t.Fatalf("the plots lack an axis or a line:\n%s", page)
	}
	var steps string // a dot for each step with commits, and a space for each without
	for _, point := range strings.Split(commits[0][1], "L")[1:] {
		if strings.HasSuffix(point, ","+axis[1]+".0") {
			steps += " "
		} else {
			steps += "."
		}
	}
	for _, line := range waits {
		var pieces []string
		for piece := range strings.SplitSeq(line[1], "M") {
			pieces = append(pieces, strings.Repeat(".", strings.Count(piece, "L")))
		}
		if !slices.Equal(pieces, strings.Fields(steps)) {
			t.Errorf("the steps with commits are %q, but a line of waits has the pieces %q", steps, pieces)
		}
	}
}

// awaitPage returns the page once it matches every pattern. Figures take a few seconds to gather.
func awaitPage(t *testing.T, node string, patterns ...string) string {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Second) {
		page, polls := browse(t, node, "ops:secret")
		var missing []string
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(page) {
				missing = append(missing, pattern)
			}
		}
		if len(missing) == 0 && polls >= 2 {
			return page
		} else if time.Now().After(deadline) {
			t.Fatalf("after %d polls, the page lacks %q:\n%s", polls, missing, page)
		}
	}
}

func TestAlertsFire(t *testing.T) {
	need(t, "promtool")
	t.Parallel()
	if out, err := exec.Command("promtool", "test", "rules", "../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
