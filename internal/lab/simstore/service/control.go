package service

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// No bucket's name starts with an underscore. These paths suffer no faults.
const (
	controlPath = "/_simstore/"
	faultsPath  = controlPath + "faults"
	statsPath   = controlPath + "stats"
	emptyPath   = controlPath + "empty"
)

const maxControlBytes = 1 << 20

func newControlHandler(store *simstore.Store) http.Handler {
	var changing sync.Mutex // so that one PATCH does not undo another
	change := func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxControlBytes))
		if err == nil {
			changing.Lock()
			err = changeFaults(store, body, r.Method == http.MethodPatch)
			changing.Unlock()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		writeJSON(w, store.Faults())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT "+faultsPath, change)
	mux.HandleFunc("PATCH "+faultsPath, change)
	mux.HandleFunc("GET "+faultsPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, store.Faults()) })
	mux.HandleFunc("GET "+statsPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, store.Stats()) })
	mux.HandleFunc("POST "+emptyPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := store.Empty(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		writeJSON(w, store.Stats())
	})
	return mux
}

// changeFaults changes nothing if any of the body is wrong.
func changeFaults(store *simstore.Store, body []byte, keepOthers bool) error {
	var faults simstore.Faults
	if keepOthers {
		faults = store.Faults()
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil {
		return fmt.Errorf("faults: %w", err)
	}
	if err := faults.Validate(); err != nil {
		return err
	}
	store.SetFaults(faults)
	return nil
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(value) // fails only if the client has left
}

// Control is a client of a running service's control API.
type Control struct {
	// Endpoint is the URL that S3 clients use, such as http://127.0.0.1:9000.
	Endpoint string
}

// Faults returns the faults in force.
func (c Control) Faults(ctx context.Context) (faults simstore.Faults, err error) {
	err = c.call(ctx, http.MethodGet, faultsPath, nil, &faults)
	return faults, err
}

// SetFaults replaces all the faults.
func (c Control) SetFaults(ctx context.Context, faults simstore.Faults) error {
	return c.call(ctx, http.MethodPut, faultsPath, faults, new(simstore.Faults))
}

// Patch changes some faults, named as in JSON: {"outage": "refuse"}.
func (c Control) Patch(ctx context.Context, changes map[string]any) error {
	return c.call(ctx, http.MethodPatch, faultsPath, changes, new(simstore.Faults))
}

// SetOutage cuts off the client with the given access key id or, given
// NoOutage, lets it back.
func (c Control) SetOutage(ctx context.Context, accessKey string, outage simstore.Outage) error {
	return c.Patch(ctx, map[string]any{"client-outages": map[string]simstore.Outage{accessKey: outage}})
}

// Empty removes every object in one step.
func (c Control) Empty(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, emptyPath, nil, new(simstore.Stats))
}

// Stats returns what the service has counted since it started.
func (c Control) Stats(ctx context.Context) (stats simstore.Stats, err error) {
	err = c.call(ctx, http.MethodGet, statsPath, nil, &stats)
	return stats, err
}

func (c Control) call(ctx context.Context, method, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Endpoint, "/")+path, &body)
	if err != nil {
		return err
	}
	request.Close = true // a kept connection would be dead after a restart
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(reason))
	}
	return json.NewDecoder(response.Body).Decode(out)
}
