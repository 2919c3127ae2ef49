package takeover

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
)

// versionHeader gives the latest cluster version of a node that asks about a claim. Release 0.3.0 sends none.
const versionHeader = "Varve-Cluster-Version"

// Spares finds the nodes that stand by. They leave no trace in the store, so only their questions show them.
type Spares struct {
	listeners sync.Map // of chan string, as keys
}

func (s *Spares) hear(r *http.Request) {
	if latest, _ := strconv.Atoi(r.Header.Get(versionHeader)); latest >= int(version.Latest) {
		return
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	for listener := range s.listeners.Range {
		select {
		case listener.(chan string) <- host:
		default: // it will ask again
		}
	}
}

// Older listens for as long as a question may take, and returns the hosts of the spares that run an older build.
// It goes by no earlier question, since a spare that is stopped does not say so.
func (s *Spares) Older(ctx context.Context) ([]string, error) {
	heard := make(chan string, 256)
	s.listeners.Store(heard, nil)
	err := clock.Sleep(ctx, askLimit)
	s.listeners.Delete(heard)
	hosts := map[string]bool{}
	for len(heard) > 0 {
		hosts[<-heard] = true
	}
	return slices.Sorted(maps.Keys(hosts)), err
}
