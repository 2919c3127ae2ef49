package cluster

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
)

// standby is a db.Standby that may still be starting.
type standby struct {
	wanted context.Context // ends when it leaves Cluster.standbys
	unwant context.CancelFunc
	moves  int // that are waiting for it; guarded by Cluster.mu

	started   chan struct{}
	following *db.Standby
	err       error
}

// followLocked returns the standby for a database, which it starts if need be.
func (c *Cluster) followLocked(id base.DatabaseID) *standby {
	s := c.standbys[id]
	if s == nil {
		s = &standby{started: make(chan struct{})}
		s.wanted, s.unwant = context.WithCancel(c.running)
		c.standbys[id] = s
		go func() {
			s.following, s.err = db.Follow(s.wanted, c.env, id, c.cfg.Node.Options)
			close(s.started)
			if s.err == nil {
				c.advise(s.wanted, id, s.following)
			}
		}()
	}
	return s
}

// keepStandbys follows these databases, and no others but those on their way here.
func (c *Cluster) keepStandbys(followed map[base.DatabaseID]bool) {
	var unwanted []base.DatabaseID
	c.mu.Lock()
	for id, s := range c.standbys {
		if s.moves == 0 && !c.opening(id) && (!followed[id] || s.failed()) {
			unwanted = append(unwanted, id)
		}
	}
	for id := range followed {
		if !c.Holds(id) {
			c.followLocked(id)
		}
	}
	c.mu.Unlock()
	for _, id := range unwanted {
		c.dropStandby(id)
	}
}

func (c *Cluster) opening(id base.DatabaseID) bool { return c.Holds(id) && c.Opened(id) == nil }

func (s *standby) failed() bool {
	select {
	case <-s.started:
		return s.err != nil
	default:
		return false
	}
}

func (c *Cluster) hasStandby(id base.DatabaseID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standbys[id] != nil
}

// claimStandby returns a database's standby, if it has one here, for the caller to promote or close.
func (c *Cluster) claimStandby(id base.DatabaseID) *db.Standby {
	c.mu.Lock()
	s := c.standbys[id]
	delete(c.standbys, id)
	c.mu.Unlock()
	if s == nil {
		return nil
	}
	s.unwant()
	<-s.started
	return s.following
}

func (c *Cluster) dropStandby(id base.DatabaseID) {
	if following := c.claimStandby(id); following != nil {
		following.Close()
	}
}

// warm has a standby catch up, for at most limit, and keeps it until done is called.
func (c *Cluster) warm(ctx context.Context, id base.DatabaseID, limit time.Duration) (done func(), _ error) {
	c.mu.Lock()
	s := c.followLocked(id)
	s.moves++
	c.mu.Unlock()
	done = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.moves--
	}
	select {
	case <-s.started:
	case <-ctx.Done():
		return done, ctx.Err()
	}
	if s.err != nil {
		return done, s.err
	}
	warming, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer context.AfterFunc(s.wanted, cancel)()
	if err := c.catchUp(warming, id, s.following); err != nil && ctx.Err() == nil {
		c.log.Warn("taking a database before it is warm", "db", id, "err", err)
	}
	return done, ctx.Err()
}

// catchUp warms a standby, and repeats that if it took so long that the owner has moved on.
func (c *Cluster) catchUp(ctx context.Context, id base.DatabaseID, following *db.Standby) error {
	const mostRounds, closeEnough = 3, 4 * time.Second
	for round := 1; ; round++ {
		c.askToPrepare(ctx, id)
		began := time.Now()
		if err := following.Warm(ctx); err != nil || round == mostRounds || time.Since(began) < closeEnough {
			return err
		}
	}
}

// askToPrepare leaves half of the time for warming. The move can do without its answer.
func (c *Cluster) askToPrepare(ctx context.Context, id base.DatabaseID) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if owner := c.Locate(id); owner != c.self {
		prepare.Call(ctx, c.Peers, owner, id)
	}
}
