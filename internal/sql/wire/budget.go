package wire

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
)

// budget bounds the memory that large packets take, node-wide.
//
// A value arrives in pieces, and the first does not say how many will follow. If
// connections that held some of the budget waited for more, they could all wait
// for ever. So one of them at a time may run an overdraft, and waits for nothing.
type budget struct {
	bytes     int64
	room      *semaphore.Weighted
	overdraft *semaphore.Weighted
}

func newBudget(bytes int64) *budget {
	return &budget{bytes: bytes, room: semaphore.NewWeighted(bytes), overdraft: semaphore.NewWeighted(1)}
}

// reservation is one connection's share of the budget.
type reservation struct {
	budget    *budget
	bytes     int64
	overdrawn bool
	// reserve takes the first piece from its tenant's share as well.
	reserve       func(context.Context, int64) (release func(), _ error)
	releaseTenant func()
}

// grow waits until n more bytes may be read.
func (l *reservation) grow(ctx context.Context, n int64) (err error) {
	b := l.budget
	if !l.held() && l.reserve != nil {
		if l.releaseTenant, err = l.reserve(ctx, n); err != nil {
			return err
		}
	}
	switch {
	case l.overdrawn:
		return nil
	case l.bytes == 0 && n <= b.bytes:
		if err := base.AcquireOrStall(ctx, b.room, n); err != nil {
			return err
		}
	case !b.room.TryAcquire(n):
		err := base.AcquireOrStall(ctx, b.overdraft, 1)
		l.overdrawn = err == nil
		return err
	}
	l.bytes += n
	return nil
}

func (l *reservation) held() bool { return l.bytes > 0 || l.overdrawn }

func (l *reservation) release() {
	if l.bytes > 0 {
		l.budget.room.Release(l.bytes)
	}
	if l.overdrawn {
		l.budget.overdraft.Release(1)
	}
	if l.releaseTenant != nil {
		l.releaseTenant()
	}
	l.bytes, l.overdrawn, l.releaseTenant = 0, false, nil
}
