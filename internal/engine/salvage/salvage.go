// Package salvage finds the last whole state of a database in a replicated bucket: a copy of its store to which
// something else has brought the objects, each after a delay of its own. Any recent object may be missing,
// so the database cannot be opened there. The search only reads.
//
// It takes the newest checkpoint whose packs and blobs are all there. From that it follows the log, through
// whichever archives and segments have arrived, up to the first gap or the first commit that needs something missing.
//
// Invariant: the result is a state that the database has been in. A listing or a 404 can only make it an earlier one.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/inventory"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// Search says what to look for.
type Search struct {
	Store *objstore.Client
	// Cache must not have served another store's database with the same ID.
	Cache *cache.Cache
	DB    base.DatabaseID
	At    base.Timestamp // or backup.End
	// Switches has the keys of which a commit writes one if it puts ingested pages to use. Those pages are in
	// no log, and the manifest that took them in may be missing without a trace.
	Switches kv.Span
}

// Found is a whole state, and what is known of the commits after it.
type Found struct {
	Newest *manifest.Manifest
	// Route leads to the state, if its log is continued by Tail.
	Route history.Route
	Tail  []wal.Group
	Last  base.Commit
	// Known is the last commit of which the bucket has any trace. Obstacle says why Last is earlier, if it is.
	Known    base.Commit
	Obstacle string
	// Exact says that no commit up to the time that was asked for can be missing.
	Exact bool
}

// errAbsent stands in for a 404, which a reader would otherwise wait out.
var errAbsent = errors.New("it has not been replicated")

type search struct {
	Search
	Found
	log       wal.Log
	listed    *inventory.Inventory
	numbers   []uint64 // of the manifests that have not been read, newest first
	manifests []*manifest.Manifest
	// vouched is the last commit that is known to need no pages ingested after the route's checkpoint.
	vouched base.Seq
	arrived bool // at a commit after At
	// lacking is the name of a missing object that has ruled out the checkpoints from ruledOut on.
	lacking  string
	ruledOut ledger.Number
}

// Find makes the search. If there is no such state, the error is a backup.ErrRefused.
func Find(ctx context.Context, what Search) (Found, error) {
	s := &search{Search: what}
	t, err := s.begin(ctx)
	if err == nil {
		err = s.followLog(ctx, t)
	}
	s.Exact = s.arrived || s.Last.Time == s.At
	if err == nil && s.At != backup.End && !s.Exact {
		err = fmt.Errorf("%w: it is whole only up to commit %d, at %v", backup.ErrRefused, s.Last.Seq, s.Last.Time)
	}
	return s.Found, err
}

// manifest returns the i-th newest that is there, or nil.
func (s *search) manifest(ctx context.Context, i int) (*manifest.Manifest, error) {
	for ; i >= len(s.manifests); s.numbers = s.numbers[1:] {
		if len(s.numbers) == 0 {
			return nil, nil
		}
		if m, err := manifest.Peek(ctx, s.Store, s.DB, s.numbers[0]); err == nil {
			s.manifests = append(s.manifests, m)
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
	}
	return s.manifests[i], nil
}

func (s *search) findNewest(ctx context.Context) error {
	entries, err := s.Store.List(ctx, layout.ManifestPrefix(s.DB), "", objstore.MaxBatch)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if number, ok := layout.ParseManifest(s.DB, entry.Name); ok {
			s.numbers = append(s.numbers, number)
		}
	}
	if s.Newest, err = s.manifest(ctx, 0); err == nil && (s.Newest == nil || s.Newest.Purged) {
		return fmt.Errorf("%w: it has nothing of database %v", backup.ErrRefused, s.DB)
	}
	return err
}

// begin chooses the checkpoint, and returns the history that it is from.
func (s *search) begin(ctx context.Context) (t history.Timeline, err error) {
	if err := s.findNewest(ctx); err != nil {
		return t, err
	}
	lineage := s.Newest.Lineage
	hasty := s.Store.WithFallback(func(context.Context, string) (*objstore.Client, string, error) { return nil, "", errAbsent })
	s.log, s.Known = wal.Log{Store: hasty, Blobs: blob.NewStore(hasty, s.Cache, lineage), Lineage: lineage}, s.Newest.Archived
	if s.listed, err = inventory.Take(ctx, s.Store, lineage); err != nil {
		return t, err
	}
	for i := 0; ; i++ {
		m, err := s.manifest(ctx, i)
		if err != nil {
			return t, err
		} else if m == nil && s.lacking != "" {
			return t, fmt.Errorf("%w: none of its checkpoints is whole; the oldest lacks %s", backup.ErrRefused, s.lacking)
		} else if m == nil {
			return t, fmt.Errorf("%w: none of its recent manifests has a whole ledger", backup.ErrRefused)
		}
		if t, err = history.Load(ctx, pack.NewStore(hasty, s.Cache, lineage), m); err == nil {
			err = s.chooseCheckpoint(ctx, t)
		}
		if !errors.Is(err, errAbsent) {
			return t, err
		}
	}
}

// chooseCheckpoint goes through the ledger once, however many checkpoints it must pass over.
// If none is whole, an earlier manifest may have one: all the history of an idle database can be one new checkpoint.
func (s *search) chooseCheckpoint(ctx context.Context, t history.Timeline) error {
	if s.At < t.Manifest.Horizon {
		return fmt.Errorf("%w: its history begins at %v", backup.ErrRefused, t.Manifest.Horizon)
	}
	if s.lacking != "" && t.Checkpoints[0].Number >= s.ruledOut {
		return errAbsent
	}
	var unlisted []ledger.Object
	err := t.Ledger.Changed(ctx, ledger.Ledger{}, func(o ledger.Object) error {
		if o.Archive == nil && slices.ContainsFunc(o.Names(s.log.Lineage), func(name string) bool { return !s.listed.Has(name) }) {
			unlisted = append(unlisted, o)
		}
		return nil
	})
	var missing string
	var born ledger.Number
	for i, c := range slices.Backward(t.Checkpoints) {
		if c.Commit.Time > s.At {
			continue
		}
		missing = ""
		for _, o := range unlisted {
			if err == nil && missing == "" && o.Born <= c.Number && (o.Died == 0 || c.Number < o.Died) {
				missing, err = s.lacks(ctx, o)
				born = o.Born
			}
		}
		if err != nil {
			return err
		} else if missing == "" {
			s.startFrom(c, t.Checkpoints[i+1:])
			return nil
		}
	}
	s.lacking, s.ruledOut = missing, born
	return errAbsent
}

// lacks returns the first of an object's names that is not there, or "".
func (s *search) lacks(ctx context.Context, o ledger.Object) (string, error) {
	for _, name := range o.Names(s.log.Lineage) {
		if s.listed.Has(name) {
			continue
		}
		if _, err := s.Store.Peek(ctx, name, objstore.Range{Length: 1}, nil); errors.Is(err, objstore.ErrNotFound) {
			return name, nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

func (s *search) startFrom(c ledger.Checkpoint, later []ledger.Checkpoint) {
	s.Route.From, s.Last = c, c.Commit
	for _, next := range later { // one that ingests is never thinned away
		s.vouched = next.Commit.Seq
		if next.Ingests() {
			break
		}
	}
	for _, m := range s.manifests {
		if m.Checkpoint.Ingested <= c.Number {
			s.vouched = max(s.vouched, m.Archived.Seq)
		}
	}
}
