package cache

import (
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
)

// A node has one budget for warming. Its owners divide it, and its standbys divide what the owners leave.
// It stops short of filling a tier, so that what statements read meanwhile displaces nothing.
const memoryBudgetEighths, diskBudgetEighths = 6, 7

// roles says what this node is to each database.
type roles struct {
	inUse func(base.DatabaseID) bool

	mu       sync.Mutex
	owners   map[base.DatabaseID]int // of the database, or of its branches
	standbys map[*Standby]int64      // and the bytes that each has kept
}

// databasesOf lists those under whose names a database's entries are cached.
func databasesOf(l layout.Lineage) []base.DatabaseID {
	all := []base.DatabaseID{l.DB}
	for _, a := range l.Ancestors {
		all = append(all, a.DB)
	}
	return all
}

// Own says that this node serves a database, until release is called. What a standby of it has loaded then ranks as an owner's.
func (c *Cache) Own(l layout.Lineage) (release func()) {
	count := func(change int) {
		c.roles.mu.Lock()
		defer c.roles.mu.Unlock()
		for _, db := range databasesOf(l) {
			c.roles.owners[db] += change
			if c.roles.owners[db] == 0 {
				delete(c.roles.owners, db)
			}
		}
	}
	count(+1)
	return func() { count(-1) }
}

func (r *roles) owned(db base.DatabaseID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.owners[db] > 0
}

// served reports whether a database is open here, or has lately been read.
func (r *roles) served(db base.DatabaseID) bool { return r.owned(db) || r.inUse(db) }

// abandonment has the databases that are not served here, and says of each whether it has a standby.
type abandonment map[base.DatabaseID]bool

// covers reports whether standbys may have the space of an entry. What an owner has left behind must not outrank them.
func (a abandonment) covers(db base.DatabaseID, isSpare bool) bool {
	followed, unserved := a[db]
	return unserved && !(followed && isSpare)
}

// abandoned looks at the databases of a tier. Without standbys, none is abandoned.
func (r *roles) abandoned(held map[base.DatabaseID]int64) abandonment {
	followed := map[base.DatabaseID]bool{}
	r.mu.Lock()
	for s := range r.standbys {
		for _, db := range s.databases {
			followed[db] = true
		}
	}
	r.mu.Unlock()
	a := abandonment{}
	for db := range held {
		if len(followed) > 0 && !r.served(db) {
			a[db] = followed[db]
		}
	}
	return a
}

// Room returns how many bytes warming may load for a database: into memory if h is Hot, and otherwise onto the disk.
func (c *Cache) Room(l layout.Lineage, h Heat) int64 {
	if c.refresh != nil && (h == Hot || c.disk != nil) {
		return c.refresh.standby.room()
	}
	budget, others := c.claims(databasesOf(l), h == Hot)
	return fairShare(budget, others)
}

// claims returns a tier's budget, and what each database that is served holds there, but for some.
func (c *Cache) claims(except []base.DatabaseID, inMemory bool) (budget int64, others []int64) {
	var held map[base.DatabaseID]int64
	if inMemory {
		budget, held = c.memoryBytes*memoryBudgetEighths/8, c.memory.held()
	} else if c.disk != nil {
		budget, held = c.disk.limitBytes*diskBudgetEighths/8, c.disk.held()
	}
	for db, bytes := range held {
		if !slices.Contains(except, db) && c.roles.served(db) {
			others = append(others, bytes)
		}
	}
	return budget, others
}

// fairShare returns what max-min fairness gives to one who wants all of a budget.
func fairShare(budget int64, others []int64) int64 {
	slices.Sort(others)
	for i, bytes := range others {
		budget -= min(bytes, budget/int64(len(others)-i+1))
	}
	return budget
}

func (m *memory) held() map[base.DatabaseID]int64 {
	held := map[base.DatabaseID]int64{}
	for i := range m.shards {
		s := &m.shards[i]
		s.mu.Lock()
		for db, bytes := range s.shares.heldBytes {
			held[db] += bytes
		}
		s.mu.Unlock()
	}
	return held
}

// held leaves out the dead space that compaction would free.
func (d *disk) held() map[base.DatabaseID]int64 {
	type part struct {
		usage   []databaseUsage
		percent int64
	}
	var parts []part
	d.mu.Lock()
	for s := range d.queues.all {
		p := part{s.usage, 100}
		if d.queues.worthCompacting(s) {
			p.percent = 100 * s.liveBytes / s.packedBytes
		}
		parts = append(parts, p)
	}
	d.mu.Unlock()
	held := map[base.DatabaseID]int64{}
	for _, p := range parts {
		for _, u := range p.usage {
			held[u.db] += u.chargeBytes * p.percent / 100
		}
	}
	return held
}

// DenseRoom returns how far Dense entries are from taking half of the disk. Up to there, more of them displace no others.
func (c *Cache) DenseRoom() int64 {
	if c.disk == nil {
		return 0
	}
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	return c.disk.limitBytes/2 - c.disk.queues.chargeBytes[denseQueue]
}
