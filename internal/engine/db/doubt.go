package db

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// A machine that was frozen with both of its clocks stopped dates commits too early, until the store's
// first reply. It cannot correct them, because a store whose dates are wrong sends the same replies. So
// it records the period in its manifests, and a restore to a moment in that period is refused if it would
// include any of those commits. Doubts change no commit and no commit time.
//
// The reply to a commit's own segment raises the doubt. So nobody is told of that commit until the doubt
// is stored or withdrawn, and a crash cannot leave a commit that was acknowledged without its doubt.

const (
	// doubtPause is how long the store has to take back a wrong date before that costs a manifest.
	doubtPause = 300 * time.Millisecond
	// doubtPoll is how often an owner looks whether a doubt that it has recorded is settled.
	doubtPoll = time.Second
	// heldPoll is how often a reply that waits for a doubt looks whether it may go.
	heldPoll = 20 * time.Millisecond
)

// watch is a run of epochs in which one process, and so one clock, has dated all of a database's commits.
// What that clock learns while the database is closed, for or against a doubt, is recorded when it opens again.
type watch struct {
	began           base.Timestamp   // when the first takeover ended, by this node's clock
	inheritedDoubts []manifest.Doubt // those that earlier owners left without an end
	lastEpoch       base.Epoch
}

// watchFor returns the watch of the epoch that a takeover has just begun.
func (e *Env) watchFor(m *manifest.Manifest) watch {
	e.mu.Lock()
	defer e.mu.Unlock()
	w, ok := e.watches[m.DB]
	forgetful := len(e.Store.Clock().Doubts()) >= clock.MaxDoubts // a doubt that it has forgotten would seem withdrawn
	if !ok || w.lastEpoch+1 != m.Epoch || forgetful {
		w.began = base.TimestampOf(e.Clock.Wall())
		w.inheritedDoubts = slices.DeleteFunc(slices.Clone(m.Doubts), func(d manifest.Doubt) bool { return !d.Open() })
	}
	w.lastEpoch = m.Epoch
	e.watches[m.DB] = w
	return w
}

// doubts returns what a manifest should list: the ended doubts that it has, and the new ones.
// It leaves out any that end before the horizon.
func (t *tenure) doubts(m *manifest.Manifest) []manifest.Doubt {
	all := slices.DeleteFunc(slices.Clone(m.Doubts), manifest.Doubt.Open)
	for _, d := range t.newDoubts() {
		if !lists(all, d) {
			all = append(all, d)
		}
	}
	return slices.DeleteFunc(all, func(d manifest.Doubt) bool { return d.EndsBy(m.Horizon) })
}

// newDoubts returns the doubts that earlier owners left without an end, and those of this node's clock.
// They are few, whereas a manifest may have thousands that have ended.
func (t *tenure) newDoubts() []manifest.Doubt {
	var own []manifest.Doubt
	// All the commits of earlier owners were made before this one began, but its own clock may have been late then.
	began := t.began
	for _, period := range t.env.Store.Clock().Doubts() {
		d := manifest.Doubt{From: base.TimestampOf(period.From) + 1, Late: period.Late}
		if !period.Until.IsZero() {
			d.Until = base.TimestampOf(period.Until)
		}
		if d.Covers(t.began) {
			began = d.Until
		}
		if !d.EndsBy(t.began) && t.writer.Last().Time >= d.From {
			own = append(own, d)
		}
	}
	var all []manifest.Doubt
	for _, d := range t.inheritedDoubts {
		all = append(all, manifest.Doubt{From: d.From, Until: began})
	}
	for _, d := range own {
		if !lists(all, d) {
			all = append(all, d)
		}
	}
	return all
}

// mayRecordDoubts reports whether the cluster version allows doubts. A manifest that has any shows that it does.
func (t *tenure) mayRecordDoubts(m *manifest.Manifest) bool {
	return len(m.Doubts) > 0 || t.mayWrite(clusterversion.Doubts)
}

// doubtsToRecord is doubts, if the cluster version allows them.
func (t *tenure) doubtsToRecord(m *manifest.Manifest) []manifest.Doubt {
	if !t.mayRecordDoubts(m) {
		return nil
	}
	doubts := t.doubts(m)
	for i, d := range doubts {
		doubts[i].Late = d.Late && (t.mayWrite(clusterversion.Release030) || slices.Contains(m.Doubts, d))
	}
	return doubts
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
				a.env.Store.ResolveClock(a.ctx) // or a quiet node would never learn that it had followed wrong dates
			case <-a.ctx.Done():
			}
			continue
		}
		if still, unrecorded := a.reviewDoubts(); !unrecorded || !slices.Equal(still, doubts) {
			continue // a new doubt has a pause of its own
		}
		if !a.retry("recording a doubt about commit times", func() error { return a.merge(func(*manifest.Manifest) {}) }) {
			return
		}
	}
}

func (t *tenure) reviewDoubts() (doubts []manifest.Doubt, unrecorded bool) {
	m := t.chain.Current()
	doubts = t.doubtsToRecord(m)
	return doubts, !slices.Equal(doubts, m.Doubts)
}

// awaitDoubts returns once the manifest has any doubt that there is about the commits up to seq, which are visible.
func (t *tenure) awaitDoubts(ctx context.Context, seq base.Seq) error {
	if seq <= base.Seq(t.cleared.Load()) {
		return nil
	}
	visible := t.writer.Visible()
	latest := t.writer.Last().Time // none of those commits is dated later
	for {
		stopped := context.Cause(t.ctx) // from before the manifest is read
		switch {
		case seq <= base.Seq(t.cleared.Load()):
			return nil
		case t.doubtsAreListed(latest):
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

// doubtsAreListed reports whether the manifest has every doubt that began by a time.
// It may lack their ends, which a successor would supply.
func (t *tenure) doubtsAreListed(by base.Timestamp) bool {
	m := t.chain.Current()
	missing := func(d manifest.Doubt) bool { return d.From <= by && !d.EndsBy(m.Horizon) && !lists(m.Doubts, d) }
	return !t.mayRecordDoubts(m) || !slices.ContainsFunc(t.newDoubts(), missing)
}

func lists(doubts []manifest.Doubt, d manifest.Doubt) bool {
	return slices.ContainsFunc(doubts, func(listed manifest.Doubt) bool { return listed.From == d.From })
}

// awaitDates asks the store for the time, if that may settle a doubt. It returns once it has, or after d.
func (t *tenure) awaitDates(d time.Duration) {
	ctx, cancel := context.WithTimeout(t.ctx, d)
	defer cancel()
	disputed := func() bool { return t.env.Store.Clock().Status().State == clock.Disputed }
	if disputed() || !t.env.Store.ClockUnsettled() || t.env.Store.SettleClock(ctx) != nil || disputed() {
		<-ctx.Done()
	}
}

// checkDoubts returns an error if a route leads to a commit that may have been made after the route's end, or leaves
// out one that may have been made before.
// A commit's own time passes. It names that commit, whenever it was made, so no doubt puts any state out of reach.
func (d *DB) checkDoubts(ctx context.Context, r history.Route) error {
	at := r.Log.Until
	doubts, err := d.doubtsAbout(ctx, at)
	if err != nil {
		return notCommitted(fmt.Errorf("%w: waiting for the store to confirm its time: %w", ErrClockSkew, err))
	}
	for _, doubt := range doubts {
		last, err := d.lastTimeOn(ctx, r)
		switch {
		case err != nil:
			return err
		case last < doubt.From && !doubt.Late, last == at:
		case doubt.Open():
			return notCommitted(fmt.Errorf("%w since %v", ErrClockSkew, doubt.From))
		default:
			return &history.DoubtError{Asked: at, Last: last, Doubt: doubt}
		}
	}
	return nil
}

// doubtsAbout returns those that cover a time, once the store has had its say. They include one that is too
// weak to hold up commits, and so is in no manifest: a small leap of the dates, which NTP has yet to judge.
func (d *DB) doubtsAbout(ctx context.Context, at base.Timestamp) (_ []manifest.Doubt, err error) {
	store := d.env.Store
	covering := func() []manifest.Doubt {
		since, awaited := store.Clock().AwaitsNTP() // first, since a sample turns it into one of the others
		all := d.doubts(d.chain.Current())
		if awaited {
			all = append(all, manifest.Doubt{From: base.TimestampOf(since) + 1})
		}
		return slices.DeleteFunc(all, func(doubt manifest.Doubt) bool { return !doubt.Covers(at) })
	}
	if sure := store.Clock().BorneOut(); !sure.IsZero() && base.TimestampOf(sure) < at || store.Clock().Status().State == clock.Corrected {
		err = store.RecheckClock(ctx)
	}
	if err == nil && slices.ContainsFunc(covering(), manifest.Doubt.Open) {
		err = store.SettleClock(ctx)
	}
	return covering(), err
}

// lastTimeOn returns the time of the last commit on a route.
func (d *DB) lastTimeOn(ctx context.Context, r history.Route) (base.Timestamp, error) {
	last := r.From.Commit.Time
	if len(r.Log.Archives) == 0 {
		return last, nil
	}
	groups, err := d.log.ReadArchive(ctx, r.Log.Archives[len(r.Log.Archives)-1])
	for _, g := range groups {
		for _, t := range g.Times {
			if t <= r.Log.Until {
				last = max(last, t)
			}
		}
	}
	return last, err
}

// doubtsOfCopy returns the doubts about the last commit that a copy starts with.
func (d *DB) doubtsOfCopy(last base.Commit) []manifest.Doubt {
	return slices.DeleteFunc(d.doubtsToRecord(d.chain.Current()), func(doubt manifest.Doubt) bool { return !doubt.Covers(last.Time) })
}
