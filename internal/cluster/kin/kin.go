// Package kin proves that two nodes have one store, and not a store and its copy. Nodes that have proved it are kin.
//
// A copy has the original's identity. But in one store only one create of a name wins, so one node creates
// a new name, and asks the other to create it too. No listing and no 404 has a say in that contest.
//
// Kinship is transitive. A contest leaves both nodes with a random mark, which they pass only to kin, so nodes with a
// mark in common need no contest. A cluster thus needs about one for each node, and a node that has lost the store keeps its kin.
//
// If two nodes prove to differ, the one whose kin began to serve later has the copy.
package kin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// Contest has a node create a probe's name, and answers whether it won.
	Contest rpc.Method[string, bool] = "store.contest/1"
	// Exchange tells two nodes of each other's kin.
	Exchange rpc.Method[message, message] = "store.kin/1"

	// maxMarks is more than the groups in which a cluster starts. To lack a mark only costs a contest.
	maxMarks = 256
	// maxProved is several times the nodes of a cluster. To forget one only costs an exchange.
	maxProved = 1 << 14
)

// ErrWrongStore means that a node and the cluster have different stores.
var ErrWrongStore = errors.New("it serves another store: check --store, or give each store its own --etcd-prefix")

// ErrPending means that a comparison is still going on.
var ErrPending = errors.New("it has yet to prove that it has this node's store")

// family is what a node knows of all its kin.
type family struct {
	Marks []string
	Since time.Time // when the first of them began to serve, if one has
}

// yieldsTo reports whether f has the copy, given that the two have different stores. Nobody yields to nodes that have yet to serve.
func (f family) yieldsTo(other family) bool {
	return !other.Since.IsZero() && (f.Since.IsZero() || !f.Since.Before(other.Since))
}

type verdict int

const (
	undecided verdict = iota
	sameStore
	receiverHasCopy
)

type message struct {
	Family  family
	Verdict verdict
}

// Config is what a Prover needs.
type Config struct {
	Peers *rpc.Network
	Store *objstore.Client
	// Limit bounds one comparison. It should be enough for a store that is only slow.
	Limit time.Duration
	// Stalled is called if the store has not answered a peer's contest within Patience. An idle node would
	// not otherwise notice that it has lost the store, and the peer would go on waiting for it.
	Stalled  func()
	Patience time.Duration
	// Oust is called if this node proves to have the copy.
	Oust func(error)
}

// Prover compares this node's store with those of its peers, and remembers its kin.
type Prover struct {
	cfg       Config
	running   context.Context
	comparing singleflight.Group

	mu     sync.Mutex
	family family
	proved map[rpc.ID]bool
}

// Start answers peers' comparisons. This node's own end with running.
func Start(running context.Context, cfg Config) *Prover {
	p := &Prover{cfg: cfg, running: running, proved: map[rpc.ID]bool{}}
	Exchange.Serve(cfg.Peers, p.answer)
	Contest.Serve(cfg.Peers, func(ctx context.Context, from rpc.ID, name string) (bool, error) {
		defer time.AfterFunc(cfg.Patience, cfg.Stalled).Stop()
		return cfg.Store.Contest(ctx, name, []byte(from))
	})
	return p
}

// BeginServing dates this node's family, unless some of it has served already.
func (p *Prover) BeginServing() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.family.Since.IsZero() {
		p.family.Since = p.cfg.Store.Clock().Wall()
	}
}

// HasServed reports whether this node or any of its kin is known to have served.
func (p *Prover) HasServed() bool { return !p.own().Since.IsZero() }

// Proved reports whether a node is known to be kin.
func (p *Prover) Proved(id rpc.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.proved[id] || id == p.cfg.Peers.Self()
}

// Prove returns nil if a node is kin. A comparison that outlasts ctx goes on, for the next caller.
func (p *Prover) Prove(ctx context.Context, id rpc.ID) error {
	if p.Proved(id) {
		return nil
	}
	select {
	case result := <-p.comparing.DoChan(string(id), func() (any, error) { return nil, p.compare(id) }):
		return result.Err
	case <-ctx.Done():
		return ErrPending
	}
}

func (p *Prover) compare(id rpc.ID) error {
	ctx, cancel := context.WithTimeout(p.running, p.cfg.Limit)
	defer cancel()
	theirs, untold := p.tell(ctx, id, undecided)
	if p.Proved(id) {
		return nil
	} else if untold != nil && p.cfg.Peers.Health(id).Down() {
		return untold
	}
	switch same, err := p.sharesStore(ctx, id); {
	case err != nil:
		return err
	case same:
		p.merge(theirs)
		p.tell(ctx, id, sameStore) // first, or this node's next call would start a contest the other way
		p.accept(id, theirs)
		return nil
	case p.own().yieldsTo(theirs) || errors.Is(untold, version.ErrIncompatible): // a serving node of 0.2.0 cannot be told to stop
		p.cfg.Oust(mismatch(id))
	case untold == nil && theirs.yieldsTo(p.own()):
		p.tell(ctx, id, receiverHasCopy) // if that is lost, the next comparison says it again
	}
	return mismatch(id)
}

func mismatch(id rpc.ID) error {
	return fmt.Errorf("cannot work with node %s, as one of the two has a copy of the other's store: %w and VARVE_CLUSTER_SECRET", id.Address(), ErrWrongStore)
}

// tell returns the other's family.
func (p *Prover) tell(ctx context.Context, id rpc.ID, v verdict) (family, error) {
	reply, err := Exchange.Call(ctx, p.cfg.Peers, id, message{p.own(), v})
	if err == nil && reply.Verdict == sameStore {
		p.accept(id, reply.Family)
	}
	return reply.Family, err
}

func (p *Prover) answer(_ context.Context, from rpc.ID, m message) (message, error) {
	own := p.own()
	shared := func(mark string) bool { return slices.Contains(own.Marks, mark) }
	if m.Verdict == receiverHasCopy {
		p.cfg.Oust(mismatch(from))
	} else if m.Verdict == sameStore || slices.ContainsFunc(m.Family.Marks, shared) {
		p.accept(from, m.Family)
		return message{p.own(), sameStore}, nil
	}
	return message{Family: own}, nil
}

func (p *Prover) sharesStore(ctx context.Context, id rpc.ID) (bool, error) {
	rival := func(ctx context.Context, name string) (bool, error) { return Contest.Call(ctx, p.cfg.Peers, id, name) }
	return p.cfg.Store.SharedWith(ctx, rival, []byte(p.cfg.Peers.Self()))
}

func (p *Prover) own() family {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.family
}

func (p *Prover) accept(id rpc.ID, theirs family) {
	p.merge(theirs)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.proved) == maxProved {
		clear(p.proved)
	}
	p.proved[id] = true
}

// merge takes in the family of a node that is kin. If neither has a mark, it makes their first.
func (p *Prover) merge(theirs family) {
	p.mu.Lock()
	defer p.mu.Unlock()
	marks := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.family.Marks, theirs.Marks))))
	if len(marks) == 0 {
		marks = []string{rand.Text()}
	}
	p.family.Marks = marks[:min(len(marks), maxMarks)]
	if p.family.yieldsTo(theirs) {
		p.family.Since = theirs.Since
	}
}
