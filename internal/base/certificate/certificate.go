// Package certificate says when a server's TLS certificate is checked, and makes a placeholder for a node that was given none.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"
)

const placeholderName = "Varve_Auto_Generated_Certificate"

// placeholderNames matches the subjects of the certificates that Varve, MySQL and MariaDB make when they are given none.
var placeholderNames = regexp.MustCompile(`^(` + placeholderName + `|MySQL_Server_.*Auto_Generated_Server_Certificate|MariaDB Server)$`)

// Placeholder returns a self-signed certificate that names no host. It lets a client encrypt, and proves nothing.
func Placeholder() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	now := time.Now()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: placeholderName}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(10, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// Trust is what a command demands of a server. With the zero Trust, the server may have no certificate, or only a placeholder,
// which is no worse. Any other certificate must be for the server's name, and be signed by one of this machine's authorities.
type Trust struct {
	// AuthoritiesFile has the only authorities to trust, and makes a certificate necessary.
	AuthoritiesFile string
	// SkipVerify accepts any certificate. Off by default: see --tls-skip-verify in cmd/varve/admin.go.
	SkipVerify bool
}

// AllowsPlaintext reports whether a server that offers no TLS may be used.
func (t Trust) AllowsPlaintext() bool { return t.AuthoritiesFile == "" }

// Config returns the settings for a connection to a host. A certificate that is refused gives a *tls.CertificateVerificationError.
func (t Trust) Config(host string) (_ *tls.Config, err error) {
	config := &tls.Config{ServerName: host, InsecureSkipVerify: t.SkipVerify || t.AllowsPlaintext()}
	switch {
	case t.SkipVerify:
	case t.AllowsPlaintext():
		config.VerifyConnection = func(state tls.ConnectionState) error { return verifyUnlessPlaceholder(state.PeerCertificates, host) }
	default:
		config.RootCAs, err = LoadAuthorities(t.AuthoritiesFile)
	}
	return config, err
}

// IsRefusal reports whether a connection has failed because its server's certificate was refused.
func IsRefusal(err error) bool {
	_, refused := errors.AsType[*tls.CertificateVerificationError](err)
	return refused
}

func verifyUnlessPlaceholder(chain []*x509.Certificate, host string) error {
	if placeholderNames.MatchString(chain[0].Subject.CommonName) {
		return nil
	}
	options := x509.VerifyOptions{DNSName: host, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// LoadAuthorities reads a PEM file.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
