package remote

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
)

// fourAddresses is a store whose name has four addresses, which all lead to one server.
type fourAddresses struct {
	*spreader
	mu     sync.Mutex
	dialed map[string]int
	byPeer map[string]string // the address that each connection was dialed to
}

type dialedConn struct {
	net.Conn
	remote net.Addr
}

func (c dialedConn) RemoteAddr() net.Addr { return c.remote }

func serveFour(t *testing.T, handle func(w http.ResponseWriter, address string)) *fourAddresses {
	f := &fourAddresses{dialed: map[string]int{}, byPeer: map[string]string{}}
	f.spreader = newSpreader(new(http.Transport))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.mu.Lock()
		defer f.mu.Unlock()
		handle(w, f.byPeer[r.RemoteAddr])
	}))
	t.Cleanup(server.Close)
	f.turn = -1
	f.lookup = func(context.Context, string, string) (found []netip.Addr, _ error) {
		for i := range byte(4) {
			found = append(found, netip.AddrFrom4([4]byte{127, 0, 0, 1 + i}))
		}
		return found, nil
	}
	f.dial = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, server.Listener.Addr().String())
		if err != nil {
			return nil, err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.dialed[address]++
		f.byPeer[conn.LocalAddr().String()] = address
		return dialedConn{conn, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}, nil
	}
	return f
}

// failures sends some requests, one at a time.
func (f *fourAddresses) failures(t *testing.T, requests int) (n int) {
	for range requests {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://store.invalid/", nil)
		resp, err := f.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, resp.Body)
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			n++
		}
	}
	return n
}

func TestConnectionsAreSpreadOverTheAddresses(t *testing.T) {
	f := serveFour(t, func(w http.ResponseWriter, _ string) { w.Header().Set("Connection", "close") })
	f.failures(t, 8)
	if len(f.dialed) != 4 || f.dialed["127.0.0.1:80"] != 2 {
		t.Errorf("dialed %v", f.dialed)
	}
}

func TestASickAddressIsLeft(t *testing.T) {
	f := serveFour(t, func(w http.ResponseWriter, address string) {
		if address == "127.0.0.1:80" {
			http.Error(w, "sick", http.StatusServiceUnavailable)
		}
	})
	if n := f.failures(t, 20); n != 1 {
		t.Errorf("%d requests failed; dialed %v", n, f.dialed)
	}
}

func TestAStoreThatThrottlesEverywhereKeepsItsConnections(t *testing.T) {
	f := serveFour(t, func(w http.ResponseWriter, _ string) { http.Error(w, "slow down", http.StatusServiceUnavailable) })
	f.failures(t, 50)
	if len(f.byPeer) > 8 {
		t.Errorf("dialed %v", f.dialed)
	}
}
