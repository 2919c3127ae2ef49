// Package rpc connects the nodes of a cluster to each other, and tells each
// which of the others it can hear.
//
// Every connection is TLS, and both ends prove that they know the cluster's
// secret. It then names the process that it is meant for and a service, so a
// Dial that succeeds has found that very process running, and one that fails has
// delivered nothing.
package rpc

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/version"
)

// greetLimit bounds the opening of a connection, which an unauthenticated caller could hold up.
const greetLimit = 10 * time.Second

// ID names one run of one process: RANDOM@HOST:PORT, where RANDOM ends with the version.Range.Tag of its build.
type ID string

// NewID returns an ID for a process that listens on address.
func NewID(address string) ID { return ID(rand.Text()[:12] + version.Supported.Tag() + "@" + address) }

// Address returns where the process listens, or "" if id is not an ID.
func (id ID) Address() string {
	_, address, _ := strings.Cut(string(id), "@")
	return address
}

// Versions returns the cluster versions that the process's build supports.
func (id ID) Versions() version.Range { return version.RangeOf(string(id)) }

// Supports reports whether the process understands the messages of cluster version c.
// Those may be sent to it before c is finalised, if they lead to nothing being stored.
func (id ID) Supports(c version.Cluster) bool { return id.Versions().Latest >= c }

// Replaced means that another process now listens at a peer's address.
type Replaced struct{ By ID }

func (*Replaced) Error() string { return "it has been replaced by another process" }

func isReplaced(err error) bool { return errors.As(err, new(*Replaced)) }

// Config is what a Network needs.
type Config struct {
	Self ID
	Key  *Key
	// FailureTimeout is how long a peer may say nothing before it counts as silent.
	FailureTimeout time.Duration
	// Relay, if it is not nil, picks some other node through which to try a peer, or "".
	//
	// Gain: two nodes that cannot reach each other go on forwarding. In cuts of 25 s, no node's clients went over 3.8 s
	// without a commit, where they used to get 50001 throughout (an earlier build, on a busy machine).
	// The zero value is off because this package does not know the cluster's members.
	// Turn it on in every node of a cluster, as package cluster does.
	// Journal: journal/routing.md.
	Relay func(to ID) ID
	// Admit, if it is not nil, may delay or refuse each connection, at either end. It is not asked about heartbeats and relaying.
	Admit func(ctx context.Context, peer ID, service string) error
}

// Network is one node's connections to the others.
type Network struct {
	cfg      Config
	connect  func(ctx context.Context, address string) (net.Conn, error)
	services sync.Map    // name to *handler
	complete atomic.Bool // see Complete
	refusing atomic.Bool // see BeginRefusing
	leaving  atomic.Bool // see StopRelaying
	relayed  sync.Map    // the set of *Conn that this node is relaying
	requests sync.Map    // the set of *request
	changed  chan struct{}

	closed  context.Context
	close   context.CancelFunc // under mu
	workers sync.WaitGroup

	mu       sync.Mutex
	cutOff   bool
	watches  map[ID]*watch
	muxConns map[route]*dialling
}

type greeting struct {
	From, To ID
	Via      ID `json:",omitempty"`
	Service  string
	// PingEvery, unless it is zero, asks for pings: see ping.go.
	PingEvery time.Duration `json:",omitempty"`
}

// Listen answers peers on listener until Close.
func Listen(listener net.Listener, cfg Config) *Network {
	n := &Network{
		cfg: cfg, connect: connectTCP, changed: make(chan struct{}, 1),
		watches: map[ID]*watch{}, muxConns: map[route]*dialling{},
	}
	n.closed, n.close = context.WithCancel(context.Background())
	context.AfterFunc(n.closed, func() { listener.Close() })
	n.Handle(heartbeatService, n.sendHeartbeats)
	n.Handle(relayService, n.relay)
	finishRelayed.Serve(n, n.finishRequests)
	n.workers.Go(func() { n.accept(listener) })
	return n
}

// Self returns this process's ID.
func (n *Network) Self() ID { return n.cfg.Self }

// Close ends every stream, and every connection that others opened, and waits for their handlers.
func (n *Network) Close() {
	n.mu.Lock()
	n.close()
	n.mu.Unlock()
	n.workers.Wait()
}

// Handle serves each connection to a service, which is closed when serve returns.
func (n *Network) Handle(service string, serve func(context.Context, *Conn)) {
	n.services.Store(service, &handler{serve: serve})
}

type handler struct {
	serve func(context.Context, *Conn)
	open  sync.RWMutex // each connection shares it, and finish takes it for good
}

// finish has later dials to a service fail, and waits for at most limit until its connections have ended.
func (n *Network) finish(service string, limit time.Duration) {
	found, _ := n.services.Load(service)
	ended := make(chan struct{})
	go func() {
		found.(*handler).open.Lock()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(limit):
	}
}

// Complete says that every service has been added. A caller who asks for another
// is then told so, and does not wait for this node to finish starting.
func (n *Network) Complete() { n.complete.Store(true) }

// noSuchService is the answer to such a greeting, in place of this node's ID.
const noSuchService ID = "no such service"

func (n *Network) accept(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of files, perhaps
			time.Sleep(100 * time.Millisecond)
			continue
		}
		n.workers.Go(func() { n.serve(newConn(socket, tls.Server(&corkable{Conn: socket}, n.cfg.Key.tls))) })
	}
}

func (n *Network) serve(c *Conn) {
	defer c.Close()
	defer context.AfterFunc(n.closed, c.Close)()
	c.socket.SetDeadline(time.Now().Add(greetLimit))
	var hello greeting
	if c.ReceiveJSON(&hello) != nil {
		return
	}
	complete := n.complete.Load()
	found, _ := n.services.Load(hello.Service)
	h, known := found.(*handler)
	if hello.To == n.cfg.Self && !known {
		if complete {
			c.SendJSON(noSuchService)
		}
		return
	}
	if hello.To != n.cfg.Self {
		c.SendJSON(n.cfg.Self)
		return
	}
	if n.admit(c.closed, hello.From, hello.Service) != nil || !h.open.TryRLock() {
		return
	}
	defer h.open.RUnlock()
	if hello.PingEvery > 0 && c.ping() == nil {
		go c.keepPinging(hello.PingEvery)
	}
	if c.SendJSON(n.cfg.Self) != nil {
		return
	}
	c.socket.SetDeadline(time.Time{})
	c.Peer, c.via = hello.From, hello.Via
	h.serve(c.closed, c)
}

func (n *Network) admit(ctx context.Context, peer ID, service string) error {
	if n.cfg.Admit == nil || service == heartbeatService || service == relayService || service == string(finishRelayed) {
		return nil
	}
	return n.cfg.Admit(ctx, peer, service)
}

// Dial connects to a peer's service. The connection is closed if it falls silent, or the peer fails. If the peer is
// or falls silent, Dial fails without waiting for ctx.
func (n *Network) Dial(ctx context.Context, to ID, service string) (*Conn, error) {
	c, err := n.dialHeard(ctx, greeting{To: to, Service: service, PingEvery: n.pingEvery()})
	if err == nil && c.pinged {
		c.closeWhenSilent(n.pingEvery())
	}
	return c, err
}

func (n *Network) dialHeard(ctx context.Context, hello greeting) (*Conn, error) {
	to := hello.To
	if err := n.cfg.Self.Versions().CheckPeer(to.Versions()); err != nil {
		return nil, fmt.Errorf("node %s: %w", to.Address(), err)
	}
	ctx, cancel := context.WithTimeout(ctx, greetLimit)
	defer cancel()
	heard, via := n.watch(to).heard()
	if heard.Err() != nil {
		return nil, fmt.Errorf("node %s is %v", to, n.Health(to))
	}
	defer context.AfterFunc(heard, cancel)()
	if err := n.admit(ctx, to, hello.Service); err != nil {
		return nil, fmt.Errorf("node %s: %w", to, err)
	}
	defer time.AfterFunc(n.cfg.FailureTimeout, func() { n.Doubt(to) }).Stop()
	hello.Via = via
	c, err := n.greet(ctx, hello)
	if err != nil {
		n.Doubt(to)
		return nil, fmt.Errorf("node %s: %w", to, err)
	}
	n.CloseOnFailure(c)
	return c, nil
}

// DialFor connects to a peer's service on behalf of a node, from another process. It uses no relay.
func DialFor(ctx context.Context, key *Key, node, to ID, service string) (*Conn, error) {
	n := &Network{cfg: Config{Self: node, Key: key}, connect: connectTCP}
	return n.dial(ctx, to, "", service)
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (n *Network) dial(ctx context.Context, to, via ID, service string) (*Conn, error) {
	return n.greet(ctx, greeting{To: to, Via: via, Service: service})
}

func (n *Network) greet(ctx context.Context, hello greeting) (*Conn, error) {
	to, via := hello.To, hello.Via
	hello.From = n.cfg.Self
	socket, err := n.socketTo(ctx, to, via)
	if err != nil {
		return nil, err
	}
	c := newConn(socket, tls.Client(&corkable{Conn: socket}, n.cfg.Key.tls))
	c.via = via
	stop := context.AfterFunc(ctx, c.Close)
	if err = c.SendJSON(hello); err == nil {
		err = c.ReceiveJSON(&c.Peer)
	}
	if !stop() {
		err = errors.New("no answer")
	} else if err == nil && c.Peer == noSuchService {
		err = fmt.Errorf("%w: its build, which supports %v, has no service %q", version.ErrIncompatible, to.Versions(), hello.Service)
	} else if err == nil && c.Peer != to {
		err = &Replaced{By: c.Peer}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
