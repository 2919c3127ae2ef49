package fernleaf

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// The ways in which a request of the mix may end without having happened.
var (
	errUnsent     = errors.New("it was still waiting for a connection when the run ended")
	errTurnedAway = errors.New("the server kept refusing it")
)

// sheddableTries is how often an application offers work that it can tell its user to bring back later:
// images, and sales of a flooded row.
const sheddableTries = 3

// request is one read or transaction of the mix, through all its tries.
type request struct {
	maxTries  int       // after which a refusal is final; zero is no limit
	lastStart time.Time // after which the run no longer wants it
	tries     int
	inDoubt   doubt // a try may have committed, so it cannot be dropped
}

// serve calls try until it succeeds, as an application's request handler would.
// Reads and transactions wait in one queue for the same connections, and a
// handler gives its connection back while it pauses between tries.
func (r *run) serve(ctx context.Context, p *pool, req *request, try func(*conn) error) error {
	for start, pause := time.Now(), 10*time.Millisecond; ctx.Err() == nil; {
		err := r.tryInTurn(ctx, p, req, try)
		if err == nil || errors.Is(err, errUnsent) {
			return err
		}
		refused := isRefusal(err)
		if isShed(err) {
			r.tally.refusals.Add(1)
		}
		switch {
		case !refused && remedyFor(err) == giveUp:
			return err
		case refused && req.maxTries > 0 && req.tries >= req.maxTries && !req.inDoubt.exists:
			r.tally.lastFailure.Store(&err)
			return errTurnedAway
		case time.Since(start) > r.Patience:
			return fmt.Errorf("still failing after %v: %w", r.Patience, err)
		case isConflict(err) && !isShed(err):
			r.tally.conflicts.Add(1)
			if req.tries == 1 {
				continue
			}
		default:
			r.tally.failures.Add(1)
			r.tally.lastFailure.Store(&err)
		}
		time.Sleep(pause/2 + rand.N(pause))
		pause = min(2*pause, 250*time.Millisecond)
	}
	return context.Cause(ctx)
}

func (r *run) tryInTurn(ctx context.Context, p *pool, req *request, try func(*conn) error) error {
	r.inUse <- struct{}{}
	defer func() { <-r.inUse }()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if !req.inDoubt.exists && time.Now().After(req.lastStart) {
		return errUnsent
	}
	req.tries++
	c, err := p.take(ctx)
	if err != nil {
		return err
	}
	err = try(c)
	if !isRefusal(err) {
		p.finish(c, err)
	} else if _, failure := c.exec("ROLLBACK"); failure == nil {
		p.give(c)
	} else {
		c.raw.Close() // a server that refuses a packet hangs up, but has not failed
	}
	return err
}

func isConflict(err error) bool {
	return errors.Is(err, errStaleObject) || codeOf(err) == sqlerr.Conflict.Number
}

// isShed tells a row's full queue from a lost conflict, which has the same number.
// Only the second is worth retrying at once.
func isShed(err error) bool {
	return strings.Contains(err.Error(), "Too many transactions want the same row")
}

// isRefusal reports whether a sound server has declined a statement for now.
func isRefusal(err error) bool {
	switch codeOf(err) {
	case sqlerr.LockTimeout.Number, sqlerr.OutOfResources.Number, sqlerr.DatabaseBusy.Number, lockNotAvailable:
		return true
	}
	return isConflict(err)
}
