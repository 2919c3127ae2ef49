package gcs

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

// The emulator takes no credentials, so this server is both the store and the issuer of tokens.
func TestAServiceAccountsTokenIsSent(t *testing.T) {
	var known atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/token" && known.Load():
			io.WriteString(w, `{"access_token": "issued", "token_type": "Bearer", "expires_in": 3600}`)
		case r.Header.Get("Authorization") == "Bearer issued":
			io.WriteString(w, `{"kind": "storage#object"}`)
		default:
			http.Error(w, `{"error": "invalid_grant"}`, http.StatusBadRequest)
		}
	}))
	defer server.Close()
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	account := fmt.Appendf(nil, `{"type": "service_account", "client_email": "varve@test.invalid", "token_uri": %q, "private_key": %q}`,
		server.URL+"/token", pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	path := filepath.Join(t.TempDir(), "account.json")
	if err := os.WriteFile(path, account, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", path)
	b, err := (&bucket{name: "bucket"}).connect(t.Context(), server.URL, true)
	if err != nil {
		t.Fatal(err)
	}
	if err := b.Create(t.Context(), "x", nil); !errors.Is(err, objstore.ErrRejected) {
		t.Errorf("with an unknown key: %v", err)
	}
	known.Store(true)
	if err := b.Create(t.Context(), "x", nil); err != nil {
		t.Error(err)
	}

	west := &bucket{name: "bucket", profile: "west"}
	if _, err := west.connect(t.Context(), server.URL, true); !errors.Is(err, objstore.ErrNoCredentials) {
		t.Errorf("with a profile that is not set: %v", err)
	}
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", os.DevNull)
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS_WEST", path)
	if b, err = west.connect(t.Context(), server.URL, true); err == nil {
		err = b.Create(t.Context(), "x", nil)
	}
	if err != nil {
		t.Errorf("with a profile: %v", err)
	}
}
