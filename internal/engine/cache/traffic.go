package cache

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
)

// One hit in this many is counted, as that many. A counter that all cores wrote
// at every hit would cost more than the lookup.
const hitsPerSample = 256

// Traffic counts reads of entries by where they were found. Reads that share a load count once.
type Traffic struct {
	Memory      int64 // an estimate
	Disk, Store int64
}

type trafficCounters struct {
	memory, disk, store atomic.Int64
	claimUntil          atomic.Int64 // when its share lapses, in nanoseconds since the Cache started
}

func (c *Cache) trafficOf(db base.DatabaseID) *trafficCounters {
	counters, ok := c.traffic.Load(db)
	if !ok {
		counters, _ = c.traffic.LoadOrStore(db, new(trafficCounters))
	}
	return counters.(*trafficCounters)
}

func (c *Cache) countHit(key Key) {
	if rand.Uint32()%hitsPerSample == 0 {
		c.noteUse(key.DB).memory.Add(hitsPerSample)
	}
}

// Traffic returns the reads so far, by the owner of what was read.
func (c *Cache) Traffic() map[base.DatabaseID]Traffic {
	all := map[base.DatabaseID]Traffic{}
	for db, value := range c.traffic.Range {
		counters := value.(*trafficCounters)
		all[db.(base.DatabaseID)] = Traffic{counters.memory.Load(), counters.disk.Load(), counters.store.Load()}
	}
	return all
}
