package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/tool/login"
)

// A node that has yet to see an account's password asks for it, just as an impostor would.
func TestAPasswordGoesToAnotherMachineOnlyIfThatProvesWhoItIs(t *testing.T) {
	const elsewhere, here = "192.0.2.1", "127.0.0.1" // both lead to the node: see DialFunc
	var options serveOptions
	options.tlsCert, options.tlsKey = certify(t, t.TempDir(), elsewhere, -1, 30)
	certified, err := options.loadTLS(new(keyPairs))
	if err != nil {
		t.Fatal(err)
	}
	machinesAuthorities, _ := certificate.LoadAuthorities(options.tlsCert)
	for name, c := range map[string]struct {
		host, user string
		tls        *tls.Config
		autoTLS    bool
		trust      certificate.Trust
		want       error
	}{
		"no TLS":                      {host: elsewhere, user: "salted", want: login.ErrWithheld},
		"a placeholder":               {host: elsewhere, user: "salted", autoTLS: true, want: login.ErrWithheld},
		"root's scramble":             {host: elsewhere, user: "root", autoTLS: true},
		"a native scramble":           {host: elsewhere, user: "native"},
		"a public certificate":        {host: elsewhere, user: "salted", tls: certified},
		"an authority":                {host: elsewhere, user: "salted", tls: certified, trust: certificate.Trust{AuthoritiesFile: options.tlsCert}},
		"unchecked, and no TLS":       {host: elsewhere, user: "salted", trust: certificate.Trust{SkipVerify: true}},
		"this machine's, placeholder": {host: here, user: "salted", autoTLS: true},
	} {
		t.Run(name, func(t *testing.T) {
			p, err := server.Start(t.Context(), server.Config{
				Bucket: simstore.NewMemory(), Listen: here + ":0", HTTP: here + ":0", MemoryBytes: server.MinMemoryBytes, MaxConnections: 10,
				Logger: slog.New(slog.DiscardHandler), TLS: c.tls, AutoTLS: c.autoTLS, RootPassword: "secret",
			})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			t.Setenv(passwordVariable, "secret")
			root, _ := adminOptions{server: p.MySQLAddr.String(), user: "root", trust: certificate.Trust{SkipVerify: true}}.connect(nil)
			defer root.Close()
			for _, account := range []string{"salted IDENTIFIED", "native IDENTIFIED WITH mysql_native_password"} {
				if _, err := root.Exec(fmt.Sprintf("CREATE USER %s BY 'secret'", account)); err != nil {
					t.Fatal(err)
				}
			}
			err = logInAt(t, p, adminOptions{server: c.host + ":3306", user: c.user, trust: c.trust}, machinesAuthorities)
			if !errors.Is(err, c.want) || err != nil && classify(err).status != exitDenied {
				t.Errorf("got %v, not %v", err, c.want)
			}
		})
	}
}

// logInAt reaches a node on this machine, whatever address the command was given.
func logInAt(t *testing.T, p *server.Process, admin adminOptions, machinesAuthorities *x509.CertPool) error {
	cfg, err := admin.config()
	if err != nil {
		t.Fatal(err)
	}
	cfg.DialFunc = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, p.MySQLAddr.String())
	}
	if admin.trust == (certificate.Trust{}) {
		cfg.TLS.RootCAs, cfg.TLS.VerifyConnection = machinesAuthorities, nil // which would ask the machine itself
	}
	connector, err := login.Connector(cfg, admin.trust)
	if err != nil {
		t.Fatal(err)
	}
	conn, err := connector.Connect(t.Context())
	if err == nil {
		conn.Close()
	} else if _, answered := errors.AsType[*mysql.MySQLError](err); answered {
		t.Errorf("the node has refused the login: %v", err)
	}
	return err
}
