package node

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/db"
)

const (
	// askLimit is how long a claimant has to answer. It leaves time for an idle
	// database to renew its lease.
	askLimit = 2 * time.Second
	// A node waits backoffUnit, doubled for each sign of a duel, before it claims.
	backoffUnit = 250 * time.Millisecond
	maxDoubling = 7
	// duelMemory is how long a node's own takeover of a database counts as such a sign.
	duelMemory = 5 * time.Minute
)

// NewOwnerURL returns the name by which a node with this HTTP address signs its
// claims, which is also where others can ask about them. Its random part tells
// this process from an earlier one on the same address.
func NewOwnerURL(httpAddress string) string { return OwnerURL(httpAddress, rand.Text()) }

// OwnerURL is NewOwnerURL for a process that has a unique name already.
func OwnerURL(httpAddress, process string) string {
	return "http://" + httpAddress + "/claims/" + process
}

// ServeClaims answers the questions that Solo asks at the owner's URL.
func (n *Node) ServeClaims(mux *http.ServeMux) {
	mux.HandleFunc("GET /claims/{owner}/{id}", func(w http.ResponseWriter, r *http.Request) {
		var id base.DatabaseID
		mine := r.PathValue("owner") == path.Base(n.cfg.Env.Owner) && id.UnmarshalText([]byte(r.PathValue("id"))) == nil
		_, disputed := n.cfg.Env.CheckClock() // then it commits nothing, and another had better take over
		if mine && disputed == nil && n.Serves(r.Context(), id) {
			w.WriteHeader(http.StatusNoContent)
		} else {
			http.NotFound(w, r)
		}
	})
}

// Solo decides when a node outside any cluster may take a database. A wrong
// decision costs time but never data, since the store fences the loser.
type Solo struct {
	Env *db.Env
	// Alone, if set, is this node, and it cannot forward to others. Then whoever has
	// the system database must have the rest: without it, a node serves no client.
	Alone *Node

	mu     sync.Mutex
	retook map[base.DatabaseID]retakes
}

// retakes counts this node's recent claims on a database that another had taken.
type retakes struct {
	count int
	last  time.Time
}

// Admit is a Config.Admit. It asks the last claimant, and goes ahead if that
// does not say that it serves the database. Two nodes that cannot hear each
// other would take it back and forth, so each round makes them wait longer.
func (s *Solo) Admit(ctx context.Context, id base.DatabaseID) error {
	claim, err := db.LastOwner(ctx, s.Env, id)
	if err != nil || claim.Released || claim.Owner == "" || claim.Owner == s.Env.Owner {
		return err
	}
	if _, err := s.Env.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, err) // it could commit nothing, so it had better not take over
	}
	if claimantServes(ctx, claim.Owner, id) && !s.outranks(ctx, id) {
		return fmt.Errorf("%w: %s serves it", base.ErrFenced, hostOf(claim.Owner))
	}
	return s.BackOff(ctx, id, claim.Unfinished)
}

func (s *Solo) outranks(ctx context.Context, id base.DatabaseID) bool {
	return s.Alone != nil && id != base.SystemDatabase && s.Alone.Serves(ctx, base.SystemDatabase)
}

// BackOff precedes a takeover from a node that may be alive. It waits longer for
// each that this node has recently made, and each unfinished one by any node.
func (s *Solo) BackOff(ctx context.Context, id base.DatabaseID, unfinished int) error {
	if duels := unfinished + s.countRetake(id); duels > 0 {
		wait := backoffUnit << min(duels-1, maxDoubling)
		return clock.Sleep(ctx, wait+mathrand.N(wait))
	}
	return nil
}

func (s *Solo) countRetake(id base.DatabaseID) (earlier int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retook == nil {
		s.retook = map[base.DatabaseID]retakes{}
	}
	if r := s.retook[id]; time.Since(r.last) < duelMemory {
		earlier = r.count
	}
	s.retook[id] = retakes{count: earlier + 1, last: time.Now()}
	return earlier
}

func claimantServes(ctx context.Context, ownerURL string, id base.DatabaseID) bool {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, ownerURL+"/"+id.String(), nil)
	if err != nil {
		return false
	}
	// A transport of its own goes through no proxy and keeps no connection.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusNoContent
}

func hostOf(ownerURL string) string {
	host, _, _ := strings.Cut(strings.TrimPrefix(ownerURL, "http://"), "/")
	return host
}
