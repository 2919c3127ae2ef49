package session

import (
	"context"
	"errors"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/standby"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/replica"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/workmem"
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
	e.forwarded = forward.Serve(e.cluster.Peers, e.cluster.Limits, func(v *forward.Inbound) forward.Session {
		s := e.newSession(v.Client, Conn{ID: v.Connection, Account: v.Account, Address: v.Address, Close: v.Close, AwaitHangUp: v.AwaitHangUp, Overtaken: v.Overtaken, ReadFile: v.ReadFile}, v.Peer())
		s.vars.ResetToDefaults()
		if e.cluster.Courier != nil {
			s.courier = e.cluster.Courier(v.Peer())
		}
		return s
	})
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

// Decode implements forward.Session.
func (s *Session) Decode(statement []byte) (*parse.Statement, error) {
	return s.engine.plans.Statements.Decode(statement, func(bytes int64) error { return s.parser.AffordTree(s.process.Context(), bytes) })
}

// Handle implements forward.Session.
func (s *Session) Handle(message *forward.Request, stream func(*sqltypes.Result) error) (reply forward.Reply) {
	req := &request{Input: planner.Input{Statement: message.Statement, Args: message.Args, Describe: message.Describe}, counts: message.Counts, spared: message.Spared, held: message.Held, suspect: message.Suspect, onReplica: message.OnReplica, forwardedAt: message.Sent, Progress: message.Progress}
	var result *Result
	var err error
	if message.State != nil {
		err = s.adopt(message.State)
	}
	if message.RowCount != nil {
		s.GetLastQueryInfo().RowCount.Store(*message.RowCount)
	}
	asked := s.tx.asked.At
	switch {
	case errors.Is(err, workmem.ErrExhausted):
		return forward.Reply{Declined: err}
	case err == nil && message.Op == forward.Run:
		result, err = s.serve(req, func(batch *Result) error { return stream(&batch.Wire) })
	case message.Op == forward.Confirm:
		if err = s.router.confirmWithheld(); err != nil {
			s.tx.abort()
		}
	case message.Op == forward.Ping:
		s.pingedAt = time.Now()
	case message.Op == forward.Release:
		s.locks.ReleaseTables()
		s.locks.ReleaseNamed()
	}
	reply.State, reply.Progress = s.export(), req.Progress
	reply.State.Flags = reply.State.Flags.With(forward.WantsTime, s.courier != nil)
	if reply.State.Flags.Has(forward.MomentIsAge) && !s.tx.asked.At.Equal(asked) {
		reply.State.Moment = justAsked
	}
	if elsewhere, moved := err.(*base.Elsewhere); moved {
		reply.Elsewhere, reply.State.Flags = elsewhere, reply.State.Flags.With(forward.JustLeft, elsewhere.JustLeft)
	} else if err != nil {
		reply.Err, reply.State.Flags = sqlerr.Translate(err), reply.State.Flags.With(forward.MustWrite, err == errMustWrite).With(forward.OpensNothing, s.callOpensNothing)
	} else if result != nil {
		reply.Result, reply.Earlier = result.Wire, result.EarlierWire
	}
	if s.WarningCount() > 0 {
		reply.Warnings = s.Warnings()
	}
	return reply
}

func (e *Engine) clustered() bool { return e.cluster.Peers != nil }
