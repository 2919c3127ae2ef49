package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"runtime"
	"strconv"
	"time"

	"github.com/soheilhy/cmux"

	"github.com/varvedb/varve/internal/server/status"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// Anybody may connect to --http, so these bound what strangers can hold.
const (
	headerLimit       = 10 * time.Second
	maxHeaderBytes    = 16 << 10
	maxWebConnections = 256
)

// newWeb returns a server whose probes work from the start. Neither sends the
// store anything, so polling them is free, and an outage of the store gets no
// node restarted: that would only lose its cache.
func (p *Process) newWeb() (*http.Server, *http.ServeMux) {
	mux := http.NewServeMux()
	probe := func(holds func() bool) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			if holds() {
				fmt.Fprintln(w, "ok")
			} else {
				http.Error(w, "not serving", http.StatusServiceUnavailable)
			}
		}
	}
	mux.Handle("GET /healthz", probe(p.started.Load))
	mux.Handle("GET /readyz", probe(p.canServe))
	mux.HandleFunc("GET /readyz/{database}", func(w http.ResponseWriter, r *http.Request) {
		probe(func() bool { return p.canServe() && p.isHomeOf(r.PathValue("database")) })(w, r)
	})
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: headerLimit, MaxHeaderBytes: maxHeaderBytes, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(p.cfg.Logger.Handler(), slog.LevelDebug),
	}, mux
}

// canServe reports whether a load balancer should send clients here.
func (p *Process) canServe() bool {
	return p.ready.Load() && !p.displaced.Load() && !p.system.ShutOut() && !p.clockDisputed() && !p.store.NotAtomic() && (p.cluster == nil || !p.cluster.Unfit())
}

// serveWeb speaks HTTP, and on the same port HTTPS if the node has a certificate.
func (p *Process) serveWeb(web *http.Server, listener net.Listener) {
	listener = &webListener{Listener: listener}
	if p.cfg.TLS != nil {
		both := cmux.New(listener)
		both.SetReadTimeout(headerLimit)
		go web.Serve(tls.NewListener(both.Match(cmux.TLS()), p.cfg.TLS))
		listener = both.Match(cmux.Any())
		go both.Serve()
	}
	go web.Serve(listener)
}

// webListener closes its oldest connection when it has too many. To refuse the newest would let a flood fail the probes.
type webListener struct {
	net.Listener
	lobby quota.Lobby
}

func (l *webListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	leave := l.lobby.Enter(conn)
	l.lobby.Thin(min(maxWebConnections, quota.FileLimit()/4))
	return &webConn{conn.(*net.TCPConn), leave}, nil
}

type webConn struct {
	*net.TCPConn
	leave func()
}

func (c *webConn) Close() error {
	c.leave()
	return c.TCPConn.Close()
}

func (p *Process) addAdminPages(mux *http.ServeMux) {
	pages := http.NewServeMux()
	pages.Handle("/", p.gatherer.Handler(status.Super))
	pages.HandleFunc("/debug/pprof/", pprof.Index)
	pages.HandleFunc("/debug/pprof/goroutine", serveStacks)
	pages.HandleFunc("/debug/pprof/profile", pprof.Profile)
	pages.HandleFunc("/debug/pprof/trace", pprof.Trace)
	// The page is most wanted in an outage of the store, when no login can be confirmed. Whoever was an
	// administrator when this node last knew may then see the cluster's health, and no more of its tenants than a stranger may.
	// The profiler is not for staff, since a stack shows the arguments of its calls.
	mux.Handle("GET /", p.forAdmins(pages, p.gatherer.Handler(status.Staff), p.gatherer.Handler(status.Unconfirmed)))
}

// serveStacks groups the stacks of a busy node, even if asked for each. To print each one Go stops the
// process, for a second or two with 4,000 sessions, and the node's peers would take its databases over.
func serveStacks(w http.ResponseWriter, r *http.Request) {
	const mostToStopFor = 1000
	if detail, _ := strconv.Atoi(r.FormValue("debug")); detail > 1 && runtime.NumGoroutine() > mostToStopFor {
		r.Form.Set("debug", "1")
	}
	pprof.Index(w, r)
}

// forAdmins serves accounts that have SUPER or a staff privilege. It uses unconfirmedPages if this node's accounts may be out of date.
func (p *Process) forAdmins(superPages, staffPages, unconfirmedPages http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.cfg.RequireTLS && r.TLS == nil {
			http.Redirect(w, r, "https://"+r.Host+r.URL.RequestURI(), http.StatusTemporaryRedirect)
			return
		}
		if !p.ready.Load() {
			p.explainNotReady(w)
			return
		}
		confirmed := p.webLogins.current(p.engine.SyncForLogin)
		switch admitted, isSuper := p.admit(w, r); {
		case !admitted:
		case !confirmed:
			unconfirmedPages.ServeHTTP(w, r)
		case isSuper:
			superPages.ServeHTTP(w, r)
		default:
			staffPages.ServeHTTP(w, r)
		}
	})
}

func (p *Process) explainNotReady(w http.ResponseWriter) {
	text := "This node cannot check logins: it is starting, standing by or stopping."
	if silence := p.store.Silence(); silence > silenceWarning { // as /metrics tells anyone
		text = fmt.Sprintf("The store has not answered for %v, so this node cannot start, or check logins.", silence.Round(time.Second))
	}
	http.Error(w, text+" See its log and /metrics.", http.StatusServiceUnavailable)
}

var errNotAdmin = errors.New("not the login of an account that has SUPER or a staff privilege")

// admit answers a request itself, unless it is from an account that has SUPER or a staff privilege.
func (p *Process) admit(w http.ResponseWriter, r *http.Request) (admitted, isSuper bool) {
	login := account.Login{User: account.Root, Encrypted: r.TLS != nil}
	login.Host, _, _ = net.SplitHostPort(r.RemoteAddr)
	user, password, given := r.BasicAuth()
	if given {
		login.User, login.Password = user, password
	}
	// No password will do only on this machine, and not for a foreign site whose name has been pointed at it.
	local := isLoopback(login.Host) && isLoopback((&url.URL{Host: r.Host}).Hostname())
	verify := func() error {
		if login.Password != "" || local {
			admitted, isSuper = account.IsStaff(p.engine.Grants(), login)
		}
		if !admitted {
			return errNotAdmin
		}
		return nil
	}
	// A browser first asks with no login at all, which is no guess.
	if !given && verify() == nil || given && p.logins.Attempt(r.Context(), login.User, login.Host, verify) == nil {
		return true, isSuper
	}
	w.Header().Set("WWW-Authenticate", `Basic realm="Varve", charset="UTF-8"`)
	http.Error(w, "Log in as root, or as another account that has the privilege VARVE_MONITOR or SUPER.", http.StatusUnauthorized)
	return false, false
}

func isLoopback(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}
