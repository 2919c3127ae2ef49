package db

import (
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
)

// LogChoice says which log a database writes to, on a node that has shared logs.
type LogChoice int32

const (
	// LogAuto shares a log while the database fits in it, and has no pace of its own.
	LogAuto LogChoice = iota
	// LogOwn never shares one.
	LogOwn
	// LogShared shares one whatever the load.
	LogShared
)

const (
	// A database that did not fit in the shared log stays out until it would have fitted for this long.
	stayOutFor = 10 * time.Second

	weightHorizon = time.Second
	minWeighStep  = 200 * time.Millisecond
	weighInterval = time.Second // the longest step while the database is not light
)

// scales work out a database's weight, as package sharedlog defines it. They do no I/O.
type scales struct {
	at     clock.Instant
	bytes  int64 // appended by that moment
	weight int64 // smoothed
}

// weigh takes in the writer's counters, which it may be given at any intervals. It reports whether the weight is new.
func (s *scales) weigh(now clock.Instant, usage wal.Usage) bool {
	elapsed := now.Sub(s.at)
	if elapsed < minWeighStep {
		return false
	}
	latest := float64(usage.Bytes-s.bytes) * usage.Wait.Seconds() / elapsed.Seconds()
	s.weight += int64((latest - float64(s.weight)) * min(elapsed.Seconds()/weightHorizon.Seconds(), 1))
	s.at, s.bytes = now, usage.Bytes
	return true
}

// situation is all that decides whether a database changes logs.
type situation struct {
	choice LogChoice
	fits   bool // in the shared log, and it has no pace of its own
	// alone means that the node has too few databases for sharing to be worth starting.
	alone      bool
	backingOff bool // shared logs keep being closed by force
	// ownListed means that the manifest still lists a stay in the database's own log,
	// so that it cannot begin another.
	ownListed bool
	// quick means that the node has log stores that it can use.
	quick bool

	// The rest is about the shared log that it is in, if any.
	shared, lost, retired bool
	stuck                 bool // it holds that log's floor down
	private               bool // that log is for this database alone
	misplaced             bool // it is not in the stores that the node uses now, perhaps because they have failed
}

type move int

const (
	stayPut move = iota
	moveToOwn
	moveToShared // the node's current one
	moveToPrivate
	mergeSoon // to drop the stay that keeps it from its own log
)

func (s situation) decide() move {
	wantsShared := s.choice == LogShared || s.choice == LogAuto && s.fits
	switch {
	case s.quick:
		return s.decideInLogStores(wantsShared)
	case s.misplaced || s.private:
		return s.decideToLeave()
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

// decideInLogStores has a private log stand for the database's own, which is always in the main store.
func (s situation) decideInLogStores(wantsShared bool) move {
	sound := s.shared && !s.lost && !s.misplaced
	if sound && !s.private && wantsShared && (!s.retired || s.stuck) {
		return stayPut
	}
	if wantsShared && !s.backingOff && !s.stuck && (!s.alone || s.choice == LogShared) {
		return moveToShared
	} else if sound && s.private {
		return stayPut
	}
	return moveToPrivate
}

// decideToLeave gets a database out of a log that it was in for the sake of log stores.
func (s situation) decideToLeave() move {
	switch {
	case !s.ownListed:
		return moveToOwn
	case s.misplaced || s.lost: // a merge cannot drop the earlier stay before some log has made its last records durable
		return moveToPrivate
	}
	return mergeSoon
}
