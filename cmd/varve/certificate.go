package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
)

// keyPair is a certificate and its key, which can be read from their files again while they are in use.
type keyPair struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

// keyPairs are all that a node has loaded.
type keyPairs []*keyPair

func (all *keyPairs) load(certFile, keyFile string) (*keyPair, error) {
	pair := &keyPair{certFile: certFile, keyFile: keyFile}
	*all = append(*all, pair)
	return pair, pair.reload()
}

// reload keeps the old certificate if the new one cannot be used.
func (p *keyPair) reload() error {
	certificate, err := tls.LoadX509KeyPair(p.certFile, p.keyFile)
	if err != nil {
		return fmt.Errorf("loading the certificate %s: %w", p.certFile, err)
	}
	p.current.Store(&certificate)
	return nil
}

func (p *keyPair) forServer(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return p.current.Load(), nil
}

func (p *keyPair) forClient(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return p.current.Load(), nil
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
		log.Info("SIGHUP: reloaded a certificate", "file", pair.certFile, "expires", pair.current.Load().Leaf.NotAfter)
	}
}
