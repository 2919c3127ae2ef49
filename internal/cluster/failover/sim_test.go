package failover

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 150, "how many seeds to run")
)

const (
	faultsFor = 90 * time.Second
	// calmFor outlasts the longest back-off. In the last quietFor of it nothing may change hands.
	calmFor, quietFor = 150 * time.Second, 30 * time.Second
)

// TestSimulation has every node try to open every database, again and again, whatever placement would say.
// Meanwhile nodes are paused, killed and cut off, and listings lag. A seed repeats exactly. It checks that
//
//   - a node that is well, and that everybody can hear, is never replaced (see world.checkReplacement);
//   - once the faults are over each database has one owner, and keeps it;
//   - without a cluster, that is the same node for both databases.
func TestSimulation(t *testing.T) {
	takeovers := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		inCluster := random.IntN(2) == 0
		size := 2 + random.IntN(2)
		if inCluster {
			size = []int{2, 3, 3, 4, 9}[random.IntN(5)]
		}
		w := newWorld(random, size, inCluster)
		w.ownersWrite = seed%2 == 1
		w.divide(int(seed / 2 % 4))
		w.spawn(nil, w.injure)
		w.runFor(faultsFor)
		w.heal()
		w.runFor(calmFor - quietFor)
		settled := w.takeovers
		w.runFor(quietFor)
		if w.takeovers != settled {
			w.fail("a duel: databases still change hands %v after the last fault", calmFor-quietFor)
		}
		w.checkOwners()
		w.stop()
		if w.failure != "" {
			t.Fatalf("seed %d: %s\n%s", seed, w.failure, strings.Join(w.story, "\n"))
		}
		takeovers += w.takeovers
	}
	t.Logf("%d takeovers", takeovers)
	if takeovers < int(*seeds) {
		t.Errorf("only %d takeovers in %d seeds: the simulation has lost its teeth", takeovers, *seeds)
	}
}

// With no witness a duel cannot be avoided, but it must slow down.
func TestNodesThatNeverHearEachOtherSeldomTakeOver(t *testing.T) {
	w := newWorld(rand.New(rand.NewPCG(1, 0)), 2, false)
	defer w.stop()
	w.runFor(20 * time.Second)
	w.cut(w.nodes[0], w.nodes[1], true)
	w.runFor(5 * time.Minute)
	before := len(w.manifests[system])
	w.runFor(10 * time.Minute)
	if claims := w.newest(system).Epoch - w.manifests[system][before-1].Epoch; claims > 20 {
		t.Errorf("the system database was claimed %d times in ten minutes", claims)
	}
}

// Honest failovers are no duel, however many there are.
func TestRepeatedFailoversStayQuick(t *testing.T) {
	w := newWorld(rand.New(rand.NewPCG(1, 0)), 2, false)
	defer w.stop()
	w.runFor(20 * time.Second)
	for round := range 20 {
		old := w.named(w.newest(system).Owner)
		w.pause(old, 15*time.Second)
		w.runFor(10 * time.Second)
		if now := w.named(w.newest(system).Owner); now == old || now.tenures[system] != open {
			t.Fatalf("failover %d took over 10 s\n%s", round+1, strings.Join(w.story, "\n"))
		}
		w.runFor(15 * time.Second)
	}
}

// injure draws faults until the calm begins.
func (w *world) injure(p *process) {
	for p.sleep(w.between(0, 12*time.Second)); w.now < clock.Instant(faultsFor); p.sleep(w.between(0, 12*time.Second)) {
		victim, other := w.nodes[w.random.IntN(len(w.nodes))], w.nodes[w.random.IntN(len(w.nodes))]
		if owner := w.named(w.newest(w.random.IntN(databases)).Owner); owner != nil && w.random.IntN(2) == 0 {
			victim = owner
		}
		switch length := w.between(time.Second, 12*time.Second); w.random.IntN(8) {
		case 0, 1, 2, 3:
			w.pause(victim, length)
		case 4:
			if slices.ContainsFunc(w.nodes, func(n *node) bool { return n != victim && !n.dead }) {
				w.tell("%s is killed", victim.name)
				victim.dead = true
			}
		case 5:
			w.cut(victim, other, !w.isCut[link(victim, other)])
		case 6:
			for _, n := range w.nodes {
				w.cut(victim, n, true)
			}
		case 7:
			w.tell("%s loses etcd for %v", victim.name, length)
			victim.noEtcdUntil = w.now.Add(length)
		}
	}
}

// checkReplacement is called when a taker's verdict on a claim is Take. The claimant must have let go, or been
// in trouble while the taker looked. A tenant may also be taken from a node that does not have the system database.
func (w *world) checkReplacement(taker *node, db int, claim manifest) {
	old := w.named(claim.Owner)
	if old == nil || old == taker || claim.Epoch != w.newest(db).Epoch || old.tenures[db] < claiming || old.epochs[db] != claim.Epoch {
		return
	}
	looked := w.now.Add(-factLife - failureTimeout)
	if old.dead || old.troubledAt >= looked {
		return
	}
	hadSystem := w.newest(system).Owner == urlOf(old.name) && w.newest(system).claimedAt < looked
	if !w.inCluster && db != system && !hadSystem {
		return
	}
	w.fail("a duel: %s takes database %d from %s, which is well", taker.name, db, old.name)
}

func (w *world) checkOwners() {
	var owners [databases][]*node
	for db := range databases {
		for _, n := range w.nodes {
			if !n.dead && n.tenures[db] == open && !w.isSealed(n, db) {
				owners[db] = append(owners[db], n)
			}
		}
		if len(owners[db]) != 1 {
			w.fail("no service: database %d has %d owners", db, len(owners[db]))
		}
		if !w.inCluster && !slices.Equal(owners[db], owners[system]) {
			w.fail("no service: one node has the system database, and another the tenant")
		}
	}
}

func (w *world) fail(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf(format, args...)
		w.tell("%s", w.failure)
	}
}

// keep is one node's tenures of one database, one after another.
func (w *world) keep(p *process, db int) {
	for n := p.node; ; p.sleep(w.between(0, 2*time.Second)) {
		// A node in no cluster has clients only while its copy of the system database lasts.
		if !w.inCluster && db != system && (n.systemAt == 0 || w.now.Sub(n.systemAt) > 30*time.Second) {
			continue
		}
		n.tenures[db] = inquiring
		if w.takeOver(p, db) {
			n.tenures[db] = open
			w.serve(p, db)
		}
		n.tenures[db] = closed
	}
}

// serve returns when the node finds that it has been replaced: at once from a seal, or else when it next merges its log.
// An owner that only reads does not merge. If its successor died before sealing, it safely serves on.
func (w *world) serve(p *process, db int) {
	const mergeEvery = 10 // seconds
	for n, second := p.node, 1; !w.isSealed(n, db); second++ {
		if w.ownersWrite && second%mergeEvery == 0 && w.newest(db).Epoch != n.epochs[db] {
			return
		}
		if db == system {
			n.systemAt = w.now
		}
		p.sleep(time.Second)
	}
}

// takeOver does what db.OpenGuarded does, with takeover.Inquiry as its guard.
func (w *world) takeOver(p *process, db int) bool {
	n, id := p.node, base.DatabaseID{byte(db)}
	a := &Attempt{Self: urlOf(n.name), InCluster: w.inCluster, FollowsSystem: !w.inCluster && db != system}
	a.Retakes = func(from string) int { return n.retakes.Count(w.now, id, from) }
	a.Previous = n.retakes.Latest(id)
	// The directory may name any owner that there has been.
	named := w.named(w.manifests[db][w.random.IntN(len(w.manifests[db]))].Owner)
	if w.inCluster && named != nil && named != n && w.random.IntN(2) == 0 {
		a.SeePeer(peerOf(named.name))
		if !w.judge(p, db, a) {
			return false
		}
	}
	number := len(w.manifests[db]) - 1 // a standby has that manifest, and so goes straight to its claim
	if !n.isStandby {
		number = w.listed(p, db)
	}
	for ; ; number++ {
		previous := w.manifests[db][number]
		a.SeeClaim(previous.Claim)
		if !w.judge(p, db, a) {
			return false
		}
		w.checkReplacement(n, db, previous)
		n.tenures[db] = claiming
		heldUp := w.now < n.noStoreUntil // or else the claim lands before it can be dropped
		w.roundTrip(p)
		if in := a.Incumbent; heldUp && in != nil && in.Revocable() && w.look(n, w.named(in.Name())).Revokes() {
			return false
		}
		if number == len(w.manifests[db])-1 {
			break
		}
	}
	if a.Incumbent != nil && !a.Incumbent.Answered() {
		n.retakes.Add(w.now, id, a.Incumbent)
	}
	return w.claim(p, db)
}

func (w *world) judge(p *process, db int, a *Attempt) bool {
	for n := p.node; ; {
		step, in := a.Next(w.now), a.Incumbent
		if step.IsVerdict() {
			return step == Take
		}
		n.tenures[db] = inquiring
		other := w.named(in.Name())
		switch step {
		case FindNewestClaim:
			a.SeeNewestClaim(w.manifests[db][w.searched(p, db)].Claim)
		case CheckHealth:
			in.Standing = w.standing(p, other)
		case AskHolds:
			in.Holds = w.ask(p, other, func() bool { return other.tenures[db] != closed })
		case PollWitnesses:
			in.Witnessed, in.Outsider = w.poll(p, other)
		case AskStore:
			in.Deserted = w.askStore(p)
			in.Standing = w.look(n, other)
		case AskServes:
			in.Serves = w.ask(p, other, func() bool { return w.serves(other, db) })
		case ConfirmSystem:
			in.OwnSystem = w.ask(p, n, func() bool { return w.serves(n, system) })
		case AskServesSystem:
			in.ServesSystem = w.ask(p, other, func() bool { return w.serves(other, system) })
		case BackOff:
			p.sleep(w.between(a.Pause(), 2*a.Pause()))
			in.BackedOff = true
		}
		if in.Answered() {
			n.retakes.Heard(in.Name())
		}
	}
}
