package expr

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// MySQL keeps the values of UUID_SHORT() apart by each server's server_id, which all of Varve's nodes share.
// So each process draws a tag at random instead, and a value is
//
//	| milliseconds since 2020: 42 bits | tag: 22 bits |
//
// A process that is asked more than once in a millisecond counts on ahead of its clock. Two
// processes can give the same value only if they drew the same tag, as one pair in four million does.
type shortUUIDs struct {
	tag  uint64
	last atomic.Int64
}

const tagBits = 22

func newShortUUIDs() *shortUUIDs { return &shortUUIDs{tag: rand.Uint64N(1 << tagBits)} }

func (u *shortUUIDs) next(now time.Time) uint64 {
	elapsed := now.Sub(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds()
	for {
		last := u.last.Load()
		if tick := max(last+1, elapsed); u.last.CompareAndSwap(last, tick) {
			return uint64(tick)<<tagBits | u.tag
		}
	}
}

var processUUIDs = newShortUUIDs()

// Drawer is a session that gives a replayed statement the numbers that it drew from a counter the first time.
type Drawer interface {
	Draw(counter uint64, next func() (uint64, error)) (uint64, error)
}

func shortUUID(a *Arguments) any {
	session, ok := a.Env.Ctx.Session.(Drawer)
	if !ok {
		return processUUIDs.next(time.Now())
	}
	const counter = math.MaxUint64 // which no table has
	n, err := session.Draw(counter, func() (uint64, error) { return processUUIDs.next(time.Now()), nil })
	a.Fail(err)
	return n
}
