package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/sql/remote"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// In a cluster, a session lives on the node that its client is connected to. When
// a statement turns out to need a database that is elsewhere, it is sent there,
// and so are those after it, until one needs something else again. Every reply
// brings back what the statement did to the session, so losing the other node
// loses at most the open transaction.

// away is a session's stay on another node.
type away struct {
	link  *remote.Link // nil while it is at home
	untie func() bool
	flags remote.Flags // as of the last reply
	// stale means that the session has changed here since then.
	stale bool
}

// route runs a request wherever its database is.
func (s *Session) route(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	peers := s.engine.cluster.Peers
	if peers == nil || s.visiting {
		return s.runHere(ctx, req, stream)
	}
	if s.away.link != nil && s.staysHome(req) {
		bound := s.away.flags.Has(remote.Bound)
		s.away.stale = !bound
		if result, err = s.runHere(ctx, req, stream); bound && sqlerr.EndsTransaction(err) {
			return nil, s.loseLink(err, lostRequest{}) // the client takes its transaction for ended
		}
		return result, err
	}
	first := peers.Self()
	if _, isCommand := s.command(req); s.away.link != nil && (!isCommand || s.away.flags.Has(remote.Bound|remote.Locking)) {
		first = s.away.link.Peer()
	}
	err = peers.Chase(ctx, first, func(at peer.ID) (err error) {
		if err = s.goTo(ctx, at); err != nil {
			return err
		}
		if at == peers.Self() {
			result, err = s.runHere(ctx, req, stream)
		} else {
			result, err = s.runAway(ctx, req, stream)
		}
		return req.follow(err)
	})
	if sqlerr.EndsTransaction(err) && s.tx.open { // no node would have it
		s.abort()
		s.comeHome()
	}
	return result, err
}

// follow notes which database a request is being sent after. One that needs the
// rows of two would otherwise go back and forth between their owners.
func (r *request) follow(err error) error {
	const mostDatabases = 3 // the planner's first, the right one, and one more to be sure
	if elsewhere, ok := errors.AsType[*base.Elsewhere](err); ok && elsewhere.DB != r.Follows {
		if r.Follows, r.followed = elsewhere.DB, r.followed+1; r.followed > mostDatabases {
			return errTwoDatabases
		}
	}
	return err
}

var errTwoDatabases = sqlerr.TwoDatabases.New("A transaction cannot span databases")

// staysHome reports whether a request needs no other node. BEGIN is the one that
// matters: it saves a transaction one of its round trips.
func (s *Session) staysHome(req *request) bool {
	bound := s.away.flags.Has(remote.Bound)
	switch ast := req.statement.AST.(type) {
	case *sqlparser.Kill:
		return true
	case *statement.SetReadOnly: // a node of release 0.1.0 would accept it, and do nothing
		return true
	case *statement.Begin:
		return !bound && !ast.Snapshot && !s.away.flags.Has(remote.Locking) // it ends LOCK TABLES
	case *statement.End, *sqlparser.Use:
		return !bound
	}
	if showsClientsNode(req.statement) {
		return !bound
	}
	return !bound && req.statement.KeepsWarnings() // only this node knows of a statement that did not parse
}

func (s *Session) goTo(ctx context.Context, node peer.ID) error {
	peers := s.engine.cluster.Peers
	if s.away.link != nil && s.away.link.Peer() == node {
		return nil
	}
	if s.away.flags.Has(remote.Locking) {
		return sqlerr.Unsupported.New("Release this session's named locks and table locks before it uses another database")
	}
	s.comeHome()
	if node == peers.Self() {
		return nil
	}
	link, err := remote.Dial(ctx, peers, node, s.visitor())
	if err == nil {
		s.away = away{link: link, stale: true, untie: context.AfterFunc(s.process.life, link.Close)}
		for _, x := range s.customised() {
			s.noteChange(x)
		}
		s.changes.told = 0
	}
	return err
}

func (s *Session) visitor() remote.Visitor {
	return remote.Visitor{Client: s.process.client, Connection: s.conn.ID, Address: s.conn.Address}
}

func (s *Session) comeHome() {
	if s.away.link != nil {
		s.away.untie()
		s.away.link.Close()
		s.away = away{}
	}
}

func (s *Session) runAway(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	mayCommit := s.mayCommit(req)
	// A session that has state on the other node tries a doubtful link, since that may recover.
	if (mayCommit || !s.away.flags.Has(remote.Bound|remote.Locking)) && s.away.link.Broken() {
		return nil, s.loseLink(errors.New("its connection has closed"), lostRequest{})
	}
	order := remote.Order{Statement: req.statement, Args: req.args, Describe: req.describe, Progress: req.Progress}
	if s.away.stale {
		order.State = new(s.export(s.away.link.Peer()))
	}
	var rows [][]sqltypes.Value // for a caller that takes no batches
	involved := false           // the client has seen or sent some of it
	reply, err := s.away.link.Run(ctx, &order, remote.Client{
		Stream: func(batch *sqltypes.Result) error {
			if involved = true; stream == nil {
				rows = append(rows, batch.Rows...)
				return nil
			}
			return stream(&Result{Wire: *batch})
		},
		ReadFile: func(name string) (io.ReadCloser, error) {
			involved = true
			return s.conn.ReadFile(name)
		},
	})
	if err == nil {
		err = s.adopt(&reply.State)
	}
	if err != nil {
		return nil, s.loseLink(err, lostRequest{mayHaveStarted: involved || !errors.Is(err, peer.ErrNotSent), mayCommit: mayCommit})
	}
	s.away.flags, s.away.stale, req.Progress = reply.State.Flags, false, reply.Progress
	for _, warning := range slices.Backward(reply.Warnings) {
		s.Warn(warning)
	}
	switch {
	case reply.Elsewhere != nil:
		return nil, reply.Elsewhere
	case reply.Err != nil:
		return nil, reply.Err
	case rows != nil:
		reply.Result.Rows = append(rows, reply.Result.Rows...)
	}
	return &Result{Wire: reply.Result, EarlierWire: reply.Earlier}, nil
}

// mayCommit reports whether running a request could make anything durable.
func (s *Session) mayCommit(req *request) bool {
	st, wrote := req.statement, s.away.flags.Has(remote.Wrote)
	if execute, ok := st.AST.(*sqlparser.Execute); ok {
		st = s.named[strings.ToLower(execute.Name)]
	}
	if st == nil || req.describe {
		return false
	}
	switch ast := st.AST.(type) {
	case *sqlparser.Call, *statement.AlterReadOnly:
		return true
	case *statement.End:
		return ast.Keep && wrote
	case *statement.Begin, *sqlparser.LockTables, *sqlparser.UnlockTables:
		return wrote
	case *sqlparser.Set:
		return wrote && strings.Contains(strings.ToLower(st.Text), "autocommit")
	case sqlparser.SelectStatement:
		return false
	}
	alone := !s.tx.open && s.settings.autocommit
	return st.Kind == statement.Define || st.Kind == statement.Account || st.Kind == statement.Write && alone
}

// loseLink returns what to do about a request that will never be answered. The caller
// says what it knows of the request, and loseLink adds what it knows of the session.
func (s *Session) loseLink(cause error, lost lostRequest) error {
	flags, node := s.away.flags, s.away.link.Peer().Address()
	s.comeHome()
	if flags.Has(remote.Locking) {
		s.Kill() // which is the only way in which MySQL takes a named lock away
	}
	lost.inTransaction, lost.sessionEnded = flags.Has(remote.Bound), s.process.life.Err() != nil
	outcome := lost.outcome()
	if outcome == peer.ErrNotSent {
		return fmt.Errorf("%w: %v", outcome, cause)
	}
	s.abort()
	return fmt.Errorf("%w: lost node %s, which served the database: %v", outcome, node, cause)
}

// runHere runs a request on this node. It returns a bare *base.Elsewhere only if
// it has left the session as it was, for another node to run the request instead.
func (s *Session) runHere(ctx context.Context, req *request, stream func(*Result) error) (result *Result, err error) {
	s.beginCall(req)
	defer func() { s.endCall(req, result, err) }()

	const mostTenures = 3
	sent := req.statement // an EXECUTE is replaced by what it names
	for tenure := 1; ; tenure++ {
		before, next := s.tx.outline(), s.nextReadOnly
		unbound := s.tx.home == nil
		s.run, s.lastOpened = execution{}, nil
		result, err := s.dispatch(ctx, req, stream)
		s.watchLocks()
		if !sqlerr.EndsTransaction(err) {
			return result, err
		}
		s.abort()
		committedFirst := commitsFirst(req.statement)
		req.statement, req.using = sent, nil
		untouched := !s.run.irreversible && !s.run.streamed && !s.run.assigned && !sqlerr.UnknownOutcome.Is(err)
		elsewhere, moved := errors.AsType[*base.Elsewhere](sqlerr.Cause(err))
		switch {
		case moved && untouched && committedFirst:
			return nil, elsewhere
		case moved && untouched && unbound:
			s.tx, s.nextReadOnly = before, next
			return nil, elsewhere
		case moved:
			return nil, sqlerr.Translate(err)
		case untouched && unbound && tenure < mostTenures && s.databaseHasLeft():
			s.tx, s.nextReadOnly = before, next
			s.ClearWarnings()
		default:
			if sqlerr.Conflict.Is(err) {
				s.engine.conflicts.Add(1)
			}
			return nil, err
		}
	}
}

// commitsFirst reports whether a statement ends the open transaction before it looks for a database.
func commitsFirst(st *statement.Statement) bool {
	switch st.AST.(type) {
	case *statement.Begin, *sqlparser.LockTables:
		return true
	}
	return st.Kind == statement.Define
}

// databaseHasLeft reports whether the statement failed because its database was
// closed under it or, in a cluster, taken by another node.
func (s *Session) databaseHasLeft() bool {
	if s.lastOpened == nil {
		return false
	}
	err := s.lastOpened.Manager().DB().Err()
	return errors.Is(err, base.ErrClosed) || err != nil && s.engine.cluster.Peers != nil
}

// killElsewhere sends a KILL to the node that its victim is connected to.
func (s *Session) killElsewhere(ctx context.Context, node peer.ID, st *statement.Statement) error {
	visitor := s.visitor()
	visitor.Connection = s.engine.NewConnectionID() // this session may be visiting that node already
	link, err := remote.Dial(ctx, s.engine.cluster.Peers, node, visitor)
	var reply remote.Reply
	if err == nil {
		defer link.Close()
		reply, err = link.Run(ctx, &remote.Order{Statement: st}, remote.Client{})
	}
	if err != nil {
		return sqlerr.NoSuchConnection.New("That thread is on node %s, which does not answer: %v", node.Address(), err)
	} else if reply.Err != nil {
		return reply.Err
	}
	return nil
}
