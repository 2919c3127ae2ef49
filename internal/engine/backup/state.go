package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
)

// parallelArchives is how many archives are searched for blobs at once.
const parallelArchives = 4

// State is one manifest of a database, and the store in which its objects can be read.
type State struct {
	history.Timeline
	Stored wal.Log
}

// load returns the State of an edition. A nil one is the empty database.
func (s *Store) load(ctx context.Context, id base.DatabaseID, edition *manifest.Manifest) (State, error) {
	lineage, client := layout.Lineage{DB: id}, s.Backups.For(id.String())
	if edition == nil {
		edition = &manifest.Manifest{Lineage: lineage}
	}
	t, err := history.Load(ctx, pack.NewStore(client, s.cache, lineage), edition)
	return State{t, wal.Log{Store: client, Blobs: blob.NewStore(client, s.cache, lineage), Lineage: lineage}}, err
}

// objects are some of a database's, by their IDs.
type objects map[base.ObjectID]ledger.Object

func (os objects) add(o ledger.Object) error {
	os[o.ID] = o
	return nil
}

func (os objects) remove(o ledger.Object) error {
	delete(os, o.ID)
	return nil
}

// eachMentioned visits the blobs that some archives refer to, in the commits after the base. It visits one at a time.
func (s State) eachMentioned(ctx context.Context, archives []base.ArchiveRef, visit func(ledger.Object) error) error {
	for batch := range slices.Chunk(archives, parallelArchives) {
		var mu sync.Mutex
		mentioned := objects{}
		group, ctx := errgroup.WithContext(ctx)
		for _, a := range batch {
			group.Go(func() error {
				return s.readMentions(ctx, a, func(ref base.BlobRef) {
					mu.Lock()
					defer mu.Unlock()
					mentioned.add(ledger.BlobObject(ref))
				})
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, o := range mentioned {
			if err := visit(o); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s State) readMentions(ctx context.Context, a base.ArchiveRef, mention func(base.BlobRef)) error {
	groups, err := s.Stored.ReadArchive(ctx, a)
	if err != nil {
		return err
	}
	after := base.Commit{Seq: max(s.Checkpoints[0].Commit.Seq, a.First.Seq-1)}
	for _, g := range groups {
		if g.Spilled() && g.Last().Seq > after.Seq {
			mention(g.Spill)
		}
	}
	_, err = s.Stored.Replay(ctx, groups, after, func(r wal.Record) error {
		batch, err := kv.DecodeBatch(r.Payload)
		if err != nil {
			return s.Stored.Corrupted(r.Seq, err)
		}
		for ref := range batch.Blobs {
			mention(ref)
		}
		return nil
	})
	return err
}

// eachInTail visits the archives after a commit that are not yet in the ledger, and the blobs that they refer to.
func (s State) eachInTail(ctx context.Context, after base.Seq, visit func(ledger.Object) error) error {
	after = max(after, s.Checkpoints[0].Commit.Seq)
	tail := slices.DeleteFunc(slices.Clone(s.Manifest.Archives), func(a base.ArchiveRef) bool { return a.Last.Seq <= after })
	for _, a := range tail {
		if err := visit(ledger.ArchiveObject(a)); err != nil {
			return err
		}
	}
	return s.eachMentioned(ctx, tail, visit)
}

// unknown returns those of some objects that neither the ledger nor the log after it knows.
func (s State) unknown(ctx context.Context, candidates objects) (objects, error) {
	if len(candidates) == 0 {
		return candidates, nil
	}
	known, err := s.Ledger.Known(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := known.Unrecorded(ctx, slices.SortedFunc(maps.Keys(candidates), base.ObjectID.Compare))
	if err != nil {
		return nil, err
	}
	unknown := objects{}
	for _, id := range ids {
		unknown.add(candidates[id])
	}
	return unknown, s.eachInTail(ctx, 0, unknown.remove)
}
