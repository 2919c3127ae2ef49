package db

import (
	"math"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
)

// LogChoice says which log a database writes to, on a node that has shared logs.
type LogChoice int32

const (
	// LogAuto shares a log while the database is quiet, and has no pace of its own.
	LogAuto LogChoice = iota
	// LogOwn never shares one.
	LogOwn
	// LogShared shares one whatever the load.
	LogShared
)

const (
	// At this many commits a second a log of its own goes at nearly full pace, so sharing gains
	// the database nothing. At this many bytes a second it would slow the segments of others.
	busyCommits, busyBytes = 2000, 3 << 19
	// A busy database counts as quiet again after this long at under half of that load.
	quietAfter = 10 * time.Second

	loadHorizon  = time.Second
	minLoadStep  = 200 * time.Millisecond
	loadInterval = time.Second // the longest step while the database is busy
)

// loadMeter tells a busy database from a quiet one. It does no I/O.
type loadMeter struct {
	at        clock.Instant
	usage     wal.Usage // at that moment
	load      float64   // smoothed; 1 is busy
	busyUntil clock.Instant
}

// isBusy takes in the writer's counters, which it may be given at any intervals.
func (m *loadMeter) isBusy(now clock.Instant, usage wal.Usage) bool {
	busy := now < m.busyUntil
	elapsed := now.Sub(m.at)
	if elapsed < minLoadStep {
		return busy
	}
	work := max(float64(usage.Commits-m.usage.Commits)/busyCommits, float64(usage.Bytes-m.usage.Bytes)/busyBytes)
	m.load = m.load*math.Exp(-elapsed.Seconds()/loadHorizon.Seconds()) + work/max(loadHorizon, elapsed).Seconds()
	m.at, m.usage = now, usage
	if m.load >= 1 || busy && m.load >= 0.5 {
		m.busyUntil = now.Add(quietAfter)
	}
	return now < m.busyUntil
}

// situation is all that decides whether a database changes logs.
type situation struct {
	choice LogChoice
	quiet  bool // and it has no pace of its own
	// alone means that the node has too few databases for sharing to be worth starting.
	alone      bool
	backingOff bool // shared logs keep being closed by force
	// ownListed means that the manifest still lists a stay in the database's own log,
	// so that it cannot begin another.
	ownListed bool

	// The rest is about the shared log that it is in, if any.
	shared, lost, retired bool
	stuck                 bool // it holds that log's floor down
}

type move int

const (
	stayPut move = iota
	moveToOwn
	moveToShared // the node's current one
	mergeSoon    // to drop the stay that keeps it from its own log
)

func (s situation) decide() move {
	wantsShared := s.choice == LogShared || s.choice == LogAuto && s.quiet
	switch {
	case !s.shared:
		if wantsShared && !s.backingOff && (!s.alone || s.choice == LogShared) {
			return moveToShared
		}
	case s.lost:
		if s.ownListed || wantsShared && !s.backingOff && !s.stuck {
			return moveToShared
		}
		return moveToOwn
	case !wantsShared:
		if s.ownListed {
			return mergeSoon
		}
		return moveToOwn
	case s.retired && !s.stuck: // one that is stuck would only spoil the next log too
		return moveToShared
	}
	return stayPut
}
