package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

const firstPort, ports = 10000, 20000

// Ports are taken in turn, since one that has been handed out is free until its process starts.
var (
	portOffset = rand.Int64N(ports)
	portsTaken atomic.Int64
)

// FreeAddress is for a process whose address must be known before it starts, or
// outlast it. The port is below those that the system hands out by itself.
func FreeAddress() (string, error) {
	for range 100 {
		port := firstPort + (portOffset+portsTaken.Add(1))%ports
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			defer listener.Close()
			return listener.Addr().String(), nil
		}
	}
	return "", errors.New("no port is free")
}
