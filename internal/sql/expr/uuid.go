package expr

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// MySQL keeps the values of UUID_SHORT() apart by each server's server_id, which all of Varve's nodes share.
// So each process draws a tag at random instead, and a value is
//
//	| milliseconds since 2020: 42 bits | tag: 22 bits |
//
// A process that is asked more than once in a millisecond counts on ahead of its clock, by any distance.
// So before its first value it has the store reserve its tag, for ever.
type shortUUIDs struct {
	tag  uint64
	last ticker
}

// TagReserver is a session that can reserve a tag. It returns false if another process has done so.
type TagReserver interface {
	ReserveTag(ctx context.Context, tag uint64) (bool, error)
}

const tagBits = 22

// reservedUUIDs returns the process's generator. Sessions that race each reserve a tag, and all use the first.
func reservedUUIDs(ctx context.Context, process *atomic.Pointer[shortUUIDs], reserver TagReserver) (*shortUUIDs, error) {
	const tries = 100
	for try := 0; process.Load() == nil; try++ {
		tag := rand.Uint64N(1 << tagBits)
		if reserved, err := reserver.ReserveTag(ctx, tag); err != nil {
			return nil, err
		} else if reserved {
			process.CompareAndSwap(nil, &shortUUIDs{tag: tag})
		} else if try == tries {
			return nil, sqlerr.OutOfResources.New("UUID_SHORT() has no values left in this store")
		}
	}
	return process.Load(), nil
}

func (u *shortUUIDs) next(now time.Time) uint64 {
	return u.last.advance(now.Sub(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds())<<tagBits | u.tag
}

// ticker follows a clock, but never gives a reading twice.
type ticker struct{ atomic.Int64 }

func (t *ticker) advance(reading int64) uint64 {
	for {
		last := t.Load()
		if tick := max(last+1, reading); t.CompareAndSwap(last, tick) {
			return uint64(tick)
		}
	}
}

var processUUIDs atomic.Pointer[shortUUIDs]

// Drawer is a session that gives a replayed statement the numbers that it drew from a counter the first time.
type Drawer interface {
	Draw(counter uint64, next func() (uint64, error)) (uint64, error)
}

// draw returns the next number, or in a replay the one that was drawn before.
func (a *Arguments) draw(next func() uint64) uint64 {
	session, ok := a.Env.Ctx.Session.(Drawer)
	if !ok {
		return next()
	}
	const counter = math.MaxUint64 // which no table has
	n, err := session.Draw(counter, func() (uint64, error) { return next(), nil })
	a.Fail(err)
	return n
}

func shortUUID(a *Arguments) value.Value {
	reserver, ok := a.Env.Ctx.Session.(TagReserver)
	if !ok {
		a.Fail(sqlerr.Unsupported.New("UUID_SHORT() is not supported here"))
		return value.Null
	}
	uuids, err := reservedUUIDs(a.Env.Ctx, &processUUIDs, reserver)
	if err != nil {
		a.Fail(err)
		return value.Null
	}
	return value.Uint(a.draw(func() uint64 { return uuids.next(time.Now()) }))
}

var uuidClock ticker

// timedUUID is of version 1: a time, which rises with each call, and then bits that keep nodes apart. Those
// are random, with the one set by which RFC 9562 marks that they hold no network address.
func timedUUID(a *Arguments) value.Value {
	const ticksBefore1970 = 122_192_928_000_000_000 // of 100 ns, since 15 October 1582
	const variant, noAddress = 1 << 63, 1 << 40
	ticks := a.draw(func() uint64 { return uuidClock.advance(ticksBefore1970 + time.Now().UnixNano()/100) })
	rest := a.Env.random().Uint64()>>2 | variant | noAddress
	return value.Text(fmt.Sprintf("%08x-%04x-1%03x-%04x-%012x", uint32(ticks), uint16(ticks>>32), ticks>>48, rest>>48, rest&(1<<48-1)))
}
