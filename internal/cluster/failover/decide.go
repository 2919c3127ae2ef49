package failover

import (
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Step is a verdict, or else work whose result the caller enters in Attempt.Incumbent.
type Step int

// The first three steps are verdicts.
const (
	// Take lets the caller go on to the store, or try its claim.
	Take Step = iota
	// Defer leaves the database with the incumbent.
	Defer
	// Abstain leaves it because this node's clock is wrong.
	Abstain

	// FindNewestClaim looks past a listing, which may be stale. Give the result to SeeNewestClaim.
	FindNewestClaim
	// CheckHealth listens for a peer's heartbeat, and looks the peer up in the directory.
	CheckHealth
	// AskHolds asks a peer whether it has the database open, or is opening it.
	AskHolds
	// PollWitnesses asks up to MaxWitnesses bystanders whether they find the peer down. See Poll.
	PollWitnesses
	// AskStore asks whether the store lacks any sign that the cluster is at work without this node. It then
	// repeats CheckHealth, since a link that has been mended meanwhile takes that sign away too.
	AskStore
	// AskServes asks a node whether it is claiming the database, or can prove that it holds the lease.
	AskServes
	// ConfirmSystem asks the same of this node, about the system database.
	ConfirmSystem
	// AskServesSystem asks it of the incumbent.
	AskServesSystem
	// BackOff waits for between one and two times Attempt.Pause.
	BackOff
)

// IsVerdict reports whether the step ends the inquiry.
func (s Step) IsVerdict() bool { return s <= Abstain }

func (s Step) String() string {
	return [...]string{
		"take", "defer", "abstain", "find the newest claim", "check its health", "ask if it holds the database", "poll witnesses", "ask the store",
		"ask if it serves the database", "confirm our system database", "ask if it serves the system database", "back off",
	}[s]
}

// Next returns what to do now. It first forgets findings that are too old to act on.
func (a *Attempt) Next(now clock.Instant) Step {
	in := a.Incumbent
	if in == nil {
		return Take
	}
	if in.Findings == (Findings{At: in.At}) || now.Sub(in.At) > factLife {
		in.Findings = Findings{At: now}
	}
	var step Step
	if in.Peer != "" {
		step = a.judgePeer(in)
	} else {
		step = a.judgeNonPeer(in)
	}
	// A claim on top of a stale manifest merely loses. But to wait for, or defer to, a
	// node that no longer has the database would hold clients up for as long as listings lag.
	if step != Take && in.Claim.Epoch != 0 && !a.isNewest {
		return FindNewestClaim
	}
	return step
}

// judgePeer is for an incumbent in this node's cluster.
func (a *Attempt) judgePeer(in *Incumbent) Step {
	standing := in.Standing
	switch {
	case in.Yielded:
		return Take
	case standing.Health == rpc.Unknown:
		return CheckHealth
	case standing.TooOld:
		return Take
	case !standing.Health.Down():
		return judgeLivePeer(in)
	case standing.Expelled:
		return Take
	case standing.Health == rpc.Gone && a.Retakes(in.Name()) == 0:
		// A firewall that resets connections looks the same. So a peer that has to be replaced twice needs witnesses.
		return Take
	case in.unwitnessable():
		return a.judgeUnwitnessed(in)
	case in.Witnessed == Unasked:
		return PollWitnesses
	case in.Witnessed != Yes:
		return Defer
	case in.hearsay():
		return a.judgeHearsay(in)
	}
	return a.takeAsWitnessed(in)
}

func (a *Attempt) takeAsWitnessed(in *Incumbent) Step {
	if in.Standing.Health == rpc.Silent && in.Standing.sampled() {
		// The witnesses were only a sample, so the other side of a split may find its own.
		return a.takeAfterPause(in)
	}
	return Take
}

// judgeHearsay is for a peer that only witnesses in this node's own zone find down. To defer costs little
// if the peer is dead: a witness in another zone will soon agree, or etcd will expel the peer.
func (a *Attempt) judgeHearsay(in *Incumbent) Step {
	standing := in.Standing
	switch step := a.takeAsWitnessed(in); {
	case standing.Returning && !standing.NoEtcd:
		return Defer // until it has listened afresh
	case standing.OtherZone && standing.ThirdZone && !(standing.NoEtcd && standing.DownFor >= witnessPatience):
		return Defer
	case step == Take && standing.NoEtcd: // no beacon is lit about a node that is a member
		return takeIfDeserted(in)
	default:
		return step
	}
}

// judgeUnwitnessed is for a peer that is down, when only the store can say whether it is this node that is cut off.
func (a *Attempt) judgeUnwitnessed(in *Incumbent) Step {
	switch {
	case a.tookBackUnheard(in) || in.Standing.DownFor < a.silenceNeeded(in):
		return Defer
	case a.takeAfterPause(in) == BackOff:
		return BackOff
	}
	return takeIfDeserted(in)
}

// takeIfDeserted takes a database unless the store shows that the cluster is at work without this node.
func takeIfDeserted(in *Incumbent) Step {
	switch in.Deserted {
	case Unasked:
		return AskStore
	case Yes:
		return Take
	}
	return Defer
}

// tookBackUnheard reports whether the peer has claimed the database back from this node within its present
// silence. It is then alive, and it is this node that is cut off, which lasts until the silence ends.
func (a *Attempt) tookBackUnheard(in *Incumbent) bool {
	p := a.Previous
	return p.From == in.Name() && in.Claim.Epoch > p.Epoch && in.At.Sub(p.At) <= in.Standing.DownFor
}

// silenceNeeded returns how long a peer must have been down without a break, if nobody can confirm that it is.
// That doubles each time the peer has outlived such a takeover, so a link that keeps failing soon costs none.
// Its limit leaves time for the back-off and a takeover within a minute.
func (a *Attempt) silenceNeeded(in *Incumbent) time.Duration {
	const first, longest = 10 * time.Second, 40 * time.Second
	outlived := a.Previous.unwitnessedBefore(in)
	if outlived == 0 {
		return 0
	}
	return min(first<<min(outlived-1, maxDoubling), longest)
}

func judgeLivePeer(in *Incumbent) Step {
	switch {
	case in.Claim.Epoch == 0:
		return Defer // the directory names it, and it withdraws from there what it closes
	case in.Holds == Unasked:
		return AskHolds
	case in.Holds == No:
		return Take
	}
	return Defer
}

// judgeNonPeer is for an incumbent that can only be asked over HTTP, with no witness.
func (a *Attempt) judgeNonPeer(in *Incumbent) Step {
	switch {
	case a.ClockDisputed:
		return Abstain
	case in.Serves == Unasked:
		return AskServes
	case in.Serves != Yes:
		return a.takeAfterPause(in)
	case !a.FollowsSystem:
		return Defer
	case in.OwnSystem == Unasked:
		return ConfirmSystem
	case in.OwnSystem != Yes:
		return Defer
	case in.ServesSystem == Unasked:
		return AskServesSystem
	case in.ServesSystem == Yes:
		// One node is taking it from the other. Until the seals land the loser can still renew its lease.
		return Defer
	}
	return a.takeAfterPause(in)
}

func (a *Attempt) takeAfterPause(in *Incumbent) Step {
	// Pause needs the claim, and there is no hurry until one is about to be replaced.
	if in.Claim.Epoch != 0 && !in.BackedOff && a.Pause() > 0 {
		return BackOff
	}
	return Take
}

const (
	pauseUnit   = 250 * time.Millisecond
	maxDoubling = 7
)

// Pause returns how long to back off. It doubles with each sign of a duel: a takeover
// that nobody finished, or one that this node has lately made from the same incumbent.
func (a *Attempt) Pause() (pause time.Duration) {
	in := a.Incumbent
	if a.Restarted && a.SucceedsIncumbent() {
		return 0
	}
	if signs := in.Claim.Unfinished + a.Retakes(in.Name()); signs > 0 {
		pause = pauseUnit << min(signs-1, maxDoubling)
	}
	if in.Standing.alone() {
		pause += factLife // so the peer must be found down twice, that far apart
	}
	return pause
}

// SucceedsIncumbent reports whether the incumbent had this node's address, and so seems to be an earlier run of it.
func (a *Attempt) SucceedsIncumbent() bool {
	in := a.Incumbent
	return in != nil && in.Serves == No && HostOf(in.URL) == HostOf(a.Self)
}
