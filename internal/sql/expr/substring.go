package expr

import (
	"math"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// cut is the part of a string that LEFT, RIGHT or SUBSTRING wants, in characters or in bytes.
type cut struct {
	start, count int
	fromEnd      bool // start counts back from the end
	clamped      bool // a start before the beginning means the beginning, and not that nothing is wanted
}

func left(a *Arguments) value.Value {
	return a.cutOut(func(a *Arguments) cut { return cut{count: a.count(1, 0)} })
}

func right(a *Arguments) value.Value {
	return a.cutOut(func(a *Arguments) cut {
		n := a.count(1, 0)
		return cut{start: n, count: n, fromEnd: true, clamped: true}
	})
}

func substring(a *Arguments) value.Value {
	return a.cutOut(func(a *Arguments) cut {
		position, n := a.count(1, 0), a.count(2, math.MaxInt32)
		if position < 0 {
			return cut{start: -position, count: n, fromEnd: true}
		}
		return cut{start: position - 1, count: n}
	})
}

// startIn returns where the cut begins in a string of some length. It is negative if nothing is wanted.
func (c cut) startIn(length int) int {
	switch {
	case !c.fromEnd:
		return c.start
	case c.clamped:
		return max(length-c.start, 0)
	}
	return length - c.start
}

// extent is a row.Extent.
func (c cut) extent(size int) (start, end int) {
	if start = c.startIn(size); start < 0 {
		return 0, 0
	}
	return start, min(start+c.count, size)
}

// cutOut returns a part of the first argument. Of a large binary value it fetches only the chunks that hold that part.
// Text is fetched whole, since nothing says where its characters begin.
func (a *Arguments) cutOut(choose func(*Arguments) cut) value.Value {
	inParts := isUnread(a.values[0]) && a.isBinary() && kindOf(a.at(0).t) == kindBytes
	for i := range a.values {
		if (i > 0 || !inParts) && !a.fetch(i) {
			return value.Null
		}
	}
	if inParts {
		part, err := row.Slice(a.Env.Ctx, a.values[0], choose(a).extent)
		a.Fail(err)
		return value.Bytes(part)
	}
	text, c := a.Text(0), choose(a)
	if c.fromEnd { // counting characters is slow
		c.start = c.startIn(a.length(text))
	}
	return value.Text(a.slice(text, c.start, c.count))
}
