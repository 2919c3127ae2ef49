package wal

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// EndSearch looks for the end of an epoch while the manifest that lets it be sealed is still on its way.
// It only reads, so it needs no such manifest, and the seals can start near the end as soon as there is one.
type EndSearch struct {
	log   Log
	epoch base.Epoch
	slot  base.Slot // in which it has read a segment, or zero
	stop  context.CancelFunc
	done  chan struct{}
}

// SearchForEnd starts a search, unless the epoch has ended. It tries the suggested
// slot, unless that is zero, and then a listing. The caller must Close it.
func (l Log) SearchForEnd(ctx context.Context, e Epoch, suggested base.Slot) *EndSearch {
	s := &EndSearch{log: l, epoch: e.Number, done: make(chan struct{})}
	ctx, s.stop = context.WithCancel(ctx)
	if e.Ended {
		close(s.done)
		return s
	}
	go func() {
		defer close(s.done)
		s.slot = suggested
		if suggested == 0 || !l.holdsSegment(ctx, e.Number, suggested) {
			s.slot = l.ListedEnd(ctx, e)
		}
	}()
	return s
}

// Seal is Log.Seal. It starts from the result of the search, if that was in the same epoch.
func (s *EndSearch) Seal(ctx context.Context, e Epoch, c clock.Clock) (Sealed, error) {
	if e.Number != s.epoch {
		return s.log.Seal(ctx, e, c)
	}
	select {
	case <-s.done:
		return s.log.sealFrom(ctx, e, s.slot, c)
	case <-ctx.Done():
		return Sealed{}, context.Cause(ctx)
	}
}

// Close ends the search.
func (s *EndSearch) Close() {
	s.stop()
	<-s.done
}
