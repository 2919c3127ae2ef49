// Package workmem shares one budget of memory between a node's sessions: for
// what their statements sort, hash, compute and return, and for what they keep
// between statements, such as writes and variables.
//
// A session that finds no room waits. If none comes, the session that has the
// most is made to give it up, so one tenant's runaway query fails, and not the
// next small one that happens to ask. If all are small, one of the largest tenant's pays.
//
// This is admission control by estimates, since Go cannot say which goroutine owns which memory.
// A session uses its first 512 KiB without asking, so most statements touch nothing that is shared. crowd.go bounds the total of that.
package workmem

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

const (
	// freeBytes is what a session may use without asking. Most statements stay
	// below it, and so touch nothing that is shared.
	freeBytes = 512 << 10
	stepBytes = 256 << 10

	// A session that has nothing yet can queue for long, as others finish. Those
	// that have some may all be waiting for each other, and a modest tenant should not wait for a greedy one.
	queueTimeout  = 15 * time.Second
	holderTimeout = 2 * time.Second
	// evictEvery keeps a crowd of waiters from evicting one session each.
	evictEvery = 100 * time.Millisecond
	// evictGrace is how long an evicted statement has to stop.
	evictGrace = 2 * time.Second
	// leastTurnover is the part of the budget, 1/8, that must be given back in each queueTimeout of a wait.
	// Otherwise a trickle of small releases would protect those who keep all the rest.
	leastTurnover = 8
	// smallPart is the part of the budget, 1/16, below which nobody explains a shortage.
	smallPart = 16
)

// ErrExhausted means that a session needs more memory than it can have.
var ErrExhausted = errors.New("this session is the largest user of the node's working memory")

// expired is the ErrExhausted of a request that has no time left to wait.
type expired struct{}

func (expired) Error() string {
	return "the node's working memory is full, and " + ticket.ErrExpired.Error()
}
func (expired) Unwrap() error { return ErrExhausted }

// Pool is a node's budget.
type Pool struct {
	bytes int64

	mu           sync.Mutex
	used         int64
	charged      totals
	queues       map[Tenant]*ticket.Queue[*waiter]
	arrivals     uint64
	members      map[*Account]bool      // all that have a tenant, and whether Thin has chosen them
	accounts     map[*Account]time.Time // all that are charged, and when each was evicted, if it was
	lastEvicted  time.Time
	lastReleased time.Time // by a session that was not made to
	released     int64     // in all, by such sessions
}

// NewPool returns a budget of so many bytes.
func NewPool(bytes int64) *Pool {
	return &Pool{bytes: bytes, charged: newTotals(), queues: map[Tenant]*ticket.Queue[*waiter]{}, members: map[*Account]bool{}, accounts: map[*Account]time.Time{}}
}

// Bytes returns the size of the budget.
func (p *Pool) Bytes() int64 { return p.bytes }

// Used returns how much of the budget is taken.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Shed evicts the largest session, if that has a fair part of the budget.
func (p *Pool) Shed() bool { return p.evictLargest(p.bytes/smallPart, nil) != nil }

// progress is the last point at which a waiter saw that the pool was moving.
type progress struct {
	at       time.Time
	released int64
}

func (p *Pool) progress() progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return progress{time.Now(), p.released}
}

// stuck tells a pool that will stay full from one that is only busy, as in a parallel load. It keeps seen up to date.
func (p *Pool) stuck(seen *progress) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.released-seen.released >= p.bytes/leastTurnover {
		*seen = progress{time.Now(), p.released}
	}
	return time.Since(p.lastReleased) >= holderTimeout || time.Since(seen.at) >= queueTimeout
}

// evictLargest returns the account that is to pay, of those that have at least so many bytes, and
// evicts it unless it is spared, in which case it is to give up by itself.
func (p *Pool) evictLargest(least int64, spared *Account) (largest *Account) {
	p.mu.Lock()
	for a := range p.accounts {
		if a.Charged() >= least && (largest == nil || p.paysBeforeLocked(a, largest)) {
			largest = a
		}
	}
	evicted := p.accounts[largest]
	due := largest != nil && largest != spared && time.Since(p.lastEvicted) >= evictEvery && time.Since(evicted) >= evictGrace
	if due {
		p.lastEvicted = time.Now()
	}
	if due || largest != nil && largest == spared {
		p.accounts[largest] = time.Now()
	}
	p.mu.Unlock()
	if due {
		largest.evict(!evicted.IsZero())
	}
	return largest
}

// paysBeforeLocked blames a tenant's crowd only if no one session explains the shortage. Otherwise a
// runaway query would evict a neighbour's sessions one by one, until it had as much as they.
func (p *Pool) paysBeforeLocked(a, b *Account) bool {
	bySize := cmp.Compare(a.Charged(), b.Charged())
	if max(a.Charged(), b.Charged()) >= p.bytes/smallPart {
		return bySize > 0
	}
	return cmp.Or(p.charged.compare(a.tenant, b.tenant), bySize) > 0
}

func (p *Pool) forgetEviction(a *Account) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, listed := p.accounts[a]; listed {
		p.accounts[a] = time.Time{}
	}
}

// Account is one session's use of a Pool. It is for one goroutine.
type Account struct {
	pool   *Pool
	evict  func(again bool)
	tenant Tenant // changed under Pool.mu
	bearer *ticket.Bearer

	kept    int64 // beyond the statement
	held    int64 // by the statement
	passing int64 // the largest single value that the statement has handled

	// These let a statement that has sent rows tell how much of charged it still uses.
	sent         bool
	passingSince int64 // as passing, since it last sent any
	afforded     int64 // the most that it has kept and held in an Afford

	// charged covers the most that the statement has needed. Others read it.
	charged atomic.Int64
	unasked atomic.Int64 // is the same for what it has of freeBytes
	starved atomic.Bool  // the statement has had to evict for its memory, so the next wait would be as long
}

// NewAccount returns an empty account. evict is called, on any goroutine, to make
// its session give up its memory, and again if that has had no effect.
func (p *Pool) NewAccount(evict func(again bool)) *Account { return &Account{pool: p, evict: evict} }

// Bear has the account queue by b's tickets, and within its budget.
func (a *Account) Bear(b *ticket.Bearer) { a.bearer = b }

// Hold waits until the statement may hold more bytes.
func (a *Account) Hold(ctx context.Context, bytes int64) error {
	inUse := a.inUse()
	a.held += bytes
	err := a.cover(ctx, inUse)
	if err != nil {
		a.held -= bytes
	}
	return err
}

// Afford waits for room for something that needs no counting once it exists.
func (a *Account) Afford(ctx context.Context, bytes int64) error {
	err := a.Hold(ctx, bytes)
	if err == nil {
		a.afforded = max(a.afforded, a.kept+a.held)
		a.Release(bytes)
	}
	return err
}

// TryHold is Hold for a statement that can spill instead. It never waits, takes at most half
// the budget, and leaves a quarter free for the statements that cannot.
func (a *Account) TryHold(bytes int64) bool {
	a.held += bytes
	if a.need() <= a.pool.bytes/2 && a.coverIf(func(bytes int64) error { return a.chargeIfFree(bytes, a.pool.bytes/4) }) == nil {
		return true
	}
	a.held -= bytes
	return false
}

// Release undoes a Hold. The pool sees it only at FinishStatement, or as NoteSent says.
func (a *Account) Release(bytes int64) { a.held = max(0, a.held-bytes) }

// Pass waits until the statement may handle one value that it will soon drop.
func (a *Account) Pass(ctx context.Context, bytes int64) error {
	if bytes > freeBytes && ctx.Err() != nil { // a row of many such values is one step to the executor
		return ctx.Err()
	}
	inUse := a.inUse()
	a.passing, a.passingSince = max(a.passing, bytes), max(a.passingSince, bytes)
	return a.cover(ctx, inUse)
}

// NoteSent says that the statement has sent its rows so far, and dropped their values. From then on it gives back
// what it no longer uses before it waits for more. Otherwise readers of ever larger values would wait for each other.
func (a *Account) NoteSent() { a.sent, a.passingSince = true, 0 }

// inUse returns how much of the budget the statement cannot give back.
func (a *Account) inUse() int64 {
	if !a.sent {
		return a.pool.bytes
	}
	return max(0, max(a.afforded, a.passingSince, a.kept+a.held)-freeBytes)
}

// Keep changes what outlasts the statement. It never waits: Hold what is to be kept first.
func (a *Account) Keep(bytes int64) { a.kept += bytes }

// FinishStatement ends a statement, and gives back all that is not kept.
func (a *Account) FinishStatement() {
	a.held, a.passing = 0, 0
	a.sent, a.passingSince, a.afforded = false, 0, 0
	a.unasked.Store(min(a.kept, freeBytes))
	charged := a.charged.Load()
	if charged == 0 {
		return
	}
	a.starved.Store(false)
	p, left := a.pool, min(charged, max(0, a.need()))
	p.mu.Lock()
	defer p.mu.Unlock()
	if left < charged && p.accounts[a].IsZero() {
		p.lastReleased, p.released = time.Now(), p.released+charged-left
	}
	p.accounts[a] = (time.Time{})
	p.chargeLocked(a, left-charged)
	p.serveLocked()
}

// Close gives back everything.
func (a *Account) Close() {
	a.kept = 0
	a.FinishStatement()
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	delete(a.pool.members, a)
}

// need counts a passing value once even if it is also held, and never as so much
// that a small node could not return a value that it has stored.
func (a *Account) need() int64 {
	return min(a.passing, a.pool.bytes/4*3) + max(0, a.kept+a.held-a.passing) - freeBytes
}

// cover waits until all that is needed has been charged, and meanwhile keeps only what was in use before.
func (a *Account) cover(ctx context.Context, inUse int64) error {
	if spare := a.charged.Load() - inUse; spare > 0 && a.coverIf(func(bytes int64) error { return a.chargeIfFree(bytes, 0) }) != nil {
		a.giveBack(spare)
	}
	return a.coverIf(func(bytes int64) error { return a.acquire(ctx, bytes) })
}

func (a *Account) giveBack(bytes int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chargeLocked(a, -bytes)
	p.serveLocked()
}

func (a *Account) coverIf(acquire func(bytes int64) error) error {
	p, need, charged := a.pool, a.need(), a.charged.Load()
	a.NoteUnasked(freeBytes + need)
	if need <= charged {
		return nil
	} else if need > p.bytes {
		return ErrExhausted
	}
	return acquire(min(need+stepBytes, p.bytes) - charged)
}

func (a *Account) acquire(ctx context.Context, bytes int64) error {
	p, timeout := a.pool, holderTimeout
	if a.chargeIfFree(bytes, 0) == nil {
		return nil
	} else if modest := a.isModest(bytes); modest && a.starved.Load() {
		timeout = evictEvery
	} else if !modest && a.charged.Load() == 0 {
		timeout = queueTimeout
	}
	ctx, leave := a.bearer.Wait(ctx)
	defer leave()
	// One wait keeps its place in the queue, while a timer makes room.
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	served := make(chan bool, 1)
	go func() {
		for seen := p.progress(); ; timeout = evictEvery {
			select {
			case <-ctx.Done():
				return
			case <-time.After(timeout):
			}
			if !p.stuck(&seen) {
				continue
			}
			a.starved.Store(true)
			if p.evictLargest(1, a) == a {
				giveUp(ErrExhausted)
				if <-served { // the wait had just ended, so the statement goes on and has ignored no eviction
					p.forgetEviction(a)
				}
				return
			}
		}
	}()
	charged := a.chargeInTurn(ctx, bytes)
	served <- charged
	switch cause := context.Cause(ctx); {
	case charged:
		return nil
	case cause == ticket.ErrExpired:
		return expired{}
	default:
		return cause
	}
}

// Charged returns what the account has of its pool. Any goroutine may call it.
func (a *Account) Charged() int64 { return a.charged.Load() }
