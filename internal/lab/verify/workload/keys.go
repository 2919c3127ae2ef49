package workload

import (
	"math"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// Lists stay short because the keys in use slide on as transactions are numbered.
// Each generation of transactions opens a row of keys, and favours recent rows:
//
//	| 2 hot lists | 24 warm lists | 6 registers |
const (
	generationOps = 256
	hotKeys       = 2
	warmKeys      = 24
	registerKeys  = 6
	rowKeys       = hotKeys + warmKeys + registerKeys

	imageKeys = 32 // from -1 down

	bookSize = 50
)

// rowOf returns the first key that is opened by a transaction's generation.
func rowOf(id record.ID) record.Key { return record.Key(max(id, 0) / generationOps * rowKeys) }

// The keys in use, and the books, grow with the rate, as the number of clients does.
// So the rush after a stall is as contended at one rate as at another.
func (w *Workload) meanLag() float64 {
	if w.Crowded {
		return 12 * generationOps
	}
	return max(w.Rate, 200) * 20
}

func (w *Workload) books() int {
	if w.Crowded {
		return 40
	}
	return int(max(w.Rate, 200) / 5)
}

// recentKey draws one of count keys, from offset on, in a recent row. The first
// transactions have no past, and look ahead instead.
func (c *client) recentKey(offset, count int) record.Key {
	id := math.Abs(float64(c.w.lastID.Load()) - c.random.ExpFloat64()*c.w.meanLag())
	return rowOf(record.ID(id)) + record.Key(offset+c.random.IntN(count))
}

func (c *client) warmKey() record.Key     { return c.recentKey(hotKeys, warmKeys) }
func (c *client) registerKey() record.Key { return c.recentKey(hotKeys+warmKeys, registerKeys) }
func (c *client) imageKey() record.Key    { return record.Key(-1 - c.random.IntN(imageKeys)) }

// listKey is mostly warm, and sometimes hot, or old enough to have left memory.
func (c *client) listKey() record.Key {
	switch c.random.IntN(25) {
	case 0, 1:
		return rowOf(c.op.ID) + record.Key(c.random.IntN(hotKeys))
	case 2:
		return rowOf(record.ID(c.random.Int64N(int64(c.op.ID)))) + hotKeys + record.Key(c.random.IntN(warmKeys))
	}
	return c.warmKey()
}
