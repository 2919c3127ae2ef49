package fernleaf

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// ErrWrongAnswer marks an answer that no correct server could have given.
var ErrWrongAnswer = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, args...))
}

// Codes of MySQL's that sqlerr has no need to name.
const (
	duplicateKey     = 1062
	serverShutdown   = 1053
	lockNotAvailable = 3572
)

// remedy is what a client does about an error.
type remedy int

const (
	giveUp    remedy = iota
	repeat           // it lost a conflict
	wait             // the server cannot do it just now
	reconnect        // the server is gone, or no longer the right one
)

func remedyFor(err error) remedy {
	if errors.Is(err, ErrWrongAnswer) {
		return giveUp
	}
	switch codeOf(err) {
	case sqlerr.Conflict.Number:
		return repeat
	case sqlerr.NotCommitted.Number, sqlerr.UnknownOutcome.Number, sqlerr.NoLease.Number, sqlerr.LockTimeout.Number:
		return wait
	case 0, sqlerr.Replaced.Number, sqlerr.TooManyConnections.Number, sqlerr.Interrupted.Number, serverShutdown:
		return reconnect
	}
	return giveUp
}

// codeOf returns the server's number for an error, or zero if it did not come from the server.
func codeOf(err error) int {
	if e, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return int(e.Number)
	}
	return 0
}

// mayHaveCommitted reports whether a commit that failed with err may yet have happened.
func mayHaveCommitted(err error) bool {
	code := codeOf(err)
	return err != nil && (code == 0 || code == serverShutdown || code == sqlerr.UnknownOutcome.Number)
}

// retry calls try with a connection of p until it succeeds, as an application would.
func (r *run) retry(ctx context.Context, p *pool, try func(*conn) error) error {
	for start, pause := time.Now(), 10*time.Millisecond; ctx.Err() == nil; {
		err := attempt(ctx, p, try)
		if err == nil {
			return nil
		}
		next := remedyFor(err)
		if next == giveUp {
			return err
		}
		if time.Since(start) > r.Patience {
			return fmt.Errorf("still failing after %v: %w", r.Patience, err)
		}
		if next == repeat {
			r.tally.conflicts.Add(1)
			continue
		}
		r.tally.failures.Add(1)
		r.tally.lastFailure.Store(&err)
		time.Sleep(pause/2 + rand.N(pause))
		pause = min(2*pause, 250*time.Millisecond)
	}
	return context.Cause(ctx)
}

func attempt(ctx context.Context, p *pool, try func(*conn) error) error {
	c, err := p.take(ctx)
	if err != nil {
		return err
	}
	err = try(c)
	p.finish(c, err)
	return err
}

// finish disposes of a connection whose use ended with err.
func (p *pool) finish(c *conn, err error) {
	switch {
	case err == nil || remedyFor(err) == repeat:
		p.give(c)
	case remedyFor(err) == reconnect:
		c.server.fail(c.opened)
		c.raw.Close()
	default:
		c.raw.Close() // which ends its transaction, if the error did not
	}
}
