package cluster_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/server"
)

func TestADatabasesNameFollowsItsOwner(t *testing.T) {
	const atA, atB = "10.0.0.1", "10.0.0.2"                                                // c has none, like a node of an earlier release
	nameServer := strings.Replace(clustertest.FreeAddress(t), "127.0.0.1", "127.0.0.2", 1) // where its UDP port is free too
	r := newRig(t, func(cfg *server.Config) {
		cfg.Cluster.DNS = map[string]server.DNSConfig{
			"a": {Address: netip.MustParseAddr(atA), Listen: nameServer, Domain: "db.test."},
			"b": {Address: netip.MustParseAddr(atB)},
		}[cfg.Cluster.Name]
	})
	// leadsTo asks often enough that a random choice cannot pass for the owner.
	leadsTo := func(network, name string, want ...string) {
		t.Helper()
		resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return net.Dial(network, nameServer) }}
		eventually(t, fmt.Sprint(name, " leads to ", want), func() bool {
			got := map[string]bool{}
			for range 40 {
				found, err := resolver.LookupHost(t.Context(), name+".db.test.")
				if err != nil || len(found) != 1 {
					t.Fatalf("%s: got %v, %v", name, found, err)
				}
				got[found[0]] = true
			}
			return slices.Equal(slices.Sorted(maps.Keys(got)), want)
		})
	}
	leadsTo("udp", "d", atB)
	leadsTo("tcp", "D", atB)
	leadsTo("udp", "nothing", atA, atB)
	root := r.dial("b", "root@/d").must("call varve.move('d', 'a')")
	leadsTo("udp", "d", atA)
	root.must("call varve.move('d', 'c')")
	leadsTo("udp", "d", atA, atB)
	root.must("create database later", "call varve.move('later', 'b')")
	leadsTo("udp", "later", atB)
}
