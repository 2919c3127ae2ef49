package load

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"
)

// Relay puts a server at a distance from every program that dials it. It passes TCP connections
// on, and holds each piece of data for half of the round trip in each direction. Unlike Distance,
// it assumes nothing about the protocol, so it suits the multiplexed streams between nodes.
type Relay struct {
	listener net.Listener
	target   string
	oneWay   time.Duration
	relayed  atomic.Int64
}

const (
	pieceBytes = 64 << 10
	// piecesInFlight bounds the memory of one direction of one connection. A sender that is further ahead waits, as it would for TCP's window.
	piecesInFlight = 1024
)

type piece struct {
	due  time.Time
	data []byte
}

// NewRelay starts a relay to the target address, on a free port of the loopback interface.
func NewRelay(target string, roundTrip time.Duration) (*Relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &Relay{listener: listener, target: target, oneWay: roundTrip / 2}
	go r.accept()
	return r, nil
}

// Address returns the address to dial in place of the target.
func (r *Relay) Address() string { return r.listener.Addr().String() }

// Bytes returns how many bytes have passed in both directions, without TCP's and IP's headers.
func (r *Relay) Bytes() int64 { return r.relayed.Load() }

// Close refuses new connections. Those that are open last until one of their ends closes.
func (r *Relay) Close() { r.listener.Close() }

func (r *Relay) accept() {
	for {
		near, err := r.listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", r.target)
		if err != nil {
			near.Close()
			continue
		}
		go r.carry(near, far)
		go r.carry(far, near)
	}
}

// carry passes on one direction of a connection, and then its end.
func (r *Relay) carry(from, to net.Conn) {
	defer to.Close()
	alarm, err := newAlarm()
	if err != nil {
		return
	}
	defer alarm.close()
	pieces := make(chan piece, piecesInFlight)
	go r.receive(from, pieces)
	for p := range pieces {
		if left := time.Until(p.due); left > earlyBy {
			alarm.sleep(left - earlyBy/2)
		}
		if _, err := to.Write(p.data); err != nil {
			from.Close() // which ends receive, and so this loop
		}
	}
}

func (r *Relay) receive(from net.Conn, pieces chan<- piece) {
	defer close(pieces)
	buffer := make([]byte, pieceBytes)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		r.relayed.Add(int64(n))
		pieces <- piece{time.Now().Add(r.oneWay), bytes.Clone(buffer[:n])}
	}
}
