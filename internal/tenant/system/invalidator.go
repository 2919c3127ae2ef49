package system

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// CopyLife is MaxAge by the clock of another node.
	CopyLife = MaxAge + MaxAge/10
	// tellLimit is how long a change that takes nothing away waits for readers to hear of it.
	tellLimit = 500 * time.Millisecond
	tellPause = 100 * time.Millisecond
	// FarewellLimit is how long a node that is stopping should try to be dismissed.
	FarewellLimit = 2 * time.Second
)

// Audience is the way from the owner of the system database to its readers.
type Audience interface {
	// Tell returns true once a reader will no longer act on an earlier state.
	Tell(context.Context, Reader) bool
	// Expects reports whether a reader is likely to read again, and so worth keeping on the list.
	Expects(Reader) bool
}

// Invalidator serves the system database on the node that owns it, and invalidates the other
// nodes' caches: a change that takes a name or a privilege away returns only when no copy is older.
//
// Readers are listed in the database before they read, because a new owner must
// know whom the last one served, and etcd does not know a node that is cut off
// from it. One leaves the list when it says so, when it is superseded, or when
// its copy is too old to use.
type Invalidator struct {
	Opener   Opener
	Clock    clock.Clock
	Audience Audience
	Pin      Pinner // see Local

	notices    notices
	mu         sync.Mutex
	readerList *readerList // for the latest time that this node opened the system database
}

// Read is Store.Read for a reader.
func (v *Invalidator) Read(ctx context.Context, reader Reader, at Position) (*Delta, error) {
	r, err := v.open(ctx)
	if err == nil {
		err = r.enrol(ctx, reader)
	}
	if err != nil {
		return nil, err
	}
	// Whoever has been outwaited must leave the list now, or the next owner would wait for it again.
	r.remove(ctx, func(other Reader, age time.Duration) bool { return age >= CopyLife && !v.Audience.Expects(other) })
	return r.local.Read(ctx, at)
}

// Apply is Store.Apply.
func (v *Invalidator) Apply(ctx context.Context, change Change) error {
	r, err := v.open(ctx)
	if err == nil {
		err = r.awaitFence(ctx)
	}
	if err == nil {
		v.removeOlder(ctx, r, change.Finalise)
		err = r.local.Apply(ctx, change)
	}
	if err != nil || change.isAdvice() {
		return err
	}
	limit := CopyLife
	if !change.MustBeHeard() {
		limit = tellLimit
	}
	var group sync.WaitGroup
	for reader, read := range r.all() {
		group.Go(func() { v.tell(ctx, r, reader, min(limit, read.Add(CopyLife).Sub(v.Clock.Now()))) })
	}
	group.Wait()
	if ctx.Err() != nil {
		return fmt.Errorf("%w: the change is made, but some nodes may not have heard: %v", base.ErrUnknownOutcome, ctx.Err())
	}
	return nil
}

// tell returns when a reader has heard of a change or has left the list, or after limit.
func (v *Invalidator) tell(ctx context.Context, r *readerList, reader Reader, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	to := addressee{reader, StoreTimeout(ctx)}
	if limit <= to.storeTimeout {
		to.storeTimeout = timeout // nobody waits that long for the answer, so the reader would give up its copy for nothing
	}
	for ctx.Err() == nil && r.has(reader) && !v.notices.tell(ctx, v.Audience, to) {
		clock.Sleep(ctx, tellPause)
	}
}

// Dismiss takes a reader off the list. It must have closed its Cache.
func (v *Invalidator) Dismiss(ctx context.Context, reader Reader) error {
	r, err := v.open(ctx)
	if err == nil {
		r.remove(ctx, func(other Reader, _ time.Duration) bool { return other == reader })
	}
	return err
}

func (v *Invalidator) open(ctx context.Context) (*readerList, error) {
	manager, err := v.Opener.Open(ctx, base.SystemDatabase)
	if err != nil {
		return nil, err
	}
	if r := v.adopt(manager, nil); r != nil {
		return r, nil
	}
	r := &readerList{manager: manager, clock: v.Clock, listing: semaphore.NewWeighted(wholeListing), lastRead: map[Reader]clock.Instant{}}
	r.local, r.fallback = Local{Opener: r, Pin: v.Pin, trying: r.require}, newFallbackLease(manager.DB().Log().Store, v.Clock)
	listed, err := r.local.readers(ctx)
	if err != nil {
		return nil, err
	}
	for _, reader := range listed {
		r.lastRead[reader] = v.Clock.Now()
	}
	return v.adopt(manager, r), nil
}

// adopt returns the list for this opening of the system database. If there is none yet, offered becomes that.
func (v *Invalidator) adopt(manager *txn.Manager, offered *readerList) *readerList {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.readerList != nil && v.readerList.manager == manager {
		return v.readerList
	}
	if offered != nil && manager.DB().Err() == nil {
		v.readerList = offered
		go offered.takeFallback()
	}
	return offered
}

// readerList is the list of readers, for as long as the system database stays open here.
type readerList struct {
	manager  *txn.Manager
	local    Local
	fallback *fallbackLease
	clock    clock.Clock
	// listing is shared by those who add to the list, and taken whole to remove one who may come back.
	listing *semaphore.Weighted

	mu       sync.Mutex
	lastRead map[Reader]clock.Instant // or when the database was opened
	required Version                  // see require
}

const wholeListing = 1 << 20

// Open implements Opener. It never reopens the database.
func (r *readerList) Open(context.Context, base.DatabaseID) (*txn.Manager, error) {
	return r.manager, nil
}

func (r *readerList) enrol(ctx context.Context, reader Reader) error {
	if err := r.listing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.listing.Release(1)
	if !r.has(reader) {
		ended := r.forget(func(other Reader, _ time.Duration) bool { return reader.supersedes(other) })
		if err := r.local.editReaders(ctx, reader, ended); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastRead[reader] = r.clock.Now()
	return nil
}

// remove takes readers off the list. If it fails to store that, the next owner only has to wait for them.
func (r *readerList) remove(ctx context.Context, due func(reader Reader, age time.Duration) bool) {
	if r.find(due) == nil || r.listing.Acquire(ctx, wholeListing) != nil {
		return
	}
	defer r.listing.Release(wholeListing)
	r.local.editReaders(ctx, "", r.forget(due))
}

func (r *readerList) find(matches func(reader Reader, age time.Duration) bool) []Reader {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.findLocked(matches)
}

func (r *readerList) findLocked(matches func(reader Reader, age time.Duration) bool) (found []Reader) {
	now, fenced := r.clock.Now(), r.hasFenced()
	for reader, read := range r.lastRead {
		if !fenced {
			read = now
		}
		if matches(reader, now.Sub(read)) {
			found = append(found, reader)
		}
	}
	return found
}

// forget takes those that it finds off the list in memory.
func (r *readerList) forget(matches func(reader Reader, age time.Duration) bool) []Reader {
	r.mu.Lock()
	defer r.mu.Unlock()
	found := r.findLocked(matches)
	for _, reader := range found {
		delete(r.lastRead, reader)
	}
	return found
}

// touch counts a reader's copy as read now. It returns false if the reader is not on the list.
func (r *readerList) touch(reader Reader) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, listed := r.lastRead[reader]
	if listed {
		r.lastRead[reader] = r.clock.Now()
	}
	return listed
}

func (r *readerList) has(reader Reader) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, listed := r.lastRead[reader]
	return listed
}

func (r *readerList) all() map[Reader]clock.Instant {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.lastRead)
}
