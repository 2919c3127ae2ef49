package cache

import "github.com/varvedb/varve/internal/base"

// Stats describes a Cache.
type Stats struct {
	MemoryBytes int64
	Disk        DiskStats
	Databases   map[base.DatabaseID]Usage // by owner
}

// DiskStats describes the disk cache.
type DiskStats struct {
	Bytes       int64 // what its files count for against the limit
	IndexBytes  int64 // memory that finds the entries
	BufferBytes int64 // memory that holds entries not yet written

	WrittenBytes int64
	DroppedPuts  int64 // because the buffers were full
	FailedReads  int64 // of entries that were corrupt, missing or unreadable
	SlowReads    int64 // given up, or not tried, because the disk did not answer

	Failure string // why the disk cannot be written, if it cannot
}

// Usage is one database's part of a Cache.
type Usage struct {
	MemoryBytes int64
	DiskBytes   int64 // including replaced pages whose space is not yet reclaimed
}

// Stats returns the current figures. It takes about a millisecond for each
// 100 GB on disk.
func (c *Cache) Stats() Stats {
	stats := Stats{Databases: map[base.DatabaseID]Usage{}}
	for db, bytes := range c.memory.held() {
		stats.MemoryBytes += bytes
		stats.Databases[db] = Usage{MemoryBytes: bytes}
	}
	if c.disk != nil {
		c.disk.addStats(&stats)
	}
	return stats
}

func (d *disk) addStats(stats *Stats) {
	const segmentOverheadBytes, usageBytes = 160, 32
	var usages [][]databaseUsage
	d.mu.Lock()
	stats.Disk = d.stats
	stats.Disk.Bytes, stats.Disk.IndexBytes = d.queues.bytes(), d.index.bytes()+d.ghosts.bytes()
	for s := range d.queues.all {
		usages = append(usages, s.usage)
	}
	d.mu.Unlock()
	for _, usage := range usages {
		stats.Disk.IndexBytes += segmentOverheadBytes + usageBytes*int64(len(usage))
		for _, u := range usage {
			total := stats.Databases[u.db]
			total.DiskBytes += u.bytes
			stats.Databases[u.db] = total
		}
	}
}
