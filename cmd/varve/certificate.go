package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// keyPair is a certificate and its key, which can be read from their files again while they are in use.
type keyPair struct {
	use               string // whom it is shown to: "clients" or "etcd"
	certFile, keyFile string
	current           atomic.Pointer[chain]
}

// chain is a certificate with its intermediates, and the period in which all of them are valid.
type chain struct {
	tls.Certificate
	notBefore, notAfter time.Time
}

func loadChain(certFile, keyFile string) (*chain, error) {
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	links, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return nil, err
	}
	return &chain{
		Certificate: pair,
		notBefore:   slices.MaxFunc(links, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		notAfter:    slices.MinFunc(links, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
	}, nil
}

// checkDates returns an error if a client that verifies would refuse the chain now.
func (c *chain) checkDates() error {
	switch now := time.Now(); {
	case now.After(c.notAfter):
		return fmt.Errorf("it expired at %s", c.notAfter.Format(time.RFC3339))
	case now.Before(c.notBefore):
		return fmt.Errorf("it is not valid until %s", c.notBefore.Format(time.RFC3339))
	}
	return nil
}

// keyPairs are all that a node has loaded.
type keyPairs []*keyPair

func (all *keyPairs) load(use, certFile, keyFile string) (*keyPair, error) {
	pair := &keyPair{use: use, certFile: certFile, keyFile: keyFile}
	*all = append(*all, pair)
	return pair, pair.reload()
}

// expiries returns when each certificate expires, by its use.
func (all keyPairs) expiries() map[string]time.Time {
	byUse := map[string]time.Time{}
	for _, pair := range all {
		byUse[pair.use] = pair.current.Load().notAfter
	}
	return byUse
}

// reload keeps the old certificate if the new one cannot be read, or if only the old one is valid now.
// One that is out of date is better than none, since clients that do not verify can use it.
func (p *keyPair) reload() error {
	next, err := loadChain(p.certFile, p.keyFile)
	if old := p.current.Load(); err == nil && old != nil && old.checkDates() == nil {
		err = next.checkDates()
	}
	if err != nil {
		return fmt.Errorf("loading the certificate %s: %w", p.certFile, err)
	}
	if err := next.checkDates(); err != nil {
		slog.Error("whoever verifies this node's certificate will refuse it", "file", p.certFile, "err", err)
	}
	p.current.Store(next)
	return nil
}

func (p *keyPair) forServer(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &p.current.Load().Certificate, nil
}

func (p *keyPair) forClient(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return &p.current.Load().Certificate, nil
}

// reloadOnHangup has SIGHUP reload them all, until ctx ends. Connections that are open keep the certificate that they began with.
func (all keyPairs) reloadOnHangup(ctx context.Context, log *slog.Logger) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // for good, or one would end a node that is handing its databases over
	go func() {
		for {
			select {
			case <-hangups:
				all.reload(log)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (all keyPairs) reload(log *slog.Logger) {
	if len(all) == 0 {
		log.Info("SIGHUP: this node has no certificate to reload")
	}
	for _, pair := range all {
		if err := pair.reload(); err != nil {
			log.Warn("SIGHUP: keeping the old certificate", "err", err)
			continue
		}
		log.Info("SIGHUP: reloaded a certificate", "file", pair.certFile, "expires", pair.current.Load().notAfter)
	}
}
