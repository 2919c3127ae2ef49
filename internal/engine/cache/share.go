package cache

import (
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
)

const (
	// sharedPercent of a tier is divided fairly among databases, and the rest
	// goes to whichever pages are used most. It is low enough that spared pages
	// cannot fill a queue of proven ones, so eviction always finds a victim.
	sharedPercent = 40
	// A database that was dropped or moved away must not keep its share for ever.
	shareLapse = time.Hour
)

// shares says whose pages a full tier spares: those of a database that is in
// use and holds no more than its share. A share reserves nothing, so any
// database may have all the space that others do not want.
type shares struct {
	inUse     func(base.DatabaseID) bool
	heldBytes map[base.DatabaseID]int64
	fairBytes int64 // as of the last divide
}

func newShares(inUse func(base.DatabaseID) bool) shares {
	return shares{inUse: inUse, heldBytes: map[base.DatabaseID]int64{}}
}

func (s *shares) add(db base.DatabaseID, bytes int64) {
	s.heldBytes[db] += bytes
	if s.heldBytes[db] == 0 {
		delete(s.heldBytes, db)
	}
}

// divide works out the share. It is the same for all, and what small databases
// leave of theirs goes to the others.
func (s *shares) divide() {
	var total int64
	claims := make([]int64, 0, len(s.heldBytes))
	for db, bytes := range s.heldBytes {
		total += bytes
		if s.inUse(db) {
			claims = append(claims, bytes)
		}
	}
	slices.Sort(claims)
	left := total * sharedPercent / 100
	s.fairBytes = 0
	for i, bytes := range claims {
		if s.fairBytes = left / int64(len(claims)-i); bytes > s.fairBytes {
			return
		}
		left -= bytes
	}
}

func (s *shares) spares(db base.DatabaseID) bool {
	return s.heldBytes[db] <= s.fairBytes && s.inUse(db)
}

// noteUse renews a database's claim to a share, and returns its counters.
func (c *Cache) noteUse(db base.DatabaseID) *trafficCounters {
	counters := c.trafficOf(db)
	counters.claimUntil.Store(int64(time.Since(c.started) + shareLapse))
	return counters
}

func (c *Cache) inUse(db base.DatabaseID) bool {
	counters, ok := c.traffic.Load(db)
	return ok && int64(time.Since(c.started)) < counters.(*trafficCounters).claimUntil.Load()
}
