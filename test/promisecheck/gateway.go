package main

import (
	"cmp"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"
)

// A gateway stands between one node and the store, and any log stores, as a company's proxy would.
type gateway struct {
	addr     string
	requests atomic.Int64
	mischief atomic.Pointer[mischief]

	mu   sync.Mutex
	free time.Time // when a narrow link has carried all that it was given
}

// mischief is what a gateway does wrong.
type mischief struct {
	reads, writes bool    // which requests it answers by itself
	share         float64 // and how many of those
	status        int     // with this status, or never if that is 0
	bandwidth     int     // bytes a second for all requests together, or 0 for no limit

	skew time.Duration // what it adds to the dates of replies
}

func newGateway(store string) *gateway {
	g := &gateway{addr: freeAddr()}
	g.mischief.Store(&mischief{})
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", cmp.Or(logStoreFor(r.In), store)
	}}
	forward.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	forward.FlushInterval, forward.ErrorLog = -1, log.New(io.Discard, "", 0)
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	forward.ModifyResponse = func(r *http.Response) error {
		if skew := g.mischief.Load().skew; skew != 0 {
			date, _ := http.ParseTime(r.Header.Get("Date"))
			r.Header.Set("Date", date.Add(skew).Format(http.TimeFormat))
		}
		r.Body = narrowed{r.Body, g}
		return nil
	}
	l, err := net.Listen("tcp", g.addr)
	must(err)
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !watchesLogStore(r) {
			g.requests.Add(1)
		}
		m, read := g.mischief.Load(), r.Method == "GET" || r.Method == "HEAD"
		if (read && m.reads || !read && m.writes) && rand.Float64() < m.share {
			m.answer(w, r)
			return
		}
		r.Body = narrowed{r.Body, g}
		forward.ServeHTTP(w, r)
	}))
	return g
}

func (m *mischief) answer(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	switch m.status {
	case 0:
		<-r.Context().Done()
	case 200: // with no ETag
		if r.Method != "PUT" || rand.IntN(2) == 0 {
			io.WriteString(w, "<html><body>Please sign in.</body></html>")
		}
	case 403:
		w.WriteHeader(403)
		io.WriteString(w, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
	default:
		w.WriteHeader(m.status)
	}
}

type narrowed struct {
	io.ReadCloser
	*gateway
}

func (b narrowed) Read(p []byte) (int, error) {
	bandwidth := b.mischief.Load().bandwidth
	if bandwidth == 0 {
		return b.ReadCloser.Read(p)
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), 4096)])
	b.mu.Lock()
	wait := max(0, time.Until(b.free)) + time.Duration(n)*time.Second/time.Duration(bandwidth)
	b.free = time.Now().Add(wait)
	b.mu.Unlock()
	time.Sleep(wait)
	return n, err
}
