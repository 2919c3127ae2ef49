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
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/rig/rigtest"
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
		if r.Header.Del("Accept-Encoding"); r.URL.Path == "/drive-status.js" {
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
	if complaint := regexp.MustCompile(`.*:CONSOLE.*`).FindString(console.String()); complaint != "" {
		t.Error(complaint)
	}
	return string(dom), asked.Load()
}

func TestStatusPageInABrowser(t *testing.T) {
	need(t, "chromium")
	t.Parallel()
	r := rigtest.Start(t, "--latency", "5ms")
	etcd, err := r.StartEtcd(t.Context(), "127.0.0.1:0")
	must(t, err)
	first := rigtest.StartNode(t, r, "first", etcd.Join("first")...)
	second := rigtest.StartNode(t, r, "second", etcd.Join("second")...)
	db := rigtest.Connect(t, first.MySQL, "")
	_, err = db.Exec("create database shop; create table shop.t (id int); create database `<img src=x onerror=alert(1)>`;" +
		"create user ops identified by 'secret'; grant super on *.* to ops; call varve.move('shop', 'second'); call varve.move('mysql', 'first')")
	must(t, err)
	selling, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for selling.Err() == nil {
			db.ExecContext(selling, "insert into shop.t values (1)")
			time.Sleep(50 * time.Millisecond)
		}
	}()

	page := awaitPage(t, first.HTTP,
		`All is well · 2 nodes · 3 databases`,
		`id="commits">[1-9]`,
		`id="waits-plot".*class="line" d="M[\d.,]+L[\d.,]+L`,
		`>shop</td><td class=""><span class=""><i class="dot good"></i>open</span></td><td class="">second<`,
		`&lt;img src=x onerror=alert\(1\)&gt;`,
		`data-rows-unfiltered="3" data-rows-filtered="1"`,
		`<code class="">varve restore shop --to \S+Z --as shop_restored</code>`)
	if strings.Contains(page, "NaN") || strings.Contains(page, "undefined") || strings.Contains(page, "<img src=\"x\"") {
		t.Errorf("the page is garbled:\n%s", page)
	}
	restore := strings.Fields(regexp.MustCompile(`varve (restore .*?)</code>`).FindStringSubmatch(page)[1])
	if out, err := r.Command("admin", append(restore, "--server", first.MySQL)...).CombinedOutput(); err != nil {
		t.Errorf("the command that the page offered failed: %s", out)
	}

	stop()
	second.Pause()
	awaitPage(t, freezeStatus(t, first.HTTP), `<li class="">second (is down|did not answer)`)
}

// freezeStatus returns a stand-in for a node, whose status stays what it is now. A
// silent node is listed only until etcd drops it, and a browser may take longer to start.
func freezeStatus(t *testing.T, node string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	request, status := httptest.NewRequest(http.MethodGet, "http://"+node+"/status.json", nil), httptest.NewRecorder()
	request.SetBasicAuth("ops", "secret")
	if proxy.ServeHTTP(status, request); status.Code != http.StatusOK {
		t.Fatalf("status %d: %s", status.Code, status.Body)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/status.json" {
			w.Write(status.Body.Bytes())
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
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
