package wal

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base/codec"
)

// loadAhead is how many groups may be fetched ahead of the one being used.
const loadAhead = 32

// LargeGroupError says that a group needs more memory than its reader allowed. The log is sound.
type LargeGroupError struct{ Bytes int64 }

func (e *LargeGroupError) Error() string {
	return fmt.Sprintf("a group of log records takes at least %d bytes", e.Bytes)
}

// DecodedBytes returns the size of the payloads of a group that has its body. Rows can
// compress a thousandfold, so only this says how much memory the group's records take.
func (g Group) DecodedBytes() int64 { return int64(codec.DecompressedBytes(g.Body, maxGroupBytes)) }

// Load calls use with each group that produce sends, in order, and with its body even if that was spilled.
// It fetches up to aheadBytes of such bodies at once, or one that is larger. It returns a *LargeGroupError
// rather than fetch or hand on a group that takes over limitBytes, compressed or decoded.
func (l Log) Load(ctx context.Context, aheadBytes, limitBytes int64,
	produce func(_ context.Context, send func(Group) error) error, use func(context.Context, Group) error,
) error {
	return l.load(ctx, aheadBytes, limitBytes, false, produce, use)
}

// load can leave the body of a huge group in the store.
func (l Log) load(ctx context.Context, aheadBytes, limitBytes int64, leaveHuge bool,
	produce func(_ context.Context, send func(Group) error) error, use func(context.Context, Group) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	room, queue := semaphore.NewWeighted(aheadBytes), make(chan chan Group, loadAhead)
	send := func(g Group) error {
		if g.Spill.Bytes > limitBytes {
			return &LargeGroupError{g.Spill.Bytes}
		}
		if err := room.Acquire(ctx, min(g.Spill.Bytes, aheadBytes)); err != nil {
			return err
		}
		loaded := make(chan Group, 1)
		if g.Spilled() && !(leaveHuge && g.isHuge()) {
			group.Go(func() (err error) {
				if g.Body, err = l.Blobs.Read(ctx, g.Spill); err == nil {
					loaded <- g
				}
				return err
			})
		} else {
			loaded <- g
		}
		select {
		case queue <- loaded:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	group.Go(func() error {
		defer close(queue)
		return produce(ctx, send)
	})
	group.Go(func() error {
		for loaded := range queue {
			var g Group
			select {
			case g = <-loaded:
			case <-ctx.Done():
				return ctx.Err()
			}
			if bytes := g.DecodedBytes(); bytes > limitBytes {
				return &LargeGroupError{bytes}
			}
			if err := use(ctx, g); err != nil {
				return err
			}
			room.Release(min(g.Spill.Bytes, aheadBytes))
		}
		return nil
	})
	return group.Wait()
}
