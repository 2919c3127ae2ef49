package hosting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
	"github.com/varvedb/varve/internal/engine/db"
)

// Inquiry finds out what package failover asks for, during one attempt to open a database.
type Inquiry struct {
	failover.Attempt
	// AskPeers carries out the steps that only a cluster has, and enters their results in the Findings.
	AskPeers func(context.Context, failover.Step, *failover.Incumbent)

	node *Node
	id   base.DatabaseID
}

// retakes is a node's failover.Retakes, for all its inquiries.
type retakes struct {
	sync.Mutex
	failover.Retakes
}

// Inquire starts an inquiry. It is for a Config.Open, which must make it the guard of its takeover.
func (n *Node) Inquire(id base.DatabaseID) *Inquiry {
	q := &Inquiry{node: n, id: id}
	q.Self = n.cfg.Env.Owner
	q.Retakes = func(incumbent string) int {
		n.retakes.Lock()
		defer n.retakes.Unlock()
		return n.retakes.Count(q.now(), id, incumbent)
	}
	return q
}

func (q *Inquiry) now() clock.Instant { return q.node.cfg.Env.Clock.Now() }

// Guard is a db.Guard. From when it first lets a claim through, the node answers that it serves the database.
func (q *Inquiry) Guard(ctx context.Context, claim db.Claim) error {
	q.SeeClaim(failover.Claim(claim))
	err := q.Judge(ctx)
	q.node.setClaiming(q.id, err == nil)
	return err
}

// Judge returns nil if the database may be taken from the incumbent. If that keeps it,
// the error is a *base.Elsewhere for a peer, and otherwise a base.ErrFenced.
func (q *Inquiry) Judge(ctx context.Context) error {
	_, disputed := q.node.cfg.Env.CheckClock()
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
			return fmt.Errorf("%w: %s serves it", base.ErrFenced, hostOf(in.URL))
		}
		q.node.setClaiming(q.id, false)
		if err := q.perform(ctx, step, in); err != nil {
			return err
		}
	}
}

func (q *Inquiry) perform(ctx context.Context, step failover.Step, in *failover.Incumbent) error {
	switch step {
	case failover.FindNewestClaim:
		claim, err := db.LastOwner(ctx, q.node.cfg.Env, q.id)
		if err == nil {
			q.SeeNewestClaim(failover.Claim(claim))
		}
		return err
	case failover.AskServes:
		in.Serves = askServes(ctx, in.URL, q.id)
	case failover.ConfirmSystem:
		in.OwnSystem = failover.AnswerOf(q.node.Serves(ctx, base.SystemDatabase), nil)
	case failover.AskServesSystem:
		in.ServesSystem = askServes(ctx, in.URL, base.SystemDatabase)
	case failover.BackOff:
		pause := q.Pause()
		in.BackedOff = clock.Sleep(ctx, pause+rand.N(pause+1)) == nil
	default:
		q.AskPeers(ctx, step, in)
	}
	if in.Answered() {
		q.node.retakes.Lock()
		defer q.node.retakes.Unlock()
		q.node.retakes.Heard(in.Name())
	}
	return ctx.Err()
}

// End is for when the takeover has returned, with or without the database.
func (q *Inquiry) End() {
	if d := q.node.lookup(q.id); q.Incumbent == nil || q.Incumbent.Answered() || d == nil || !d.claiming.Load() {
		return
	}
	q.node.retakes.Lock()
	defer q.node.retakes.Unlock()
	q.node.retakes.Add(q.now(), q.id, q.Incumbent.Name())
}
