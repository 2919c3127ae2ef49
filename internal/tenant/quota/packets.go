package quota

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
)

const (
	// FreePacketBytes is the size up to which a message does not count against any Packets.
	FreePacketBytes = 64 << 10
	// PacketWaitLimit is how long a message waits for memory.
	PacketWaitLimit = 2 * time.Minute
	// minReserveBytes lets a reserve hold an image on the smallest node.
	minReserveBytes = 32 << 20
)

// ErrNoPacketMemory means that a message waited for PacketWaitLimit, and has not been read.
var ErrNoPacketMemory = errors.New("the server had no memory for this packet for " + PacketWaitLimit.String())

// Packets bounds the memory of the large messages that are being read or acted on. One database may have
// three quarters of it, and one account seven eighths. Each limit serves its waiters in their order of arrival.
//
// A message keeps its memory until it is answered, and may wait for other things meanwhile. Three rules keep those waits from forming a cycle:
//
//   - A message arrives in pieces, and the first does not say how many will follow. So one message at a time may
//     run an overdraft, and waits for no more memory. A message that is larger than a database's share needs it too.
//   - A statement may wait for a lock whose holder has yet to send its next statement. So for each kind of Holding there is
//     a reserve, which takes one message that finds no room. If that is in use, a transaction gives way: see txn.Txn.AwaitMemory.
//   - A statement may wait for another node to read it. So a node has one Packets for its clients, and another for
//     requests from other nodes, which it never forwards.
type Packets struct {
	bytes int64
	spare func() int64 // nil if there is never any

	mu        sync.Mutex
	borrowed  int64 // what spare last returned
	used      map[share]int64
	overdraft *Reservation
	reserves  [holdings]*Reservation
	waiting   []*waiter
}

// NewPackets returns a budget of so many bytes.
func NewPackets(bytes int64) *Packets { return &Packets{bytes: bytes, used: map[share]int64{}} }

// Borrowing returns p, whose budget is from now on larger by whatever spare returns at the time.
// When that falls, messages keep what they have, and others wait. It must be called before p is used.
func (p *Packets) Borrowing(spare func() int64) *Packets {
	p.spare = spare
	return p
}

// Holding is what a session has that others may be waiting for.
type Holding int

// A session that has several kinds counts as the last of them.
const (
	HoldsNothing      Holding = iota
	HoldsTransaction          // and so perhaps rows, and the tables that it has used
	HoldsSessionLocks         // from LOCK TABLES or GET_LOCK
	holdings
)

// Sender is whom a message is charged to.
type Sender struct {
	Account  string
	Database string // the current one, folded, or ""
	Holding  Holding
}

// share names one of the limits that a message is under.
type share struct {
	eighths           int64
	account, database string
}

// shares lists the narrowest first, so that a tenant's backlog is not in front of the others.
func (s Sender) shares() [3]share {
	database := share{eighths: 6, database: s.Database}
	if s.Database == "" {
		database.account = s.Account
	}
	return [3]share{database, {eighths: 7, account: s.Account}, {eighths: 8}}
}

func (p *Packets) limitOf(s share) int64 { return (p.bytes + p.borrowed) / 8 * s.eighths }

// Reservation is the memory of one connection's current message. It is for one goroutine.
type Reservation struct {
	packets *Packets
	sender  Sender
	bytes   int64 // that it has been granted
	charged int64 // the part of those that counts against its shares
}

// NewReservation returns an empty one, which may be used again after each Release.
func (p *Packets) NewReservation() *Reservation { return &Reservation{packets: p} }

type waiter struct {
	*Reservation
	more    int64
	granted chan struct{}
}

// Grow waits until so many more bytes may be read, and reports any waiting with base.Stall.
// All of a message is charged to the sender of its first piece.
func (r *Reservation) Grow(ctx context.Context, from Sender, bytes int64) error {
	p, w := r.packets, &waiter{Reservation: r, more: bytes, granted: make(chan struct{})}
	p.mu.Lock()
	if !r.Held() {
		r.sender = from
	}
	p.waiting = append(p.waiting, w)
	p.grantLocked()
	p.mu.Unlock()
	if w.isGranted() {
		return nil
	}
	defer base.Stall(ctx)()
	ctx, cancel := context.WithTimeoutCause(ctx, PacketWaitLimit, ErrNoPacketMemory)
	defer cancel()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.isGranted() {
		return nil
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(other *waiter) bool { return other == w })
	p.grantLocked()
	return context.Cause(ctx)
}

func (w *waiter) isGranted() bool {
	select {
	case <-w.granted:
		return true
	default:
		return false
	}
}

// Held reports whether there is anything to release.
func (r *Reservation) Held() bool { return r.bytes > 0 }

// Release gives back all of the memory.
func (r *Reservation) Release() {
	if !r.Held() {
		return
	}
	p := r.packets
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chargeLocked(r, -r.charged)
	r.bytes = 0
	if p.overdraft == r {
		p.overdraft = nil
	}
	if reserve := &p.reserves[r.sender.Holding]; *reserve == r {
		*reserve = nil
	}
	p.grantLocked()
}

func (p *Packets) chargeLocked(r *Reservation, bytes int64) {
	r.charged += bytes
	for _, s := range r.sender.shares() {
		p.used[s] += bytes
		if p.used[s] == 0 {
			delete(p.used, s)
		}
	}
}

// grantLocked lets through every waiter that can go on.
func (p *Packets) grantLocked() {
	if p.spare != nil && len(p.waiting) > 0 {
		p.borrowed = p.spare()
	}
	queued := map[share]bool{} // those for which an earlier message is still waiting
	p.waiting = slices.DeleteFunc(p.waiting, func(w *waiter) bool {
		if p.overdraft != w.Reservation && !p.takeRoomLocked(w, queued) && !p.takeReserveLocked(w) {
			return false
		}
		w.bytes += w.more
		close(w.granted)
		return true
	})
}

func (p *Packets) takeRoomLocked(w *waiter, queued map[share]bool) bool {
	shares := w.sender.shares()
	charge := min(w.more, max(p.limitOf(shares[0])-w.charged, 0))
	// A message that has begun does not queue, since those in the queue are waiting for it to end.
	full := slices.IndexFunc(shares[:], func(s share) bool { return p.used[s]+charge > p.limitOf(s) || queued[s] && !w.Held() })
	switch {
	case full < 0 && charge == w.more:
	case p.overdraft == nil && (full < 0 || w.Held()):
		p.overdraft = w.Reservation
	default:
		queued[shares[max(full, 0)]] = true
		return false
	}
	if full < 0 {
		p.chargeLocked(w.Reservation, charge)
	}
	return true
}

func (p *Packets) takeReserveLocked(w *waiter) bool {
	reserve := &p.reserves[w.sender.Holding]
	taken := *reserve != nil && *reserve != w.Reservation
	if w.sender.Holding == HoldsNothing || taken || w.bytes+w.more-w.charged > max(p.bytes/4, minReserveBytes) {
		return false
	}
	*reserve = w.Reservation
	return true
}
