package btree

import (
	"cmp"
)

// This is how long writes wait in delta pages. It affects cost, and never an answer.

const (
	defaultWritesPerPage = 12
	// Large writes stop waiting sooner: when they come to this share of the
	// pages that they would rewrite. It bounds the space that delta pages add.
	maxBufferedShare = 0.25
	// No child gets more than this many times its share of waiting writes. Rows
	// appended to a table would otherwise pile up behind one entry, on the
	// allowance of its neighbours, for every scan of the newest rows to sort.
	maxSkew = 8

	// A lazy Apply lets this many times as much wait: see journal/replay.md.
	lazyBacklogFactor = 4
	// It leaves a node room for the delta pages of later ones.
	maxLazyDeltas = maxDeltas * 3 / 8
	// Those send down about this many of the writes that it left, for each that they bring.
	catchUpRate = 2
)

// backlog is an amount of writes.
type backlog struct{ writes, bytes float64 }

func (b backlog) plus(c backlog) backlog { return backlog{b.writes + c.writes, b.bytes + c.bytes} }

func (b backlog) within(limit backlog, times float64) bool {
	return b.writes <= times*limit.writes && b.bytes <= times*limit.bytes
}

// shouldBuffer decides whether s's writes join its delta pages, or go down to
// its children with all that is there. Going down costs a page for each child
// that is touched, so it waits until that buys enough writes. Appends and bulk
// changes touch few children for their number, and never wait.
func (a *applier) shouldBuffer(s *slot, children []slot, deltas []Root) bool {
	if s.root.IsZero() || len(s.clears) > 0 || len(s.flushes) > 0 || len(s.grafts) > 0 {
		return false
	}
	limit, ok := a.allowance(children)
	if !ok {
		return false
	}
	newBytes := entriesBytes(s.writes)
	pages := len(deltas) + 3*newBytes/a.shape.pageBytes(0) // with room for any way that cut falls
	arriving, waiting := backlog{float64(len(s.writes)), float64(newBytes)}, backlog{}
	for _, delta := range deltas {
		waiting = waiting.plus(backlog{float64(delta.Keys), float64(delta.Bytes)})
	}
	// Nodes that were loaded together fill at the same rate. With one limit for
	// all, a single checkpoint would rewrite the whole table. A child's checksum
	// is a random number that holds still for as long as the node buffers.
	jitter := 0.5 + pseudoRandom(children[0].root)
	switch {
	case a.shape.Lazy:
		return pages <= maxLazyDeltas && waiting.plus(arriving).within(limit, lazyBacklogFactor)
	case pages > maxDeltas/2:
		return false
	case waiting.within(limit, jitter):
		return waiting.plus(arriving).within(limit, jitter)
	}
	// A lazy Apply has left this node overfull, and most likely all the others
	// too. They take turns, by a number that is new each time.
	return pseudoRandom(s.root) > catchUpRate*max(arriving.writes/waiting.writes, arriving.bytes/waiting.bytes)
}

// pseudoRandom returns a number from 0 up to 1 that depends only on a page.
func pseudoRandom(r Root) float64 { return float64(r.Page.Sum%1024) / 1024 }

// allowance returns how much may wait for some children, or false if one cannot wait.
func (a *applier) allowance(children []slot) (limit backlog, ok bool) {
	perPage := cmp.Or(a.shape.WritesPerPage, defaultWritesPerPage)
	for i := range children {
		if waiting := children[i].waiting(); waiting > maxSkew*perPage || a.urgent(&children[i]) {
			return limit, false
		} else if waiting > 0 {
			limit = limit.plus(backlog{float64(perPage), float64(a.shape.pageBytes(0)) * maxBufferedShare})
		}
	}
	return limit, true
}

// shouldTopUp reports whether new writes join those of the last delta page, which
// keeps a trickle of them from making many tiny ones. It costs a read, so a lazy
// Apply leaves it until the node has many.
func (a *applier) shouldTopUp(deltas []Root) bool {
	if len(deltas) == 0 || a.shape.Lazy && len(deltas) < maxLazyDeltas/3 {
		return false
	}
	return deltas[len(deltas)-1].Bytes < int64(a.shape.pageBytes(0)/2)
}
