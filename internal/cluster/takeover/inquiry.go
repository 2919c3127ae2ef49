// Package takeover does the I/O that package failover asks for, so that a node asks before it takes a database.
//
// An Inquiry is the db.Guard of one takeover. A node in a cluster adds the questions for its peers.
// A node in no cluster opens its databases through Solo, and asks the other nodes over HTTP.
package takeover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/hosting"
)

// Inquiry finds out what package failover asks for, during one attempt to open a database.
type Inquiry struct {
	failover.Attempt
	// AskPeers carries out the steps that only a cluster has, and enters their results in the Findings.
	AskPeers func(context.Context, failover.Step, *failover.Incumbent)

	arbiter  *Arbiter
	id       base.DatabaseID
	claiming bool // the last verdict was to take the database
}

// Arbiter starts a node's inquiries, and remembers between them the takeovers that suggest a duel.
type Arbiter struct {
	Node *hosting.Node
	Env  *db.Env

	mu      sync.Mutex
	retakes failover.Retakes
	// resumed holds the databases that this process has claimed from one that had its address.
	resumed sync.Map
}

// Inquire starts an inquiry. It is for a hosting.Config.Open, which must make it the guard of its takeover.
func (a *Arbiter) Inquire(id base.DatabaseID) *Inquiry {
	q := &Inquiry{arbiter: a, id: id}
	_, resumed := a.resumed.Load(id)
	q.Self, q.Restarted = a.Env.Owner, !resumed
	q.Retakes = func(incumbent string) int {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.retakes.Count(q.now(), id, incumbent)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	q.Previous = a.retakes.Latest(id)
	return q
}

func (q *Inquiry) now() clock.Instant { return q.arbiter.Env.Clock.Now() }

func (q *Inquiry) setClaiming(claiming bool) {
	q.claiming = claiming
	q.arbiter.Node.SetClaiming(q.id, claiming)
}

// Guard is a db.Guard. From when it first lets a claim through, the node answers that it serves the database.
func (q *Inquiry) Guard(ctx context.Context, claim db.Claim) error {
	q.SeeClaim(failover.Claim(claim))
	err := q.Judge(ctx)
	q.setClaiming(err == nil)
	if err == nil && q.SucceedsIncumbent() {
		q.arbiter.resumed.Store(q.id, true)
	}
	return err
}

// Judge returns nil if the database may be taken from the incumbent. If that keeps it,
// the error is a *base.Elsewhere for a peer, and otherwise a base.ErrFenced.
func (q *Inquiry) Judge(ctx context.Context) error {
	_, disputed := q.arbiter.Env.CheckClock()
	q.ClockDisputed = disputed != nil
	for {
		step, in := q.Next(q.now()), q.Incumbent
		switch {
		case step == failover.Take:
			return nil
		case step == failover.Abstain:
			return fmt.Errorf("%w: %w", base.ErrNotCommitted, disputed)
		case step == failover.Defer && in.Peer != "":
			return &base.Elsewhere{DB: q.id, Node: string(in.Peer)}
		case step == failover.Defer:
			return fmt.Errorf("%w: %s serves it", base.ErrFenced, failover.HostOf(in.URL))
		}
		q.setClaiming(false)
		if err := q.perform(ctx, step, in); err != nil {
			return err
		}
	}
}

func (q *Inquiry) perform(ctx context.Context, step failover.Step, in *failover.Incumbent) error {
	switch step {
	case failover.FindNewestClaim:
		claim, err := db.LastOwner(ctx, q.arbiter.Env, q.id)
		if err == nil {
			q.SeeNewestClaim(failover.Claim(claim))
		}
		return err
	case failover.AskServes:
		in.Serves = askServes(ctx, in.URL, q.id)
	case failover.ConfirmSystem:
		in.OwnSystem = failover.AnswerOf(q.arbiter.Node.Serves(ctx, base.SystemDatabase), nil)
	case failover.AskServesSystem:
		in.ServesSystem = askServes(ctx, in.URL, base.SystemDatabase)
	case failover.BackOff:
		pause := q.Pause()
		in.BackedOff = clock.Sleep(ctx, pause+rand.N(pause+1)) == nil
	default:
		q.AskPeers(ctx, step, in)
	}
	if in.Answered() {
		q.arbiter.mu.Lock()
		defer q.arbiter.mu.Unlock()
		q.arbiter.retakes.Heard(in.Name())
	}
	return ctx.Err()
}

// End counts the takeover as a sign of a duel if the incumbent never answered. Call it when the takeover has returned.
func (q *Inquiry) End() {
	if q.Incumbent == nil || q.Incumbent.Answered() || !q.claiming {
		return
	}
	q.arbiter.mu.Lock()
	defer q.arbiter.mu.Unlock()
	q.arbiter.retakes.Add(q.now(), q.id, q.Incumbent)
}
