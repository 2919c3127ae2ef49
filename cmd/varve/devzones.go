//go:build !release

package main

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/varvedb/varve/internal/lab/bench/fernleaf"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/localcluster"
)

// devZones gives each node of "varve dev" a zone of its own. Its peers reach it only through a relay that delays them.
type devZones struct {
	relays   []*load.Relay
	listen   []string // the address behind each relay
	counters net.Listener
}

func startDevZones(nodes int, roundTrip time.Duration) (_ *devZones, err error) {
	z := &devZones{relays: make([]*load.Relay, nodes), listen: make([]string, nodes)}
	for i := range nodes {
		if z.listen[i], err = localcluster.FreeAddress(); err != nil {
			return nil, err
		}
		if z.relays[i], err = load.NewRelay(z.listen[i], roundTrip); err != nil {
			return nil, err
		}
	}
	if z.counters, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	go http.Serve(z.counters, z)
	return z, nil
}

// flags returns those that put a node in its zone.
func (z *devZones) flags(node int) []string {
	return []string{"--zone", fmt.Sprint("zone", node+1), "--peer-listen", z.listen[node], "--peer-advertise", z.relays[node].Address()}
}

// ServeHTTP reports the traffic between the zones as a metric, for "varve bench --metrics".
func (z *devZones) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	var bytes int64
	for _, relay := range z.relays {
		bytes += relay.Bytes()
	}
	fmt.Fprintln(w, fernleaf.ZoneBytesMetric, bytes)
}

func (z *devZones) close() {
	z.counters.Close()
	for _, relay := range z.relays {
		relay.Close()
	}
}
