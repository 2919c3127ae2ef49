package server

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const (
	clockWatchEvery = 250 * time.Millisecond
	notesEvery      = time.Second
	// clockQuiet is how long a clock must have agreed with the store again before the log
	// says so. One at the edge of the tolerance goes back and forth.
	clockQuiet = 5 * time.Second

	// A node that has statements renews its estimate of the store's time syncAhead before
	// commits would have to wait for that. An idle node sends nothing.
	syncAhead = 3 * time.Second
	// syncAheadInDispute has a node that has stood down ask about every second.
	syncAheadInDispute = 9 * time.Second
	// A statement waits for the renewal only if it is this overdue, and for syncLimit at most.
	syncOverdue = 20 * time.Second
	syncLimit   = time.Second
)

// statementTime returns the time of day for a statement that is starting, which is its NOW().
func (p *Process) statementTime() time.Time {
	checked := p.store.Clock()
	now, fresh := checked.WallAndFreshFor()
	switch {
	case fresh < -syncOverdue && p.store.Silence() < syncLimit:
		ctx, cancel := context.WithTimeout(context.Background(), syncLimit)
		defer cancel()
		_ = p.store.SyncClock(ctx, 0) // if it fails, the old estimate will do for all but a commit
		return checked.Wall()
	case fresh <= syncAhead:
		select {
		case p.clockWanted <- struct{}{}:
		default:
		}
	}
	return now
}

func (p *Process) startClockWatch() {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	p.onClose(func() {
		stop()
		<-done
	})
	go p.syncClockOnDemand(ctx)
	go p.checkCommitTimes(ctx)
	go func() {
		defer close(done)
		p.watchClock(ctx)
	}()
}

// checkCommitTimes passes on what the clock learns about commits, even of databases that have left the node.
func (p *Process) checkCommitTimes(ctx context.Context) {
	for pause := notesEvery; clock.Sleep(ctx, pause) == nil; {
		pause = notesEvery
		if err := p.env.WatchClock(ctx); err != nil && ctx.Err() == nil {
			p.cfg.Logger.Warn("the times of commits could not be checked, and will be again", "err", err)
			pause = time.Minute
		}
	}
}

func (p *Process) syncClockOnDemand(ctx context.Context) {
	for {
		select {
		case <-p.clockWanted:
			_ = p.store.SyncClock(ctx, syncAhead) // it fails only when ctx ends
		case <-ctx.Done():
			return
		}
	}
}

// watchClock logs what becomes of the clock, and stands down while it is disputed.
func (p *Process) watchClock(ctx context.Context) {
	logged, strayed := clock.Agreed, time.Now()
	for clock.Sleep(ctx, clockWatchEvery) == nil {
		status := p.store.Clock().Status()
		switch status.State {
		case clock.Corrected:
			if logged != clock.Corrected {
				p.cfg.Logger.Warn("this machine's clock has strayed, so the node goes by the store's", "skew", status.Skew.Round(time.Millisecond))
			}
			logged, strayed = status.State, time.Now()
		case clock.Upheld:
			if logged != clock.Upheld {
				p.cfg.Logger.Warn("the store's clock seems wrong, so the node goes by this machine's", "skew", status.Skew.Round(time.Millisecond))
			}
			logged, strayed = status.State, time.Now()
		case clock.Disputed:
			p.cfg.Logger.Error("either this machine's clock or the store's is wrong, so the node refuses commits and gives up its databases",
				"skew", status.Skew.Round(time.Second))
			p.standDown(ctx)
			logged, strayed = status.State, time.Time{}
		case clock.Agreed:
			if logged != clock.Agreed && time.Since(strayed) > clockQuiet {
				p.cfg.Logger.Info("this machine's clock agrees with the store's again")
				logged = status.State
			}
		}
	}
}

// standDown returns when the time of day is no longer disputed. Meanwhile a member of a cluster
// drains. A node without a cluster is replaced by one that stands by: see takeover.ServeClaims.
func (p *Process) standDown(ctx context.Context) {
	if p.cluster != nil {
		resume := p.cluster.StandDown()
		defer resume()
	}
	for p.clockDisputed() && clock.Sleep(ctx, clockWatchEvery) == nil {
		_ = p.store.SyncClock(ctx, syncAheadInDispute) // it may be the store's clock that is repaired
		if p.cluster != nil && p.cluster.Len() > 0 && p.clockDisputed() {
			p.cluster.LeaveAtOnce() // no other node could take them before
		}
	}
}

func (p *Process) clockDisputed() bool { return p.store.Clock().Status().State == clock.Disputed }

// clockWarning returns what varve status should say of the clock, if anything.
func clockWarning(status clock.Status) string {
	skew := status.Skew.Abs().Round(100 * time.Millisecond)
	switch status.State {
	case clock.Corrected:
		return fmt.Sprintf("its clock is %v from the store's, so it goes by the store's", skew)
	case clock.Upheld:
		return fmt.Sprintf("the store's clock seems wrong, and is %v from its own, so it goes by its own", skew)
	case clock.Disputed:
		return fmt.Sprintf("its clock is %v from the store's, and it cannot tell which is wrong, so it refuses commits", skew)
	}
	return ""
}
