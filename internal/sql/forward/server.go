package forward

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
)

const (
	// closeLimit is how long running statements get to finish at shutdown.
	closeLimit = 5 * time.Second
	// overtakenLife is far longer than a link's first frame can be queued.
	overtakenLife = 10 * time.Minute
	drainPoll     = 10 * time.Millisecond
)

// Server serves the links that other nodes open to this one.
type Server struct {
	peers   *rpc.Network
	start   func(*Inbound) Session
	limits  Limits
	budget  *quota.Packets
	inbound sync.Map // by Identity.Connection
	links   sync.Map // the same, or overtaken, by Identity.Link
	places  *quota.Places

	statements decoded[*parse.Statement]

	draining  atomic.Bool               // requests are refused, except for KILL
	stopBy    atomic.Pointer[time.Time] // the deadline of Drain, until which goodbyes may wait to be heard
	answering atomic.Int64              // requests that are running, or whose replies are being sent

	closing, overdue context.Context
	close, giveUp    context.CancelFunc
	mu               sync.Mutex // keeps serving from growing once close has been called
	serving          sync.WaitGroup
}

// Limits bound what other nodes can ask of this one.
type Limits struct {
	Sessions int
	// RequestBytes bounds the large requests that are being read or run: see quota.Packets.
	RequestBytes int64
	// SpareBytes, if it is not nil, says how much more they may take at the moment.
	SpareBytes func() int64
}

// Serve gives each link from another node a session.
func Serve(peers *rpc.Network, limits Limits, start func(*Inbound) Session) *Server {
	s := &Server{peers: peers, start: start, limits: limits, places: quota.NewPlaces(limits.Sessions), budget: quota.NewPackets(limits.RequestBytes).Borrowing(limits.SpareBytes)}
	s.statements = newDecoded[*parse.Statement]()
	s.closing, s.close = context.WithCancel(context.Background())
	s.overdue, s.giveUp = context.WithCancel(context.Background())
	peers.HandleAdmittedStreams(service, s.admit, s.serve)
	interrupt.Serve(peers, s.interrupt)
	abandon.Serve(peers, s.abandon)
	return s
}

// Drain runs no more requests, and returns when those that are running have been answered, or ctx ends.
// It leaves idle links open, and the locks that they hold. It still runs a KILL, which may end what the node waits for.
func (s *Server) Drain(ctx context.Context) {
	if by, ok := ctx.Deadline(); ok {
		s.stopBy.Store(&by)
	}
	s.draining.Store(true)
	s.peers.BeginRefusing()
	for s.answering.Load() > 0 && clock.Sleep(ctx, drainPoll) == nil {
	}
}

// Close answers the requests that are running and runs no more, so that it leaves
// no commit in doubt. It returns when every session has ended.
func (s *Server) Close() {
	s.mu.Lock()
	s.close()
	s.mu.Unlock()
	defer time.AfterFunc(closeLimit, s.giveUp).Stop()
	s.serving.Wait()
}

// admit counts a link before the other end can send anything on it, so that Close waits for its goodbye to arrive.
func (s *Server) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closing.Err() != nil {
		return false
	}
	s.serving.Add(1)
	return true
}

func (s *Server) serve(ctx context.Context, conn *rpc.Stream) {
	defer s.serving.Done()
	in := &Inbound{server: s, conn: conn, reservation: s.budget.NewReservation(), spare: context.AfterFunc(s.overdue, conn.Close)}
	defer in.spare()
	defer context.AfterFunc(s.closing, conn.StopReading)()
	contain.Run(func() error { // as for a client of this node's own, a panic outside a statement costs only its connection
		s.serveLink(ctx, in)
		return nil
	})
}

func (s *Server) serveLink(ctx context.Context, in *Inbound) {
	in.stream = in.sendRows
	in.asked, in.told = repeatsWith(in.Peer())
	if in.conn.ReceiveJSON(&in.Identity) != nil {
		in.sayGoodbye()
		return
	}
	if !s.places.Take(in.Client.User) {
		in.refuse(sqlerr.TooManyConnections.New("Too many connections to the node that serves this database"))
		return
	}
	defer s.places.Give(in.Client.User)
	in.session = s.start(in)
	defer in.session.Close()
	defer context.AfterFunc(ctx, in.session.Kill)()
	s.inbound.Store(in.Connection, in)
	defer s.inbound.CompareAndDelete(in.Connection, in)
	defer s.links.Delete(in.Link)
	if earlier, _ := s.links.Swap(in.Link, in); earlier == (overtaken{}) {
		return
	}
	for contain.Run(func() error { return in.serveOne(ctx) }) == nil { // a panic is judged before the session is closed
	}
}

func (s *Server) interrupt(_ context.Context, from rpc.ID, which interruption) (none struct{}, _ error) {
	if found, ok := s.inbound.Load(which.Connection); ok && found.(*Inbound).Peer() == from {
		found.(*Inbound).interrupt(which.Request)
	}
	return none, nil
}

// overtaken stands for a link that was abandoned when it was not here, and may yet arrive.
type overtaken struct{}

func (s *Server) abandon(_ context.Context, _ rpc.ID, link linkID) (found bool, _ error) {
	entry, known := s.links.LoadOrStore(link, overtaken{})
	in, found := entry.(*Inbound)
	if found {
		in.session.Kill()
	} else if !known {
		time.AfterFunc(overtakenLife, func() { s.links.CompareAndDelete(link, overtaken{}) })
	}
	return found, nil
}
