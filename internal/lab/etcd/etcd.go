// Package etcd runs a single etcd server inside this process, for development and tests.
package etcd

import (
	"context"
	"net/url"

	"go.etcd.io/etcd/server/v3/embed"
)

// Server is a running etcd.
type Server struct {
	URL    string
	server *embed.Etcd
}

// Start returns when etcd answers on address, which may have port 0. It never
// syncs its files, as it holds nothing that a cluster cannot rebuild.
func Start(ctx context.Context, address, dir string, edits ...func(*embed.Config)) (*Server, error) {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.LogLevel, cfg.UnsafeNoFsync = dir, "fatal", true
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "10m"
	cfg.ListenClientUrls = []url.URL{{Scheme: "http", Host: address}}
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	for _, edit := range edits {
		edit(cfg)
	}
	server, err := embed.StartEtcd(cfg)
	if err != nil {
		return nil, err
	}
	select {
	case <-server.Server.ReadyNotify():
		return &Server{URL: cfg.ListenClientUrls[0].Scheme + "://" + server.Clients[0].Addr().String(), server: server}, nil
	case <-ctx.Done():
		server.Close()
		return nil, ctx.Err()
	}
}

// Close stops the server.
func (s *Server) Close() {
	s.server.Server.HardStop() // or it would wait for every watch to end
	s.server.Close()
}
