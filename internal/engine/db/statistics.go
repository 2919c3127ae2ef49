package db

import (
	"maps"
	"sync"

	"github.com/varvedb/varve/internal/engine/bundle"
)

// maxStatistics bounds the statistics of one database. Nothing says when one has ceased to matter, as when its
// index is dropped. So a new one displaces some other, which the planner takes again if it is wanted.
const maxStatistics = 4096

// statistics are the query planner's. They are stored with each heat map, so they cost no request of their own, and are only advice.
type statistics struct {
	mu  sync.Mutex
	all bundle.Statistics
}

// SetStatistic keeps a few bytes for this owner and its successors. The caller must not change them afterwards.
func (d *DB) SetStatistic(id uint64, value []byte) {
	s := &d.warmer.statistics
	s.mu.Lock()
	defer s.mu.Unlock()
	s.putLocked(id, value)
}

// Statistic returns what SetStatistic was last given, here or on an earlier owner. It returns nil if that is lost,
// or has not been loaded yet, and on a replica.
func (s *Snapshot) Statistic(id uint64) []byte {
	if s.version.db == nil {
		return nil
	}
	kept := &s.version.db.warmer.statistics
	kept.mu.Lock()
	defer kept.mu.Unlock()
	return kept.all[id]
}

func (s *statistics) putLocked(id uint64, value []byte) {
	if s.all == nil {
		s.all = bundle.Statistics{}
	}
	delete(s.all, id)
	for other := range s.all {
		if len(s.all) < maxStatistics {
			break
		}
		delete(s.all, other)
	}
	s.all[id] = value
}

// inherit adds the last owner's statistics, except where this owner already has newer ones.
func (s *statistics) inherit(earlier bundle.Statistics) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, value := range earlier {
		if s.all[id] == nil {
			s.putLocked(id, value)
		}
	}
}

func (s *statistics) clone() bundle.Statistics {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.all)
}
