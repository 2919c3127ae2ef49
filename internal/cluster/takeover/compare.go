package takeover

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/objstore"
)

// A copy of the store can have the original's very address, such as that of a proxy on each machine. So a node that stands
// by holds one contest with the node that serves, as in package kin. If they differ, the spare has the copy:
// it has read a claim that the other wrote elsewhere.

const (
	contestLimit = time.Minute
	contestPause = 5 * time.Second
)

var probeName = regexp.MustCompile(`^\d+-[A-Z2-7]+$`)

func answerContest(w http.ResponseWriter, r *http.Request, store *objstore.Client) {
	name := r.PathValue("name")
	if !probeName.MatchString(name) {
		http.NotFound(w, r)
	} else if won, err := store.Contest(r.Context(), "probe/"+name, []byte(r.PathValue("owner"))); err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if won {
		w.WriteHeader(http.StatusCreated)
	} else {
		w.WriteHeader(http.StatusConflict)
	}
}

// CompareStores compares this node's store with that of each node for which it stands by. It returns nil when ctx ends, or an error if it has a copy.
func (s *Solo) CompareStores(ctx context.Context, every time.Duration) error {
	for compared := ""; clock.Sleep(ctx, every) == nil; {
		in := s.lastIncumbent()
		if in.Serves != failover.Yes || in.URL == compared {
			continue
		}
		if differs, err := s.differs(ctx, in.URL); err != nil {
			clock.Sleep(ctx, contestPause)
		} else if differs {
			return fmt.Errorf("--store is a copy of the store that %s serves: check --store and the endpoint", failover.HostOf(in.URL))
		} else {
			compared = in.URL
		}
	}
	return nil
}

// differs returns false if the owner holds no contests, as in release 0.3.0.
func (s *Solo) differs(ctx context.Context, ownerURL string) (bool, error) {
	challenge := []byte(path.Base(ownerURL))
	name, err := s.Env.Store.Challenge(ctx, challenge)
	if err != nil {
		return false, err
	}
	switch status, _, err := ask(ctx, http.MethodPut, ownerURL+"/"+name, contestLimit); status {
	case http.StatusCreated:
		return s.Env.Store.ChallengeStands(ctx, name, challenge)
	case http.StatusServiceUnavailable:
		return false, fmt.Errorf("%s cannot reach the store", failover.HostOf(ownerURL))
	default:
		return false, err
	}
}
