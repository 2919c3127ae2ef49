package wal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/spinlock"
)

// A restore includes every commit that is dated by its moment, so no reader may miss a commit whose date
// has come. Nor may a reader show one that is not durable. If commits are dated as they are appended, the
// readers of a busy row therefore wait for the store. If commits are dated ahead, by a lead of about one
// write to the store, readers can leave them out until they are nearly sure to be durable. This is commit-wait.
//
//   - A commit is due once its date has come, and visible once it is durable too. Both are prefixes of the log.
//   - Only the writer that dated a commit decides that, on its monotonic clock.
//   - If the time of day leaps past a date, or may have, readers take that commit at once, and wait for it.
//   - The lead is at most a quarter of the lease, so all that a successor inherits is visible.
//
// journal/dating-commits-ahead.md has the other designs, and the measurements.

const (
	// dateGrain is for how long commits are given consecutive microseconds, and so share a wake-up.
	dateGrain = 2 * time.Millisecond
	// LongestLead bounds what a store that is in trouble can cost the commits that it does take quickly.
	LongestLead = 250 * time.Millisecond
	// The lead is the leadPercentile of the waits of the last leadSamples segments. A reader of a busy row waits only
	// for the rest of a segment that is later than that. A longer lead would spare it those few milliseconds, at the cost of every commit.
	leadPercentile, leadSamples = 40, 256
	// A late segment holds up every read on a replica, and not just those of its rows. So for replicaMemory after one, fewer may be late.
	replicaPercentile, replicaMemory = 97, 2 * time.Second

	allCommits = base.Seq(math.MaxUint64)
)

// calendar dates the commits of one Writer, and knows which of their dates have come.
type calendar struct {
	clock   clock.Clock
	maxLead time.Duration

	replicasUntil atomic.Int64 // a clock.Instant: see Writer.NoteReplicaRead

	// These are written under mu, but may be read without it. While no date is ahead, both are allCommits.
	mayBeDue  atomic.Uint64 // a base.Seq: no later commit's date can have come before nextDue, nextDate or a leap
	surelyDue atomic.Uint64 // a base.Seq
	nextDue   atomic.Int64  // a clock.Instant
	nextDate  atomic.Int64  // a base.Timestamp
	nextLeaps atomic.Uint64
	exposed   atomic.Uint64 // a base.Seq: see Writer.Expose
	lead      atomic.Int64  // a time.Duration

	mu        spinlock.Mutex
	leadUntil clock.Instant
	batches   []dateBatch        // those that are not surely due, in order
	timer     *time.Timer        // for the first batch
	waits     [leadSamples]uint8 // in milliseconds, as a ring
	waitCount int
}

// dateBatch is commits with consecutive dates. It ends where the next batch begins, or with the log.
//
// The two clocks cannot be read at one instant, so there is a short time in which its dates may or may not have
// come. In that time readers take the batch, and wait for it.
type dateBatch struct {
	first base.Seq
	from  onset
	until clock.Instant
	due   chan struct{} // closed after until
}

// onset is when the first date of a batch may have come, by each of the ways in which time passes.
type onset struct {
	at    clock.Instant
	date  base.Timestamp
	leaps uint64 // clock.Leaps, before the date was chosen
}

func (c *calendar) reached(o onset, now clock.Instant) bool {
	return now >= o.at || base.TimestampOf(c.clock.Wall()) >= o.date || clock.Leaps(c.clock) > o.leaps
}

func newCalendar(c clock.Clock, lease time.Duration) *calendar {
	dates := &calendar{clock: c, maxLead: max(min(LongestLead, lease/4)-dateGrain, 0)}
	dates.mayBeDue.Store(uint64(allCommits))
	dates.surelyDue.Store(uint64(allCommits))
	dates.replicasUntil.Store(int64(longAgo))
	return dates
}

// next returns the commit that follows last, and whether it is dated ahead. Calls must not overlap.
// Times rise strictly, whatever the clock does, so that any commit can be told from its neighbours in a restore.
func (c *calendar) next(last base.Commit) (_ base.Commit, ahead bool) {
	commit, lead := base.Commit{Seq: last.Seq + 1, Time: last.Time + 1}, time.Duration(c.lead.Load())
	wanted := base.TimestampOf(c.clock.Wall().Add(lead))
	if lead == 0 && c.due() == allCommits {
		commit.Time = max(commit.Time, wanted)
		return commit, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted <= commit.Time && c.extendLocked() {
		return commit, true
	}
	leaps, before, wall, after := clock.Leaps(c.clock), c.clock.Now(), c.clock.Wall(), c.clock.Now()
	if before >= c.leadUntil {
		lead = 0
		c.lead.Store(0)
	} else if lead > 0 {
		lead += dateGrain
	}
	if wanted = base.TimestampOf(wall.Add(lead)); wanted <= commit.Time && c.extendLocked() { // the lead has just ended
		return commit, true
	}
	commit.Time = max(commit.Time, wanted)
	from := onset{at: before.Add(lead - time.Microsecond), date: commit.Time, leaps: leaps}
	c.batches = append(c.batches, dateBatch{first: commit.Seq, from: from, until: after.Add(lead), due: make(chan struct{})})
	c.advanceLocked(after)
	return commit, lead > 0
}

// extendLocked adds a commit to the last batch, if there is one.
func (c *calendar) extendLocked() bool {
	n := len(c.batches)
	if n > 0 {
		c.batches[n-1].until = c.batches[n-1].until.Add(time.Microsecond)
	}
	return n > 0
}

// due returns the last commit whose date has surely come. It may be one that is yet to be appended.
func (c *calendar) due() base.Seq { return base.Seq(c.surelyDue.Load()) }

func (c *calendar) advance() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanceLocked(c.clock.Now())
}

// advanceLocked makes it known which dates have come: to readers first, and only then to the commits that wait.
func (c *calendar) advanceLocked(now clock.Instant) {
	passed := 0
	for passed < len(c.batches) && c.batches[passed].until <= now {
		passed++
	}
	begun := passed
	for begun < len(c.batches) && c.reached(c.batches[begun].from, now) {
		c.batches[begun].from.at = now // or it would be taken back if the time of day were
		begun++
	}
	c.mayBeDue.Store(uint64(c.lastBeforeLocked(begun)))
	if begun < len(c.batches) {
		next := c.batches[begun].from
		c.nextDue.Store(int64(next.at))
		c.nextDate.Store(int64(next.date))
		c.nextLeaps.Store(next.leaps)
	}
	c.surelyDue.Store(uint64(c.lastBeforeLocked(passed)))
	for _, b := range c.batches[:passed] {
		close(b.due)
	}
	switch c.batches = c.batches[passed:]; {
	case len(c.batches) == 0:
		c.batches = nil
	case c.timer == nil:
		c.timer = time.AfterFunc(c.batches[0].until.Sub(now), c.advance)
	default:
		c.timer.Reset(c.batches[0].until.Sub(now))
	}
}

func (c *calendar) lastBeforeLocked(batch int) base.Seq {
	if batch == len(c.batches) {
		return allCommits
	}
	return c.batches[batch].first - 1
}

// await waits until the date of an appended commit has come. Dates come even after the writer has stopped.
func (c *calendar) await(ctx context.Context, seq base.Seq) error {
	if seq <= c.due() {
		return nil
	}
	c.mu.Lock()
	i := sort.Search(len(c.batches), func(i int) bool { return c.batches[i].first > seq })
	if i == 0 {
		c.mu.Unlock()
		return nil
	}
	due := c.batches[i-1].due
	c.mu.Unlock()
	select {
	case <-due:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// noteWait takes in how long the first commit of a segment took to become durable.
func (c *calendar) noteWait(wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waits[c.waitCount%leadSamples] = uint8(min(wait, LongestLead).Milliseconds())
	c.waitCount++
}

// DateAhead has commits dated ahead for a period from now, by about as long as they have lately taken
// to become durable. A period of zero ends that. No answer depends on when it is called.
func (w *Writer) DateAhead(period time.Duration) {
	c := w.dates
	c.mu.Lock()
	waits, n := c.waits, min(c.waitCount, leadSamples)
	c.mu.Unlock()
	var lead time.Duration
	if period > 0 {
		percentile := leadPercentile
		if c.clock.Now() < clock.Instant(c.replicasUntil.Load()) {
			percentile = replicaPercentile
		}
		slices.Sort(waits[:n])
		lead = min(time.Duration(waits[n*percentile/100])*time.Millisecond, c.maxLead)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lead.Store(int64(lead))
	c.leadUntil = c.clock.Now().Add(period)
}

// NoteReplicaRead makes any lead a little longer, for a while.
func (w *Writer) NoteReplicaRead() {
	w.dates.replicasUntil.Store(int64(w.dates.clock.Now().Add(replicaMemory)))
}

// Lead returns how far ahead commits are being dated.
func (w *Writer) Lead() time.Duration {
	c := w.dates
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clock.Now() >= c.leadUntil {
		return 0
	}
	return time.Duration(c.lead.Load())
}

// Due returns the last commit, up to one that has been appended, which a reader who begins now must not miss.
func (w *Writer) Due(upTo base.Seq) base.Seq {
	c := w.dates
	next := onset{clock.Instant(c.nextDue.Load()), base.Timestamp(c.nextDate.Load()), c.nextLeaps.Load()} // first, as it is stored last
	if upTo > base.Seq(c.mayBeDue.Load()) && c.reached(next, c.clock.Now()) {
		c.advance() // the timer may be late
	}
	return min(upTo, base.Seq(max(c.mayBeDue.Load(), c.exposed.Load())))
}

// Expose has readers treat an appended commit as due. Those who would show it wait until it is visible.
func (w *Writer) Expose(seq base.Seq) {
	c := w.dates
	if seq <= c.due() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.exposed.Store(max(c.exposed.Load(), uint64(seq)))
}

// Visible returns the last commit that is durable, and whose date has come.
func (w *Writer) Visible() base.Seq {
	durable := w.Durable() // first, or it might be of a commit that was dated in between
	return min(durable, w.dates.due())
}

// AwaitDate waits until the date of an appended record has come, which takes LongestLead at most.
func (w *Writer) AwaitDate(seq base.Seq) { _ = w.dates.await(context.Background(), seq) }

// WaitVisible waits until an appended record is visible. An error is
// either base.ErrNotCommitted or base.ErrUnknownOutcome.
func (w *Writer) WaitVisible(ctx context.Context, seq base.Seq) error {
	if err := w.dates.await(ctx, seq); err != nil {
		return fmt.Errorf("%w: %w", base.ErrUnknownOutcome, err)
	}
	return w.WaitDurable(ctx, seq)
}
