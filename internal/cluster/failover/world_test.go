package failover

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// The world has the system database and one tenant.
const system, databases = 0, 2

const (
	failureTimeout = 800 * time.Millisecond
	askLimit       = 2 * time.Second
	leaseWait      = 2200 * time.Millisecond
	etcdLease      = 3 * time.Second
	recovery       = 5 * failureTimeout
)

// world is what an Attempt can see of nodes, a network, etcd and a store. Its
// processes are coroutines that run one at a time, on virtual time.
type world struct {
	random      *rand.Rand
	now         clock.Instant
	processes   []*process
	inCluster   bool
	ownersWrite bool
	beacons     bool // or else every one is missed
	nodes       []*node
	isCut       map[[2]string]bool
	manifests   [databases][]manifest
	listingLag  time.Duration

	takeovers int
	story     []string
	failure   string
}

type manifest struct {
	Claim
	claimedAt, createdAt clock.Instant
	// sealsUpTo is the last epoch whose writer can no longer renew its lease.
	sealsUpTo base.Epoch
}

type tenure int

const (
	closed tenure = iota
	inquiring
	claiming
	open
)

type node struct {
	name, zone                string
	dead, isStandby           bool
	pausedUntil, noEtcdUntil  clock.Instant
	noStoreFrom, noStoreUntil clock.Instant
	view                      []*node                 // the members as it last saw them, if a test has set them for its time without etcd
	inEtcdAt                  clock.Instant           // when it last renewed its membership
	troubledAt                clock.Instant           // when somebody last could not hear it
	heardAt                   map[*node]clock.Instant // when it last could hear each of the others
	systemAt                  clock.Instant           // when it last had the system database
	tenures                   [databases]tenure
	epochs                    [databases]base.Epoch
	retakes                   Retakes
}

type process struct {
	world  *world
	node   *node // whose pauses it shares, if any
	wakeAt clock.Instant
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

func newWorld(random *rand.Rand, size int, inCluster bool) *world {
	w := &world{random: random, inCluster: inCluster, isCut: map[[2]string]bool{}}
	w.listingLag = time.Duration(random.IntN(2)) * 10 * time.Second
	for db := range databases {
		w.manifests[db] = []manifest{{Claim: Claim{Released: true}}}
	}
	for i := range size {
		n := &node{name: string(rune('a' + i)), troubledAt: clock.Instant(-time.Hour), heardAt: map[*node]clock.Instant{}}
		w.nodes = append(w.nodes, n)
		for db := range databases {
			w.spawn(n, func(p *process) { w.keep(p, db) })
		}
	}
	return w
}

// stopped unwinds a process at the end of its world.
type stopped struct{}

func (w *world) spawn(n *node, run func(*process)) {
	p := &process{world: w, node: n, wakeAt: w.now}
	p.resume, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(cause)
			}
		}()
		p.yield = yield
		run(p)
		p.sleep(24 * time.Hour)
	})
	w.processes = append(w.processes, p)
}

func (p *process) sleep(d time.Duration) {
	p.wakeAt = p.world.now.Add(d)
	if !p.yield(struct{}{}) {
		panic(stopped{})
	}
}

func (p *process) due() clock.Instant {
	switch {
	case p.node == nil:
		return p.wakeAt
	case p.node.dead:
		return clock.Instant(48 * time.Hour)
	}
	return max(p.wakeAt, p.node.pausedUntil)
}

func (w *world) runFor(d time.Duration) {
	for end := w.now.Add(d); w.failure == ""; {
		p := slices.MinFunc(w.processes, func(a, b *process) int { return cmp.Compare(a.due(), b.due()) })
		w.advance(min(p.due(), end))
		if p.due() > end {
			return
		}
		p.resume()
	}
}

func (w *world) advance(to clock.Instant) {
	for _, n := range w.nodes {
		if !w.runs(n) || len(w.isCut) > 0 && slices.ContainsFunc(w.nodes, func(m *node) bool { return w.isCut[link(n, m)] }) {
			n.troubledAt = to
		}
		if w.runs(n) && w.now >= n.noEtcdUntil {
			n.inEtcdAt = to
		}
		if len(w.nodes) == 2 || n.view != nil { // only then does it matter
			for _, other := range w.nodes {
				if w.runs(n) && w.hears(n, other) {
					n.heardAt[other] = to
				}
			}
		}
	}
	w.now = to
}

func (w *world) stop() {
	for _, p := range w.processes {
		p.stop()
	}
}

func (w *world) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%7.2f %s", time.Duration(w.now).Seconds(), fmt.Sprintf(format, args...)))
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

// named takes a node's URL or rpc.ID.
func (w *world) named(name string) *node {
	if name == "" {
		return nil
	}
	return w.nodes[Claimant(name)[0]-'a']
}

// The network.

func link(a, b *node) [2]string { return [2]string{min(a.name, b.name), max(a.name, b.name)} }

func (w *world) runs(n *node) bool { return !n.dead && w.now >= n.pausedUntil }

func (w *world) hears(n, other *node) bool { return w.runs(other) && !w.isCut[link(n, other)] }

func (w *world) pause(n *node, d time.Duration) {
	w.tell("%s is paused for %v", n.name, d)
	n.pausedUntil = max(n.pausedUntil, w.now.Add(d))
}

func (w *world) cut(a, b *node, cut bool) {
	delete(w.isCut, link(a, b))
	if cut && a != b {
		w.isCut[link(a, b)] = true
	}
	w.tell("the link from %s to %s is cut: %v", a.name, b.name, cut)
}

func (w *world) heal() {
	w.tell("every link is mended")
	clear(w.isCut)
}

func (w *world) ask(p *process, other *node, answer func() bool) Answer {
	if !w.hears(p.node, other) {
		p.sleep(askLimit)
		return NoAnswer
	}
	yes := answer()
	p.sleep(w.between(time.Millisecond, 200*time.Millisecond))
	return AnswerOf(yes, nil)
}

func (w *world) standing(p *process, other *node) Standing {
	s := w.look(p.node, other)
	p.sleep(w.between(0, failureTimeout))
	return s
}

func (w *world) look(n, other *node) Standing {
	s := Standing{Health: rpc.Alive, Bystanders: len(w.bystanders(n, other))}
	poll := w.newPoll(n, other)
	s.OtherZone, s.ThirdZone = poll.OtherZone, poll.ThirdZone
	s.NoEtcd, s.Returning, s.Expelled = w.lacksEtcd(n), w.isReturning(n), w.seesExpelled(n, other)
	if !w.hears(n, other) {
		s.Health, s.DownFor = rpc.Silent, w.now.Sub(n.heardAt[other])
		if other.dead && w.random.IntN(2) == 0 {
			s.Health = rpc.Gone
		}
	}
	return s
}

// lacksEtcd lags behind the truth for a node whose whole zone is cut off.
func (w *world) lacksEtcd(n *node) bool {
	return w.now < n.noEtcdUntil && (n.view == nil || !w.isMember(n))
}

func (w *world) isReturning(n *node) bool {
	regainedEtcd := n.noEtcdUntil > 0 && n.noEtcdUntil <= w.now && w.now < n.noEtcdUntil.Add(recovery)
	return regainedEtcd || n.noStoreUntil > 0 && n.noStoreFrom.Add(failureTimeout) < w.now && w.now < n.noStoreUntil.Add(recovery)
}

func (w *world) seesExpelled(n, other *node) bool {
	return w.now >= n.noEtcdUntil && !w.isMember(other)
}

func (w *world) isMember(n *node) bool { return w.now.Sub(n.inEtcdAt) < etcdLease }

func (w *world) bystanders(n, suspect *node) []*node {
	if n.view != nil && w.now < n.noEtcdUntil {
		return slices.DeleteFunc(slices.Clone(n.view), func(m *node) bool { return m == n || m == suspect })
	}
	return slices.DeleteFunc(slices.Clone(w.nodes), func(m *node) bool { return m == n || m == suspect || !w.isMember(m) })
}

func (w *world) newPoll(n, suspect *node, order ...func([]*node)) *Poll {
	bystanders := w.bystanders(n, suspect)
	for _, arrange := range order {
		arrange(bystanders)
	}
	var witnesses []Witness
	for _, b := range bystanders {
		witnesses = append(witnesses, Witness{peerOf(b.name), b.zone})
	}
	return NewPoll(n.zone, suspect.zone, witnesses)
}

func (w *world) shuffle(nodes []*node) {
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}

func (w *world) poll(p *process, suspect *node) (_ Answer, outsider bool) {
	poll := w.newPoll(p.node, suspect, w.shuffle)
	for _, witness := range poll.Witnesses {
		if asked := w.named(string(witness.ID)); w.hears(p.node, asked) {
			poll.Add(witness, AnswerOf(!w.hears(asked, suspect), nil))
		}
	}
	p.sleep(w.between(0, failureTimeout))
	return poll.Result(), poll.Outsider
}

// The store.

func (w *world) roundTrip(p *process) {
	p.sleep(w.between(50*time.Millisecond, 400*time.Millisecond))
	w.awaitStore(p)
}

func (w *world) awaitStore(p *process) {
	if w.now < p.node.noStoreUntil {
		p.sleep(p.node.noStoreUntil.Sub(w.now))
	}
}

func (w *world) askStore(p *process) Answer {
	w.roundTrip(p)
	worksUnheard := func(n *node) bool { return w.beacons && w.runs(n) && w.isMember(n) && !w.hears(p.node, n) }
	return AnswerOf(!slices.ContainsFunc(w.nodes, worksUnheard), nil)
}

func (w *world) newest(db int) manifest { return w.manifests[db][len(w.manifests[db])-1] }

// listed returns the number of the newest manifest that a listing shows.
func (w *world) listed(p *process, db int) int {
	number := len(w.manifests[db]) - 1
	for number > 0 && w.now.Sub(w.manifests[db][number].createdAt) < w.listingLag {
		number--
	}
	w.roundTrip(p)
	return number
}

// searched looks on from there, but a cached 404 sometimes stops it.
func (w *world) searched(p *process, db int) int {
	number := w.listed(p, db)
	if w.random.IntN(4) > 0 {
		number = len(w.manifests[db]) - 1
	}
	w.roundTrip(p)
	return number
}

// claim creates the next manifest, seals, waits out the lease, and reports whether nobody has claimed since.
func (w *world) claim(p *process, db int) bool {
	n, m := p.node, w.newest(db)
	w.tell("%s claims database %d", n.name, db)
	contested := !m.Released
	if contested {
		w.takeovers++
		m.Unfinished++
	}
	m.Epoch, m.Owner, m.Released, m.claimedAt, m.createdAt = m.Epoch+1, urlOf(n.name), false, w.now, w.now
	w.manifests[db], n.epochs[db] = append(w.manifests[db], m), m.Epoch
	if !contested {
		return true
	}
	update := func(after time.Duration) bool {
		p.sleep(after)
		m.createdAt = w.now
		if w.newest(db).Epoch != m.Epoch {
			return false
		}
		w.manifests[db] = append(w.manifests[db], m)
		return true
	}
	m.sealsUpTo = m.Epoch - 1
	if !update(w.between(200*time.Millisecond, 3*time.Second)) {
		return false
	}
	m.Unfinished = 0
	return update(leaseWait)
}

func (w *world) isSealed(n *node, db int) bool { return w.newest(db).sealsUpTo >= n.epochs[db] }

func (w *world) serves(n *node, db int) bool {
	return n.tenures[db] == claiming || n.tenures[db] == open && !w.isSealed(n, db)
}
