// Package failover decides whether a node may take a database from the node that
// has it, the incumbent. It does no I/O and reads no clock: an Attempt holds the
// facts that are known so far, and Next names either a fact to find out or a verdict.
//
// Safety depends on none of this, since the store fences the loser of any race. A
// wrong verdict costs a takeover, and two nodes that keep reaching wrong verdicts
// duel. Four rules keep that rare:
//
//  1. A verdict is about one claim. The caller shows SeeClaim every claim that its own
//     would replace, so it never replaces a successor that it has not asked.
//  2. Facts expire, so a node that wakes from a pause looks again.
//  3. That this node cannot hear the incumbent is not enough, as the fault may be its own.
//     In a cluster it needs witnesses. If there are none, it asks the store, and waits longer for each sign of a duel.
//  4. Witnesses may share its fault, as the nodes of a zone that is cut off do. So one of them must be
//     in another zone, or else the node needs better evidence: see judgeHearsay.
package failover

import (
	"cmp"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// factLife is how long a takeover acts on what it has found out about a node.
const factLife = 5 * time.Second

// witnessPatience is how long a peer must have been down before a node that has no etcd stops waiting for witnesses.
// If it is this node that is cut off, the others have by then noticed, and said so in the store.
const witnessPatience = 8 * time.Second

// Claim is what a manifest says of a database's writer.
type Claim struct {
	Epoch      base.Epoch
	Owner      string // a URL, which ends in an rpc.ID if the writer is in a cluster
	Released   bool
	Unfinished int // takeovers begun since one last completed
}

// Answer is the reply to a question, if it has been asked.
type Answer int

// NoAnswer means that the question was not answered in time, or could not be sent.
const (
	Unasked Answer = iota
	Yes
	No
	NoAnswer
)

// AnswerOf returns the Answer that a call with these results stands for.
func AnswerOf(yes bool, err error) Answer {
	switch {
	case err != nil:
		return NoAnswer
	case yes:
		return Yes
	}
	return No
}

// Incumbent is a node that has a database, or may have.
type Incumbent struct {
	// Peer is set if both nodes are in a cluster. Otherwise the incumbent is asked at URL.
	Peer rpc.ID
	URL  string
	// Claim is the zero Claim while only the directory, or this node's memory, names it.
	Claim Claim
	// BackedOff outlasts the Findings, which a long pause makes stale.
	BackedOff bool
	Findings
}

// Name tells one incumbent from another.
func (in *Incumbent) Name() string { return cmp.Or(string(in.Peer), in.URL) }

// Findings are what the steps of an Attempt have found out about an incumbent.
type Findings struct {
	// At is when the first step began. None of the findings is older.
	At clock.Instant
	// Yielded means that it has been told to give the database up, in a move or a rescue.
	Yielded bool

	Standing  Standing // from CheckHealth
	Holds     Answer   // from AskHolds
	Witnessed Answer   // from PollWitnesses
	Outsider  bool     // likewise: a witness in another zone than this node's has agreed
	Deserted  Answer   // from AskStore

	Serves       Answer // from AskServes
	OwnSystem    Answer // from ConfirmSystem, which is about this node
	ServesSystem Answer // from AskServesSystem
}

// Answered reports whether the incumbent has been heard from.
func (f Findings) Answered() bool {
	health := f.Standing.Health
	return f.Yielded || f.Serves == Yes || f.Serves == No || health != rpc.Unknown && !health.Down()
}

// Standing is how a peer looks to this node and to the directory.
type Standing struct {
	Health rpc.Health
	// DownFor is how long this node has found the peer down without a break.
	DownFor time.Duration
	// Expelled means that this node is in touch with etcd, and that the peer is not a member.
	Expelled bool
	// TooOld means that its build cannot serve the store any more.
	TooOld bool
	// Bystanders counts the members other than the peer and this node.
	Bystanders int
	// NoEtcd means that this node is not in touch with etcd.
	NoEtcd bool
	// Returning means that this node is cut off from the store, or was lately cut off from the store, etcd or a working cluster.
	// Its links to the peers may then be down still, or its heartbeats may have yet to resume.
	Returning bool
	// OtherZone means that the peer is not in this node's zone, and ThirdZone that some member is in neither of theirs.
	OtherZone, ThirdZone bool
}

// sampled reports whether there are too many bystanders to ask them all.
func (s Standing) sampled() bool { return s.Bystanders > MaxWitnesses }

// hearsay reports whether the peer is down only by the word of witnesses who may be cut off along with this node.
func (f Findings) hearsay() bool {
	return f.Witnessed == Yes && !f.Outsider && (f.Standing.OtherZone || f.Standing.sampled())
}

// Revocable reports whether a verdict of Take on these findings must be dropped if Revokes says so, even in the middle of the takeover.
// A node learns only after a few seconds that it has lost etcd, and its claim could wait out the whole outage, and then land.
func (f Findings) Revocable() bool { return f.hearsay() && !f.Standing.NoEtcd }

// Revokes reports whether the peer's present standing shows that it may have been this node that was cut off.
func (s Standing) Revokes() bool { return s.Returning && !s.Expelled }

// alone reports whether this node knows of no witness, and has no etcd.
func (s Standing) alone() bool { return s.Bystanders == 0 && s.NoEtcd }

// unwitnessable reports whether neither the witnesses nor etcd can say if the peer is down.
func (f Findings) unwitnessable() bool {
	s := f.Standing
	return s.alone() || s.NoEtcd && f.Witnessed == NoAnswer && s.DownFor >= witnessPatience
}

// Attempt is one node's attempt to open one database.
type Attempt struct {
	// Self is the name by which this node signs its claims.
	Self      string
	InCluster bool
	// FollowsSystem means that the database belongs with the system database. That is so of every
	// tenant of a node in no cluster: it cannot forward, and without the system database it serves no client.
	FollowsSystem bool
	// ClockDisputed means that this node could commit nothing.
	ClockDisputed bool
	// Restarted means that this process has not yet claimed the database from one that had its address. That one is
	// dead and cannot duel, unless two machines share an address such as 127.0.0.1. So it is trusted only once.
	Restarted bool
	// Retakes returns how often this node has lately taken the database from a node without hearing from it.
	Retakes func(incumbent string) int
	// Previous is this node's latest takeover of the database from a node that it did not hear, however long ago.
	Previous Takeover

	// Incumbent is nil if nobody is known to have the database.
	Incumbent *Incumbent

	claim    Claim // the latest that has been seen
	isNewest bool  // a search has found none later
	known    map[string]*Incumbent
}

// SeePeer notes that the directory, or an invitation, names a peer as the owner.
func (a *Attempt) SeePeer(id rpc.ID) { a.meet(Incumbent{Peer: id}) }

// SeeURL notes that the node with this name had the database when it was last asked.
func (a *Attempt) SeeURL(owner string) { a.meet(Incumbent{URL: owner}) }

// SeeClaim notes a claim that this node's own would replace.
func (a *Attempt) SeeClaim(c Claim) {
	if c.Epoch < a.claim.Epoch {
		return // a claim that follows this one is sure to lose
	}
	a.claim = c
	if c.Released || c.Owner == "" || c.Owner == a.Self {
		a.Incumbent = nil
		return
	}
	if id := Claimant(c.Owner); id != "" && a.InCluster {
		a.SeePeer(id)
	} else {
		a.SeeURL(c.Owner)
	}
	in := a.Incumbent
	if in.Claim.Epoch != 0 && in.Claim.Epoch != c.Epoch {
		in.Findings, in.BackedOff = Findings{}, false // it has claimed again, so it has been at work since
	}
	in.Claim = c
}

// SeeNewestClaim takes the result of FindNewestClaim.
func (a *Attempt) SeeNewestClaim(c Claim) {
	a.SeeClaim(c)
	a.isNewest = true
}

func (a *Attempt) meet(in Incumbent) {
	if a.known == nil {
		a.known = map[string]*Incumbent{}
	}
	if a.known[in.Name()] == nil {
		a.known[in.Name()] = &in
	}
	a.Incumbent = a.known[in.Name()]
}

// Claimant returns the node that signed a claim, or "" if that was in no cluster.
func Claimant(owner string) rpc.ID {
	id := rpc.ID(owner[strings.LastIndex(owner, "/")+1:])
	if id.Address() == "" {
		return ""
	}
	return id
}

// HostOf returns the HTTP address of the node that signed a claim.
func HostOf(owner string) string {
	_, host := authorityOf(owner)
	return host
}

// StoreAddressOf returns the hash of the address by which a claim was written, or "" if the claim does not say.
func StoreAddressOf(owner string) string {
	user, _ := authorityOf(owner)
	return user
}

func authorityOf(owner string) (user, host string) {
	authority, _, _ := strings.Cut(strings.TrimPrefix(owner, "http://"), "/")
	if user, host, ok := strings.Cut(authority, "@"); ok {
		return user, host
	}
	return "", authority
}
