package db

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
)

// movePause is how long a failed move is left before it is tried again.
const movePause = time.Second

// mover moves a database between its own log and its node's shared logs.
//
// A move first adds the new stay to the manifest, and only then switches the writer.
// A later merge drops the old stay. Commits go on throughout: see docs/shared-log.md.
type mover struct {
	db      *DB
	news    bell // something that bears on the choice has changed
	choice  atomic.Int32
	ownPace atomic.Bool
	done    chan struct{}

	// These belong to run.
	meter      loadMeter
	membership *sharedlog.Membership // nil while it is in its own log
}

// ChooseLog changes Options.Log. The database moves in the background.
func (d *DB) ChooseLog(choice LogChoice) {
	d.mover.choice.Store(int32(choice))
	d.mover.news.ring()
}

// run lasts until the writer stops. While the database is idle it has no timer running.
func (m *mover) run(pool *sharedlog.Pool) {
	defer close(m.done)
	writer := m.db.writer
	m.meter.at = m.db.env.Clock.Now()
	// A database that was busy before it was opened here has a moment to show it.
	var news bell
	for recheck := time.After(loadInterval); ; news = m.news {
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
		case <-writer.Stopped():
			return
		}
		s := m.observe(pool)
		recheck = nil
		if !m.act(pool, s) {
			return
		}
		// These pass with time alone.
		if now := m.db.env.Clock.Now(); now < m.meter.busyUntil || s.backingOff || s.retired {
			recheck = time.After(loadInterval)
		}
	}
}

func (m *mover) observe(pool *sharedlog.Pool) situation {
	d := m.db
	busy := m.meter.isBusy(d.env.Clock.Now(), d.writer.Usage())
	s := situation{
		choice: LogChoice(m.choice.Load()), quiet: !busy && !m.ownPace.Load(),
		alone: d.env.tenants.Load() < int64(pool.MinDatabases), backingOff: pool.BackingOff(),
		ownListed: d.chain.Current().Find(d.epoch, wal.Stay{}) != nil,
	}
	if !d.Active(clusterversion.SharedLog) {
		s.choice = LogOwn
	}
	if in := m.membership; in != nil {
		s.shared, s.lost, s.retired, s.stuck = true, isClosed(in.Lost), isClosed(in.Retired), in.Wait() > pool.StuckAfter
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
func (m *mover) act(pool *sharedlog.Pool, s situation) bool {
	d := m.db
	var err error
	switch s.decide() {
	case moveToShared:
		err = m.join(pool)
	case moveToOwn:
		err = m.leave()
	case mergeSoon:
		d.archiver.urgent.ring()
	}
	if err == nil {
		return true
	}
	d.warn("could not change logs", err)
	m.news.ring()
	return clock.Sleep(d.writer.Context(), movePause) == nil
}

// join moves to the node's current shared log.
func (m *mover) join(pool *sharedlog.Pool) error {
	d := m.db
	membership, err := pool.Join(d.writer.Context(), d.ID())
	if err != nil {
		return err
	}
	err = m.addStay(membership.Epoch(d.epoch))
	if err == nil {
		err = d.writer.MoveTo(membership.Seat)
	}
	if err != nil {
		membership.Vacate()
		return err
	}
	m.membership = membership
	d.logger.Debug("moved to a shared log", "log", d.writer.Stay().Log)
	return nil
}

// leave moves to the database's own log.
func (m *mover) leave() error {
	d := m.db
	if err := m.addStay(d.writer.OwnEpoch()); err != nil {
		return err
	}
	if err := d.writer.MoveToOwn(); err != nil {
		return err
	}
	m.membership = nil
	d.logger.Debug("moved to its own log")
	return nil
}

// addStay creates the manifest that lets the writer use another log.
func (m *mover) addStay(e wal.Epoch) error {
	if err := context.Cause(m.db.writer.Context()); err != nil {
		return err
	}
	return m.db.update(func(next *manifest.Manifest) {
		next.Epochs[len(next.Epochs)-1].Left = true
		next.Epochs = append(next.Epochs, e)
	})
}
