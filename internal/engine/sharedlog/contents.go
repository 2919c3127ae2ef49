package sharedlog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// collectedPoll is how often a slow reader looks whether the log has been collected under it.
const collectedPoll = 4 * time.Second

// contents is what has been read of a log: a manifest, and the parts above its floor.
type contents struct {
	manifest *Manifest
	parts    []wal.Part // without a gap, from the one after manifest.Parts
	slot     base.Slot  // the segment that they end with, or the floor
	// seen is set if the log is over, to a moment by which its last segment had been sent.
	seen clock.Instant
	// loss is set if the log is over, and parts has gaps after all.
	loss *loss
	// waivers counts the segments after parts, which have been given up.
	waivers wal.Waivers
	// omits are the stays that parts leaves out, because it came from a digest.
	omits []uint64
}

// read returns the contents as of m, reusing those of an earlier manifest if there are any.
// It writes nothing, and so the parts may go only as far as a listing shows.
func (l log) read(ctx context.Context, m *Manifest, earlier contents) (contents, error) {
	if m.quick() && m.over() {
		return l.readEnded(ctx, m)
	}
	slots, err := l.slots(m)
	if err != nil {
		return contents{}, err
	}
	c := contents{manifest: m, slot: m.Floor}
	// What the original of a copied store has gone on to commit is no part of the copy, and what it has deleted is no loss.
	if inherited, err := l.isInherited(ctx, m); err != nil || inherited {
		return c, err
	}
	if earlier.manifest != nil && earlier.slot > m.Floor {
		c.parts, c.slot = slices.Clip(earlier.parts[m.Parts-earlier.manifest.Parts:]), earlier.slot
	}
	e := m.epoch()
	e.Floor = c.slot
	groups, slot, err := slots.Follow(ctx, e, base.Commit{Seq: m.Parts + base.Seq(len(c.parts))})
	if err != nil {
		return contents{}, err
	}
	c.slot = slot
	return l.withParts(c, groups)
}

// readEnded returns all the contents of a log that is over.
func (l log) readEnded(ctx context.Context, m *Manifest) (contents, error) {
	if m.quick() {
		groups, err := l.readTail(ctx, m)
		if err != nil {
			return contents{}, err
		}
		return l.withParts(contents{manifest: m, slot: m.Last}, groups)
	}
	groups, waivers, err := l.inMainStore().Recover(ctx, m.epoch(), base.Commit{Seq: m.Parts})
	if err != nil {
		return contents{}, err
	}
	return l.withParts(contents{manifest: m, slot: m.Last, waivers: waivers}, groups)
}

// withParts returns c with the parts of some further groups.
func (l log) withParts(c contents, groups []wal.Group) (contents, error) {
	for _, g := range groups {
		parts, err := wal.DecodeParts(g)
		if err != nil {
			return contents{}, base.Unreadable(fmt.Sprintf("%spart %d", layout.EpochPrefix(l.id, layout.SharedEpoch), g.First), 0, err)
		}
		c.parts = append(c.parts, parts...)
	}
	return c, nil
}

// endAndRead ends the log, and returns what read finds in it. If some is lost it returns
// that corruption, along with contents that have a loss if the rest can be of any use.
//
// The log may be collected meanwhile. Slots that we know to exist are then missing, and
// each would be waited out as a stale 404. So this also watches for the manifest that says so.
func (l log) endAndRead(ctx context.Context, read func(_ context.Context, _ *Manifest, seen clock.Instant) (contents, error)) (contents, error) {
	m, err := l.listed(ctx)
	if err != nil {
		return contents{}, err
	}
	working, stop := context.WithCancel(ctx)
	var collected *Manifest
	var watcher errgroup.Group
	watcher.Go(func() error {
		defer stop()
		for collected == nil && clock.Sleep(working, collectedPoll) == nil {
			collected = l.findCollected(working)
		}
		return nil
	})

	var c contents
	m, seen, err := l.end(working, m)
	if err == nil {
		c, err = read(working, m, seen)
	}
	stop()
	watcher.Wait()
	if collected == nil && base.IsCorruption(err) {
		collected = l.findCollected(ctx)
	}
	if err != nil && collected != nil {
		return contents{manifest: collected, slot: collected.Floor, seen: l.clock.Now()}, nil
	}
	if base.IsCorruption(err) && m != nil && m.over() {
		c, err = l.salvage(ctx, m, err)
	}
	c.seen = seen
	return c, err
}

// findCollected returns the log's final manifest, or nil if it finds none.
func (l log) findCollected(ctx context.Context) *Manifest {
	m, err := l.listed(ctx)
	if err != nil {
		return nil
	}
	if m = l.newestFrom(ctx, m); m.State != Collected {
		return nil
	}
	return m
}

// Tail is what a shared log holds of one stay.
type Tail struct {
	groups      []wal.Group
	lastAtFloor base.Seq
	source      string // the manifest that it was read by
	// If parts of the log are lost, the stay is whole only if its records can be followed up to end.
	lost error
	end  base.Seq
	// Seen is a moment by which the log's last segment had been sent, if the log was ended.
	// The members' lease is over one lease after that.
	Seen clock.Instant
	// Waivers counts the log's last segments, if they have been given up.
	Waivers wal.Waivers
}

func (c contents) tailOf(member wal.Member) Tail {
	m := c.manifest
	t := Tail{lastAtFloor: m.lastAtFloor(member), source: layout.LogManifest(m.Log, m.Number), Seen: c.seen, Waivers: c.waivers}
	if c.loss != nil {
		t.lost, t.end = c.loss.cause, c.loss.endOf(member.Stay)
	}
	for _, p := range c.parts {
		if p.Member == member {
			t.groups = append(t.groups, p.Group)
		}
	}
	return t
}

// After returns the groups that follow a commit. If records in between are below the floor, a later
// manifest of the database has archived them. That is reported as corruption, with objstore.ErrNotFound,
// just as a deleted slot of the database's own log would be.
func (t Tail) After(have base.Commit) ([]wal.Group, error) {
	groups, err := wal.Following(t.groups, have)
	reached := have.Seq
	if len(groups) > 0 {
		reached = groups[len(groups)-1].Last().Seq
	}
	if t.lost != nil && (err != nil || reached < t.end) {
		return nil, t.lost
	}
	if err == nil && have.Seq < t.lastAtFloor {
		err = fmt.Errorf("%w: record %d is below the floor, but only %d is known", wal.ErrGap, t.lastAtFloor, have.Seq)
	}
	if err != nil {
		return nil, &base.CorruptionError{Object: t.source, Err: fmt.Errorf("%w: %w", objstore.ErrNotFound, err)}
	}
	return groups, nil
}
