package db

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/memtable"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
)

// replayer is the log after a checkpoint, replayed into a memtable. Open builds
// one in a single go; a standby keeps one nearly up to date.
// A call that fails leaves it whole, only further behind.
//
// Invariant: checkpoint <= last <= the end of groups, which has no gap and holds
// every record after checkpoint.
type replayer struct {
	env   *Env
	log   wal.Log
	pages *pack.Store
	room  *room
	given []byte // an archive, perhaps, from a HandoverState
	// standby is whether it keeps to the limits of standbys. A replayer for any other purpose must have the whole log.
	standby bool

	tree       ledger.Checkpoint
	checkpoint base.Commit // that of tree
	groups     []wal.Group
	table      *layer
	last       base.Commit // the last record in table
	// followed is the latest epoch whose slots a standby has read, or zero.
	followed base.Epoch
	// waived says that a takeover has ended a log before a segment that an operator has given up.
	waived bool
}

func newReplayer(env *Env, m *manifest.Manifest) *replayer {
	store := env.StoreOf(m)
	return &replayer{
		env:   env,
		log:   wal.Log{Store: store, Blobs: blob.NewStore(store, env.Cache, m.Lineage), Lineage: m.Lineage, Witness: env.witness},
		pages: pack.NewStore(store, env.Cache, m.Lineage),
		room:  newRoom(env),
		table: new(layer),
	}
}

// held returns the last record that need not be fetched again.
func (r *replayer) held() base.Commit {
	if len(r.groups) == 0 {
		return r.checkpoint
	}
	return r.groups[len(r.groups)-1].Last()
}

// rewind empties the memtable.
func (r *replayer) rewind() {
	r.room.charge(-r.table.charged)
	r.table.checkpointed.Store(true) // so it counts against any readers that keep it
	r.last, r.table = r.checkpoint, new(layer)
}

// forget drops all that has been read of the log.
func (r *replayer) forget() {
	r.rewind()
	r.groups, r.followed = nil, 0
}

// forgetUnlessFollowing drops what was read from slots, if an epoch later than theirs may have been served. That
// owner may have done without the last of those slots, and given the numbers of its commits to other ones.
func (r *replayer) forgetUnlessFollowing(lastServed base.Epoch) {
	if r.followed != 0 && r.followed != lastServed {
		r.forget()
	}
}

// spareBytes returns how much more log the replayer may take in.
func (r *replayer) spareBytes() int64 {
	if !r.standby {
		return math.MaxInt64
	}
	all := r.env.MemtableBytes / allStandbysShare
	return max(0, min(all/2-r.table.charged, all-r.env.standbyBytes.Load()))
}

// catchUp moves to m's checkpoint, which must not be an earlier one, and replays m's archives.
func (r *replayer) catchUp(ctx context.Context, m *manifest.Manifest) error {
	r.moveTo(m.Checkpoint)
	return r.replayArchives(ctx, m)
}

// moveTo keeps the log after a checkpoint, which the next extend replays.
func (r *replayer) moveTo(c ledger.Checkpoint) {
	r.tree = c
	if at := c.Commit; at.Seq > r.checkpoint.Seq {
		r.checkpoint = at
		r.rewind()
		r.groups = slices.DeleteFunc(r.groups, func(g wal.Group) bool { return g.Last().Seq <= at.Seq })
	}
}

// replayArchives needs the replayer to hold the log up to m's checkpoint.
func (r *replayer) replayArchives(ctx context.Context, m *manifest.Manifest) error {
	if r.missingLogBytes(m)-r.overlapBytes(m) > r.spareBytes() {
		return errStandbyFull
	}
	archives := make([][]wal.Group, len(m.Archives))
	group, groupCtx := errgroup.WithContext(ctx)
	for i, ref := range m.Archives {
		if ref.Last.Seq > r.held().Seq {
			group.Go(func() (err error) {
				archives[i], err = r.readArchive(groupCtx, ref)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.extend(ctx, slices.Concat(archives...))
}

// overlapBytes estimates the part of a missing archive that the replayer holds already, and so will not keep.
// The archive in which a checkpoint ends may have a whole memtable before that, and one commit after.
func (r *replayer) overlapBytes(m *manifest.Manifest) int64 {
	for _, a := range m.Archives {
		if held := r.held().Seq; a.First.Seq <= held && held < a.Last.Seq {
			return a.LogBytes() * int64(held-a.First.Seq+1) / int64(a.Last.Seq-a.First.Seq+1)
		}
	}
	return 0
}

// extend replays those of groups that are new. It does not wait for room: the last writer had
// room for them, and a standby that has none gets errStandbyFull.
func (r *replayer) extend(ctx context.Context, groups []wal.Group) error {
	for _, g := range groups {
		if g.Last().Seq > r.held().Seq {
			r.groups = append(r.groups, g)
		}
	}
	if r.last == r.held() {
		return nil
	}
	var applyHuge wal.ApplyStream
	streamed := false
	if !r.standby { // which has readers, and takes only what it has room for
		applyHuge = func(commit base.Commit, payload io.Reader) error {
			streamed = true
			return r.applyInPieces(commit, payload)
		}
	}
	_, err := r.log.ReplayWithin(ctx, r.groups, r.last, r.spareBytes(), func(record wal.Record) error {
		batch, err := kv.DecodeBatch(record.Payload)
		if err != nil {
			return r.log.Corrupted(record.Seq, err)
		}
		cost := memtable.Cost(batch)
		if cost > r.spareBytes() {
			return errStandbyFull
		}
		r.charge(cost)
		r.table.Apply(record.Seq, batch)
		r.last = record.Commit
		return nil
	}, applyHuge)
	if err != nil && streamed { // the memtable may have a part of a commit
		r.rewind()
	}
	if r.last.Seq < r.checkpoint.Seq || r.last.Seq > r.held().Seq {
		panic(fmt.Sprintf("db: a replayer is at commit %d, outside the %d to %d that it holds", r.last.Seq, r.checkpoint.Seq, r.held().Seq))
	}
	if _, large := errors.AsType[*wal.LargeGroupError](err); large {
		return errStandbyFull
	}
	return err
}

func (r *replayer) charge(bytes int64) {
	r.room.charge(bytes)
	r.table.charged += bytes
}

func (r *replayer) applyInPieces(commit base.Commit, payload io.Reader) error {
	const pieceBytes = 1 << 20
	r.last = commit
	return kv.DecodeInPieces(payload, pieceBytes, func(piece kv.Batch) {
		r.charge(memtable.Cost(piece))
		r.table.ApplyPiece(commit.Seq, piece)
	})
}

// finish replays the tail that a takeover found after the archives. The takeover
// alone decides where the log ends, so the replayer must now end just there.
func (r *replayer) finish(ctx context.Context, archived base.Commit, tail []wal.Group) error {
	end := archived
	if len(tail) > 0 {
		end = tail[len(tail)-1].Last()
	}
	if r.waived && r.held().Seq > end.Seq { // a standby had read the segment before it was given up
		r.rewind()
		r.groups = slices.DeleteFunc(r.groups, func(g wal.Group) bool { return g.First > end.Seq })
	}
	if err := r.extend(ctx, tail); err != nil {
		return err
	}
	if r.last != end {
		return r.log.Corrupted(end.Seq, fmt.Errorf("the sealed log ends here, but record %d was seen", r.last.Seq))
	}
	return nil
}
