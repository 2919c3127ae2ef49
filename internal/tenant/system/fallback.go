package system

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/txn"
)

// While only the system database's prefix is out, its owner cannot renew its lease, and so cannot say that a node's
// copy is still current. The fallback lease lets it. That is one chain of numbered slots, under another prefix, for all owners:
//
//  1. A new owner wins the next slot before it makes any change, or outwaits any reader.
//  2. It then reads the system database under its own lease. So every later owner's slot comes after its own.
//  3. Whenever it wins the slot after its last, no later owner had made a change when it first asked for that slot.
//
// So if it has itself tried no change that a node lacks, that node's copy was current then, just as if the node had read it.
// Slots fence, and so are never deleted. See journal/fallback-lease.md.

const (
	fallbackPrefix = "system/lease/"
	// proofLife is for how long one slot answers every node.
	proofLife = 3 * time.Second
	// extendAfter is how long a node tries to read, before it also asks for its copy to be extended.
	extendAfter = 2 * time.Second
)

// SlotFormat is that of the slots. The body is random text that stands for one tenure.
var SlotFormat = codec.Format{Magic: "VSYS", Version: 1}

var errNotExtended = errors.New("the copy of the system database cannot be shown to be current")

// fallbackLease is one owner's place in the chain.
type fallbackLease struct {
	store *objstore.Client
	clock clock.Clock
	slot  []byte        // what it writes, and no other owner does
	taken chan struct{} // closed after step 1
	turn  chan struct{} // holds a token until after step 2, and then for whoever uses the fields below

	next          uint64
	asked, proven moment // when it first asked for the next slot, if it has; and for the last that it won
	lost          bool
}

// moment is an instant, and clock.Leaps just before it. After another leap its age is unknown.
type moment struct {
	leaps uint64
	at    clock.Instant
	panel *clock.Panel
}

func momentOf(c clock.Clock) moment { return moment{clock.Leaps(c), c.Now(), clock.PanelOf(c)} }

// within goes by this machine's clock, and by the last answer of a witness.
func (m moment) within(age time.Duration, now moment) bool {
	return m.at != 0 && m.leaps == now.leaps && now.at.Sub(m.at) < age && m.at >= now.panel.Horizon(age)
}

func newFallbackLease(store *objstore.Client, clock clock.Clock) *fallbackLease {
	l := &fallbackLease{store: store.For(fallbackPrefix), clock: clock, taken: make(chan struct{}), turn: make(chan struct{}, 1)}
	l.slot = codec.End(append(SlotFormat.Begin(0), rand.Text()...))
	l.turn <- struct{}{}
	return l
}

// create asks for the next slot. Their names count down, so that a listing gives the newest first.
func (l *fallbackLease) create(ctx context.Context) error {
	return l.store.Create(objstore.WithPriority(ctx, objstore.PriorityLog), fmt.Sprintf("%s%016x", fallbackPrefix, ^l.next), l.slot, func(data []byte) error {
		_, err := SlotFormat.Open(data)
		return err
	})
}

// take is step 1. It tries until ctx ends.
func (l *fallbackLease) take(ctx context.Context) error {
	for ctx.Err() == nil {
		var countdown uint64
		newest, err := l.store.List(ctx, fallbackPrefix, "", 1)
		if len(newest) > 0 {
			_, err = fmt.Sscanf(newest[0].Name, fallbackPrefix+"%x", &countdown)
			l.next = max(l.next, ^countdown+1)
		}
		if err == nil {
			err = l.create(ctx)
		}
		if err != nil && !errors.Is(err, objstore.ErrExists) {
			clock.Sleep(ctx, time.Second)
			continue
		}
		l.next++
		if err == nil {
			return nil
		}
	}
	return ctx.Err()
}

// prove is step 3. It returns nil if no later owner had made a change by proofLife before the call.
func (l *fallbackLease) prove(ctx context.Context) error {
	if err := clock.PanelOf(l.clock).Check(ctx); err != nil {
		return err
	}
	called := momentOf(l.clock)
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !l.lost && !l.proven.within(proofLife, called) {
		if l.asked == (moment{}) { // or else an earlier try may have been the one that won
			l.asked = momentOf(l.clock)
		}
		err := l.create(ctx)
		l.lost = errors.Is(err, objstore.ErrExists)
		if err != nil {
			return err
		}
		l.next, l.proven, l.asked = l.next+1, l.asked, moment{}
	}
	if l.lost {
		return errNotExtended
	}
	return nil
}

// takeFallback does steps 1 and 2, unless the database stops first.
func (r *readerList) takeFallback() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-r.manager.DB().Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	if r.fallback.take(ctx) != nil {
		return
	}
	for reader := range r.all() { // the last owner may have extended its copy until now
		r.touch(reader)
	}
	close(r.fallback.taken)
	confirm := func(t *txn.Txn) error {
		h, err := readHeader(ctx, t, txn.Access{})
		r.require(h.Version)
		return err
	}
	for r.local.run(ctx, txn.Options{ReadOnly: true}, confirm) != nil {
		if clock.Sleep(ctx, time.Second) != nil {
			return
		}
	}
	<-r.fallback.turn
}

// hasFenced reports whether no earlier owner can extend a copy any more.
func (r *readerList) hasFenced() bool {
	select {
	case <-r.fallback.taken:
		return true
	default:
		return false
	}
}

func (r *readerList) awaitFence(ctx context.Context) error {
	select {
	case <-r.fallback.taken:
		return nil
	case <-r.manager.DB().Done():
		return base.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(StoreTimeout(ctx)):
		return fmt.Errorf("%w: writing under %s: %w", base.ErrNotCommitted, fallbackPrefix, txn.ErrStoreTimeout)
	}
}

// require refuses from now on to extend a copy that is older than a version.
func (r *readerList) require(version Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.required = max(r.required, version)
}

// Extend is an Extender for a reader. It goes by this node's last tenure of the system database, even if that has stopped.
func (v *Invalidator) Extend(ctx context.Context, reader Reader, held Version) error {
	v.mu.Lock()
	r := v.readerList
	v.mu.Unlock()
	if r == nil || !r.touch(reader) {
		return errNotExtended
	}
	err := r.fallback.prove(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if held < r.required {
		return errNotExtended
	}
	return err
}

// An Extender returns nil if a copy at this version was current at proofLife before the call, or later.
type Extender func(context.Context, Version) error

// ExtendWith lets the cache outlast an outage of the system database's prefix. Call it before any other method.
func (c *Cache) ExtendWith(extend Extender) { c.extender = extend }

// renew is Refresh, unless that fails or is slow, and the copy can be extended instead.
func (c *Cache) renew(ctx context.Context) (*State, error) {
	if c.extender == nil || !c.Last().Active(version.Release030) { // an owner of release 0.2.0 takes no slot
		return c.Refresh(ctx)
	}
	ctx, settled := context.WithTimeout(ctx, StoreTimeout(ctx))
	defer settled()
	defer context.AfterFunc(c.closed, settled)()
	patient, losePatience := context.WithTimeout(ctx, extendAfter)
	defer losePatience()
	var extending sync.WaitGroup
	var extended *State
	extending.Go(func() {
		<-patient.Done()
		if extended = c.extend(ctx); extended != nil {
			settled()
		}
	})
	state, err := c.Refresh(ctx)
	if err == nil {
		settled()
	}
	losePatience()
	extending.Wait()
	if err != nil && extended != nil {
		return extended, nil
	}
	return state, err
}

// extend returns nil if it cannot.
func (c *Cache) extend(ctx context.Context) *State {
	select {
	case c.extendTurn <- struct{}{}:
		defer func() { <-c.extendTurn }()
	case <-ctx.Done():
		return nil
	}
	last, now := c.current.Load(), momentOf(c.clock)
	if ctx.Err() == nil && last.number > c.retired.Load() && !last.asked.within(refreshAge, now) && c.extender(ctx, last.state.Version) == nil {
		now.at = now.at.Add(-proofLife - proofLife/10)
		c.current.CompareAndSwap(last, &reading{state: last.state, asked: now, number: last.number})
	}
	if r := c.current.Load(); c.usable(r, momentOf(c.clock)) && c.closed.Err() == nil {
		return r.state
	}
	return nil
}
