package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/inbound"
)

const (
	// A batch leaves after batchEvery, without waiting for those before it, of which there may be batchesInFlight.
	batchEvery      = 50 * time.Millisecond
	batchesInFlight = 8
	leastBatchBytes = 1 << 10
	// idleCommitEvery is how often the position is stored while only other databases change.
	idleCommitEvery = 2 * time.Second
)

// follower applies the log under one claim.
type follower struct {
	*Move
	*comparer
	log      *logReader
	sent     inbound.Position // where the steps that have been sent lead
	defined  inbound.Position // and the last of them that had DDL
	sentAt   time.Time
	inFlight chan flight
	astray   []string // see again.go
	children children // in Varve, while any object is astray
}

// flight is a batch on its way.
type flight struct {
	*batch
	stored  inbound.Position // once it has landed
	outcome chan error
	stop    error // why the log cannot be read beyond it
}

var errFinished = errors.New("finished")

// follow applies the log until meanwhile returns.
func (m *Move) follow(ctx context.Context, status inbound.Status, meanwhile func(*follower, context.Context) error) (err error) {
	m.report(func(p *Progress) { p.Position = status.Position })
	defer m.report(func(p *Progress) { p.Ready, p.Obstacle = false, nil })
	f := &follower{Move: m, sent: status.Position, sentAt: time.Now(), inFlight: make(chan flight, batchesInFlight-1)}
	if f.comparer, err = m.resumeComparing(ctx, status); err != nil {
		return err
	}
	if f.astray = f.done.Astray; f.astray != nil {
		err = f.copyAgain(ctx)
	} else {
		err = f.applyLog(ctx, inbound.Position{}, meanwhile)
	}
	if ddl, ok := errors.AsType[*unfollowed](err); ok {
		return f.noteAstray(ctx, ddl)
	}
	return err
}

// applyLog ends when meanwhile returns, or at a position unless that is zero.
func (f *follower) applyLog(ctx context.Context, until inbound.Position, meanwhile func(*follower, context.Context) error) (err error) {
	if f.log, err = f.source.readLog(f.done.Since); err != nil {
		return err
	}
	defer f.log.syncer.Close()
	f.log.batchBytes, f.log.applied, f.log.replay, f.log.until = f.batchBytes, f.sent, f.noteChanges, until
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.sendBatches(ctx, group) })
	group.Go(func() error { return f.recordOutcomes(ctx) })
	group.Go(func() error { return f.target.watch(ctx) })
	if meanwhile != nil {
		group.Go(func() error { return cmp.Or(meanwhile(f, ctx), errFinished) })
	}
	if err = group.Wait(); err == errFinished {
		return nil
	}
	return err
}

func (f *follower) sendBatches(ctx context.Context, group *errgroup.Group) error {
	mostBytes := int64(batchesInFlight * f.log.batchBytes)
	for room := semaphore.NewWeighted(mostBytes); ; {
		b, stop := f.log.gather(ctx, batchEvery)
		bytes := min(int64(b.bytes), mostBytes)
		if err := room.Acquire(ctx, bytes); err != nil {
			return err
		} else if err := f.passOverAstray(b); err != nil {
			b, stop = &batch{}, err
		} else if err := f.settle(ctx, b.definition); err != nil {
			b, stop = &batch{}, err
		}
		step, with := f.stepFor(b)
		this := flight{b, f.sent, make(chan error, 1), stop}
		select {
		case f.inFlight <- this:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			defer room.Release(bytes)
			this.outcome <- f.commit(ctx, b, step, with)
			return nil
		})
		if stop != nil {
			return nil
		}
	}
}

// stepFor returns nil if a batch is not worth a commit.
func (f *follower) stepFor(b *batch) (*inbound.Step, settings) {
	step, with := &inbound.Step{Verb: inbound.Apply, From: f.sent, To: b.end, Early: true, Defined: f.defined}, forRows
	for _, c := range b.changes {
		step.Changes = append(step.Changes, c.Change)
	}
	if b.definition != nil && b.definition.Text != "" {
		step.Definition, with, f.defined = &b.definition.Definition, b.definition.settings, b.end
	} else if len(b.changes) == 0 && (!f.sent.Before(b.end) || time.Since(f.sentAt) < idleCommitEvery || !f.Follow) {
		return nil, with
	}
	f.sent, f.sentAt = b.end, time.Now()
	return step, with
}

func (f *follower) commit(ctx context.Context, b *batch, step *inbound.Step, with settings) error {
	if step == nil {
		return nil
	} else if step.From.Left > 0 {
		return f.advance(ctx, b, step)
	}
	err := f.target.run(ctx, step, with)
	if err != nil && step.Definition != nil {
		return b.definition.failed(err)
	} else if !isTooLarge(err) || !slices.ContainsFunc(b.changes, change.mayCascade) {
		return err
	} else if again := f.advance(ctx, b, step); again != nil {
		return fmt.Errorf("%w (after %w)", again, err)
	}
	return nil
}

func isTooLarge(err error) bool {
	const tooLarge = 50005
	return errors.Is(err, &mysql.MySQLError{Number: outOfWorkMemory}) || errors.Is(err, &mysql.MySQLError{Number: tooLarge})
}

// advance makes a step in as many commits as its cascades need.
func (f *follower) advance(ctx context.Context, b *batch, step *inbound.Step) error {
	step.Verb, step.MostBytes = inbound.Advance, int64(wholeBatches*f.log.batchBytes)
	for _, c := range b.changes {
		step.Ends = append(step.Ends, c.end)
	}
	for {
		if err := f.target.run(ctx, step, forRows); err != nil {
			return err
		} else if status, err := f.target.status(ctx); err != nil || !status.Position.Before(step.To) {
			return err
		}
	}
}

// recordOutcomes takes them in the order of the log, so the error that it returns is the first.
func (f *follower) recordOutcomes(ctx context.Context) error {
	for {
		var next flight
		select {
		case next = <-f.inFlight:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := <-next.outcome
		if isTooLarge(err) && len(next.changes) > 0 && f.batchBytes > leastBatchBytes {
			f.batchBytes /= 2
			return fmt.Errorf("%w: %w", errTryAgain, err)
		} else if err != nil {
			return stoppedAt(f.Progress().Position, f.blameDDL(next.batch, err))
		}
		f.report(func(p *Progress) {
			p.Position = next.stored
			if next.asOf.After(p.AsOf) {
				p.AsOf = next.asOf
			}
		})
		f.noteChanges(next.batch)
		if next.stop != nil {
			return next.stop
		}
	}
}

// catchUp returns once the database has all that the source has committed by now.
func (f *follower) catchUp(ctx context.Context) error {
	const pause, farBehind = 5 * time.Millisecond, 2 * time.Second
	end, err := f.source.end(ctx)
	for began := time.Now(); err == nil && f.reachedSoFar().Before(end); err = clock.Sleep(ctx, pause) {
		f.report(func(p *Progress) { p.Ready = p.Ready && time.Since(began) < farBehind })
	}
	return err
}
