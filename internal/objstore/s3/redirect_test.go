package s3_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

func TestARedirectedCreateIsSignedAgainAndKeepsItsCondition(t *testing.T) {
	var firstSignature atomic.Value
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if signature := r.Header.Get("Authorization"); string(body) != "data" || r.Header.Get("If-None-Match") != "*" || signature == "" || signature == firstSignature.Load() {
			t.Errorf("got %q with %v", body, r.Header)
		}
		w.Header().Set("ETag", `"1"`)
	}))
	defer target.Close()
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		firstSignature.Store(r.Header.Get("Authorization"))
		http.Redirect(w, r, target.URL+r.RequestURI, http.StatusTemporaryRedirect)
	})
	if err := b.Create(t.Context(), "x", []byte("data")); err != nil {
		t.Error(err)
	}
}

func TestALoopOfRedirectsIsARejection(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.RequestURI, http.StatusTemporaryRedirect)
	})
	if _, err := b.Get(t.Context(), "x", objstore.Range{}); !errors.Is(err, objstore.ErrRejected) {
		t.Error(err)
	}
}
