package forward

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// closeLimit is how long running statements get to finish at shutdown.
const closeLimit = 5 * time.Second

// Host serves the links that other nodes open to this one.
type Host struct {
	start  func(*Visit) Session
	limits Limits
	budget *semaphore.Weighted
	visits sync.Map // by Visitor.Connection
	places *quota.Places

	closing, overdue context.Context
	close, giveUp    context.CancelFunc
	mu               sync.Mutex // orders close before any more of serving
	serving          sync.WaitGroup
}

// Limits bound what other nodes can ask of this one.
type Limits struct {
	Visits int
	// OrderBytes is the most that large orders take while they are read or run, unless they are just one.
	OrderBytes int64
}

// Serve gives each link from another node a session.
func Serve(peers *rpc.Network, limits Limits, start func(*Visit) Session) *Host {
	h := &Host{start: start, limits: limits, places: quota.NewPlaces(limits.Visits), budget: semaphore.NewWeighted(limits.OrderBytes)}
	h.closing, h.close = context.WithCancel(context.Background())
	h.overdue, h.giveUp = context.WithCancel(context.Background())
	peers.HandleStreams(service, h.serve)
	interrupt.Serve(peers, h.interrupt)
	return h
}

// Close answers the orders that are running and runs no more, so that it leaves
// no commit in doubt. It returns when every session has ended.
func (h *Host) Close() {
	h.mu.Lock()
	h.close()
	h.mu.Unlock()
	defer time.AfterFunc(closeLimit, h.giveUp).Stop()
	h.serving.Wait()
}

func (h *Host) admit() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closing.Err() != nil {
		return false
	}
	h.serving.Add(1)
	return true
}

func (h *Host) serve(ctx context.Context, conn *rpc.Stream) {
	v := &Visit{host: h, conn: conn, kept: map[string]*parse.Statement{}}
	if conn.ReceiveJSON(&v.Visitor) != nil {
		return
	}
	if !h.places.Take(v.Client.User) {
		v.refuse(sqlerr.TooManyConnections.New("Too many connections to the node that serves this database"))
		return
	}
	defer h.places.Give(v.Client.User)
	if !h.admit() {
		v.sayGoodbye()
		return
	}
	defer h.serving.Done()
	v.session = h.start(v)
	defer v.session.Close()
	defer context.AfterFunc(ctx, v.session.Kill)()
	defer context.AfterFunc(h.overdue, v.Close)()
	defer context.AfterFunc(h.closing, conn.StopReading)()
	h.visits.Store(v.Connection, v)
	defer h.visits.CompareAndDelete(v.Connection, v)
	for v.serveOne(ctx) == nil {
	}
}

func (h *Host) interrupt(_ context.Context, from rpc.ID, which interruption) (none struct{}, _ error) {
	if found, ok := h.visits.Load(which.Connection); ok {
		if v := found.(*Visit); v.conn.Peer == from && v.orders.Load() == which.Order {
			v.session.Interrupt()
		}
	}
	return none, nil
}
