package takeover

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// A copy of the store can have the original's very address, such as that of a proxy on each machine. So a node holds a contest, as in
// package kin, with whichever process runs where the system database was last claimed. If that has the same store ID but
// another store, this node has the copy: it has read a claim that was written elsewhere.
//
//	GET /claims/store/ID              204 if its store has that ID, and otherwise 404
//	PUT /claims/store/ID/probe/NAME   201 if it has created that probe, and 409 if its store had it

const (
	contestLimit = time.Minute
	contestPause = 5 * time.Second
)

var probeName = regexp.MustCompile(`^\d+-[A-Z2-7]+$`)

// Comparer compares a node's store with those of nodes that are not its peers.
type Comparer struct {
	Store *objstore.Client
	// StoreID is the same in a store and its copies.
	StoreID string
}

// Serve answers the comparisons of other nodes.
func (c Comparer) Serve(mux *http.ServeMux) {
	mux.HandleFunc("GET /claims/store/{id}", func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("id") == c.StoreID {
			w.WriteHeader(http.StatusNoContent)
		} else {
			http.NotFound(w, r)
		}
	})
	mux.HandleFunc("PUT /claims/store/{id}/probe/{name}", func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("name")
		if r.PathValue("id") != c.StoreID || !probeName.MatchString(name) {
			http.NotFound(w, r)
		} else if won, err := c.Store.Contest(r.Context(), "probe/"+name, []byte(c.StoreID)); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if won {
			w.WriteHeader(http.StatusCreated)
		} else {
			w.WriteHeader(http.StatusConflict)
		}
	})
}

// Compare is an address.Applicant's. It returns nil if the process at an owner's address has this store, or has nothing to say
// about it, as in release 0.3.0. Any error but address.ErrCopy means that it did not answer.
func (c Comparer) Compare(ctx context.Context, ownerURL string) error {
	_, err := c.contest(ctx, ownerURL)
	return err
}

// contest is Compare, and also reports whether that process has proved to have this very store.
func (c Comparer) contest(ctx context.Context, ownerURL string) (same bool, err error) {
	host := failover.HostOf(ownerURL)
	url := "http://" + host + "/claims/store/" + c.StoreID
	if status, _, err := ask(ctx, http.MethodGet, url, askLimit); status != http.StatusNoContent {
		return false, err
	}
	same, err = c.Store.SharedWith(ctx, func(ctx context.Context, name string) (bool, error) {
		status, _, err := ask(ctx, http.MethodPut, url+"/"+name, contestLimit)
		if err == nil && status != http.StatusCreated && status != http.StatusConflict {
			err = fmt.Errorf("%s answered a contest with status %d", host, status)
		}
		return status == http.StatusCreated, err
	}, []byte(c.StoreID))
	if err == nil && !same {
		return false, fmt.Errorf("%w of the store that the node at %s has", address.ErrCopy, host)
	}
	return same && err == nil, err
}

// ServedAt returns the host of the process that last claimed a store's system database, if it proves that it has this very store. Otherwise it returns "".
func ServedAt(ctx context.Context, store *objstore.Client) (string, error) {
	first, err := manifest.Read(ctx, store, base.SystemDatabase, 1)
	if err != nil {
		return "", err
	}
	last, err := manifest.Listed(ctx, store, base.SystemDatabase)
	if err != nil || last.Owner == "" {
		return "", err
	}
	if same, _ := (Comparer{store, first.Nonce}).contest(ctx, last.Owner); !same { // a process that does not answer has no say
		return "", nil
	}
	return failover.HostOf(last.Owner), nil
}

// CompareStores compares this node's store with that of each node for which it stands by. It returns nil when ctx ends, or an error if it has a copy.
func (s *Solo) CompareStores(ctx context.Context, c Comparer, every time.Duration) error {
	for compared := ""; clock.Sleep(ctx, every) == nil; {
		in := s.lastIncumbent()
		if in.Serves != failover.Yes || in.URL == compared {
			continue
		}
		switch err := c.Compare(ctx, in.URL); {
		case err == nil:
			compared = in.URL
		case errors.Is(err, address.ErrCopy):
			return fmt.Errorf("%w: check --store and the endpoint", err)
		default:
			clock.Sleep(ctx, contestPause)
		}
	}
	return nil
}
