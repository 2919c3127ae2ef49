package db

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// movePause is how long a failed move is left before it is tried again.
const movePause = time.Second

// mover moves a database between its own log and its node's shared logs.
//
// A move first adds the new stay to the manifest, and only then switches the writer.
// A later merge drops the old stay. Commits go on throughout: see docs/shared-log.md.
type mover struct {
	*tenure
	pool     *sharedlog.Pool // nil if the database never shares a log
	mergeNow signal          // asks the archiver for a merge
	news     signal          // something that bears on the choice has changed
	choice   atomic.Int32
	ownPace  atomic.Bool
	private  atomic.Bool // for Stats
	done     chan struct{}

	// These belong to run.
	scales     scales
	booking    *sharedlog.Booking
	outUntil   clock.Instant         // see stayOutFor
	membership *sharedlog.Membership // nil while it is in its own log
}

func newMover(t *tenure, news, mergeNow signal) *mover {
	m := &mover{tenure: t, news: news, mergeNow: mergeNow, done: make(chan struct{})}
	if t.log.Lineage.DB != base.SystemDatabase {
		m.pool = t.env.pool
	}
	m.choice.Store(int32(t.opts.Log))
	return m
}

// ChooseLog changes Options.Log. The database moves in the background.
func (d *DB) ChooseLog(choice LogChoice) {
	d.mover.choice.Store(int32(choice))
	d.mover.news.notify()
}

// run lasts until the writer stops. While the database is idle it has no timer running.
func (m *mover) run() {
	defer close(m.done)
	if m.pool == nil {
		return
	}
	m.scales.at, m.booking = m.env.Clock.Now(), m.pool.NewBooking()
	defer m.booking.Cancel()
	// A database that was busy before it was opened here has a moment to show it.
	var news signal
	recheck := time.After(weighInterval)
	stores, relocated := m.pool.Stores()
	if len(stores) > 0 { // meanwhile every commit would wait for the main store
		recheck = time.After(0)
	}
	for ; ; news = m.news {
		var lost, retired <-chan struct{}
		if m.membership != nil {
			lost = m.membership.Lost
		}
		if m.membership != nil && recheck == nil {
			retired = m.membership.Retired
		}
		select {
		case <-news:
		case <-recheck:
		case <-lost:
		case <-retired:
		case <-relocated:
		case <-m.writer.Stopped():
			return
		}
		stores, relocated = m.pool.Stores()
		s := m.observe(stores)
		recheck = nil
		if !m.act(s) {
			return
		}
		m.useNewFormats(m.membership) // the upgrade may have been finalised since it joined
		if in := m.membership; in != nil && in.Private {
			in.SetPace(m.writer.Pace())
		}
		// These pass with time alone.
		if m.env.Clock.Now() < m.outUntil || !sharedlog.Light(m.scales.weight) || s.backingOff || s.retired {
			recheck = time.After(weighInterval)
		}
	}
}

// fits keeps the database's booking up to date, and reports whether it has room in the shared log.
func (m *mover) fits() bool {
	now := m.env.Clock.Now()
	if m.scales.weigh(now, m.writer.Usage()) {
		if m.ownPace.Load() {
			m.booking.Cancel()
		} else if !m.booking.Book(m.scales.weight) {
			m.outUntil = now.Add(stayOutFor)
		}
	}
	return now >= m.outUntil && !m.ownPace.Load()
}

func (m *mover) observe(stores logstore.Set) situation {
	s := situation{
		choice: LogChoice(m.choice.Load()), fits: m.fits(),
		alone: m.env.tenants.Load() < int64(m.pool.MinDatabases), backingOff: m.pool.BackingOff(), quick: len(stores) > 0,
		ownListed: m.chain.Current().Find(m.epoch, wal.Stay{}) != nil,
	}
	if m.env.Sharing == nil || !m.mayWrite(clusterversion.SharedLog) {
		s.choice = LogOwn
	}
	if in := m.membership; in != nil {
		s.shared, s.lost, s.retired, s.stuck = true, isClosed(in.Lost), isClosed(in.Retired), in.Wait() > m.pool.StuckAfter
		s.private, s.misplaced = in.Private, !in.Stores.Equal(stores)
	}
	return s
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// act returns false if the database has stopped.
func (m *mover) act(s situation) bool {
	var err error
	switch s.decide() {
	case moveToShared:
		err = m.join(m.pool.Join(m.writer.Context(), m.log.Lineage.DB))
	case moveToPrivate:
		err = m.join(m.pool.JoinPrivate(m.writer.Context(), m.log.Lineage.DB, m.opts.Window, m.opts.Lease, m.writer.Pace()))
	case moveToOwn:
		err = m.leave()
	case mergeSoon:
		m.mergeNow.notify()
	}
	if err == nil {
		return true
	}
	m.warn("could not change logs", err)
	m.news.notify()
	return clock.Sleep(m.writer.Context(), movePause) == nil
}

// join moves to the log in which the pool has reserved a seat, unless that has failed.
func (m *mover) join(membership *sharedlog.Membership, err error) error {
	if err != nil {
		return err
	}
	// There is no way back from a stalled log, which alone can make the old stay's last records durable.
	// A database that had to leave tries the log first, since a stall may be what drove it out.
	if m.membership == nil && m.outUntil != 0 && !membership.Private && !membership.Probe(m.writer.Context()) {
		membership.Vacate()
		m.outUntil = m.env.Clock.Now().Add(stayOutFor)
		return nil
	}
	m.useNewFormats(membership)
	err = m.addStay(membership.Epoch(m.epoch))
	if err == nil {
		err = m.writer.MoveTo(membership.Seat)
	}
	if err != nil {
		membership.Vacate()
		return err
	}
	m.membership = membership
	m.private.Store(membership.Private)
	m.logger.Debug("moved to a shared log", "log", m.writer.Stay().Log)
	return nil
}

func (m *mover) useNewFormats(in *sharedlog.Membership) {
	if in != nil && m.mayWrite(clusterversion.StayEnds) {
		in.WriteEnds(m.mayWrite(clusterversion.Summaries))
	}
	if m.mayWrite(clusterversion.Release030) {
		m.pool.PlanDigests()
	}
}

// leave moves to the database's own log.
func (m *mover) leave() error {
	if err := m.addStay(m.writer.OwnEpoch()); err != nil {
		return err
	}
	if err := m.writer.MoveToOwn(); err != nil {
		return err
	}
	m.membership = nil
	m.private.Store(false)
	m.logger.Debug("moved to its own log")
	return nil
}

// addStay creates the manifest that lets the writer use another log.
func (m *mover) addStay(e wal.Epoch) error {
	if err := context.Cause(m.writer.Context()); err != nil {
		return err
	}
	return m.update(func(next *manifest.Manifest) {
		next.Epochs[len(next.Epochs)-1].Left = true
		next.Epochs = append(next.Epochs, e)
	})
}
