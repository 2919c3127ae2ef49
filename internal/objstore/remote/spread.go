package remote

import (
	"context"
	"crypto/tls"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sickFor is how long an address that has failed gets no new connections.
	sickFor = 10 * time.Second
	// chosenDialLimit is less than a request's deadline, so that a dead address does not cost a try.
	chosenDialLimit = 2 * time.Second
)

// spreader is an HTTP client that spreads its connections over the addresses of the store's name, and leaves one that
// fails. Go's dialer always takes the first, so a retry or a hedge would share the fate of what it is meant to rescue.
type spreader struct {
	next   Sender
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial   func(ctx context.Context, network, address string) (net.Conn, error)

	mu        sync.Mutex
	turn      int
	addresses []netip.Addr // of the latest lookup
	failedAt  map[netip.Addr]time.Time
}

func newSpreader(t *http.Transport) *spreader {
	s := &spreader{lookup: net.DefaultResolver.LookupNetIP, turn: rand.IntN(1 << 16), failedAt: map[netip.Addr]time.Time{}}
	s.next, s.dial, t.DialContext = t.RoundTrip, t.DialContext, s.connect
	return s
}

// connect leaves the hard cases to Go's dialer, which tries every address of both families.
func (s *spreader) connect(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	found, err := s.lookup(ctx, "ip", host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	if chosen, ok := s.choose(found); ok {
		limited, cancel := context.WithTimeout(ctx, chosenDialLimit)
		defer cancel()
		if conn, err := s.dial(limited, network, net.JoinHostPort(chosen.String(), port)); err == nil {
			return conn, nil
		}
		s.failed(chosen)
	}
	return s.dial(ctx, network, address)
}

// choose takes turns among the sound addresses of the family that the resolver prefers, or else among them all.
func (s *spreader) choose(found []netip.Addr) (_ netip.Addr, ok bool) {
	var family []netip.Addr
	for _, a := range found {
		if a = a.Unmap(); a.Is4() == found[0].Unmap().Is4() {
			family = append(family, a)
		}
	}
	slices.SortFunc(family, netip.Addr.Compare) // a resolver that rotates must not undo the turns
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addresses = family
	if len(family) < 2 {
		return netip.Addr{}, false
	}
	if sound := s.soundLocked(); len(sound) > 0 {
		family = sound
	}
	s.turn++
	return family[s.turn%len(family)], true
}

func (s *spreader) soundLocked() []netip.Addr {
	maps.DeleteFunc(s.failedAt, func(_ netip.Addr, at time.Time) bool { return time.Since(at) > sickFor })
	return slices.DeleteFunc(slices.Clone(s.addresses), func(a netip.Addr) bool { return !s.failedAt[a].IsZero() })
}

// failed reports whether there is a better address. If the whole store is throttling there soon is none, so connections are kept.
func (s *spreader) failed(a netip.Addr) (leave bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failedAt[a] = time.Now()
	return len(s.soundLocked()) > 0 && len(s.addresses) > 1
}

func (s *spreader) Do(req *http.Request) (*http.Response, error) {
	var used atomic.Pointer[net.Conn]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { used.Store(new(plainConn(info.Conn))) }}
	resp, err := s.next.Do(req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	givenUp := context.Cause(req.Context()) == context.Canceled // as the loser of a hedge is
	if conn := used.Load(); conn != nil && !givenUp && (err != nil || resp.StatusCode >= http.StatusInternalServerError) {
		if remote, ok := (*conn).RemoteAddr().(*net.TCPAddr); ok && s.failed(remote.AddrPort().Addr().Unmap()) {
			(*conn).Close() // or else the retry would get this very connection
		}
	}
	return resp, err
}

func plainConn(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}
