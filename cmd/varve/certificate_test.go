package main

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A renewal that works is in docs/first-cluster.md, which a test follows.
func TestABadCertificateLeavesTheOldOneInUse(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	write := func(name, kind string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	var pairs keyPairs
	pair, err := pairs.load(write("crt", "CERTIFICATE", lender.Certificate().Raw), write("key", "PRIVATE KEY", key))
	if err != nil {
		t.Fatal(err)
	}
	write("key", "PRIVATE KEY", key[:len(key)/2])
	var log strings.Builder
	pairs.reload(slog.New(slog.NewTextHandler(&log, nil)))
	if offered, _ := pair.forServer(nil); !offered.Leaf.Equal(lender.Certificate()) || !strings.Contains(log.String(), "keeping the old certificate") {
		t.Errorf("it offers %v, and logged %s", offered.Leaf.Subject, &log)
	}
}
