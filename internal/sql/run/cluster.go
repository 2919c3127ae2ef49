package run

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/standby"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/replica"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Cluster is an engine's way to the other nodes. The zero Cluster has none.
type Cluster struct {
	Peers    *rpc.Network
	Roster   Roster
	Limits   forward.Limits
	Standbys *standby.Set
	// Locate returns the node that has a database, without opening it. It may be nil, and so may Suspension.
	Locate     func(base.DatabaseID) rpc.ID
	Suspension *suspension.Monitor
	// Courier, unless it is nil, returns the clock of a peer that is known to share no host with this node, or nil.
	Courier func(rpc.ID) *clock.Courier
}

// Roster gives each node a number, which goes in the IDs of its connections.
type Roster interface {
	Number() uint32
	Numbered(uint32) rpc.ID
}

// connectionBits leaves room for 1,024 nodes in an ID that is positive as an int32.
const connectionBits = 21

const fetchOutline rpc.Method[outlineRequest, *storage.Outline] = "outline/1"

type outlineRequest struct {
	system.Database
	// StoreTimeout carries the sender's system.WithStoreTimeout.
	StoreTimeout time.Duration `json:"storeTimeout,omitempty"`
}

func (e *Engine) servePeers() {
	e.replicas = &replica.Catalog{Self: e.cluster.Peers.Self(), Standbys: e.cluster.Standbys}
	e.forwarded = forward.Serve(e.cluster.Peers, e.cluster.Limits, e.newGuest)
	e.locks.Serve(e.system)
	askIfLocked.ServeQuery(e.cluster.Peers, e.hasTableLocks)
	fetchOutline.ServeQuery(e.cluster.Peers, func(ctx context.Context, _ rpc.ID, request outlineRequest) (*storage.Outline, error) {
		return e.outlineHere(system.WithStoreTimeout(ctx, request.StoreTimeout), request.Database)
	})
}

// NewConnectionID returns an ID that no session in the cluster has.
func (e *Engine) NewConnectionID() uint32 {
	for {
		id := e.lastID.Add(1)
		if roster := e.cluster.Roster; roster != nil {
			id = roster.Number()<<connectionBits | id%(1<<connectionBits)
		}
		if e.processes.Find(id) == nil && id != 0 {
			return id
		}
	}
}

// Renumbered ends the connections whose IDs have the node's earlier number, since another node now gives out the same.
func (e *Engine) Renumbered() {
	for p := range e.processes.All {
		e.killIfMisnumbered(p)
	}
}

func (e *Engine) killIfMisnumbered(p *process.Process) {
	if roster := e.cluster.Roster; roster != nil && !p.Forwarded && p.ID>>connectionBits != roster.Number() {
		p.Kill()
	}
}

// nodeOf returns the other node that a connection is to, or "".
func (e *Engine) nodeOf(connection uint32) rpc.ID {
	if roster := e.cluster.Roster; roster != nil && connection>>connectionBits != roster.Number() {
		return roster.Numbered(connection >> connectionBits)
	}
	return ""
}

func (e *Engine) clustered() bool { return e.cluster.Peers != nil }

// Peers returns the other nodes, or nil outside a cluster.
func (e *Engine) Peers() *rpc.Network { return e.cluster.Peers }

// Replicas returns the cluster's replicas, or nil outside a cluster.
func (e *Engine) Replicas() *replica.Catalog { return e.replicas }

// System returns Config.System.
func (e *Engine) System() *system.Cache { return e.system }

// killElsewhere sends a KILL to the node that its victim is connected to.
func (s *Session) killElsewhere(ctx context.Context, node rpc.ID, st *parse.Statement) error {
	identity := s.Identity()
	identity.Connection = s.engine.NewConnectionID() // this session may have a link to that node already
	link, err := forward.Dial(ctx, s.engine.cluster.Peers, node, identity)
	var reply forward.Reply
	if err == nil {
		defer link.Close()
		reply, err = link.Run(ctx, &forward.Request{Statement: st}, forward.Client{})
	}
	if err != nil {
		return sqlerr.NoSuchConnection.New("That thread is on node %s, which does not answer: %v", node.Address(), err)
	} else if reply.Err != nil {
		return reply.Err
	}
	return nil
}
