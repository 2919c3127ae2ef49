package rpc

import (
	"context"
	"net"
)

// Reroute has n connect to one address in place of another. Call it before n is used.
func (n *Network) Reroute(address, instead string) {
	connect := n.connect
	n.connect = func(ctx context.Context, to string) (net.Conn, error) {
		if to == address {
			to = instead
		}
		return connect(ctx, to)
	}
}
