package server_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/server/status"
)

// get takes a login as USER:PASSWORD, and follows no redirect.
func get(t *testing.T, url, login string, edits ...func(*http.Request)) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	if user, password, ok := strings.Cut(login, ":"); ok {
		request.SetBasicAuth(user, password)
	}
	for _, edit := range edits {
		edit(request)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}

func site(p *server.Process) string { return "http://" + p.HTTPAddr.String() }

func TestAdminPagesNeedSuper(t *testing.T) {
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "secret")
	must(t, err)
	must(t, exec(p, "root:secret", `create user tenant identified by 'pw'; grant select on *.* to tenant;
		create user ops identified with caching_sha2_password by 'pw'; grant super on *.* to ops;
		create user secure identified by 'pw' require ssl; grant super on *.* to secure;
		create user away@'10.1.2.3' identified by 'pw'; grant super on *.* to away@'10.1.2.3'`))
	expect := func(login string, want int, paths ...string) {
		t.Helper()
		var requests sync.WaitGroup // side by side, as each failed login is delayed by up to a second
		for _, path := range paths {
			requests.Go(func() {
				if code, _ := get(t, site(p)+path, login); code != want {
					t.Errorf("%s as %q: status %d, want %d", path, login, code, want)
				}
			})
		}
		requests.Wait()
	}
	admin := []string{"/", "/status.json", "/status.js", "/debug/pprof/", "/debug/pprof/heap"}
	for _, login := range []string{"", "root:", "root:wrong", "nobody:secret", "tenant:pw", "ops:", "ops:wrong", "secure:pw", "away:pw"} {
		expect(login, http.StatusUnauthorized, append(admin, "/debug/pprof/profile", "/debug/pprof/trace")...)
	}
	expect("root:secret", http.StatusOK, admin...)
	expect("ops:pw", http.StatusOK, admin...)
	expect("", http.StatusOK, "/healthz", "/readyz", "/metrics")
	must(t, exec(p, "root:secret", "revoke super on *.* from ops"))
	expect("ops:pw", http.StatusUnauthorized, admin...)
}

func TestUnfinishedRequestsAreBounded(t *testing.T) {
	t.Parallel()
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "")
	must(t, err)
	pad := func(r *http.Request) { r.Header.Set("Padding", strings.Repeat("a", 100<<10)) }
	if status, _ := get(t, site(p)+"/healthz", "", pad); status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a request with 100 KiB of headers got %d", status)
	}
	var oldest net.Conn
	for range 300 {
		conn, err := net.Dial("tcp", p.HTTPAddr.String())
		must(t, err)
		defer conn.Close()
		if oldest == nil { // once it has been answered, it may idle for minutes
			oldest = conn
			conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"))
		}
	}
	oldest.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(io.Discard, oldest); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest of 300 connections was kept")
	}
	if status, _ := get(t, site(p)+"/healthz", ""); status != http.StatusOK {
		t.Errorf("a probe got %d", status)
	}
}

func TestNoPasswordDoesOnlyOnThisMachine(t *testing.T) {
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "")
	must(t, err)
	if code, _ := get(t, site(p), ""); code != http.StatusOK {
		t.Errorf("from this machine: status %d", code)
	}
	if code, _ := get(t, site(p), "root:", func(r *http.Request) { r.Host = "rebound.example" }); code != http.StatusUnauthorized {
		t.Errorf("under another site's name: status %d", code)
	}
}

func TestRequireTLSKeepsPasswordsOffPlainHTTP(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	cfg := config(simstore.NewMemory(), "127.0.0.1:0", "secret")
	cfg.TLS, cfg.RequireTLS = &tls.Config{Certificates: lender.TLS.Certificates}, true
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	for url, want := range map[string]int{
		site(p): http.StatusTemporaryRedirect, site(p) + "/readyz": http.StatusOK, "https://" + p.HTTPAddr.String(): http.StatusOK,
	} {
		if code, _ := get(t, url, "root:secret"); code != want {
			t.Errorf("%s: status %d, want %d", url, code, want)
		}
	}
}

// eventually is for what a node does in the background, a second or two later.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw", what)
		}
	}
}

type syncBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *syncBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *syncBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func TestStatusAndLogSpeakOfDatabasesByName(t *testing.T) {
	t.Parallel()
	var log syncBuffer
	cfg, began := config(simstore.NewMemory(), "127.0.0.1:0", ""), time.Now()
	cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", `create database shop; create table shop.t (id int); call varve.set_pace('shop', '25');
		call varve.set_retention('shop', '3d'); create database old; drop database old`))

	var s status.Status
	eventually(t, "the commit", func() bool {
		_, body := get(t, site(p)+"/status.json", "")
		must(t, json.Unmarshal([]byte(body), &s))
		return len(s.Databases) == 2 && s.Databases[1].CommitsPerSecond > 0 && len(s.Windows) == 2
	})
	if d := s.Databases[1]; d.Name != "shop" || d.State != "open" || d.Owner != s.Nodes[0].Name || d.Pace != 25 ||
		len(s.Warnings) != 1 || !strings.HasPrefix(s.Warnings[0], "there is no backup policy") {
		t.Errorf("got %+v, with warnings %q", d, s.Warnings)
	}
	if old, shop := s.Windows[0], s.Windows[1]; !old.Dropped || shop.Dropped || shop.RetentionSeconds != 3*86400 || shop.Earliest.Before(began) {
		t.Errorf("restorable: %+v", s.Windows)
	}
	for _, want := range []string{`"database opened" db=\w+ .*database=shop`, `command=set_pace args="\[shop 25\]"`} {
		if !regexp.MustCompile(want).MatchString(log.String()) {
			t.Errorf("no match for %s in the log:\n%s", want, &log)
		}
	}
}

func TestPaceReachesTheLog(t *testing.T) {
	t.Parallel()
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "")
	must(t, err)
	must(t, exec(p, "root", "create database d; create table d.t (id int); call varve.set_pace('d', '2')"))
	// A stall of the machine can make one round slow, but only the pace makes them all so.
	slowRounds := 0
	eventually(t, "three commits take two intervals, four times running", func() bool {
		began := time.Now()
		must(t, exec(p, "root", strings.Repeat("insert into d.t values (1);", 3)))
		slowRounds++
		if time.Since(began) < time.Second {
			slowRounds = 0
		}
		return slowRounds == 4
	})
}

func TestAlertsAndTheGuideMatchTheMetrics(t *testing.T) {
	cfg, _ := withLogStores(t)
	cfg.CertificateExpiries = func() map[string]time.Time { return map[string]time.Time{"clients": time.Now()} }
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", "create database d; create table d.t (id int)"))
	_, metrics := get(t, site(p)+"/metrics", "root:")
	for _, want := range []string{
		`varve_database_commit_wait_seconds_count{database="d"} 1`,
		// varve bench reads these.
		"varve_restarts_total ", "varve_store_dollars_total ", `varve_store_requests_total{kind="create"} `, `varve_store_bytes_total{direction="read"} `,
		`varve_log_store_requests_total{kind="create",store=`, `varve_log_store_dollars_total{store=`,
	} {
		if !strings.Contains(metrics, "\n"+want) {
			t.Errorf("/metrics lacks %s", want)
		}
	}
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	guide, err := os.ReadFile("../../docs/operations.md")
	must(t, err)

	for _, used := range regexp.MustCompile(`\b((?:varve|process)_\w+)(?:\{(\w+="\w+")\})?`).FindAllStringSubmatch(string(alerts), -1) {
		if !regexp.MustCompile(`(?m)^` + used[1] + `\b.*` + used[2]).MatchString(metrics) {
			t.Errorf("an alert uses %s, which does not exist", used[0])
		}
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(alerts), -1) {
		if !strings.Contains(string(guide), "**"+alert[1]+"**") {
			t.Errorf("the guide does not say what to do for %s", alert[1])
		}
	}
	for _, metric := range regexp.MustCompile(`# TYPE varve_(?:database_)?(\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(string(guide), "`"+metric[1]+"`") {
			t.Errorf("the guide does not list %s", metric[1])
		}
	}
}

func TestANodeThatStandsByIsHealthyButNotReady(t *testing.T) {
	bucket := simstore.NewMemory()
	first, err := start(t.Context(), t, bucket, "127.0.0.1:0", "")
	must(t, err)
	cfg := config(bucket, "127.0.0.1:0", "")
	cfg.HTTP = clustertest.FreeAddress(t)
	answers := func(path string) int {
		response, err := http.Get("http://" + cfg.HTTP + path)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	started := make(chan error, 1)
	go func() {
		_, err := startWith(t.Context(), t, cfg)
		started <- err
	}()
	eventually(t, "it healthy", func() bool { return answers("/healthz") == http.StatusOK })
	if answers("/readyz") != http.StatusServiceUnavailable || answers("/") != http.StatusServiceUnavailable || answers("/metrics") != http.StatusOK {
		t.Error("it should offer metrics, and nothing else")
	}
	first.Close()
	must(t, <-started)
	if answers("/readyz") != http.StatusOK {
		t.Error("it took over, but is not ready")
	}
}

func TestABusyNodeDoesNotStopForADumpOfItsStacks(t *testing.T) {
	p, err := start(t.Context(), t, simstore.NewMemory(), "127.0.0.1:0", "secret")
	must(t, err)
	for range 1000 {
		go func() { <-t.Context().Done() }()
	}
	if _, page := get(t, site(p)+"/debug/pprof/goroutine?debug=2", "root:secret"); !strings.HasPrefix(page, "goroutine profile: total") {
		t.Errorf("the page begins %.80q, and so is not the profile that Go takes while the program runs", page)
	}
}
