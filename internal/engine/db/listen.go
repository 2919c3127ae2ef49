package db

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
)

// This is the standby's end of the stream in stream.go.

// So many updates, with so much log, may wait to be applied. Any more are dropped, and the standby asks for the log again.
const maxUpdates, maxQueuedBytes = 256, 8 << 20

// errBehind means that a standby lacks some log that its owner has sent.
var errBehind = errors.New("the standby has missed a part of the stream")

// Listen follows an owner's ServeStandby until the link fails or ctx ends. Calls must not overlap.
// While none is running, the standby reads the log from the store, and its Replica passes every read on.
func (s *Standby) Listen(ctx context.Context, link Link) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, link.Close)
	group.Go(func() error { return s.reader.askOver(ctx, link) })
	group.Go(func() error {
		for {
			u := new(update)
			if err := link.ReceiveJSON(u); err != nil {
				return err
			}
			s.Advise(u.Position)
			if u.Streams && len(s.updates) < maxUpdates && s.queuedBytes.Load() < maxQueuedBytes {
				s.queuedBytes.Add(int64(len(u.Log)))
				s.updates <- u
			}
		}
	})
	return group.Wait()
}

// askOver sends the replica's questions, and its needs.
func (r *Replica) askOver(ctx context.Context, link Link) error {
	r.setLinked(true)
	defer r.setLinked(false)
	report := time.NewTicker(followEvery)
	defer report.Stop()
	err := link.SendJSON(question{Needs: r.needs()})
	for err == nil {
		select {
		case <-report.C:
			err = link.SendJSON(question{Needs: r.needs()})
		case <-r.wanted:
			err = r.ask(link)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// HasReaders reports whether any snapshot is open. It is for after Done.
func (r *Replica) HasReaders() bool { return len(r.needs().Reading) > 0 }

// HoldOver is Listen for the snapshots that have outlasted their standby. It has an owner keep
// what they need from the collector, until the last is closed, the link fails or ctx ends.
func (r *Replica) HoldOver(ctx context.Context, link Link) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, link.Close)
	group.Go(func() error {
		for {
			if err := link.ReceiveJSON(&struct{}{}); err != nil {
				return err
			}
		}
	})
	group.Go(func() (err error) {
		defer link.Close()
		for err == nil && r.HasReaders() {
			if err = link.SendJSON(question{Needs: &needs{Reading: r.needs().Reading, From: math.MaxUint64}}); err == nil {
				err = clock.Sleep(ctx, followEvery)
			}
		}
		return err
	})
	return group.Wait()
}

// take applies an update, and then lets the reads that it answers go ahead.
func (s *Standby) take(ctx context.Context, u *update) {
	s.queuedBytes.Add(-int64(len(u.Log)))
	if u.NewManifest != nil {
		s.newest = HandoverState{Manifest: u.NewManifest}.after(s.newest)
	}
	if u.Log != nil || u.NewManifest != nil || u.Manifest != s.newest.Number || s.replayer.last.Seq < u.Sent || s.behind {
		s.behind = s.follow(ctx, u, false) != nil || s.full
	}
	s.reader.take(u, s.replayer, !s.behind, s.behind && !s.full)
}

// followStream is followLog with the end of the log from the owner, and not from its slots.
func (s *Standby) followStream(ctx context.Context, u *update) (err error) {
	r := s.replayer
	if u.Epoch != s.newest.Epoch {
		return errBehind // or else the owner is
	}
	var groups []wal.Group
	if u.Log != nil {
		if groups, err = wal.DecodeArchive(u.Log); err != nil {
			return err
		}
	}
	r.forgetUnlessFollowing(s.newest.Epoch)
	if !s.lingers() {
		r.moveTo(s.newest.Checkpoint)
	}
	if err := r.replayArchives(ctx, s.newest); err != nil {
		return err
	}
	if len(groups) > 0 && groups[0].First > r.held().Seq+1 {
		return errBehind
	}
	r.followed = u.Epoch
	if err := r.extend(ctx, groups); err != nil {
		return err
	} else if r.last.Seq < u.Sent {
		return errBehind
	}
	s.epoch, s.slot = u.Epoch, u.Slot
	return nil
}
