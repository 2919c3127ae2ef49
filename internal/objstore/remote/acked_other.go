//go:build !linux

package remote

import "net"

func bytesAcked(net.Conn) uint64 { return 0 }
