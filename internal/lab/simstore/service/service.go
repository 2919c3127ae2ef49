// Package service serves a simstore.Store over the S3 protocol, together with
// an API that changes its faults and reads its statistics.
package service

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// Serve answers requests until ctx ends. Then it drops its connections, as an
// outage would: some may be waiting for one to end.
func Serve(ctx context.Context, listener net.Listener, store *simstore.Store) error {
	server := &http.Server{Handler: NewHandler(store), ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// NewHandler serves the object KEY of BUCKET from the store's name BUCKET/KEY.
// Every bucket exists, and every signature is accepted.
func NewHandler(store *simstore.Store) http.Handler {
	control := newControlHandler(store)
	// No ServeMux in front: it would redirect keys that hold "//" or "..".
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, controlPath) {
			control.ServeHTTP(w, r)
		} else if isSick(store, r) {
			http.Error(w, "<Error><Code>ServiceUnavailable</Code></Error>", http.StatusServiceUnavailable)
		} else {
			serveS3(store, w, r)
		}
	})
}

func isSick(store *simstore.Store, r *http.Request) bool {
	local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return ok && local.IP.String() == store.Faults().SickAddress
}

// serveS3 lets gofakes3 parse the request and write the reply. Its Backend
// interface has no room for a context or a client, so each request gets a
// backend, and a server, of its own. They cost a few allocations.
func serveS3(store *simstore.Store, w http.ResponseWriter, r *http.Request) {
	faults := store.Faults()
	x := &exchange{ResponseWriter: w, request: r, conn: store.Connect(accessKey(r)), habit: faults.Dates}
	if x.answeredSettings(faults) || x.answeredAsDirectory() {
		return
	}
	if feature := unsupported(r); feature != "" {
		http.Error(w, "<Error><Code>NotImplemented</Code><Message>The simulated store does not support "+
			feature+"</Message></Error>", http.StatusNotImplemented)
		return
	}
	gofakes3.New(x, gofakes3.WithTimeSkewLimit(0), gofakes3.WithMetadataSizeLimit(0),
		gofakes3.WithHostBucketBase("localhost")).Server().ServeHTTP(x, r)
	x.date(http.StatusOK) // if the reply has no body
	if x.etag != "" {
		w.Header().Set("ETag", x.etag) // in place of the MD5 that gofakes3 was spared
	}
}

// accessKey returns the key id of a request signed with SigV4, in a header or
// in the URL. It is how clients are told apart.
func accessKey(r *http.Request) string {
	_, credential, found := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	if !found {
		credential = r.URL.Query().Get("X-Amz-Credential")
	}
	key, _, _ := strings.Cut(credential, "/")
	return key
}

// unsupported names the feature of a request that would otherwise be silently
// misread: gofakes3 takes PUT ?tagging for an overwrite, for example.
func unsupported(r *http.Request) string {
	query := r.URL.Query()
	for _, feature := range []string{"uploads", "uploadId", "tagging", "acl", "attributes", "policy", "lifecycle", "retention", "legal-hold"} {
		if query.Has(feature) {
			return "?" + feature
		}
	}
	if r.Header.Get("If-Match") != "" && r.Method != http.MethodGet && r.Method != http.MethodHead {
		return "If-Match on writes"
	}
	if condition := r.Header.Get("If-None-Match"); r.Method == http.MethodPut && condition != "" && condition != "*" {
		return "If-None-Match on writes, other than *"
	}
	if r.Method == http.MethodPost && !query.Has("delete") {
		return "POST, other than to delete"
	}
	return ""
}
