package db

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A restore is exact, or is refused. An owner whose clock is contradicted cannot correct its commits' times, because
// the other witness may be the wrong one. So it goes on committing, and records the period in its manifests. A restore
// is refused if a commit of that period may belong on the other side of its moment. Doubts come from three places:
//
//   - The owner's clock: see clock.Doubt. The reply to a commit's own segment may raise one, so nobody is told of
//     that commit until the doubt is stored or withdrawn.
//   - The segments that a takeover recovers, if they landed long after their dates. Their owner had no time to store one.
//   - The notes of earlier owners, on what their clocks learnt afterwards: see note.go.

const (
	// doubtPause is how long the store has to take back a wrong date before that costs a manifest.
	doubtPause = 300 * time.Millisecond
	// doubtPoll is how often an owner looks whether a doubt that it has recorded is settled.
	doubtPoll = time.Second
	// heldPoll is how often a reply that waits for a doubt looks whether it may go.
	heldPoll = 20 * time.Millisecond
)

// stint is the commits that this node's clock dated in one epoch.
type stint struct {
	epoch       base.Epoch
	began       base.Timestamp // when the takeover ended
	after, last base.Timestamp // the times of the last commit before the epoch, and of the last in it
}

// doubts returns those of the clock's doubts that concern the commits.
func (s stint) doubts(periods ...clock.Doubt) (doubts []manifest.Doubt) {
	for _, p := range periods {
		d, earliest := manifest.Doubt{Within: p.Within, Late: p.Late, Epoch: s.epoch}, s.after
		if !p.Until.IsZero() {
			d.Until, d.Epoch = base.TimestampOf(p.Until), 0
		}
		if p.Late {
			earliest = base.TimestampOf(earliest.Time().Add(-p.Within))
		}
		d.From = max(base.TimestampOf(p.From), earliest) + 1
		if s.last > s.after && s.last >= d.From && !d.EndsBy(s.began) {
			doubts = append(doubts, d)
		}
	}
	return doubts
}

func (t *tenure) stint() stint {
	return stint{t.epoch, t.began, t.inheritedTime, t.writer.Last().Time}
}

// inheritedDoubts returns the doubts that earlier owners left without an end, or did not live to record.
// All their commits were made by now, but this node's own clock may be behind.
func (e *Env) inheritedDoubts(m *manifest.Manifest, tail []wal.Group, last base.Timestamp) (doubts []manifest.Doubt) {
	latest := clock.Latest(e.Clock)
	if slow, unconfirmed := e.Store.Clock().Unconfirmed(); unconfirmed {
		latest = latest.Add(slow.Within)
	}
	now := max(base.TimestampOf(latest), last) + 1
	for _, d := range m.Doubts {
		if d.Open() {
			d.Until = now
			doubts = append(doubts, d)
		}
	}
	var skew time.Duration
	if status := e.Store.Clock().Status(); status.State == clock.Upheld {
		skew = max(status.Skew, 0) // a store whose clock lags would hide as long a freeze
	}
	if d, late := landedLate(tail, skew); late {
		d.Until = min(d.Until, now)
		doubts = append(doubts, d)
	}
	return doubts
}

// landedLate returns the doubt about any commits that the store, whose clock lags by so much, received long after their dates.
func landedLate(tail []wal.Group, lag time.Duration) (d manifest.Doubt, late bool) {
	stamp := base.Timestamp(math.MaxInt64)
	for _, g := range slices.Backward(tail) {
		if g.Landed == 0 {
			continue
		}
		stamp = min(stamp, g.Landed) // it was durable as soon as any later group was
		landed := stamp.Time().Add(lag)
		if by := landed.Sub(g.Times[0].Time()); by > wal.LateLanding {
			const rounding = time.Second
			d.From, d.Until, d.Within = g.Times[0], max(d.Until, base.TimestampOf(landed.Add(rounding))), max(d.Within, by+rounding)
		}
	}
	return d, d.From != 0
}

// newDoubts returns the doubts that a manifest may lack, or must renew. They are few, whereas it may have thousands that have ended.
//
// Slow replies raise one only about commits that are archived. Until then their segments show when they landed.
func (t *tenure) newDoubts(m *manifest.Manifest) []manifest.Doubt {
	checked, s := t.env.Store.Clock(), t.stint()
	slow, unconfirmed := checked.Unconfirmed() // first, since a reply may turn it into one of the others
	all := slices.Concat(t.inheritedDoubts, t.notes.Load().raised, s.doubts(checked.Doubts()...))
	if unconfirmed {
		s.last = m.Archived.Time
		slow.Within = 0 // or each reply would call for a manifest
		all = append(all, s.doubts(slow)...)
	}
	return all
}

// withDoubts returns a manifest's ended doubts and some more, less any that are withdrawn, or end before the horizon.
func (t *tenure) withDoubts(m *manifest.Manifest, more []manifest.Doubt) []manifest.Doubt {
	all, cleared := slices.DeleteFunc(slices.Clone(m.Doubts), manifest.Doubt.Open), t.notes.Load().cleared
	for _, d := range more {
		if !slices.Contains(all, d) {
			all = append(all, d)
		}
	}
	return slices.DeleteFunc(all, func(d manifest.Doubt) bool { return d.EndsBy(m.Horizon) || cleared[d.Epoch] })
}

// mayRecordDoubts reports whether the cluster version allows doubts. A manifest that has any shows that it does.
func (t *tenure) mayRecordDoubts(m *manifest.Manifest) bool {
	return len(m.Doubts) > 0 || t.mayWrite(clusterversion.Doubts)
}

// storable returns as much of a doubt as the cluster version allows.
func (t *tenure) storable(d manifest.Doubt) manifest.Doubt {
	if !t.env.hasNotes(t.log.Lineage.DB) {
		d.Within, d.Epoch, d.Late = 0, 0, d.Late && t.mayWrite(clusterversion.Release030)
	}
	return d
}

// doubtsToRecord returns what a manifest should list.
func (t *tenure) doubtsToRecord(m *manifest.Manifest) []manifest.Doubt {
	if !t.mayRecordDoubts(m) {
		return nil
	}
	more := t.newDoubts(m)
	for i, d := range more {
		more[i] = t.storable(d)
	}
	return t.withDoubts(m, more)
}

// doubtLoop brings the manifest up to date as soon as a doubt arises, ends or is withdrawn.
// It looks whenever commits have become durable, and goes on looking while a doubt is open.
func (a *archiver) doubtLoop() {
	for a.ctx.Err() == nil {
		doubts, unrecorded := a.reviewDoubts()
		switch open := slices.ContainsFunc(doubts, manifest.Doubt.Open); {
		case open && unrecorded:
			a.awaitDates(doubtPause)
		case open:
			a.awaitDates(doubtPoll)
		case !unrecorded:
			select {
			case <-a.doubtNews:
			case <-a.ctx.Done():
			}
			continue
		}
		if still, unrecorded := a.reviewDoubts(); !unrecorded || !slices.Equal(still, doubts) {
			continue // a new doubt has a pause of its own
		}
		if !a.retry("recording a doubt about commit times", a.recordDoubts) {
			return
		}
	}
}

// recordDoubts merges the log, and creates a manifest in any case if the doubts have changed.
func (a *archiver) recordDoubts() error {
	if _, unrecorded := a.reviewDoubts(); unrecorded {
		return a.merge(func(*manifest.Manifest) {})
	}
	return a.merge(nil)
}

func (t *tenure) reviewDoubts() (doubts []manifest.Doubt, unrecorded bool) {
	m := t.chain.Current()
	doubts = t.doubtsToRecord(m)
	return doubts, !slices.Equal(doubts, m.Doubts)
}

// awaitDates waits for d, and meanwhile asks the store for the time, if that may settle a doubt.
func (t *tenure) awaitDates(d time.Duration) {
	ctx, cancel := context.WithTimeout(t.ctx, d)
	defer cancel()
	t.env.Store.ReviewClock(ctx)
	<-ctx.Done()
}

// awaitDoubts returns once the manifest has any doubt that there is about the commits up to seq, which are visible.
func (t *tenure) awaitDoubts(ctx context.Context, seq base.Seq) error {
	if seq <= base.Seq(t.cleared.Load()) {
		return nil
	}
	visible := t.writer.Visible()
	commits := t.stint() // which has all of those
	for {
		stopped := context.Cause(t.ctx) // from before the manifest is read
		switch {
		case seq <= base.Seq(t.cleared.Load()):
			return nil
		case t.doubtsAreListed(commits):
			t.cleared.Store(uint64(visible))
			return nil
		case stopped != nil:
			return stopped
		}
		t.doubtNews.notify()
		if err := clock.Sleep(ctx, heldPoll); err != nil {
			return err
		}
	}
}

// doubtsAreListed reports whether the manifest has every doubt of the clock's about some commits.
func (t *tenure) doubtsAreListed(commits stint) bool {
	m := t.chain.Current()
	missing := func(d manifest.Doubt) bool { return !d.EndsBy(m.Horizon) && !lists(m.Doubts, t.storable(d)) }
	return !t.mayRecordDoubts(m) || !slices.ContainsFunc(commits.doubts(t.env.Store.Clock().Doubts()...), missing)
}

// lists reports whether d is among some doubts. It may lack its end, which a successor would supply.
func lists(doubts []manifest.Doubt, d manifest.Doubt) bool {
	return slices.ContainsFunc(doubts, func(listed manifest.Doubt) bool {
		return listed.From == d.From && listed.Within == d.Within && listed.Late == d.Late && (listed.Open() || listed.Until == d.Until)
	})
}

// checkDoubts is checkRoute, once the store and earlier owners have had their say.
func (d *DB) checkDoubts(ctx context.Context, r history.Route) error {
	err := d.env.Store.SoundClock(ctx, r.Log.Until.Time())
	if err == nil {
		d.env.Store.ReviewClock(ctx)
		err = d.readNotes(ctx)
	}
	if err != nil {
		return notCommitted(fmt.Errorf("checking the times of commits: %w", err))
	}
	m := d.chain.Current()
	doubts := d.withDoubts(m, d.newDoubts(m))
	if ctx.Value(dumpKey{}) != nil {
		doubts = slices.DeleteFunc(doubts, func(d manifest.Doubt) bool { return d.Within != 0 && d.Within <= DumpSkew })
	}
	return checkRoute(ctx, d.log, r, doubts)
}

// DoubtAbout returns how far from its date a commit that this node has just made may have been made, or zero if no witness differs.
func (d *DB) DoubtAbout(at base.Timestamp) (within time.Duration) {
	for _, doubt := range d.stint().doubts(d.env.Store.Clock().Doubts()...) {
		if doubt.Covers(at) {
			within = max(within, doubt.Within)
		}
	}
	return within
}

// DumpSkew is the difference between clocks that a dump outwaits before it takes its moment.
const DumpSkew = 2 * clock.MaxError

type dumpKey struct{}

// ForDump returns a context for reading as of a dump's moment. That is no time of day, so doubts within DumpSkew do not refuse it.
func ForDump(ctx context.Context) context.Context { return context.WithValue(ctx, dumpKey{}, true) }

// checkRoute returns a *history.DoubtError if a route leads to a commit that may have been made
// after the route's end, or leaves out one that may have been made before.
func checkRoute(ctx context.Context, log wal.Log, r history.Route, doubts []manifest.Doubt) error {
	moment := history.Moment{At: r.Log.Until, Last: r.From.Commit.Time, Next: r.Beyond}
	if n := len(r.Log.Archives); n > 0 && slices.ContainsFunc(doubts, func(d manifest.Doubt) bool { return d.Covers(moment.At) }) {
		groups, err := log.ReadArchive(ctx, r.Log.Archives[n-1])
		if err != nil {
			return err
		}
		for _, g := range groups {
			moment.Narrow(g.Times)
		}
	}
	return moment.Check(doubts)
}

// doubtsOfCopy returns the doubts about the last commit that a copy starts with.
func (d *DB) doubtsOfCopy(last base.Commit) []manifest.Doubt {
	return slices.DeleteFunc(d.doubtsToRecord(d.chain.Current()), func(doubt manifest.Doubt) bool { return !doubt.Covers(last.Time) })
}
