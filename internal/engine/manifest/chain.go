package manifest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// rejectedPause is how long to wait before repeating a create that the store
// refused outright, perhaps because credentials are being rotated.
const rejectedPause = time.Second

// Chain is an owner's handle on the end of a database's chain.
type Chain struct {
	store   *objstore.Client
	clock   clock.Clock
	current atomic.Pointer[Manifest]
	turn    chan struct{} // held for the whole of an Update
	err     error         // guarded by turn; once set, the chain takes no more
}

// Start creates a database's first manifest. It does nothing if there is one.
func Start(ctx context.Context, store *objstore.Client, c clock.Clock, first Manifest) error {
	first.Number, first.Believed = 1, base.TimestampOf(c.Wall())
	_, err := create(ctx, store, c, &first)
	return err
}

// Claim starts a new epoch, with the window and lease of e, by creating the next
// manifest. That fences the previous owner's checkpoints and collection, but not
// its log or its lease: the claim inherits every epoch not yet ended and every
// lease not yet waited out, since the last successor may have died at any step.
//
// It starts from previous, which need not be the newest manifest. Before each try it calls
// guard with the manifest that the claim would follow, and gives up if that returns an error.
func Claim(ctx context.Context, store *objstore.Client, c clock.Clock, previous *Manifest, owner string, e wal.Epoch, guard func(*Manifest) error) (*Chain, error) {
	var err error
	for lost := 0; err == nil; lost++ {
		if previous.Purged {
			return nil, ErrPurged
		}
		if err := guard(previous); err != nil {
			return nil, err
		}
		claim := previous.clone()
		claim.Number++
		claim.Epoch++
		claim.Owner = owner
		if !previous.Released() {
			claim.Unfinished++
		}
		for _, earlier := range previous.Epochs {
			if !earlier.Ended && !earlier.Stay.Shared() {
				claim.LeaseDebt = max(claim.LeaseDebt, earlier.Lease)
			}
		}
		e.Number = claim.Epoch
		claim.Epochs = append(claim.Epochs, e)
		if invariants.Enabled {
			invariants.Must("manifest", claim.checkFollows(previous))
		}

		if previous, err = create(ctx, store, c, claim); err == nil && previous == nil {
			chain := &Chain{store: store, clock: c, turn: make(chan struct{}, 1)}
			chain.current.Store(claim)
			return chain, nil
		}
		// Looking ahead risks caching a 404 for a name about to be created, so it
		// is done only when the listing has turned out to be well behind.
		if err == nil && lost > 0 {
			previous, err = catchUp(ctx, store, previous)
		}
	}
	return nil, err
}

// MarkIdle creates the manifest after a released one, and sets only its IdleBefore. That proves that nobody has opened
// the database since, or else it returns base.ErrFenced. It needs version.Release050.
func MarkIdle(ctx context.Context, store *objstore.Client, c clock.Clock, released *Manifest) error {
	if released.Purged {
		return ErrPurged
	}
	next := released.clone()
	next.Number++
	next.IdleBefore = next.Archived.Seq + 1
	winner, err := create(ctx, store, c, next)
	if winner != nil {
		return fencedBy(winner)
	}
	return err
}

// Current returns the last manifest that this owner created. Do not modify it.
func (c *Chain) Current() *Manifest { return c.current.Load() }

// Update creates the next manifest, which is the current one after edit. It
// returns base.ErrFenced if another node created it first.
//
// Update keeps trying until ctx ends. The outcome is then unknown, so the chain
// takes no further updates: pass a context that lasts as long as the owner.
func (c *Chain) Update(ctx context.Context, edit func(*Manifest)) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if c.err != nil {
		return c.err
	}
	next := c.Current().clone()
	next.Number++
	edit(next)
	data := stamp(next, c.clock)
	if invariants.Enabled {
		invariants.Must("manifest", next.checkFollows(c.Current()))
		invariants.Must("manifest", checkEncoding(data))
	}
	for {
		winner, err := put(ctx, c.store, next, data)
		if winner != nil {
			c.err = fencedBy(winner)
			return c.err
		}
		if err == nil {
			c.current.Store(next)
			return nil
		}
		if clock.Sleep(ctx, rejectedPause) != nil {
			c.err = fmt.Errorf("creating manifest %d: %w", next.Number, err)
			return c.err
		}
	}
}

// Watch looks at intervals for a later claim. It returns base.ErrFenced once it
// has read one, or nil when ctx ends. It may miss one: only Update can rule that out.
func (c *Chain) Watch(ctx context.Context, interval time.Duration) error {
	own := c.Current()
	for clock.Sleep(ctx, interval) == nil {
		if m, err := Listed(ctx, c.store, own.DB); err == nil && m.Epoch > own.Epoch {
			return fencedBy(m)
		}
	}
	return nil
}

func fencedBy(m *Manifest) error {
	return fmt.Errorf("%w: %q has claimed epoch %d", base.ErrFenced, m.Owner, m.Epoch)
}

// create stores m. If another manifest has its number, create returns that one.
func create(ctx context.Context, store *objstore.Client, c clock.Clock, m *Manifest) (winner *Manifest, err error) {
	return put(ctx, store, m, stamp(m, c))
}

func stamp(m *Manifest, c clock.Clock) []byte {
	m.Nonce, m.Written = rand.Text(), base.TimestampOf(c.Wall())
	return m.Encode()
}

func put(ctx context.Context, store *objstore.Client, m *Manifest, data []byte) (winner *Manifest, err error) {
	// Takeovers and the log's floor wait for manifests, and they are tiny.
	ctx = objstore.WithPriority(ctx, objstore.PriorityLog)
	err = store.Create(ctx, layout.Manifest(m.DB, m.Number), data, decodeInto(m.DB, m.Number, &winner))
	if taken, ok := errors.AsType[*objstore.TakenError](err); ok {
		return Decode(taken.Data)
	}
	return nil, err
}
