// Package remote is what the Buckets that speak HTTP have in common: their connections, the
// meaning of statuses, and the handling of URLs, bodies, pages and deletes.
package remote

import (
	"crypto/tls"
	"net/http"
	"time"
)

// Sender is a function that each maker's library can take for its HTTP client. Unlike an http.Client it follows
// no redirect, and its errors do not repeat the request's URL, which may hold a signature.
type Sender func(*http.Request) (*http.Response, error)

func (s Sender) Do(req *http.Request) (*http.Response, error)        { return s(req) }
func (s Sender) RoundTrip(req *http.Request) (*http.Response, error) { return s(req) }

// NewSender returns one that works on a copy of a transport, such as http.DefaultTransport. It spreads its connections,
// reports dates and progress as a Bucket must, and fails any success or 404 that check does not take for the store's.
func NewSender(base http.RoundTripper, check func(*http.Request, *http.Response) error) Sender {
	t := base.(*http.Transport).Clone()
	tune(t)
	return dateReporter{impostorFilter{progressReporter{newSpreader(t).Do}.Do, check}.Do}.Do
}

func tune(t *http.Transport) {
	// HTTP/2 would put the log, a bulk upload and its hedge on one connection.
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.ForceAttemptHTTP2 = false
	// The Client limits concurrency. A limit here would be a queue without priorities.
	t.MaxConnsPerHost = 0
	t.MaxIdleConns = 0
	t.MaxIdleConnsPerHost = 8192
	// S3 closes a connection that is idle for about 20 s; a request that races
	// with that fails.
	t.IdleConnTimeout = 15 * time.Second
	t.DisableCompression = true
	if t.TLSClientConfig == nil {
		t.TLSClientConfig = &tls.Config{}
	}
	t.TLSClientConfig.NextProtos = nil
	t.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
}
