package optimize

import (
	"math"

	"github.com/varvedb/varve/internal/sql/plan"
)

// Costs are in units of one row that a scan reads from the cache, which takes about half a microsecond.
const (
	seekCost      = 5 // going down a tree that is in the cache
	conditionCost = 0.2
	hashBuildCost = 2
	hashProbeCost = 0.7
	compareCost   = 0.15
	startCost     = 20 // of an operator that keeps rows; it settles ties on tiny tables

	// tripCost is one trip to the store, which takes 125 ms. Trips that overlap share it: those for a batch of
	// keys, and more so those that read ahead, since neighbouring pages come in one request.
	tripCost       = 250_000
	batchedTrips   = 64
	readAheadTrips = 256

	// cachedPages is how much of one index is likely to stay in the node's cache: 64 GiB of 16 KiB pages.
	cachedPages = 4 << 20
	// leastMissRate allows for restarts and for neighbours, which now and then make even a small table cold.
	leastMissRate = 0.001

	// wholeTableCost is charged for reading all of a table, however small it is. Such a read conflicts with
	// every writer, and the plan may outlive the table's smallness. A read that locks pays far more.
	wholeTableCost     = 5_000
	lockWholeTableCost = 1_000_000
	forbiddenCost      = 1e15 // of what FORCE INDEX forbids, unless there is no other way
)

// readCost is the cost of some seeks into an index, and of reading so many entries after them.
func (e *estimator) readCost(table *tableFacts, index *plan.Index, seeks, entries float64) float64 {
	perPage := table.rowsPerPage(index)
	pages := table.rows() / perPage
	missRate := min(max(1-cachedPages/pages, leastMissRate), 1)
	trips := seeks/batchedTrips + entries/perPage/readAheadTrips
	return seeks*seekCost + entries + trips*missRate*tripCost
}

// pointCost is the cost of finding one row by a whole unique key. It needs no statistics.
const pointCost = seekCost + 1 + leastMissRate*tripCost/batchedTrips

// sortCost is the cost of finding the first of some rows, or all of them if limit is 0.
func sortCost(rows, limit float64) float64 {
	return startCost + rows*(1+compareCost*math.Log2(2+atMost(rows, limit)))
}

// atMost returns how many of some rows are taken under a limit, which is 0 if there is none.
func atMost(rows, limit float64) float64 {
	if limit > 0 {
		return min(rows, limit)
	}
	return rows
}

// Estimates stay within these bounds, so that products of them neither vanish nor overflow.
const (
	fewestRows = 1e-3
	mostRows   = 1e30
)

func plausible(rows float64) float64 { return min(max(rows, fewestRows), mostRows) }
