package rpc

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// Health is what this node has itself seen of a peer.
type Health int

// From Silent on, a peer is down.
const (
	Unknown  Health = iota // it is not being watched
	Alive                  // its heartbeats arrive
	CutOff                 // alive, but it says that the store does not answer it
	Silent                 // paused, unreachable or dead
	Refusing               // nothing listens at its address, or a firewall says so
	Gone                   // its process has ended
)

// Down reports whether it is no use sending the peer anything.
func (h Health) Down() bool { return h >= Silent }

func (h Health) String() string {
	return [...]string{"not watched", "alive", "cut off from the store", "silent", "refusing connections", "gone"}[h]
}

// A node that is watched sends a heartbeat, of one byte, several times in each
// FailureTimeout. It waits for each to be answered, so a node that cannot hear falls
// silent too. Nodes watch only those that they have business with.
const (
	heartbeatService            = "pulse"
	heartbeatsPerFailureTimeout = 4
	// A heartbeat is its sender's Health, or leavingHeartbeat, whose sender counts as CutOff, as it does for earlier builds.
	leavingHeartbeat = 0xff
	// Connections to a silent peer are cut after this many failure timeouts. That can
	// leave a commit in doubt, so it comes later than suspicion does.
	failureTimeoutsToCut = 2
	// A peer whose heartbeats arrive has this many failure timeouts to take a new connection.
	failureTimeoutsToRedial = 4
	// watchLinger is how long a watch lasts after its last use.
	watchLinger = 30 * time.Second
)

// watch listens to one peer. Network.mu guards its fields.
type watch struct {
	n        *Network
	peer     ID
	decided  chan struct{} // closed once health is not Unknown
	doubted  chan struct{} // see Doubt
	detoured time.Time     // when run last tried a relay
	leaving  atomic.Bool   // the peer is stopping, and relays only the requests under way

	via         ID // the node that relays its heartbeats, if any
	health      Health
	downSince   time.Time // if it is down
	why         error     // the last dial failed
	used        time.Time
	dependents  map[*Conn]struct{}
	hearing     context.Context // ends when the peer goes down, and is then replaced if it comes back
	stopHearing context.CancelFunc
}

// Changed receives when the health of some peer has changed.
func (n *Network) Changed() <-chan struct{} { return n.changed }

// SetCutOff tells watchers whether the store answers this node.
func (n *Network) SetCutOff(cutOff bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cutOff = cutOff
}

// Health returns what is known already.
func (n *Network) Health(id ID) Health {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch w := n.watches[id]; {
	case id == n.cfg.Self && n.cutOff:
		return CutOff
	case id == n.cfg.Self:
		return Alive
	case w == nil:
		return Unknown
	default:
		return w.health
	}
}

// DownFor returns how long this node has watched a peer and found it down, without a break.
func (n *Network) DownFor(id ID) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if w := n.watches[id]; w != nil && w.health.Down() {
		return time.Since(w.downSince)
	}
	return 0
}

// Watch starts to listen to a peer, or goes on doing so for a while longer.
func (n *Network) Watch(id ID) { n.watch(id) }

// Doubt has this node test, in the background, whether a peer still takes new connections. Its heartbeats
// show only that an old one works, as it may behind a stateful firewall, and every call needs a new one.
func (n *Network) Doubt(id ID) {
	select {
	case n.watch(id).doubted <- struct{}{}:
	default:
	}
}

// Check is Watch and Health, but waits for a first verdict. That takes less than
// FailureTimeout. For a peer that is down, it also returns why it could not be dialled.
func (n *Network) Check(ctx context.Context, id ID) (Health, error) {
	w := n.watch(id)
	select {
	case <-w.decided:
	case <-ctx.Done():
	case <-n.closed.Done():
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return w.health, w.why
}

// CloseOnFailure has c closed if its peer or its relay ends, or stays silent. TCP alone
// would wait for a paused process for ever.
func (n *Network) CloseOnFailure(c *Conn) {
	n.watch(c.Peer).addDependent(c)
	if c.via != "" {
		n.watch(c.via).addDependent(c)
	}
}

// CutLimit is how long a peer may take to close its end of a connection that has failed. A connection that has
// carried data lately is spared by the first cut.
func (n *Network) CutLimit() time.Duration { return 2 * failureTimeoutsToCut * n.cfg.FailureTimeout }

func (w *watch) addDependent(c *Conn) {
	n := w.n
	n.mu.Lock()
	defer n.mu.Unlock()
	w.dependents[c] = struct{}{}
	context.AfterFunc(c.closed, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(w.dependents, c)
	})
}

func (n *Network) watch(id ID) *watch {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.watches[id]
	if w == nil {
		w = &watch{n: n, peer: id, decided: make(chan struct{}), doubted: make(chan struct{}, 1), dependents: map[*Conn]struct{}{}}
		w.hearing, w.stopHearing = context.WithCancel(n.closed)
		n.watches[id] = w
		if n.closed.Err() == nil {
			n.workers.Go(w.run)
		}
	}
	w.used = time.Now()
	return w
}

func (w *watch) heard() (hearing context.Context, via ID) {
	w.n.mu.Lock()
	defer w.n.mu.Unlock()
	return w.hearing, w.via
}

func (n *Network) heartbeat() byte {
	if n.leaving.Load() {
		return leavingHeartbeat
	}
	return byte(n.Health(n.cfg.Self))
}

// beatEvery paces heartbeats and the pings of multiplexed connections. It has a bound, since a peer may be less patient than this node.
func (n *Network) beatEvery() time.Duration { return min(n.pingEvery(), 200*time.Millisecond) }

func (n *Network) sendHeartbeats(ctx context.Context, c *Conn) {
	for c.Send(append(c.Frame(), n.heartbeat())) == nil {
		select {
		case <-time.After(n.beatEvery()):
		case <-ctx.Done():
			return
		}
		if _, err := c.Receive(); err != nil {
			return
		}
	}
}

func (w *watch) run() {
	failureTimeout := w.n.cfg.FailureTimeout
	hungUp := false // the peer's end closed the last stream, as when a process dies
	for settled := time.Now(); !w.retire(); {
		began := time.Now()
		c, err := w.connect()
		if err != nil {
			w.set(verdict(err, hungUp), err)
			if time.Since(settled) >= failureTimeoutsToCut*failureTimeout { // since it was last heard, or cut
				w.cut()
				settled = time.Now()
			}
			if !isReplaced(err) {
				c = w.detour()
			}
		}
		for c != nil {
			c, hungUp = w.listen(c)
			settled = time.Now()
		}
		select {
		case <-time.After(time.Until(began.Add(failureTimeout / heartbeatsPerFailureTimeout))):
		case <-w.n.closed.Done():
		}
	}
}

func verdict(dialing error, hungUp bool) Health {
	switch refused := errors.Is(dialing, syscall.ECONNREFUSED); {
	case isReplaced(dialing), refused && hungUp:
		return Gone
	case refused:
		return Refusing
	}
	return Silent
}

// connect gives its verdict after half of FailureTimeout, but goes on waiting.
func (w *watch) connect() (*Conn, error) {
	failureTimeout := w.n.cfg.FailureTimeout
	ctx, cancel := context.WithTimeout(w.n.closed, failureTimeoutsToCut*failureTimeout)
	defer cancel()
	doubted := make(chan struct{})
	doubt := time.AfterFunc(failureTimeout/2, func() {
		w.set(Silent, errors.New("no answer"))
		close(doubted)
	})
	c, err := w.n.dial(ctx, w.peer, "", heartbeatService)
	if !doubt.Stop() {
		<-doubted
	}
	return c, err
}

// listen follows a stream of heartbeats to its end, or until it has a next one, through another relay.
func (w *watch) listen(c *Conn) (next *Conn, hungUp bool) {
	defer c.Close()
	defer context.AfterFunc(w.n.closed, c.Close)()
	w.n.mu.Lock()
	w.via = c.via
	w.n.mu.Unlock()
	go w.testDials(c)
	for missed := 0; !w.idle(); {
		heartbeat, err := w.nextHeartbeat(c)
		switch {
		case err == nil && len(heartbeat) == 1:
			missed = 0
			if heartbeat[0] == leavingHeartbeat {
				w.leaving.Store(true)
			}
			w.set(min(Health(heartbeat[0]), CutOff), nil)
			c.Send(c.Frame()) // if this fails, so will the next read
			if next = w.changeRelay(c); next != nil {
				return next, false
			}
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return nil, c.closed.Err() == nil && c.via == ""
		default:
			w.set(Silent, errors.New("no heartbeat"))
			missed++
			if missed == failureTimeoutsToCut {
				w.cut()
				return nil, false
			}
		}
	}
	return nil, false
}

// testDials answers each Doubt with a dial, and closes the stream of heartbeats if that fails.
// The peer is then down until it can be dialled again, directly or through a relay.
func (w *watch) testDials(heartbeats *Conn) {
	failureTimeout := w.n.cfg.FailureTimeout
	for {
		select {
		case <-w.doubted:
		case <-heartbeats.closed.Done():
			return
		}
		ctx, cancel := context.WithTimeout(heartbeats.closed, failureTimeoutsToRedial*failureTimeout)
		c, err := w.n.dial(ctx, w.peer, heartbeats.via, heartbeatService)
		cancel()
		if err == nil {
			c.Close()
		} else if !errors.Is(err, syscall.EMFILE) { // which says nothing of the peer
			heartbeats.Close()
		}
		clock.Sleep(heartbeats.closed, failureTimeout)
	}
}

// nextHeartbeat waits in two steps. If it is this process that was paused, the first
// runs out with heartbeats waiting, and the second finds them.
func (w *watch) nextHeartbeat(c *Conn) (heartbeat []byte, err error) {
	failureTimeout := w.n.cfg.FailureTimeout
	for _, wait := range [...]time.Duration{failureTimeout - failureTimeout/8, failureTimeout / 8} {
		c.socket.SetReadDeadline(time.Now().Add(wait))
		if heartbeat, err = c.Receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return heartbeat, err
}

func (w *watch) set(health Health, why error) {
	if health == Gone || health == Refusing {
		defer w.cut()
	}
	w.n.mu.Lock()
	defer w.n.mu.Unlock()
	old := w.health
	w.health, w.why = health, why
	if health == old {
		return
	}
	if old == Unknown {
		close(w.decided)
	}
	if health.Down() && !old.Down() {
		w.downSince = time.Now()
	}
	if health.Down() {
		w.stopHearing()
		for c := range w.dependents {
			c.heard.Store(false)
		}
	} else if old.Down() {
		w.hearing, w.stopHearing = context.WithCancel(w.n.closed)
	}
	select {
	case w.n.changed <- struct{}{}:
	default:
	}
}

// cut closes the connections that depend on the peer, except those that still carry data. A peer that cannot be dialled may yet dial out.
func (w *watch) cut() {
	w.n.mu.Lock()
	defer w.n.mu.Unlock()
	for c := range w.dependents {
		if !c.heard.Swap(false) {
			go c.Close()
		}
	}
}

func (w *watch) idle() bool {
	w.n.mu.Lock()
	defer w.n.mu.Unlock()
	return w.idleLocked()
}

func (w *watch) idleLocked() bool { return len(w.dependents) == 0 && time.Since(w.used) > watchLinger }

// retire ends the watch if nobody needs it.
func (w *watch) retire() bool {
	w.n.mu.Lock()
	defer w.n.mu.Unlock()
	if !w.idleLocked() && w.n.closed.Err() == nil {
		return false
	}
	w.stopHearing()
	delete(w.n.watches, w.peer)
	return true
}
