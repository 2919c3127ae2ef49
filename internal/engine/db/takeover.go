package db

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// A successor waits a tenth longer than the lease. Reads are safe as long as no
// node's clock runs that much faster than another's; real ones differ by parts
// per million.
const driftMarginDivisor = 10

// rivalInterval is how often a takeover looks for a later claim. Most are over before the first look.
const rivalInterval = 4 * time.Second

// logStoresPause separates the tries at ending a quick log.
const logStoresPause = time.Second

// takeover is what a successor does between winning its claim and serving.
type takeover struct {
	env      *Env
	chain    *manifest.Chain
	claim    *manifest.Manifest
	replayer *replayer
	search   *wal.EndSearch
	lasting  context.Context // ends if the takeover fails, or else when the database stops
}

// runUnlessOvertaken gives up on seeing a later claim. That successor may
// delete slots that we know to exist, and we would wait out each as a stale 404.
func (t takeover) runUnlessOvertaken(ctx context.Context) (tail []wal.Group, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	watching, stop := context.WithCancel(ctx)
	group.Go(func() error { return t.chain.Watch(watching, rivalInterval) })
	group.Go(func() (err error) {
		defer stop()
		tail, err = t.run(ctx)
		return err
	})
	err := group.Wait()
	return tail, err
}

// explain tells corruption from being overtaken: a faster successor may have archived
// and deleted what we found missing. Only creating a manifest can rule that out.
func (t takeover) explain(ctx context.Context, err error) error {
	if base.IsCorruption(err) {
		if err := t.chain.Update(ctx, func(*manifest.Manifest) {}); errors.Is(err, base.ErrFenced) {
			return err
		}
	}
	return err
}

// run returns when every earlier commit is in memory and no earlier writer
// can answer a read. Its result is the recovered log that is in no archive.
func (t takeover) run(ctx context.Context) (tail []wal.Group, _ error) {
	var leaseEnd clock.Instant
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return t.replayer.catchUp(groupCtx, t.claim) })
	group.Go(func() (err error) {
		tail, leaseEnd, err = t.recoverTail(groupCtx)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := t.replayer.finish(ctx, t.claim.Archived, tail); err != nil {
		return nil, err
	}
	liftOpenLimit(ctx)
	return tail, t.sleepUntil(ctx, leaseEnd)
}

func (t takeover) sleepUntil(ctx context.Context, end clock.Instant) error {
	for t.env.Clock.Now() < end {
		if err := clock.Sleep(ctx, max(end.Sub(t.env.Clock.Now()), time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}

// waitedOut returns when a lease that began by the given moment is over on every clock.
func waitedOut(start clock.Instant, lease time.Duration) clock.Instant {
	return start.Add(lease + lease/driftMarginDivisor)
}

// recoverTail ends every log that earlier writers could use, and reads what follows the
// archives. It also returns when the last of their leases is over.
func (t takeover) recoverTail(ctx context.Context) (tail []wal.Group, leaseEnd clock.Instant, _ error) {
	var epochs []wal.Epoch
	var shared map[wal.Stay]sharedlog.Tail
	var ownLeaseStart clock.Instant
	// Each claim adds an epoch, which every later one must seal again until its end is recorded.
	// So a log that cannot be ended keeps no other from being sealed, or from being recorded.
	var group errgroup.Group
	groupCtx := objstore.WithPriority(ctx, objstore.PriorityLog)
	group.Go(func() (err error) {
		epochs, ownLeaseStart, err = t.sealEpochs(groupCtx)
		return err
	})
	group.Go(func() (err error) {
		shared, err = t.endSharedLogs(groupCtx)
		return err
	})
	if err := group.Wait(); err != nil {
		if base.IsCorruption(err) {
			err = cmp.Or(t.recordEnds(ctx, epochs), err)
		}
		return nil, 0, err
	}
	leaseEnd = waitedOut(ownLeaseStart, t.claim.LeaseDebt)
	for _, e := range epochs {
		if e.Stay.Shared() {
			leaseEnd = max(leaseEnd, waitedOut(shared[e.Stay].Seen, e.Lease))
		}
	}

	// The ends count only once they are in a manifest, but the tail can be read meanwhile. A failure
	// to read it must not cut the manifest short, since only that tells corruption from being overtaken.
	recording, reading := errgroup.WithContext(ctx)
	recording.Go(func() error { return t.recordEnds(ctx, epochs) })
	tail, vouchingEnd, err := t.readTail(reading, epochs, shared)
	if err = cmp.Or(recording.Wait(), err); err == nil && vouchingEnd != 0 {
		tail, err = t.readTailAgain(ctx, epochs, vouchingEnd)
	}
	return tail, leaseEnd, err
}

// readTailAgain first waits until no earlier writer can acknowledge a commit that has been given up. To do
// so meanwhile, the writer must have stored one of the segments again, which this reading then finds.
func (t takeover) readTailAgain(ctx context.Context, epochs []wal.Epoch, vouchingEnd clock.Instant) ([]wal.Group, error) {
	liftOpenLimit(ctx)
	if wait := vouchingEnd.Sub(t.env.Clock.Now()); wait > 0 {
		t.env.Logger.Warn("several segments have been given up, so the database waits before it opens", "db", t.claim.DB, "wait", wait.Round(time.Second))
	}
	if err := t.sleepUntil(ctx, vouchingEnd); err != nil {
		return nil, err
	}
	shared, err := t.endSharedLogs(objstore.WithPriority(ctx, objstore.PriorityLog))
	if err != nil {
		return nil, err
	}
	tail, _, err := t.readTail(ctx, epochs, shared)
	return tail, err
}

// vouchingEnd returns when the wait for the waivers of an ended log is over, or zero if they call for none.
// A node remembers that, so that the members of a shared log do not each wait in turn.
func (t takeover) vouchingEnd(e wal.Epoch, waivers wal.Waivers) clock.Instant {
	if waivers.Wait() == 0 {
		return 0
	}
	log := layout.EpochPrefix(t.claim.DB, e.Number)
	if e.Stay.Shared() {
		log = layout.EpochPrefix(e.Stay.Log, layout.SharedEpoch)
	}
	end, _ := t.env.vouchingEnds.LoadOrStore(log, t.env.Clock.Now().Add(waivers.Wait()))
	return end.(clock.Instant)
}

// readTail also returns the latest vouchingEnd of the logs.
func (t takeover) readTail(ctx context.Context, epochs []wal.Epoch, shared map[wal.Stay]sharedlog.Tail) (tail []wal.Group, vouchingEnd clock.Instant, _ error) {
	last := t.claim.Archived
	for _, e := range epochs {
		var groups []wal.Group
		var err error
		waivers := shared[e.Stay].Waivers
		if e.Stay.Shared() {
			groups, err = shared[e.Stay].After(last)
		} else {
			groups, waivers, err = t.replayer.log.Recover(ctx, e, last)
		}
		if err != nil {
			return nil, 0, err
		}
		t.replayer.waived = t.replayer.waived || waivers > 0
		vouchingEnd = max(vouchingEnd, t.vouchingEnd(e, waivers))
		if len(groups) > 0 {
			tail, last = append(tail, groups...), groups[len(groups)-1].Last()
		}
	}
	return tail, vouchingEnd, nil
}

// sealEpochs seals the earlier epochs of the database's own log. It returns the claim's epochs
// with those ended, and a moment that is after the start of every lease that they can have.
// After an error the epochs are still true, but some have not been ended.
func (t takeover) sealEpochs(ctx context.Context) (epochs []wal.Epoch, leaseStart clock.Instant, _ error) {
	leaseStart = t.env.Clock.Now()
	epochs = slices.Clone(t.claim.Epochs)
	seen := make([]clock.Instant, len(epochs))
	var group errgroup.Group
	for i, e := range epochs {
		if !e.Ended && !e.Stay.Shared() && e.Number != t.claim.Epoch {
			group.Go(func() error {
				sealed, err := t.search.Seal(ctx, e, t.env.Clock)
				if err == nil {
					epochs[i], seen[i] = sealed.Epoch, sealed.Seen
				}
				return err
			})
		}
	}
	err := group.Wait()
	return epochs, max(leaseStart, slices.Max(seen)), err
}

// recordEnds creates a manifest that says where the sealed epochs end, if there are any.
func (t takeover) recordEnds(ctx context.Context, epochs []wal.Epoch) error {
	if slices.Equal(epochs, t.claim.Epochs) {
		return nil
	}
	// An epoch with nothing above its floor has nothing more to tell.
	epochs = slices.DeleteFunc(slices.Clone(epochs), func(e wal.Epoch) bool { return e.Ended && e.Last == e.Floor })
	return t.chain.Update(ctx, func(m *manifest.Manifest) { m.Epochs = epochs })
}

// endSharedLogs returns what each stay in a shared log has left there. Those logs' own
// manifests record their ends. The stays remain listed until the first merge, which comes
// after the wait, so a successor that dies leaves the next one the same wait.
func (t takeover) endSharedLogs(ctx context.Context) (map[wal.Stay]sharedlog.Tail, error) {
	tails := make([]sharedlog.Tail, len(t.claim.Epochs))
	group, ctx := errgroup.WithContext(ctx)
	for i, e := range t.claim.Epochs {
		if e.Stay.Shared() {
			group.Go(func() (err error) {
				tails[i], err = t.endSharedLog(ctx, e.Stay)
				return err
			})
		}
	}
	err := group.Wait()
	byStay := make(map[wal.Stay]sharedlog.Tail)
	for i, e := range t.claim.Epochs {
		byStay[e.Stay] = tails[i]
	}
	return byStay, err
}

// endSharedLog waits for the stores of a quick log, and says for which. Commits that were acknowledged may be nowhere else.
func (t takeover) endSharedLog(ctx context.Context, stay wal.Stay) (sharedlog.Tail, error) {
	var waitingFor error
	for {
		tail, err := t.env.sharedLogs.End(ctx, t.lasting, t.claim.DB, stay)
		if errors.Is(err, wal.ErrLogStores) && t.env.LogStores != nil {
			if waitingFor == nil {
				t.env.Logger.Warn("the database cannot be opened until two of its log stores answer", "db", t.claim.DB, "err", err)
			}
			waitingFor = err
			if err = clock.Sleep(ctx, logStoresPause); err == nil {
				continue
			}
		}
		if err != nil && waitingFor != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", context.Cause(ctx), waitingFor)
		}
		return tail, err
	}
}
