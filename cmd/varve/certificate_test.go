package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// certify writes a self-signed certificate for an address, and its key. It is valid between two numbers of days from now.
func certify(t *testing.T, dir, address string, fromDays, toDays int) (certFile, keyFile string) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "node"}, IPAddresses: []net.IP{net.ParseIP(address)},
		NotBefore: time.Now().AddDate(0, 0, fromDays), NotAfter: time.Now().AddDate(0, 0, toDays),
	}
	write := func(name, kind string, der []byte, err error) string {
		path := filepath.Join(dir, name)
		if err == nil {
			err = os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	certFile = write("crt", "CERTIFICATE", der, err)
	der, err = x509.MarshalPKCS8PrivateKey(private)
	return certFile, write("key", "PRIVATE KEY", der, err)
}

// A renewal that works is also in docs/first-cluster.md, which a test follows.
func TestABadCertificateLeavesTheOldOneInUse(t *testing.T) {
	for name, c := range map[string]struct {
		renew func(dir string)
		kept  bool
	}{
		"a good one":    {func(dir string) { certify(t, dir, "127.0.0.1", -1, 60) }, false},
		"half a key":    {func(dir string) { os.Truncate(filepath.Join(dir, "key"), 50) }, true},
		"expired":       {func(dir string) { certify(t, dir, "127.0.0.1", -9, -1) }, true},
		"not yet valid": {func(dir string) { certify(t, dir, "127.0.0.1", 1, 60) }, true},
		"an expired intermediate": {func(dir string) {
			intermediate, _ := certify(t, t.TempDir(), "127.0.0.1", -9, -1)
			leaf, _ := certify(t, dir, "127.0.0.1", -1, 60)
			first, _ := os.ReadFile(leaf)
			second, _ := os.ReadFile(intermediate)
			os.WriteFile(leaf, append(first, second...), 0o600)
		}, true},
	} {
		var pairs keyPairs
		dir := t.TempDir()
		certFile, keyFile := certify(t, dir, "127.0.0.1", -1, 30)
		pair, err := pairs.load("clients", certFile, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		old, _ := pair.forServer(nil)
		c.renew(dir)
		var log strings.Builder
		pairs.reload(slog.New(slog.NewTextHandler(&log, nil)))
		offered, _ := pair.forServer(nil)
		if offered.Leaf.Equal(old.Leaf) != c.kept || strings.Contains(log.String(), "keeping the old certificate") != c.kept || !pairs.expiries()["clients"].Equal(offered.Leaf.NotAfter) {
			t.Errorf("%s: it offers one that expires at %v, reports %v, and logged %s", name, offered.Leaf.NotAfter, pairs.expiries(), &log)
		}
	}
}

func TestCommandsCheckTheCertificateThatTheyAreShown(t *testing.T) {
	t.Setenv(rootPasswordVariable, "")
	serve := func(config *tls.Config, autoTLS bool, pairs keyPairs) *server.Process {
		p, err := server.Start(t.Context(), server.Config{
			Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: server.MinMemoryBytes, MaxConnections: 10,
			Logger: slog.New(slog.DiscardHandler), TLS: config, AutoTLS: autoTLS, CertificateExpiries: pairs.expiries,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Close)
		return p
	}
	certified := func(address string) (*server.Process, string) {
		var pairs keyPairs
		var options serveOptions
		options.tlsCert, options.tlsKey = certify(t, t.TempDir(), address, -1, 30)
		config, err := options.loadTLS(&pairs)
		if err != nil {
			t.Fatal(err)
		}
		return serve(config, true, pairs), options.tlsCert
	}
	named, authority := certified("127.0.0.1")
	misnamed, itsAuthority := certified("127.0.0.2")
	plain, nameless := serve(nil, false, nil), serve(nil, true, nil)
	for name, c := range map[string]struct {
		node    *server.Process
		trust   certificate.Trust
		trusted bool
	}{
		"an unknown authority":            {named, certificate.Trust{}, false},
		"a known authority":               {named, certificate.Trust{AuthoritiesFile: authority}, true},
		"another address":                 {misnamed, certificate.Trust{AuthoritiesFile: itsAuthority}, false},
		"another address, unchecked":      {misnamed, certificate.Trust{SkipVerify: true}, true},
		"no TLS":                          {plain, certificate.Trust{}, true},
		"no TLS, and an authority":        {plain, certificate.Trust{AuthoritiesFile: authority}, false},
		"a placeholder":                   {nameless, certificate.Trust{}, true},
		"a placeholder, and an authority": {nameless, certificate.Trust{AuthoritiesFile: authority}, false},
	} {
		_, err := adminOptions{server: c.node.MySQLAddr.String(), user: "root", trust: c.trust}.call(t.Context(), "nodes")
		if c.trusted && err != nil || !c.trusted && (err == nil || classify(err).status != exitDenied) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	reply, err := http.Get("http://" + named.HTTPAddr.String() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if metrics, _ := io.ReadAll(reply.Body); !strings.Contains(string(metrics), `varve_certificate_expiry_timestamp_seconds{use="clients"} `) {
		t.Error("no metric gives the certificate's expiry")
	}
}
