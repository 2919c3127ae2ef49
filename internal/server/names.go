package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/nameserver"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// DNSConfig gives each database of a cluster a name that leads to its owner. It is off by default: see --dns-listen in cmd/varve/cluster.go.
type DNSConfig struct {
	Listen  string // if it is empty, this node answers no questions
	Domain  nameserver.Domain
	Address netip.Addr // where the clients of this node's databases are sent
}

func (p *Process) serveNames() error {
	cfg := p.cfg.Cluster.DNS
	if cfg.Listen == "" {
		return nil
	}
	tcp, err := p.listen(cfg.Listen)
	if err != nil {
		return fmt.Errorf("--dns-listen: %w", err)
	}
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		return fmt.Errorf("--dns-listen: %w", err)
	}
	p.onClose(func() { udp.Close() })
	serving, stop := context.WithCancel(context.Background())
	p.onClose(stop)
	go p.keepNamesFresh(serving)
	nameserver.Server{Domain: cfg.Domain, Locate: p.addressOf}.Serve(udp, &webListener{Listener: tcp})
	return nil
}

// keepNamesFresh uses the system database as a client would. A node that had none would never hear of a new database.
func (p *Process) keepNamesFresh(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) == nil {
		if p.ready.Load() {
			p.system.Get(ctx)
		}
	}
}

// addressOf is advice, like isHomeOf.
func (p *Process) addressOf(database string) (address netip.Addr) {
	var owner rpc.ID
	if entry, ok := p.system.Last().Lookup(database); ok {
		owner = p.cluster.Locate(entry.ID)
	}
	p.cluster.Directory.ReadShared(func(v *placement.View) { address = v.ClientAddress(owner, p.cfg.Cluster.DNS.Address) })
	return address
}
