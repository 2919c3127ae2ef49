package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// nextStoreAfter is how long a read of a quick log's segment waits for one store before it asks another too.
const nextStoreAfter = 50 * time.Millisecond

// chainReader reads the slots of one epoch that are known to have been won.
type chainReader struct {
	log   Log
	epoch base.Epoch
	last  *Segment     // need not be read; may be nil
	first atomic.Int64 // the store to ask first, which is the last that had a segment
}

// readSegments returns for each slot a segment, or else its corruption.
func (r *chainReader) readSegments(ctx context.Context, slots []base.Slot) ([]*Segment, []error, error) {
	group, ctx := errgroup.WithContext(ctx)
	segments, losses := make([]*Segment, len(slots)), make([]error, len(slots))
	for i, slot := range slots {
		group.Go(func() error {
			switch {
			case r.last != nil && slot == r.last.Slot:
				segments[i] = r.last
			case r.log.Quick():
				segments[i], losses[i] = r.readFromAny(ctx, slot)
			default:
				segments[i], losses[i] = r.log.readSegment(ctx, r.epoch, slot)
			}
			if base.IsCorruption(losses[i]) {
				return nil
			}
			return losses[i]
		})
	}
	return segments, losses, group.Wait()
}

// readFromAny asks the stores of a quick log in turn. One of them may lack a won segment, or
// have a seal in its slot, so the segment is lost only if they all say so.
func (r *chainReader) readFromAny(ctx context.Context, slot base.Slot) (*Segment, error) {
	reading, stop := context.WithTimeoutCause(ctx, 2*objstore.StaleFor+storePatience, errSilent)
	defer stop()
	var reads sync.WaitGroup
	var found atomic.Pointer[Segment]
	copies, first := r.log.copies(), int(r.first.Load())
	errs := make([]error, len(copies))
	for n := 0; n < len(copies) && reading.Err() == nil; n++ {
		i, failed := (first+n)%len(copies), make(chan struct{})
		reads.Go(func() {
			var s *Segment
			if s, errs[i] = copies[i].readSegment(reading, r.epoch, slot); s == nil {
				close(failed)
			} else if found.CompareAndSwap(nil, s) {
				r.first.Store(int64(i))
				stop()
			}
		})
		select {
		case <-failed:
		case <-time.After(nextStoreAfter):
		case <-reading.Done():
		}
	}
	reads.Wait()
	switch {
	case found.Load() != nil:
		return found.Load(), nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case slices.ContainsFunc(errs, func(err error) bool { return !base.IsCorruption(err) }):
		return nil, r.log.tooFewStores(errs)
	}
	return nil, errs[0]
}

func (l Log) readSegment(ctx context.Context, epoch base.Epoch, slot base.Slot) (s *Segment, _ error) {
	name := l.slotName(epoch, slot)
	ctx, modified := objstore.AwaitingModified(ctx)
	data, err := l.Store.Read(ctx, name, objstore.Range{}, orWaiver(l.slotCheck(epoch, slot, &s)))
	switch {
	case err != nil:
		return nil, err
	case isWaiver(data):
		return nil, &base.CorruptionError{Object: name, Err: errWaived}
	case s == nil:
		return nil, &base.CorruptionError{Object: name, Err: errors.New("is a seal, but the log builds on it")}
	}
	s.setLanded(modified())
	l.noteLanded(epoch, slot) // the copies of a quick log have no witness, as one store's segment may not have been won
	return s, nil
}

func (s *Segment) setLanded(at base.Timestamp) {
	for g := range s.Groups {
		s.Groups[g].Landed = at
	}
}
