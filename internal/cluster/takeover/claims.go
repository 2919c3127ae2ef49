package takeover

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/hosting"
)

// A node signs its claims with a URL, at which a node that is not its peer can ask about them:
//
//	GET URL/ID   204 if it serves that database, and otherwise 404
//	GET URL      the ids of the databases that it has open, as JSON

const (
	// askLimit is how long a claimant has to answer. It leaves time for an idle
	// database to renew its lease.
	askLimit = 2 * time.Second
	// The list of open databases only saves time, so it is not waited for long.
	listLimit    = 250 * time.Millisecond
	maxListBytes = 4 << 20
)

// NewOwnerURL returns the name by which a node with this HTTP address signs its
// claims, which is also where others can ask about them. Its random part tells
// this process from an earlier one on the same address, and is tagged with its build as an rpc.ID is.
func NewOwnerURL(httpAddress string) string {
	return "http://" + httpAddress + "/claims/" + rand.Text() + version.Supported.Tag()
}

// OwnerURL is NewOwnerURL for a member of a cluster, which has a unique name already.
// The URL's user is the objstore.AddressHash by which it reaches the store.
func OwnerURL(httpAddress, process, storeAddress string) string {
	return "http://" + storeAddress + "@" + httpAddress + "/claims/" + process
}

// ServeClaims answers questions at the owner's URL, and returns those who ask them.
func ServeClaims(mux *http.ServeMux, n *hosting.Node, env *db.Env) *Spares {
	spares := new(Spares)
	isMine := func(r *http.Request) bool { return r.PathValue("owner") == path.Base(env.Owner) }
	mux.HandleFunc("GET /claims/{owner}/{id}", func(w http.ResponseWriter, r *http.Request) {
		spares.hear(r)
		var id base.DatabaseID
		if isMine(r) && id.UnmarshalText([]byte(r.PathValue("id"))) == nil && keeps(r.Context(), n, env, id) {
			w.WriteHeader(http.StatusNoContent)
		} else {
			http.NotFound(w, r)
		}
	})
	mux.HandleFunc("GET /claims/{owner}", func(w http.ResponseWriter, r *http.Request) {
		if isMine(r) {
			json.NewEncoder(w).Encode(slices.Collect(maps.Keys(n.All())))
		} else {
			http.NotFound(w, r)
		}
	})
	return spares
}

// keeps reports whether another node had better leave a database here.
func keeps(ctx context.Context, n *hosting.Node, env *db.Env, id base.DatabaseID) bool {
	_, disputed := env.CheckClock() // then this node commits nothing
	if disputed == nil && n.Serves(ctx, id) {
		return true
	}
	// A clean close is quicker than a takeover, which would cut it short.
	if n.Closing(id) {
		n.Released(ctx, id)
	}
	return false
}

func askServes(ctx context.Context, ownerURL string, id base.DatabaseID) failover.Answer {
	status, _, err := ask(ctx, http.MethodGet, ownerURL+"/"+id.String(), askLimit)
	return failover.AnswerOf(status == http.StatusNoContent, err)
}

// askOpen returns false if the node does not say which databases it has open. Release 0.1.0 does not.
func askOpen(ctx context.Context, ownerURL string) (ids []base.DatabaseID, ok bool) {
	status, body, err := ask(ctx, http.MethodGet, ownerURL, listLimit)
	ok = err == nil && status == http.StatusOK && json.Unmarshal(body, &ids) == nil
	return ids, ok
}

func ask(ctx context.Context, method, url string, limit time.Duration) (status int, body []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set(versionHeader, strconv.Itoa(int(version.Latest)))
	// A transport of its own goes through no proxy and keeps no connection.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxListBytes))
	return response.StatusCode, body, err
}
