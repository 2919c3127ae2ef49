package placement

import (
	"math/rand/v2"
	"net/netip"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// ClientAddress returns where to send the clients of a node's databases. If that node is unknown, or has no
// DNSAddress, they are spread over the nodes that have one and are not draining. If there are none, it returns fallback.
func (v *View) ClientAddress(owner rpc.ID, fallback netip.Addr) netip.Addr {
	if address := v.Nodes[owner].DNSAddress; address.IsValid() {
		return address
	}
	chosen, candidates := fallback, 0
	for _, n := range v.Nodes {
		if !n.DNSAddress.IsValid() || n.Draining {
			continue
		}
		candidates++
		if rand.N(candidates) == 0 {
			chosen = n.DNSAddress
		}
	}
	return chosen
}
